#pragma once

#include <initializer_list>
#include <optional>

#include "io/file_descriptor.h"

namespace listcast::io {

// Blocks `signals` and delivers them through a descriptor. Create it before starting any thread,
// so that every thread inherits the mask.
class SignalReader {
 public:
  explicit SignalReader(std::initializer_list<int> signals);

  int get_descriptor() const { return descriptor_.get(); }
  // Returns the next pending signal without blocking.
  std::optional<int> read_signal();

 private:
  FileDescriptor descriptor_;
};

}  // namespace listcast::io
