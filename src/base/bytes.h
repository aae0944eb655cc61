#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

namespace listcast {

static_assert(std::endian::native == std::endian::little, "wire integers are copied unconverted");

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
// A 256-bit symmetric secret, or an X25519 or Ed25519 key.
using Key = std::array<uint8_t, 32>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Starts loading `size` bytes into the cache, so that several misses overlap.
inline void prefetch_memory(const void* address, size_t size) {
  constexpr size_t kLineSize = 64;
  const char* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size; offset += kLineSize) __builtin_prefetch(bytes + offset);
  if (size > 1) __builtin_prefetch(bytes + size - 1);
  // GCC infers that a function which only prefetches has no effect, and removes calls to it.
  asm volatile("");
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_memory(&object, sizeof(Object));
}

// Reads little-endian values from untrusted input. A read past the end returns zero or an empty
// view and makes is_valid() false, so a parser checks once, after its last read.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : remaining_(bytes) {}

  template <typename Value>
  Value read() {
    Value value{};
    if (const ByteView bytes = read_bytes(sizeof(Value)); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof(Value));
    }
    return value;
  }

  ByteView read_bytes(size_t size) {
    if (size > remaining_.size()) {
      valid_ = false;
      remaining_ = {};
      return {};
    }
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  ByteView read_remainder() { return read_bytes(remaining_.size()); }
  size_t get_remaining_size() const { return remaining_.size(); }
  bool is_valid() const { return valid_; }

 private:
  ByteView remaining_;
  bool valid_ = true;
};

// Writes little-endian values. The caller sizes the buffer for everything that it writes.
class ByteWriter {
 public:
  explicit ByteWriter(MutableBytes buffer) : begin_(buffer.data()), end_(buffer.data()) {}

  template <typename Value>
  void write(const Value& value) {
    std::memcpy(end_, &value, sizeof(Value));
    end_ += sizeof(Value);
  }

  void write_bytes(ByteView bytes) {
    if (bytes.empty()) return;
    std::memcpy(end_, bytes.data(), bytes.size());
    end_ += bytes.size();
  }

  ByteView get_written() const { return {begin_, end_}; }

 private:
  uint8_t* begin_;
  uint8_t* end_;
};

}  // namespace listcast
