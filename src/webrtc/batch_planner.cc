#include "webrtc/batch_planner.h"

#include "base/datagram_sink.h"

namespace listcast::webrtc {
namespace {

using PacketList = absl::InlinedVector<OutgoingPacket*, 32>;

// Bounds the padding of a short interval. In hundredths of a byte.
constexpr size_t kMaxPaddingCredit = 100 * 4000;
// Of the largest datagram, so that a planned batch fits one send.
constexpr size_t kMaxPacketCount = kMaxBatchSize / 1400;

// Relative to SRTP, which adds the same tag to every packet.
size_t get_datagram_size(const OutgoingPacket& packet) {
  return packet.get_size() + (packet.get_form() == OutgoingPacket::Form::kRtcp ? 4 : 0);
}

// Brings similar sizes together. The packets of one frame have about one size, but some packetizers
// leave a short remainder. Each stream is therefore cut into runs that padding could equalize. The
// first runs of all streams come first, the largest of them first.
PacketList sort_by_runs(std::span<const SharedPacket> packets) {
  struct Run {
    uint32_t ssrc = 0;
    // Within its stream.
    uint32_t index = 0;
    // Of its first packet.
    int size = 0;
    uint32_t packet_count = 0;
    // Of its next packet in the result.
    uint32_t position = 0;
  };
  absl::InlinedVector<Run, 16> runs;
  absl::InlinedVector<uint32_t, 32> run_indexes(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    const uint32_t ssrc = packets[index]->ssrc;
    const int size = packets[index]->get_size();
    const auto last =
        std::find_if(runs.rbegin(), runs.rend(), [&](const Run& run) { return run.ssrc == ssrc; });
    if (last != runs.rend() && std::abs(size - last->size) <= UINT8_MAX) {
      run_indexes[index] = runs.rend() - last - 1;
      ++last->packet_count;
    } else {
      run_indexes[index] = runs.size();
      runs.push_back({ssrc, last == runs.rend() ? 0 : last->index + 1, size, 1});
    }
  }
  absl::InlinedVector<Run*, 16> order;
  for (Run& run : runs) order.push_back(&run);
  std::ranges::sort(order, {},
                    [](const Run* run) { return std::tuple(run->index, -run->size, run->ssrc); });
  for (uint32_t position = 0; Run * run : order)
    run->position = std::exchange(position, position + run->packet_count);
  PacketList list(packets.size());
  for (size_t index = 0; index < packets.size(); ++index)
    list[runs[run_indexes[index]].position++] = packets[index].get();
  return list;
}

}  // namespace

BatchPlanner::Plan BatchPlanner::plan_batches(std::span<const SharedPacket> video_packets,
                                              std::span<const SharedPacket> small_packets) {
  const PacketList video_list = sort_by_runs(video_packets);
  // RTCP cannot be padded, so it is the first to end a batch of video.
  PacketList small_list;
  for (const bool can_be_padded : {false, true}) {
    for (const SharedPacket& packet : small_packets) {
      if (packet->can_be_padded() == can_be_padded) small_list.push_back(packet.get());
    }
  }
  for (const PacketList* list : {&video_list, &std::as_const(small_list)}) {
    for (const OutgoingPacket* packet : *list)
      padding_credit_ += kMaxPaddingPercent * packet->get_size();
  }

  Plan plan;
  std::span<OutgoingPacket* const> remaining_small(small_list);
  for (std::span<OutgoingPacket* const> remaining(video_list); !remaining.empty();) {
    OutgoingPacket* tail = remaining_small.empty() ? nullptr : remaining_small.front();
    remaining = remaining.subspan(append_batch(remaining, tail, plan));
    if (tail == nullptr && !remaining_small.empty()) remaining_small = remaining_small.subspan(1);
  }
  for (OutgoingPacket* no_tail = nullptr; !remaining_small.empty();)
    remaining_small = remaining_small.subspan(append_batch(remaining_small, no_tail, plan));
  padding_credit_ = std::min(padding_credit_, kMaxPaddingCredit);
  return plan;
}

size_t BatchPlanner::append_batch(std::span<OutgoingPacket* const> packets, OutgoingPacket*& tail,
                                  Plan& plan) {
  size_t count = 0;
  size_t total_size = 0;
  size_t min_size = SIZE_MAX;
  size_t max_size = 0;
  // No packet can exceed the size of one that cannot be padded.
  size_t size_limit = SIZE_MAX;
  for (; count < std::min(packets.size(), kMaxPacketCount); ++count) {
    const size_t size = get_datagram_size(*packets[count]);
    const size_t new_max_size = std::max(max_size, size);
    if (!packets[count]->can_be_padded()) size_limit = std::min(size_limit, size);
    if (new_max_size > size_limit || new_max_size - std::min(min_size, size) > UINT8_MAX ||
        100 * ((count + 1) * new_max_size - total_size - size) > padding_credit_) {
      break;
    }
    total_size += size;
    min_size = std::min(min_size, size);
    max_size = new_max_size;
  }
  // The last packet of a batch needs no padding. `tail` has precedence over a shorter one of
  // `packets`, which may start the next batch.
  const bool has_own_tail =
      count < packets.size() && get_datagram_size(*packets[count]) < max_size && tail == nullptr;
  const bool uses_tail = tail != nullptr && get_datagram_size(*tail) <= max_size;
  count += has_own_tail ? 1 : 0;
  for (size_t index = 0; index < count; ++index) {
    const bool is_last = index + 1 == count && !uses_tail;
    const size_t padding_size = is_last ? 0 : max_size - get_datagram_size(*packets[index]);
    padding_credit_ -= 100 * padding_size;
    plan.push_back({packets[index], static_cast<uint8_t>(padding_size)});
  }
  if (uses_tail) plan.push_back({std::exchange(tail, nullptr)});
  return count;
}

}  // namespace listcast::webrtc
