#include "gateway/quality_meter.h"

#include <algorithm>

#include "rtp/header_extension.h"

namespace listcast::gateway {
namespace {

constexpr double kMinLossyRatio = 0.01;
constexpr double kMinPoorRatio = 0.05;
constexpr double kDecayRatio = 0.7;
// In whole intervals between descriptions. A failover is shorter, and so is a pause of Opus DTX.
constexpr int kMinStallCount = 2;

MemberQuality describe_member(uint32_t member_id, double loss, const char* hop_kind,
                              const std::string& hop_name) {
  if (loss < kMinLossyRatio) return {member_id, Quality::kExcellent, loss};
  return {member_id, loss < kMinPoorRatio ? Quality::kGood : Quality::kPoor, loss,
          LossyHop{hop_kind, hop_name}};
}

}  // namespace

double QualityMeter::Hop::update_loss() {
  recent_packet_count =
      recent_packet_count * kDecayRatio + (total.packet_count - previous_total.packet_count);
  recent_lost_count =
      recent_lost_count * kDecayRatio + (total.lost_count - previous_total.lost_count);
  previous_total = total;
  // A single loss among few packets is no evidence.
  return recent_lost_count > 1 ? recent_lost_count / recent_packet_count : 0;
}

QualityMeter::Arrivals& QualityMeter::get_arrivals(uint32_t member_id) {
  const auto found = std::ranges::find(arrivals_, member_id, &Arrivals::member_id);
  return found != arrivals_.end() ? *found : arrivals_.emplace_back(Arrivals{member_id});
}

void QualityMeter::count_packet(const rtp::SourcePacket& packet, uint8_t source_track_id) {
  Arrivals& arrivals = get_arrivals(packet.get_view().sender_id);
  ++arrivals.packet_count;
  const rtp::Packet* media = packet.get_media();
  if (media == nullptr) return;
  arrivals.source_mask |= 1 << source_track_id;
  const ByteView loss = rtp::find_extension_element(media->extension, rtp::kTrackUplinkLossId);
  arrivals.uplink_loss = loss.empty() ? 0 : loss[0];
}

void QualityMeter::count_loss(uint32_t member_id, uint64_t count) {
  webrtc::LossCount& total = senders_[member_id].overlay.total;
  total.packet_count += count;
  total.lost_count += count;
}

std::vector<MemberQuality> QualityMeter::describe_members(const std::vector<Expectation>& others,
                                                          uint32_t own_member_id,
                                                          webrtc::LossCount uplink,
                                                          webrtc::LossCount downlink) {
  std::erase_if(senders_, [&](const auto& entry) {
    return std::ranges::count(others, entry.first, &Expectation::member_id) == 0;
  });
  uplink_.total = uplink;
  downlink_.total = downlink;
  uplink_loss_ = uplink_.update_loss();
  const double downlink_loss = downlink_.update_loss();
  std::vector<MemberQuality> members;
  members.push_back(downlink_loss > uplink_loss_
                        ? describe_member(own_member_id, downlink_loss, "downlink", "your downlink")
                        : describe_member(own_member_id, uplink_loss_, "uplink", "your uplink"));
  for (const Expectation& expectation : others) members.push_back(describe_sender(expectation));
  arrivals_.clear();
  return members;
}

MemberQuality QualityMeter::describe_sender(const Expectation& expectation) {
  const auto& [id, identity, is_disconnected, track_ids, is_unheard] = expectation;
  Sender& sender = senders_[id];
  const Arrivals arrivals = get_arrivals(id);
  sender.overlay.total.packet_count += arrivals.packet_count;
  const double upstream_loss = sender.overlay.update_loss();
  const double uplink_loss = arrivals.uplink_loss / 256.0;
  MemberQuality entry =
      uplink_loss > upstream_loss
          ? describe_member(id, uplink_loss, "uplink", "the uplink of " + identity)
          : describe_member(id, upstream_loss, "upstream", "the relays from " + identity);

  std::erase_if(sender.silence_counts,
                [&](const auto& count) { return !expectation.track_ids.contains(count.first); });
  std::vector<uint8_t>& stalled_ids = entry.stalled_track_ids;
  for (const uint8_t track_id : track_ids) {
    if ((arrivals.source_mask >> track_id & 1) != 0) sender.silence_counts[track_id] = 0;
    if (sender.silence_counts[track_id]++ >= kMinStallCount) stalled_ids.push_back(track_id);
  }
  sender.disconnection_count = is_disconnected ? sender.disconnection_count + 1 : 0;
  const bool awaits_first_packet = !track_ids.empty() && sender.overlay.total.packet_count == 0;
  if (awaits_first_packet || is_disconnected || is_unheard) entry.quality = Quality::kUnknown;
  if (!stalled_ids.empty())
    entry.quality = stalled_ids.size() < track_ids.size() ? Quality::kPoor : Quality::kLost;
  if (sender.disconnection_count >= kMinStallCount) entry.quality = Quality::kLost;
  return entry;
}

}  // namespace listcast::gateway
