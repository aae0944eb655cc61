#include "relay/drop_notice_buffer.h"

#include <algorithm>

namespace listcast::relay {
namespace {

constexpr Duration kCollectionTime = 50ms;
// Per collection. Only reordered or invented sequence numbers reach the first.
constexpr size_t kMaxStreamNoticeCount = 4;
constexpr size_t kMaxNoticeCount = 4096;

bool can_extend_notice(const wire::MediaHeader& notice, const PacketRun& run,
                       const Packet& packet) {
  return packet.sequence == notice.sequence + notice.dropped_count &&
         notice.dropped_count < UINT8_MAX &&
         std::ranges::equal(notice.receivers, run.header.receivers);
}

}  // namespace

void DropNoticeBuffer::add_run(TimePoint now, const PacketRun& run) {
  if (!run.is_bulk() || notices_.size() >= kMaxNoticeCount) return;
  deadline_ = std::min(deadline_, now + kCollectionTime);
  StreamNotices& stream = streams_[{run.get_stream_id(), run.header.receivers.begin()->member}];
  for (const Packet& packet : run.packets) {
    if (stream.count > 0 && can_extend_notice(notices_[stream.last_index].header, run, packet)) {
      wire::MediaHeader& notice = notices_[stream.last_index].header;
      ++notice.dropped_count;
      notice.is_keyframe |= packet.is_keyframe;
      notice.is_end_of_frame = packet.is_end_of_frame;
    } else if (stream.count < kMaxStreamNoticeCount) {
      stream = {stream.count + 1, notices_.size()};
      // The notice is as urgent as a new packet, however long its packets have waited.
      notices_.push_back({now, run.from, run.header});
      PacketRun::apply_packet(packet, notices_.back().header);
    }
  }
}

std::vector<PacketRun> DropNoticeBuffer::take_notices() {
  std::vector<PacketRun> runs;
  runs.reserve(notices_.size());
  for (const Notice& notice : notices_) {
    runs.emplace_back(notice.arrival_time, notice.from, wire::MediaRecord{notice.header});
  }
  notices_.clear();
  streams_.clear();
  deadline_ = kNever;
  return runs;
}

}  // namespace listcast::relay
