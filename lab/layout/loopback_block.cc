#include "lab/layout/loopback_block.h"

#include <unistd.h>

#include <stdexcept>

namespace listcast::lab {
namespace {

constexpr uint32_t kFirstBlock = 0x7f400000;
constexpr uint32_t kBlockCount = 64;
constexpr uint16_t kReservationPort = 11000;

}  // namespace

LoopbackBlock::LoopbackBlock() {
  for (uint32_t i = 0; i < kBlockCount; ++i) {
    first_address_ = kFirstBlock + ((getpid() + i) % kBlockCount << 16);
    try {
      reservation_.emplace(SocketAddress::from_ipv4(first_address_ + 1, kReservationPort));
      return;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
    }
  }
  throw std::runtime_error("all 64 loopback address blocks are reserved by other runs");
}

}  // namespace listcast::lab
