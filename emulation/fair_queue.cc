#include "emulation/fair_queue.h"

#include <algorithm>
#include <limits>

namespace listcast::emulation {

uint64_t FairQueue::get_virtual_start(const Flow& flow) {
  return flow.entries.empty() ? std::numeric_limits<uint64_t>::max()
                              : flow.entries.front().virtual_start;
}

void FairQueue::push_packet(const Packet& packet) {
  std::erase_if(flows_, [&](const Flow& flow) {
    return flow.entries.empty() && flow.virtual_finish <= virtual_time_;
  });
  auto flow = std::ranges::find_if(flows_, [&](const Flow& candidate) {
    return candidate.source == packet.source && candidate.destination == packet.destination;
  });
  if (flow == flows_.end())
    flow = flows_.insert(flows_.begin(), {packet.source, packet.destination});
  const uint64_t virtual_start = std::max(flow->virtual_finish, virtual_time_);
  flow->entries.push_back({packet.source, packet.destination,
                           Bytes(packet.bytes.begin(), packet.bytes.end()), packet.tag,
                           virtual_start});
  flow->virtual_finish = virtual_start + packet.get_wire_size();
  flow->size += packet.get_wire_size();
  size_ += packet.get_wire_size();
}

size_t FairQueue::get_next_wire_size() const {
  const Flow& flow = *std::ranges::min_element(flows_, {}, get_virtual_start);
  return flow.entries.front().get_packet().get_wire_size();
}

FairQueue::Entry FairQueue::pop_next_packet() {
  Flow& flow = *std::ranges::min_element(flows_, {}, get_virtual_start);
  virtual_time_ = get_virtual_start(flow);
  return remove_entry(flow, flow.entries.begin());
}

FairQueue::Entry FairQueue::pop_tail_of_longest_queue() {
  Flow& flow = *std::ranges::max_element(flows_, {}, &Flow::size);
  flow.virtual_finish = flow.entries.back().virtual_start;
  return remove_entry(flow, std::prev(flow.entries.end()));
}

FairQueue::Entry FairQueue::remove_entry(Flow& flow, std::list<Entry>::iterator position) {
  Entry entry = std::move(*position);
  flow.entries.erase(position);
  flow.size -= entry.get_packet().get_wire_size();
  size_ -= entry.get_packet().get_wire_size();
  if (size_ == 0) flows_.clear();
  return entry;
}

}  // namespace listcast::emulation
