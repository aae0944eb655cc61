#include "gateway/quality_meter.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "rtp/header_extension.h"
#include "rtp/packet.h"

namespace listcast::gateway {
namespace {

constexpr double kMinLossyRatio = 0.01;
constexpr double kMinPoorRatio = 0.05;
constexpr double kDecayRatio = 0.7;

nlohmann::json describe_member(uint32_t member_id, double loss, const char* hop_kind,
                               const std::string& hop_name) {
  nlohmann::json entry = {
      {"member_id", member_id}, {"quality", "excellent"}, {"loss", loss}, {"lossy_hop", nullptr}};
  if (loss < kMinLossyRatio) return entry;
  entry["quality"] = loss < kMinPoorRatio ? "good" : "poor";
  entry["lossy_hop"] = {{"kind", hop_kind}, {"name", hop_name}};
  return entry;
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

void QualityMeter::count_packet(const PacketView& packet) {
  Sender& sender = senders_[packet.sender_id];
  ++sender.overlay.total.packet_count;
  const std::optional<rtp::Packet> parsed = rtp::parse_packet(packet.payload);
  if (!parsed) return;
  const ByteView loss = rtp::find_extension_element(parsed->extension, rtp::kTrackUplinkLossId);
  sender.uplink_loss = loss.empty() ? 0 : loss[0] / 256.0;
}

void QualityMeter::count_loss(uint32_t member_id, uint64_t count) {
  webrtc::LossCount& total = senders_[member_id].overlay.total;
  total.packet_count += count;
  total.lost_count += count;
}

nlohmann::json QualityMeter::describe_members(const RosterInfo& roster, uint32_t own_member_id,
                                              webrtc::LossCount uplink,
                                              webrtc::LossCount downlink) {
  std::erase_if(senders_, [&](const auto& entry) {
    return std::ranges::count(roster.members, entry.first, &MemberInfo::member_id) == 0;
  });
  uplink_.total = uplink;
  downlink_.total = downlink;
  uplink_loss_ = uplink_.update_loss();
  const double downlink_loss = downlink_.update_loss();
  auto members = nlohmann::json::array();
  for (const MemberInfo& member : roster.members) {
    const uint32_t id = member.member_id;
    const double upstream_loss = senders_[id].overlay.update_loss();
    const double sender_loss = std::exchange(senders_[id].uplink_loss, 0);
    if (id == own_member_id) {
      members.push_back(describe_member(id, uplink_loss_, "uplink", "your uplink"));
    } else if (sender_loss > std::max(upstream_loss, downlink_loss)) {
      members.push_back(
          describe_member(id, sender_loss, "uplink", "the uplink of " + member.identity));
    } else if (upstream_loss > downlink_loss) {
      members.push_back(
          describe_member(id, upstream_loss, "upstream", "the relays from " + member.identity));
    } else {
      members.push_back(describe_member(id, downlink_loss, "downlink", "your downlink"));
    }
  }
  return members;
}

}  // namespace listcast::gateway
