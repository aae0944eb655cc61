#include "gateway/call_member.h"

#include <nlohmann/json.hpp>

#include "gateway/resumption_record.h"

namespace listcast::gateway {
namespace {

constexpr Duration kReportInterval = 100ms;
constexpr Duration kQualityInterval = 1s;
// Each change of the limit repeats the allocation of layers.
constexpr double kMinLimitChangeRatio = 0.03;

}  // namespace

void CallMember::handle_datagram(TimePoint now, const SocketAddress& source,
                                 MutableBytes datagram) {
  now_ = now;
  core_.handle_datagram(now, source, datagram);
  client::dispatch_events(core_, *this);
}

void CallMember::send_media(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags) {
  if (core_.send(now, track_id, payload, flags).error == ErrorCode::kOk) {
    speaker_detector_.add_packet(now, member_id_, payload);
  }
}

void CallMember::handle_timeout(TimePoint now) {
  now_ = now;
  if (now >= core_.get_next_deadline()) core_.handle_timeout(now);
  client::dispatch_events(core_, *this);
  const bool is_joined = core_.get_state() == MembershipState::kJoined;
  if (is_joined && std::exchange(have_participants_changed_, false)) {
    handler_.send_message(
        {{"type", "participants"},
         {"participants", remote_tracks_.describe_participants(core_.get_roster(), member_id_)}});
    expedite_report();
  }
  for (const client::MemberMessage& message : core_.take_messages()) {
    handler_.send_message({{"type", "message"},
                           {"member_id", message.sender_id},
                           {"identity", message.sender_identity},
                           {"sequence", message.sequence},
                           {"text", message.text}});
  }
  if (now < report_time_) return;
  report_time_ = now + kReportInterval;
  if (!is_joined) return;
  report_changes();
  update_downlink_limit();
}

void CallMember::report_changes() {
  handler_.send_message({{"type", "heartbeat"}});
  if (std::string state = core_.export_state();
      now_ >= first_record_time_ && (state != reported_state_ || now_ >= state_report_time_)) {
    state_report_time_ = now_ + kRecordRenewalInterval;
    handler_.handle_state(reported_state_ = std::move(state));
  }
  if (auto speakers = speaker_detector_.list_speakers(now_); speakers != reported_speakers_) {
    reported_speakers_ = std::move(speakers);
    handler_.send_message({{"type", "speakers"}, {"member_ids", reported_speakers_}});
  }
  if (now_ < quality_report_time_) return;
  quality_report_time_ = now_ + kQualityInterval;
  handler_.send_message(
      {{"type", "quality"},
       {"members", quality_meter_.describe_members(core_.get_roster(), member_id_,
                                                   connection_.get_uplink_loss(),
                                                   connection_.get_downlink().get_loss())}});
  connection_.announce_uplink_loss(quality_meter_.get_uplink_loss());
}

void CallMember::update_downlink_limit() {
  webrtc::Downlink& downlink = connection_.get_downlink();
  downlink.set_demand(core_.get_downlink_demand());
  const std::optional<double> capacity = downlink.get_capacity();
  const double previous_limit = downlink_limit_.value_or(0);
  if (std::abs(capacity.value_or(0) - previous_limit) > previous_limit * kMinLimitChangeRatio) {
    core_.set_downlink_limit(now_, downlink_limit_ = capacity);
  }
}

void CallMember::on_request_completed(const RequestResult& result) {
  const bool is_join = result.kind == RequestKind::kJoin;
  if (result.outcome == RequestOutcome::kRefused && result.error != ErrorCode::kSuperseded) {
    const char* type = result.kind == RequestKind::kRefreshToken ? "refresh_token" : "leave_sender";
    handler_.send_error({to_string(result.error), result.message}, is_join ? "join" : type,
                        is_join);
  } else if (result.outcome == RequestOutcome::kUnknown && is_join) {
    handler_.send_error({"directory_unavailable", "no directory majority has answered"}, "join",
                        true);
  }
}

void CallMember::on_roster_changed(const RosterInfo& /*roster*/) {
  have_participants_changed_ = true;
  member_id_ = core_.get_member_id().value_or(0);
  if (!std::exchange(is_joined_, true)) handler_.handle_joined();
}

void CallMember::on_removed(RemovalReason reason) {
  handler_.send_error(
      reason == RemovalReason::kReplaced
          ? SignalingError("replaced", "the same identity has joined elsewhere")
          : SignalingError("removed", "the member was removed, or the call has ended"),
      "", true);
}

void CallMember::on_packet(const PacketView& packet) {
  quality_meter_.count_packet(packet);
  const RemoteTracks::Track* track = remote_tracks_.find_track(packet.sender_id, packet.track_id);
  if (track == nullptr) return;
  if (packet.kind == TrackKind::kAudio)
    speaker_detector_.add_packet(now_, packet.sender_id, packet.payload);
  connection_.send_packet(now_, track->source, packet, *track->codec);
}

void CallMember::on_gap(const Gap& gap) {
  if (gap.reason == GapReason::kLost) quality_meter_.count_loss(gap.sender_id, gap.count);
  const RemoteTracks::Track* track = remote_tracks_.find_track(gap.sender_id, gap.track_id);
  if (track != nullptr) connection_.handle_gap(track->source, gap);
}

void CallMember::on_track_event(TrackEvent event, const TrackInfo& track) {
  remote_tracks_.handle_track_event(event, track);
  have_participants_changed_ = true;
}

void CallMember::on_keyframe_request(uint8_t track_id) {
  const LocalTracks::Layer* layer = local_tracks_.find_layer(track_id);
  if (layer != nullptr) connection_.request_keyframe(now_, layer->mid, layer->index);
}

void CallMember::on_target_bit_rate(uint64_t bits_per_second) {
  connection_.set_uplink_limit(now_, bits_per_second);
}

}  // namespace listcast::gateway
