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

// Calls `handle_part` with each part of `input`. A part is a length byte and that many bytes.
template <typename Handler>
void split_parts(ByteView input, Handler handle_part) {
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    handle_part(reader.read_bytes(reader.read<uint8_t>()));
  }
}

inline void append_part(Bytes& input, ByteView header, std::string_view payload) {
  input.push_back(header.size() + payload.size());
  input.insert(input.end(), header.begin(), header.end());
  input.insert(input.end(), payload.begin(), payload.end());
}

}  // namespace listcast::fuzz
