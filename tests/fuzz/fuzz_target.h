// The fuzz targets. One program holds them all, and each registers itself at static initialization.
#pragma once

#include <functional>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace listcast::fuzz {

struct FuzzTarget {
  // Returns valid inputs, made with the product's encoders.
  std::function<std::vector<Bytes>()> make_seeds;
  // Must return for every input. An exception is a finding.
  std::function<void(ByteView)> run_input;
};

inline std::map<std::string, FuzzTarget>& get_targets() {
  static std::map<std::string, FuzzTarget> targets;
  return targets;
}

inline bool register_target(const std::string& name, FuzzTarget target) {
  return get_targets().emplace(name, std::move(target)).second;
}

inline void check_property(bool holds, const char* property) {
  if (!holds) throw std::logic_error(std::string("violated: ") + property);
}

inline Bytes copy_bytes(ByteView bytes) {
  return {bytes.begin(), bytes.end()};
}
inline Bytes copy_bytes(std::string_view text) {
  return copy_bytes(as_bytes(text));
}

}  // namespace listcast::fuzz
