#pragma once

#include <endian.h>

#include "base/bytes.h"

namespace listcast::rtp {

inline uint16_t read_big_endian_16(ByteReader& reader) {
  return be16toh(reader.read<uint16_t>());
}

inline uint32_t read_big_endian_32(ByteReader& reader) {
  return be32toh(reader.read<uint32_t>());
}

}  // namespace listcast::rtp
