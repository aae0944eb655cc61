#include "node/zero_copy_ring.h"

#include <liburing.h>
#include <sys/mman.h>

#include <algorithm>
#include <system_error>

#include "base/assert.h"

namespace listcast::node {
namespace {

// Copying a smaller message costs less than its notification.
constexpr size_t kMinZeroCopySize = 1024;

// liburing returns a negative errno value.
void check_result(int result, const char* operation) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), operation);
}

void prepare_send(io_uring_sqe& entry, int descriptor, const msghdr& message, bool is_zero_copy) {
  if (!is_zero_copy) return io_uring_prep_sendmsg(&entry, descriptor, &message, MSG_DONTWAIT);
  io_uring_prep_sendmsg_zc(&entry, descriptor, &message, MSG_DONTWAIT);
  entry.ioprio = IORING_RECVSEND_FIXED_BUF;
}

}  // namespace

ZeroCopyRing::ZeroCopyRing()
    : memory_(new (std::align_val_t{kMemorySize}) uint8_t[kMemorySize],
              [](uint8_t* memory) { operator delete[](memory, std::align_val_t{kMemorySize}); }),
      ring_(nullptr, [](io_uring* ring) {
        io_uring_queue_exit(ring);
        delete ring;
      }) {
  madvise(memory_.get(), kMemorySize, MADV_HUGEPAGE);
  // Every message has a result and a notification.
  io_uring_params parameters{.cq_entries = 2 * kSegmentCount * kMaxMessageCount,
                             .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                      IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL};
  auto ring = std::make_unique<io_uring>();
  check_result(io_uring_queue_init_params(kMaxMessageCount, ring.get(), &parameters),
               "io_uring_setup");
  ring_.reset(ring.release());
  const iovec memory{memory_.get(), kMemorySize};
  check_result(io_uring_register_buffers(ring_.get(), &memory, 1), "IORING_REGISTER_BUFFERS");

  // A kernel that knows the request refuses only its descriptor.
  iovec vector{memory_.get(), 1};
  const msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  prepare_send(*io_uring_get_sqe(ring_.get()), -1, message, /*is_zero_copy=*/true);
  check_result(io_uring_submit_and_get_events(ring_.get()), "io_uring_enter");
  io_uring_cqe* completion = nullptr;
  check_result(io_uring_wait_cqe(ring_.get(), &completion), "io_uring_enter");
  if (completion->res != -EBADF) check_result(completion->res, "IORING_OP_SENDMSG_ZC");
  io_uring_cq_advance(ring_.get(), io_uring_cq_ready(ring_.get()));
}

ZeroCopyRing::~ZeroCopyRing() = default;

// The lowest segments are the most likely to be in the cache.
MutableBytes ZeroCopyRing::reserve_segment() {
  if (reserved_segments_.none()) {
    io_uring_get_events(ring_.get());
    read_completions();
  }
  for (size_t index = 0; index < kSegmentCount; ++index) {
    if (pending_counts_[index] > 0 || reserved_segments_[index]) continue;
    reserved_segments_.set(index);
    return {memory_.get() + index * kSegmentSize, kSegmentSize};
  }
  return {};
}

size_t ZeroCopyRing::get_segment_index(const mmsghdr& message) const {
  return (static_cast<uint8_t*>(message.msg_hdr.msg_iov->iov_base) - memory_.get()) / kSegmentSize;
}

ZeroCopyRing::MessageSet ZeroCopyRing::send_messages(int descriptor,
                                                     std::span<const mmsghdr> messages) {
  reserved_segments_.reset();
  for (size_t index = 0; index < messages.size(); ++index) {
    const msghdr& message = messages[index].msg_hdr;
    io_uring_sqe& entry = *io_uring_get_sqe(ring_.get());
    prepare_send(entry, descriptor, message, message.msg_iov->iov_len >= kMinZeroCopySize);
    const size_t segment_index = get_segment_index(messages[index]);
    entry.user_data = segment_index * kMaxMessageCount + index;
    ++pending_counts_[segment_index];
  }
  // With MSG_DONTWAIT each result is ready when the call returns.
  io_uring_submit_and_get_events(ring_.get());
  // Without memory for its requests, the kernel leaves the last entries in the queue.
  for (const mmsghdr& message : messages.last(io_uring_sq_ready(ring_.get()))) {
    --pending_counts_[get_segment_index(message)];
    *ring_->sq.ktail = ring_->sq.sqe_head = --ring_->sq.sqe_tail;
  }
  return read_completions();
}

ZeroCopyRing::MessageSet ZeroCopyRing::read_completions() {
  MessageSet sent;
  for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(ring_.get(), &completion) == 0;
       io_uring_cqe_seen(ring_.get(), completion)) {
    if ((completion->flags & IORING_CQE_F_NOTIF) == 0 && completion->res >= 0)
      sent.set(completion->user_data % kMaxMessageCount);
    if ((completion->flags & IORING_CQE_F_MORE) != 0) continue;
    uint32_t& count = pending_counts_[completion->user_data / kMaxMessageCount];
    LISTCAST_ASSERT(count > 0);
    --count;
  }
  return sent;
}

}  // namespace listcast::node
