#pragma once

#include <sys/socket.h>

#include <bitset>
#include <memory>

#include "base/bytes.h"

struct io_uring;

namespace listcast::node {

// Sends UDP batches without a copy, from memory that is registered with io_uring
// (journal/zero-copy-sends.md). The kernel reads a segment of that memory until the device has sent
// all its batches. Only the thread that created the ring uses it.
class ZeroCopyRing {
 public:
  static constexpr size_t kSegmentSize = 128 * 1024;
  static constexpr size_t kMaxMessageCount = 64;
  using MessageSet = std::bitset<kMaxMessageCount>;

  // Throws std::system_error before Linux 6.15, or if io_uring or 2 MiB of locked memory is denied.
  ZeroCopyRing();
  ~ZeroCopyRing();

  // Returns a segment that the kernel does not read, or an empty span if there is none. It is
  // reserved until the next send_messages.
  MutableBytes reserve_segment();
  // Sends `messages`, whose data is in reserved segments, without waiting. Returns those that were
  // sent.
  MessageSet send_messages(int descriptor, std::span<const mmsghdr> messages);

 private:
  // Together they are one huge page, which the kernel references once per batch.
  static constexpr size_t kSegmentCount = 16;
  static constexpr size_t kMemorySize = kSegmentCount * kSegmentSize;

  size_t get_segment_index(const mmsghdr& message) const;
  // Returns the messages that the completions report as sent.
  MessageSet read_completions();

  std::unique_ptr<uint8_t, void (*)(uint8_t*)> memory_;
  std::unique_ptr<io_uring, void (*)(io_uring*)> ring_;
  // The sends of each segment that the kernel has not released.
  std::array<uint32_t, kSegmentCount> pending_counts_{};
  std::bitset<kSegmentCount> reserved_segments_;
};

}  // namespace listcast::node
