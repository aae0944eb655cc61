#include "gateway/input_queue.h"

#include "rtp/rtcp.h"

namespace listcast::gateway {
namespace {

// A stall or a keyframe can need more, which is then freed.
constexpr size_t kMaxRetainedSize = 48 * 1024;

}  // namespace

void InputQueue::add_datagram(TimePoint now, TimePoint arrival_time, const IceRoute& route,
                              ByteView datagram) {
  // Whole milliseconds let one wakeup serve several calls.
  if (datagrams_.get_count() == 0) {
    timer_.advance_deadline(
        now, std::chrono::floor<std::chrono::milliseconds>(arrival_time + kMaxHoldDuration));
  }
  // A receiver's jitter buffer grows by the time that a repair takes.
  if (rtp::starts_with_nack(datagram)) timer_.advance_deadline(now, now);
  datagrams_.add_datagram(arrival_time, route, datagram);
}

TimePoint InputQueue::handle_timeout(TimePoint now) {
  datagrams_.visit_datagrams(std::bind_front(std::cref(handle_datagram_), now));
  if (datagrams_.get_memory_size() > kMaxRetainedSize) datagrams_ = {};
  datagrams_.clear();
  return kNever;
}

}  // namespace listcast::gateway
