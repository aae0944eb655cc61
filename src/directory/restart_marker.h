#pragma once

#include <filesystem>
#include <optional>

#include "io/file_descriptor.h"

namespace listcast::directory {

// A small file outside the data directory that names the latest durable transaction. It survives a
// restart of the process and not of the machine, so a disk that matches it is provably current.
class RestartMarker {
 public:
  // Opens or creates the file. Throws std::runtime_error if another user could have written it.
  explicit RestartMarker(const std::filesystem::path& path);

  // Returns nothing if no id was written since the machine started.
  std::optional<uint64_t> read_transaction_id() const;
  void write_transaction_id(uint64_t id);
  void clear();

 private:
  io::FileDescriptor file_;
  // The kernel's boot id. It makes the marker safe on a persistent file system as well.
  std::string machine_boot_id_;
};

}  // namespace listcast::directory
