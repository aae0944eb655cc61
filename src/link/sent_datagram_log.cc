#include "link/sent_datagram_log.h"

#include "link/timing.h"

namespace listcast::link {

void SentDatagramLog::add_datagram(TimePoint now, size_t wire_size, bool is_padding) {
  datagrams_.append_item() = {now, {}, static_cast<uint32_t>(wire_size), is_padding};
  for (; datagrams_[0].send_time < now - kMaxResultAge; ++first_counter_) {
    datagrams_.pop_front();
  }
}

void SentDatagramLog::handle_acknowledgement(const Acknowledgement& acknowledgement,
                                             TimePoint peer_time,
                                             std::vector<PacketResult>& results) {
  const size_t first_index = results.size();
  for (; first_counter_ < acknowledgement.end && !datagrams_.empty(); ++first_counter_) {
    const PacketResult result = datagrams_.pop_front();
    if (first_counter_ >= acknowledgement.begin) results.push_back(result);
  }
  uint64_t counter = first_counter_;
  size_t age_index = 0;
  for (size_t index = results.size(); index > first_index; --index) {
    if (!acknowledgement.is_received(--counter)) continue;
    PacketResult& result = results[index - 1];
    // An arrival time that was only in lost acknowledgements gets the delay of a neighbor.
    result.is_arrival_time_estimated = age_index >= acknowledgement.arrival_ages.size();
    if (!result.is_arrival_time_estimated) {
      delay_ = peer_time - acknowledgement.arrival_ages[age_index++] - result.send_time;
    }
    result.arrival_time = result.send_time + delay_;
  }
}

}  // namespace listcast::link
