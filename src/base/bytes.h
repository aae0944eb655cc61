#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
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

// A varint has 7 bits per byte, low bits first, and the high bit set in all bytes but the last.
// Nine bytes hold 63 bits, so the sum of two parsed values cannot overflow.
inline constexpr size_t kMaxVarintSize = 9;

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

  uint64_t read_varint() {
    uint64_t value = 0;
    for (size_t index = 0; index < kMaxVarintSize; ++index) {
      const auto byte = read<uint8_t>();
      value |= uint64_t{byte & 0x7fU} << 7 * index;
      if (byte < 0x80) return value;
    }
    read_bytes(SIZE_MAX);
    return 0;
  }

  ByteView read_remainder() { return read_bytes(remaining_.size()); }
  size_t get_remaining_size() const { return remaining_.size(); }
  bool is_valid() const { return valid_; }

 private:
  ByteView remaining_;
  bool valid_ = true;
};

// Writes little-endian values. The caller sizes the buffer for everything that it writes: a write
// past the end writes nothing and throws std::length_error.
class ByteWriter {
 public:
  explicit ByteWriter(MutableBytes buffer) : buffer_(buffer) {}

  template <typename Value>
  void write(const Value& value) {
    std::memcpy(advance_position(sizeof(Value)), &value, sizeof(Value));
  }

  void write_bytes(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(advance_position(bytes.size()), bytes.data(), bytes.size());
  }

  // `value` is below 2^63.
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) write<uint8_t>(value | 0x80);
    write<uint8_t>(value);
  }

  ByteView get_written() const { return buffer_.first(size_); }

 private:
  uint8_t* advance_position(size_t size) {
    if (size > buffer_.size() - size_) throw_overflow(size, buffer_.size() - size_);
    size_ += size;
    return buffer_.data() + size_ - size;
  }

  [[noreturn, gnu::cold, gnu::noinline]] static void throw_overflow(size_t size, size_t free_size) {
    throw std::length_error("ByteWriter: size " + std::to_string(size) + " exceeds the free size " +
                            std::to_string(free_size));
  }

  MutableBytes buffer_;
  size_t size_ = 0;
};

}  // namespace listcast
