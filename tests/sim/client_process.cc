#include "tests/sim/client_process.h"

#include <utility>

#include "base/ids.h"
#include "lab/load/identity.h"
#include "lab/load/payload.h"

namespace listcast::sim {
namespace {

using history::RequestKind;

constexpr SimTime kMediaStart = -2s;
constexpr Duration kRelayTraceInterval = 100ms;
constexpr Duration kAttachmentTime = 2s;
constexpr Duration kMinMoveInterval = 60s;
constexpr Duration kNatMappingTimeout = 30s;
constexpr std::string_view kRequestNames[] = {"join",        "leave",       "source leave",
                                              "source join", "repeat join", "read"};
constexpr std::string_view kOutcomeNames[] = {"saved", "refused", "unknown", "unconfirmed"};
constexpr history::Result kResults[] = {history::Result::kSaved, history::Result::kRefused,
                                        history::Result::kUnknown, history::Result::kUnknown};

}  // namespace

std::string format_call_name(uint32_t call) {
  return fmt::format("c{}", call);
}

ClientProcess::ClientProcess(World& world, Network& network, const Plan& plan, uint32_t participant,
                             client::ClientOptions options,
                             std::function<std::string()> create_token)
    : Process(world, network, lab::format_identity(participant), plan.clients[participant].site),
      plan_(plan),
      participant_(participant),
      options_(std::move(options)),
      create_token_(std::move(create_token)),
      socket_(*this, 0),
      nat_(world.draw_chance(0.7) ? lab::NatFiltering::kAddressAndPortDependent
                                  : lab::NatFiltering::kEndpointIndependent,
           kNatMappingTimeout),
      media_profile_(plan.scenario.media.front()) {
  options_.clock_id = get_host() + 1;
  if (!plan.clients[participant].sends_audio) media_profile_.audio.reset();
  if (!plan.clients[participant].sends_video) media_profile_.video.reset();
  world.get_history().add_event(
      history::Participant{participant, get_site(), 0, plan.clients[participant].home_link_class});
}

void ClientProcess::create_core() {
  rebind_nat();
  core_ = std::make_unique<client::ClientCore>(options_, socket_, get_world().get_random());
  if (media_profile_.audio) {
    track_ids_[0] = core_->publish_track(read_clock(), {TrackKind::kAudio, "opus"}).track_id;
  }
  if (media_profile_.video) {
    track_ids_[1] = core_->publish_track(read_clock(), {TrackKind::kVideo, "vp8"}).track_id;
  }
  emulation::FastRandom random(get_world().get_random()(), 0);
  const double phase = random.draw_fraction();
  source_ = std::make_unique<lab::MediaSource>(media_profile_, phase, random);
  post_input(kMediaStart - get_world().get_time(), [this] {
    source_->start_source(read_clock(), read_clock());
    send_due_media();
  });
  is_muted_ = false;
  if (plan_.muted_share > 0) post_input(0s, [this] { draw_mute_state(); });
  join_call();
  make_random_request();
}

void ClientProcess::destroy_core() {
  core_.reset();
  pending_requests_.clear();
  has_left_ = true;
}

void ClientProcess::rebind_nat() {
  nat_.remove_mapping();
  ++public_port_;
  get_world().print_trace("{} has public port {}", get_name(), public_port_);
}

void ClientProcess::send_datagram(uint16_t /*port*/, const SocketAddress& destination,
                                  ByteView bytes) {
  if (nat_.has_expired(read_clock())) rebind_nat();
  nat_.record_outbound(read_clock(), destination);
  if (plan_.profile == Profile::kFallback) {
    get_world().get_history().add_record(
        {get_time_ns(), participant_,
         static_cast<uint32_t>(bytes.size() + emulation::kIpAndUdpHeaderSize), 0, 0, 0,
         history::RecordKind::kUplinkBytes});
  }
  Process::send_datagram(public_port_, destination, bytes);
}

void ClientProcess::receive_datagram(Datagram datagram) {
  if (datagram.destination_port == public_port_ &&
      nat_.admits_inbound(read_clock(), datagram.source)) {
    Process::receive_datagram(std::move(datagram));
  } else {
    record_drop(datagram);
  }
}

void ClientProcess::handle_datagram(Datagram& datagram) {
  core_->handle_datagram(read_clock(), datagram.source, datagram.bytes);
  client::dispatch_events(*core_, *this);
}

void ClientProcess::join_call() {
  if (std::exchange(has_left_, false)) {
    unjoined_time_ = get_world().get_time();
    last_move_time_.reset();
    incarnation_ = participant_ * kIncarnationsPerParticipant + incarnation_count_++;
    get_world().get_history().add_event(
        history::Incarnation{incarnation_, participant_, plan_.clients[participant_].call});
    if (is_muted_) get_world().get_history().add_event(history::Mute{get_time_ns(), incarnation_});
  }
  // A kick has revoked the earlier tokens.
  if (core_->get_state() == MembershipState::kIdle)
    core_->refresh_token(read_clock(), create_token_());
  record_request(core_->join(read_clock()), RequestKind::kJoin);
  sources_.repeat_requests(read_clock(), *core_,
                           std::bind_front(&ClientProcess::record_request, this));
}

void ClientProcess::schedule_join(Duration delay) {
  post_input(delay, [this] {
    if (has_left_ || core_->get_state() == MembershipState::kIdle) join_call();
  });
}

void ClientProcess::make_random_request() {
  World& world = get_world();
  post_input(world.draw_duration(0s, 2 * plan_.mean_request_interval), [this, &world] {
    if (world.get_time() >= plan_.fault_end) return;
    make_random_request();
    if (world.get_time() < 0s || has_left_ || core_->get_state() == MembershipState::kIdle) return;
    const TimePoint now = read_clock();
    const auto kind = static_cast<RequestKind>(world.draw_integer(1, 5));
    const auto source = static_cast<uint32_t>(world.draw_integer(0, plan_.clients.size() - 1));
    if (kind == RequestKind::kLeave) {
      has_left_ = true;
      record_request(core_->leave(now), kind);
      const Duration absence = world.draw_item<Duration>({0s, 50ms, 1s, 4s * plan_.time_scale});
      schedule_join(std::min(absence, plan_.fault_end - world.get_time()));
    } else if (kind == RequestKind::kRead) {
      record_request(core_->read_membership(now), kind);
    } else if (kind == RequestKind::kRepeatJoin) {
      record_request(core_->join(now), kind);
    } else if (kind == RequestKind::kSourceLeave && source != participant_) {
      record_request(core_->leave_source(now, lab::format_identity(source)), kind, source);
    } else if (!core_->get_source_filter().identities.empty()) {
      const std::string identity = world.draw_item(core_->get_source_filter().identities);
      record_request(core_->join_source(now, identity), RequestKind::kSourceJoin,
                     lab::parse_identity(identity));
    }
  });
}

void ClientProcess::record_request(RequestId request, RequestKind kind, uint32_t source) {
  get_world().print_trace("{} incarnation {} request {}: {} (source {})", get_name(), incarnation_,
                          request, kRequestNames[to_integer(kind)], source);
  sources_.record_request(kind, source);
  pending_requests_[request] = {incarnation_, kind};
  get_world().get_history().add_event(
      history::Request{get_time_ns(), request, incarnation_, kind, source});
}

void ClientProcess::on_request_completed(const RequestResult& result) {
  World& world = get_world();
  world.print_trace("{} request {} is {}: version {}, member {} {}", get_name(), result.request_id,
                    kOutcomeNames[to_integer(result.outcome)], result.roster_version,
                    result.member_id, result.message);
  const auto entry = pending_requests_.find(result.request_id);
  if (entry == pending_requests_.end()) {
    return world.add_failure(fmt::format("{} completed request {}, which is not pending",
                                         get_name(), result.request_id));
  }
  const PendingRequest request = entry->second;
  if (result.outcome != RequestOutcome::kUnknown) pending_requests_.erase(entry);
  world.get_history().add_event(history::Outcome{
      get_time_ns(), result.request_id, request.incarnation, kResults[to_integer(result.outcome)],
      result.call_id, result.roster_version, result.member_id});
  if (result.error != ErrorCode::kOk && result.outcome != RequestOutcome::kUnknown &&
      request.kind == RequestKind::kJoin && request.incarnation == incarnation_ && !has_left_) {
    // The retry is a new incarnation.
    has_left_ = true;
    schedule_join(world.draw_duration(100ms, 500ms));
  }
}

void ClientProcess::on_roster_changed(const RosterInfo& visible_roster) {
  // The checkers need the hidden members too.
  RosterInfo roster = visible_roster;
  if (std::ranges::any_of(plan_.clients, &ClientPlan::is_hidden)) {
    const membership::Roster* full_roster = core_->find_directory_roster();
    if (full_roster == nullptr) return;
    roster = {to_integer(full_roster->call_id), full_roster->version};
    for (const membership::Member& member : full_roster->members) {
      roster.members.push_back(
          {to_integer(member.id), member.identity, {.identities = member.filter.identities}});
    }
  }
  history::Roster event{get_time_ns(), incarnation_, roster.call_id, roster.version};
  std::string text;
  for (const MemberInfo& member : roster.members) {
    event.members.push_back({lab::parse_identity(member.identity), member.member_id});
    for (const std::string& identity : member.source_filter.identities) {
      event.members.back().excluded_sources.push_back(lab::parse_identity(identity));
    }
    text += fmt::format(" {}#{}[{}]", member.identity, member.member_id,
                        fmt::join(member.source_filter.identities, ","));
  }
  get_world().print_trace("{} uses version {}:{}", get_name(), roster.version, text);
  get_world().get_history().add_event(std::move(event));
}

void ClientProcess::on_removed(RemovalReason reason) {
  get_world().print_trace("{} was removed, reason {}", get_name(), to_integer(reason));
  get_world().get_history().add_event(history::Removal{get_time_ns(), incarnation_});
  has_left_ = true;
  schedule_join(get_world().draw_duration(0s, 300ms));
}

void ClientProcess::on_packet(const PacketView& packet) {
  if (has_left_) {
    get_world().add_failure(fmt::format("P3: {} got a packet outside its membership", get_name()));
  }
  const bool is_valid = lab::verify_payload(
      {plan_.clients[participant_].call, lab::parse_identity(packet.sender_identity),
       packet.sender_id, packet.track_id, packet.sequence},
      packet.payload);
  get_world().get_history().add_record(
      {get_time_ns(), incarnation_, packet.sender_id, static_cast<uint32_t>(packet.sequence),
       static_cast<uint16_t>(packet.payload.size()), packet.track_id,
       is_valid ? history::RecordKind::kDelivery : history::RecordKind::kInvalidDelivery});
}

void ClientProcess::on_gap(const Gap& gap) {
  get_world().print_trace("{} {} {} packets from {} of {} track {}", get_name(),
                          gap.reason == GapReason::kLost ? "lost" : "skipped", gap.count,
                          gap.first_sequence, gap.sender_identity, gap.track_id);
  get_world().get_history().add_record(
      {get_time_ns(), incarnation_, gap.sender_id, static_cast<uint32_t>(gap.first_sequence),
       static_cast<uint16_t>(gap.count), gap.track_id, history::RecordKind::kGap});
}

void ClientProcess::on_transport_changed(const TransportStatus& status) {
  get_world().print_trace("{} has transport mode {} and withholds {} tracks", get_name(),
                          to_integer(status.mode), status.withheld_tracks.size());
  const lab::check::Interval future{get_time_ns(), lab::check::kNever};
  if (status.withheld_tracks.empty()) return withholding_time_.subtract(future);
  withholding_time_.add(future);
}

void ClientProcess::on_keyframe_request(uint8_t /*track_id*/) {
  source_->request_keyframe(lab::KeyframeCause::kReceiverRequest);
}

void ClientProcess::on_target_bit_rate(uint64_t bits_per_second) {
  get_world().print_trace("{} has target bit rate {}", get_name(), bits_per_second);
  if (!plan_.clients[participant_].follows_target_bit_rate) return;
  source_->set_target_bit_rate(read_clock(), static_cast<double>(bits_per_second));
}

void ClientProcess::draw_mute_state() {
  World& world = get_world();
  const Duration remaining = plan_.fault_end - world.get_time();
  const bool is_muted = remaining > 0s && world.draw_chance(plan_.muted_share);
  if (remaining > 0s) {
    post_input(std::min(remaining, world.draw_duration(100ms, 8s * plan_.time_scale)),
               [this] { draw_mute_state(); });
  }
  if (std::exchange(is_muted_, is_muted) == is_muted) return;
  world.print_trace("{} {}", get_name(), is_muted ? "mutes" : "unmutes");
  world.get_history().add_event(history::Mute{get_time_ns(), incarnation_, is_muted});
  if (media_profile_.audio) core_->set_track_muted(read_clock(), track_ids_[0], is_muted);
  if (media_profile_.video) core_->set_track_muted(read_clock(), track_ids_[1], is_muted);
  if (!is_muted) source_->request_keyframe(lab::KeyframeCause::kReceiverRequest);
}

void ClientProcess::send_due_media() {
  World& world = get_world();
  const TimePoint now = read_clock();
  if (world.get_time() > plan_.media_end) return;
  if (core_->get_state() != MembershipState::kJoined) unjoined_time_ = world.get_time();
  if (const RelaySelection relays = get_relays(); relays != traced_relays_) {
    if (relays.primary != traced_relays_.primary) check_relay_change();
    traced_relays_ = relays;
    world.print_trace("{} uses relays {} {} {}", get_name(), relays.primary.value_or(0),
                      relays.backup.value_or(0), relays.remote.value_or(0));
  }
  if (world.get_time() > plan_.fault_end) source_->set_target_bit_rate(now, 0);
  // What was due during a pause is skipped.
  if (source_->get_next_time() < now) {
    source_->stop_source();
    source_->start_source(now, now);
  }
  while (source_->get_next_time() <= now) {
    const lab::MediaPacket packet = source_->take_packet();
    if (!is_muted_ && core_->get_state() == MembershipState::kJoined) send_packet(packet);
  }
  post_input(std::min(source_->get_next_time(), now + kRelayTraceInterval) - now,
             [this] { send_due_media(); });
}

// Only load moves a member while all relays are healthy. A joiner first finds its call's relay.
void ClientProcess::check_relay_change() {
  World& world = get_world();
  const SimTime now = world.get_time();
  if (plan_.profile != Profile::kDirectoryFaults || plan_.is_scripted ||
      now < std::max(0ns, unjoined_time_ + kAttachmentTime))
    return;
  if (last_move_time_ && now < *last_move_time_ + kMinMoveInterval) {
    world.add_failure(fmt::format("Q4: {} moved to another relay at {:.2f} s and again at {:.2f} s",
                                  get_name(), to_seconds(*last_move_time_), to_seconds(now)));
  }
  last_move_time_ = now;
}

void ClientProcess::send_packet(const lab::MediaPacket& packet) {
  const uint8_t track = track_ids_[packet.is_video];
  const uint64_t sequence = next_sequences_[{incarnation_, track}]++;
  Bytes payload(packet.size);
  lab::fill_payload({plan_.clients[participant_].call, participant_,
                     core_->get_member_id().value_or(0), track, sequence},
                    payload);
  const SendResult result = core_->send(read_clock(), track, payload, packet.flags);
  // Fails a simulation but not the fuzzer, which can alter a grant on its way between replicas.
  if (result.error == ErrorCode::kPermissionDenied) {
    --next_sequences_[{incarnation_, track}];
    return get_world().add_failure(fmt::format("{} lost its publish grant", get_name()));
  }
  if (result.error != ErrorCode::kOk || result.sequence != sequence) {
    throw std::runtime_error(fmt::format("{} sent sequence {}, expected {}, with error {}",
                                         get_name(), result.sequence, sequence,
                                         to_string(result.error)));
  }
  get_world().get_history().add_record(
      {get_time_ns(), incarnation_, packet.is_video ? history::kSendIsVideo : 0,
       static_cast<uint32_t>(sequence), static_cast<uint16_t>(packet.size), track,
       history::RecordKind::kSend});
}

void ClientProcess::check_settled() {
  if (core_->get_state() != MembershipState::kJoined) {
    return get_world().add_failure(fmt::format("recovery: {} is not joined", get_name()));
  }
  if (core_->get_statistics().mode != TransportMode::kRelay) {
    get_world().add_failure(fmt::format("recovery: {} has not returned to the relays", get_name()));
  }
  if (!pending_requests_.empty()) {
    get_world().add_failure(fmt::format("recovery: request {} of {} has no final outcome",
                                        pending_requests_.begin()->first, get_name()));
  }
}

}  // namespace listcast::sim
