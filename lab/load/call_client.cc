#include "lab/load/call_client.h"

#include <functional>
#include <utility>

#include "lab/load/identity.h"
#include "lab/load/payload.h"
#include "rtp/rtcp.h"

namespace listcast::lab {
namespace {

// Bounds the number of events while media arrives from two relays at once.
constexpr Duration kMinDownlinkChangeInterval = 50ms;

client::ClientOptions create_client_options(const MachineContext& machine,
                                            const PlannedParticipant& plan, std::string token) {
  client::ClientOptions options{machine.topology, std::move(token),
                                machine.scenario.sites[plan.site].name};
  if (machine.duplicates_audio) options.audio_duplication = AudioDuplication::kAlways;
  return options;
}

history::Result to_history_result(RequestOutcome outcome) {
  if (outcome == RequestOutcome::kSaved) return history::Result::kSaved;
  return outcome == RequestOutcome::kRefused ? history::Result::kRefused
                                             : history::Result::kUnknown;
}

}  // namespace

CallClient::CallClient(ThreadContext& context, const PlannedParticipant& plan,
                       const CallReference& call, DatagramSink& sink)
    : Client(context, plan, call),
      core_(create_client_options(context.machine, plan,
                                  create_token(context.machine, plan.index, call)),
            sink, context.random) {
  if (profile_.audio) {
    track_ids_[0] = core_.publish_track(context.now, {TrackKind::kAudio, "opus"}).track_id;
  }
  if (profile_.video) {
    track_ids_[1] = core_.publish_track(context.now, {TrackKind::kVideo, "vp8"}).track_id;
  }
}

void CallClient::join_call() {
  begin_incarnation();
  if (has_webrtc_participants(context_.machine.scenario)) {
    rtp_ = std::make_unique<RtpState>(
        RtpState{.deliveries = {context_.media, call_index_, incarnation_}});
  }
  request_join();
}

void CallClient::request_join() {
  record_request(core_.join(context_.now), history::RequestKind::kJoin);
  sources_.repeat_requests(context_.now, core_, std::bind_front(&CallClient::record_request, this));
}

void CallClient::leave_call() {
  if (!std::exchange(should_be_member_, false)) return;
  record_request(core_.leave(context_.now), history::RequestKind::kLeave);
  update_media();
}

void CallClient::repeat_join() {
  if (!should_be_member_) return;
  record_request(core_.join(context_.now), history::RequestKind::kRepeatJoin);
}

void CallClient::read_membership() {
  record_request(core_.read_membership(context_.now), history::RequestKind::kRead);
}

void CallClient::leave_source(uint32_t source_participant) {
  record_request(core_.leave_source(context_.now, format_identity(source_participant)),
                 history::RequestKind::kSourceLeave, source_participant);
}

void CallClient::join_source(uint32_t source_participant) {
  record_request(core_.join_source(context_.now, format_identity(source_participant)),
                 history::RequestKind::kSourceJoin, source_participant);
}

void CallClient::record_request(RequestId request_id, history::RequestKind kind, uint32_t source) {
  sources_.record_request(kind, source);
  pending_requests_[request_id] = {incarnation_, record_new_request(kind, source), kind};
}

void CallClient::on_request_completed(const RequestResult& result) {
  const auto entry = pending_requests_.find(result.request_id);
  if (entry == pending_requests_.end()) {
    context_.events.record_event(
        history::RunError{"the SDK of " + format_identity(participant_) + " completed request " +
                          std::to_string(result.request_id) + ", which is not pending"});
    return;
  }
  const RecordedRequest request = entry->second;
  if (result.outcome != RequestOutcome::kUnknown) pending_requests_.erase(entry);
  context_.events.record_event(history::Outcome{
      to_event_time(context_.now), request.number, request.incarnation,
      to_history_result(result.outcome), result.call_id, result.roster_version, result.member_id});

  const bool is_read = request.kind == history::RequestKind::kRead;
  if (result.outcome == RequestOutcome::kRefused ||
      result.outcome == RequestOutcome::kUnconfirmed) {
    if (is_read) refused_reads_.push_back(request);
    schedule_retry();
  } else if (result.outcome == RequestOutcome::kSaved && !is_read) {
    if (request.kind == history::RequestKind::kJoin) context_.saved_join_count.increment();
    if (context_.current_source < context_.node_loads.size()) {
      context_.node_loads[context_.current_source].increment();
    }
  }
  update_media();
}

void CallClient::retry_requests() {
  retry_time_ = kNever;
  // The leave of an earlier incarnation may still be pending.
  const MembershipState state = core_.get_state();
  if (should_be_member_ &&
      (state == MembershipState::kIdle || state == MembershipState::kLeaving)) {
    request_join();
  }
  for (const RecordedRequest& request : std::exchange(refused_reads_, {})) {
    pending_requests_[core_.read_membership(context_.now)] = request;
  }
}

void CallClient::on_roster_changed(const RosterInfo& roster) {
  std::vector<history::RosterMember> members;
  for (const MemberInfo& member : roster.members) {
    history::RosterMember& entry = members.emplace_back();
    entry.participant = parse_identity(member.identity);
    entry.member = member.member_id;
    for (const std::string& identity : member.source_filter.identities) {
      entry.excluded_sources.push_back(parse_identity(identity));
    }
  }
  record_roster(roster.call_id, roster.version, std::move(members));
}

void CallClient::on_removed(RemovalReason reason) {
  context_.events.record_event(history::Removal{to_event_time(context_.now), incarnation_});
  update_media();
  if (should_be_member_ && reason == RemovalReason::kRemoved) join_call();
}

void CallClient::record_delivery(const PacketView& packet) {
  const int64_t time_ns = context_.to_record_time(context_.now);
  const uint32_t sender = parse_identity(packet.sender_identity);
  const auto record_packet = [&](size_t size, bool is_valid) {
    context_.media.record_delivery(time_ns, incarnation_, packet.sender_id, packet.track_id,
                                   packet.sequence, size, is_valid);
  };
  if (!rtp_) {
    return record_packet(
        packet.payload.size(),
        verify_payload({call_index_, sender, packet.sender_id, packet.track_id, packet.sequence},
                       packet.payload));
  }
  const bool is_from_browser = context_.machine.uses_webrtc(sender);
  // A gateway passes sender reports on.
  if (is_from_browser && rtp::parse_rtcp(packet.payload)) return;
  browser::ReceivedPacket media = browser::depacketize_media(
      rtp::parse_packet(packet.payload).value_or(rtp::Packet{}), packet.kind == TrackKind::kVideo);
  media.sender_member_id = packet.sender_id;
  if (is_from_browser) return rtp_->deliveries.record_packet(time_ns, media);
  const std::optional<MediaLabel> label = verify_labeled_data(call_index_, media.data);
  record_packet(get_payload_size(media),
                label && label->participant == sender && label->member == packet.sender_id &&
                    label->track == packet.track_id && label->sequence == packet.sequence);
}

void CallClient::on_packet(const PacketView& packet) {
  record_delivery(packet);
  if (context_.current_source == kNoEndpoint) return;
  const bool is_from_relay = context_.current_source < context_.machine.layout.relay_count;
  const EndpointIndex relay = is_from_relay ? context_.current_source : kNoEndpoint;
  if (is_from_relay) context_.node_loads[relay].increment();
  if (relay != used_relays_[0] && context_.now >= next_downlink_change_time_) {
    next_downlink_change_time_ = context_.now + kMinDownlinkChangeInterval;
    record_relay_use(/*is_uplink=*/false, relay);
  }
}

// The SDK's sequence numbers and gaps do not describe what a browser has submitted.
void CallClient::on_gap(const Gap& gap) {
  if (rtp_ && context_.machine.uses_webrtc(parse_identity(gap.sender_identity))) return;
  context_.media.record_gap(context_.to_record_time(context_.now), incarnation_, gap.sender_id,
                            gap.track_id, gap.first_sequence, gap.count);
}

void CallClient::on_keyframe_request(uint8_t /*track_id*/) {
  answer_keyframe_request();
}

void CallClient::on_target_bit_rate(uint64_t bits_per_second) {
  source_.set_target_bit_rate(context_.now, static_cast<double>(bits_per_second));
}

void CallClient::record_relay_use(bool is_uplink, EndpointIndex relay) {
  used_relays_[is_uplink] = relay;
  context_.events.record_event(
      history::RelayUse{to_event_time(context_.now), participant_, is_uplink,
                        relay == kNoEndpoint ? "" : context_.machine.layout.nodes[relay].name});
}

void CallClient::update_media() {
  if (const std::optional<uint32_t> member_id = core_.get_member_id(); member_id != member_id_) {
    member_id_ = member_id;
    next_sequences_ = {};
  }
  set_sending(member_id_.has_value());
}

void CallClient::send_due_media() {
  while (member_id_ && source_.get_next_time() <= context_.now) {
    context_.thread.record_lateness(context_.now - source_.get_next_time());
    send_packet(source_.take_packet(), *member_id_);
  }
}

void CallClient::send_packet(const MediaPacket& packet, uint32_t member_id) {
  const uint8_t track = track_ids_[packet.is_video];
  uint64_t& sequence = next_sequences_[packet.is_video];
  if (packet.size > kMaxPayloadBytes) return record_send(packet, track, {}, packet.size);
  Bytes& payload = context_.payload_buffer;
  size_t size = packet.size;
  if (rtp_) {
    const browser::MediaPacket media = create_labeled_packet(
        call_index_, {participant_, member_id, static_cast<uint32_t>(sequence), track}, packet,
        payload);
    size = get_payload_size(media);
    payload =
        rtp::encode_packet(rtp_->packetizers[packet.is_video].packetize_media(context_.now, media));
  } else {
    payload.resize(size);
    fill_payload({call_index_, participant_, member_id, track, sequence}, payload);
  }
  const SendResult result = core_.send(context_.now, track, payload, packet.flags);
  if (result.error != ErrorCode::kOk) return record_send(packet, track, {}, size);
  record_send(packet, track, result.sequence, size);
  sequence = result.sequence + 1;
  if (used_relays_[1] != kNoEndpoint) context_.node_loads[used_relays_[1]].increment();
}

void CallClient::handle_datagram(Datagram& datagram) {
  core_.handle_datagram(context_.now, datagram.source, datagram.get_bytes(),
                        context_.now - datagram.due_time);
  client::dispatch_events(core_, *this);
}

void CallClient::handle_timeout() {
  if (context_.now >= retry_time_) retry_requests();
  send_due_media();
  if (core_.get_next_deadline() <= context_.now) core_.handle_timeout(context_.now);
  client::dispatch_events(core_, *this);
  if (!should_be_member_) return;
  const uint16_t primary = core_.get_relays().primary.value_or(0);
  const EndpointIndex relay = primary == 0 ? kNoEndpoint : primary - 1;
  if (relay == used_relays_[1]) return;
  context_.machine.attachments[participant_] = primary;
  record_relay_use(/*is_uplink=*/true, relay);
}

TimePoint CallClient::get_next_deadline() const {
  return std::min({core_.get_next_deadline(), source_.get_next_time(), retry_time_});
}

}  // namespace listcast::lab
