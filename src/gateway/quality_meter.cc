#include "gateway/quality_meter.h"

#include <algorithm>
#include <nlohmann/json.hpp>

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

void QualityMeter::count_loss(uint32_t member_id, uint64_t count) {
  webrtc::LossCount& total = senders_[member_id].total;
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
  const double downlink_loss = downlink_.update_loss();
  auto members = nlohmann::json::array();
  for (const MemberInfo& member : roster.members) {
    const uint32_t id = member.member_id;
    const double upstream_loss = senders_[id].update_loss();
    if (id == own_member_id) {
      members.push_back(describe_member(id, uplink_.update_loss(), "uplink", "your uplink"));
    } else if (upstream_loss > downlink_loss) {
      members.push_back(
          describe_member(id, upstream_loss, "upstream", "the path from " + member.identity));
    } else {
      members.push_back(describe_member(id, downlink_loss, "downlink", "your downlink"));
    }
  }
  return members;
}

}  // namespace listcast::gateway
