#include "gateway/call_member.h"

#include "base/assert.h"
#include "gateway/resumption_record.h"
#include "gateway/timer_queue.h"

namespace listcast::gateway {
namespace {

constexpr Duration kReportInterval = 100ms;
// Paces the browser's states and offers too, which follow these reports, whatever the others do.
constexpr Duration kMinChangeInterval = 50ms;
// A join takes several reports in a row.
constexpr int kMaxChangeBurst = 4;
constexpr Duration kQualityInterval = 1s;
// A record has several kilobytes, and changes with every member's tracks.
constexpr Duration kMinRecordInterval = 1s;
// Of a leave that waits for data messages.
constexpr Duration kMaxLeaveDelay = 15s;
// A shared screen sends nothing while it is static.
constexpr std::string_view kScreenLabel = "screen";
// Each change of the limit repeats the allocation of layers.
constexpr double kMinLimitChangeRatio = 0.03;

}  // namespace

template <typename Report>
void CallMember::send_if_changed(Report event) {
  auto& reported_event = std::get<std::optional<Report>>(reported_events_);
  if (reported_event != event) handler_.send_event(reported_event.emplace(std::move(event)));
}

void CallMember::dispatch_events() {
  while (const std::optional<client::Event> event = core_.poll_event()) {
    if (const auto* packet = std::get_if<client::PacketEvent>(&*event)) {
      handle_packet(now_, packet->packet, packet->storage);
    } else if (const auto* message = std::get_if<client::ReceivedData>(&*event)) {
      deliver_data(*message);
    } else {
      client::dispatch_event(*event, *this);
    }
  }
}

bool CallMember::send_media(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags,
                            Duration held_time) {
  const bool is_accepted =
      core_.send(now, track_id, payload, flags, held_time).error == ErrorCode::kOk;
  if (const LocalTracks::Layer* layer = local_tracks_.find_layer(track_id);
      layer != nullptr && layer->is_microphone) {
    const std::optional<rtp::Packet> packet = rtp::parse_packet(payload);
    if (is_accepted && packet) speaker_detector_.add_packet(now, member_id_, *packet);
  }
  return is_accepted;
}

void CallMember::apply_state(TimePoint now, const StateRequest& state) {
  now_ = now;
  desired_state_ = state;
  has_changes_ = true;
  update_unseen_mutes();
  converge_token(state);
  converge_source_filter();
  converge_video_preferences();
  exchange_.apply_state(state);
}

void CallMember::leave_call(TimePoint now, bool awaits_data) {
  // Sends the browser's last texts and receipts.
  exchange_.set_disconnected(true);
  handle_timeout(now);
  is_leaving_ = true;
  if (!awaits_data || core_.get_state() != MembershipState::kJoined) {
    core_.leave(now);
    return;
  }
  leave_deadline_ = now + kMaxLeaveDelay;
  continue_leave();
}

void CallMember::continue_leave() {
  // A client that rebuilds its connection leaves first, and then resumes the membership.
  if (core_.get_state() != MembershipState::kJoined || core_.is_superseded()) {
    leave_deadline_.reset();
  } else if (now_ >= leave_deadline_ ||
             now_ >= core_.get_data_progress_time() + client::kDataSilenceTimeout) {
    leave_deadline_.reset();
    core_.leave(now_);
  }
}

SourceMask CallMember::get_blocked_sources() const {
  const std::vector<MemberInfo>& members = core_.get_roster().members;
  const auto own = std::ranges::find(members, member_id_, &MemberInfo::member_id);
  if (own == members.end()) return 0;
  if (own->grants.is_hidden) return kAllSources;
  return membership::Member{.grants = own->grants, .muted_sources = own->muted_sources}
      .get_blocked_sources();
}

void CallMember::update_unseen_mutes() {
  // A browser that states no version confirms no mute.
  const uint64_t applied_version = desired_state_ ? desired_state_->roster_version : 0;
  if (applied_version == 0 || applied_version >= mute_version_) unseen_mutes_ = 0;
  const SourceMask blocked_sources = get_blocked_sources();
  if (applied_version != 0 && applied_version < core_.get_roster().version &&
      (blocked_sources & ~unseen_mutes_) != 0) {
    unseen_mutes_ |= blocked_sources;
    mute_version_ = core_.get_roster().version;
  }
  local_tracks_.hold_sources(now_, unseen_mutes_ & ~blocked_sources, core_);
}

void CallMember::converge_token(const StateRequest& state) {
  const bool is_new = state.token != token_ || state.token_version != token_version_;
  token_ = state.token;
  token_version_ = state.token_version;
  if (is_new && !token_.empty())
    pending_token_versions_[core_.request_token_refresh(now_, token_)] = token_version_;
}

void CallMember::converge_source_filter() {
  if (!desired_state_) return;
  const SourceFilter& filter = desired_state_->source_filter;
  // A request of the previous gateway can be saved after the resumption.
  const auto is_saved_differently = [&](const MemberInfo& member) {
    return member.member_id == member_id_ && member.source_filter != filter;
  };
  if (core_.get_source_filter() != filter ||
      (!filter_request_ && std::ranges::any_of(core_.get_roster().members, is_saved_differently))) {
    filter_request_ = core_.set_source_filter(now_, filter);
  }
}

void CallMember::converge_video_preferences() {
  layer_count_ = video_.get_layer_count();
  std::map<std::string, VideoPreference> preferences;
  std::set<uint32_t> thumbnail_member_ids;
  for (const MemberInfo& member : core_.get_roster().members) {
    if (member.member_id == member_id_) continue;
    VideoPreference& preference = preferences[member.identity];
    if (desired_state_ && desired_state_->members.contains(member.member_id)) {
      const MemberState& state = desired_state_->members.at(member.member_id);
      preference = state.video_preference;
      if (state.is_thumbnail) thumbnail_member_ids.insert(member.member_id);
    }
    // Video that its sender stops saves its reception too.
    if (layer_count_ == 0) {
      preference.is_enabled = false;
    } else if (layer_count_ < VideoScheduler::kLayerCount) {
      preference.max_layer = std::min<size_t>(preference.max_layer, layer_count_ - 1);
    }
  }
  for (const auto& [identity, preference] : video_preferences_) {
    if (!preferences.contains(identity)) core_.set_video_preference(now_, identity, {});
  }
  for (const auto& [identity, preference] : preferences) {
    if (video_preferences_[identity] != preference)
      core_.set_video_preference(now_, identity, preference);
  }
  video_preferences_ = std::move(preferences);
  connection_.set_thumbnail_members(std::move(thumbnail_member_ids));
}

void CallMember::handle_timeout(TimePoint now) {
  now_ = now;
  if (core_.get_state() == MembershipState::kJoined) exchange_browser_data();
  if (layer_count_ != video_.get_layer_count()) converge_video_preferences();
  if (now >= core_.get_next_deadline()) core_.handle_timeout(now);
  if (leave_deadline_) continue_leave();
  dispatch_events();
  const auto can_report = [&] {
    return core_.get_state() == MembershipState::kJoined && !handler_.is_backlogged();
  };
  if (has_changes_ && now >= change_report_time_) {
    if (is_joined_)
      change_report_time_ =
          std::max(change_report_time_, now - kMaxChangeBurst * kMinChangeInterval) +
          kMinChangeInterval;
    if (can_report()) report_changes();
  }
  if (now < report_time_) return;
  report_time_ = tick_phase_.find_next_tick(now, kReportInterval)
                     .value_or(get_next_tick(now, kReportInterval, report_time_));
  if (core_.get_state() != MembershipState::kJoined) return;
  update_downlink_limit();
  request_idle_keyframes();
  reachability_.update_status(now);
  has_changes_ |= has_outdated_tracks_;
  if (!can_report()) return;
  send_if_changed(SpeakersEvent{speaker_detector_.list_speakers(now)});
  if (now >= record_time_) report_record();
  if (reachability_.take_stale_roster_report(now)) handler_.send_event(PartitionedEvent{});
  if (now >= quality_report_time_) {
    report_quality();
  } else if (reachability_.get_status() != reported_reachability_) {
    report_reachability();
  }
}

TimePoint CallMember::get_next_deadline() const {
  return std::min({report_time_, has_changes_ && is_joined_ ? change_report_time_ : kNever,
                   core_.get_next_deadline()});
}

void CallMember::add_to_working_set(WorkingSet& set) const {
  set.add_members(*this, desired_state_);
  set.add_members(video_preferences_, reported_events_);
  remote_tracks_.add_to_working_set(set);
  speaker_detector_.add_to_working_set(set);
  quality_meter_.add_to_working_set(set);
  core_.add_to_working_set(set);
}

void CallMember::exchange_browser_data() {
  std::vector<BrowserExchange::Delivery> deliveries;
  has_changes_ |= exchange_.exchange_data(now_, deliveries);
  if (deliveries.empty()) return;
  const std::vector<MemberInfo>& members = core_.get_roster().members;
  MessagesEvent event;
  for (const auto& [member_id, message] : deliveries) {
    const auto sender = std::ranges::find(members, member_id, &MemberInfo::member_id);
    event.messages.push_back({member_id, sender != members.end() ? sender->identity : "",
                              message.sequence(), message.text()});
  }
  handler_.send_event(std::move(event));
}

void CallMember::report_changes() {
  has_changes_ = false;
  // An application may send a text as soon as it sees a grant or a member.
  send_if_changed(ReceiptsEvent{exchange_.take_receipts()});
  report_participants();
  // After a move without the directory, a member can find only the peers of its record.
  if (get_highest_member_id() > recorded_member_id_) report_record();
  if (desired_state_) send_if_changed(StateAppliedEvent{desired_state_->version});
}

void CallMember::report_participants() {
  const auth::Grants grants = get_grants(member_id_);
  std::vector<ParticipantDescription> participants;
  has_outdated_tracks_ = false;
  for (const MemberInfo& member : core_.get_roster().members) {
    const uint32_t id = member.member_id;
    if (id == member_id_) continue;
    const bool can_receive = grants.can_subscribe && get_grants(id).can_publish;
    const proto::BrowserData* data = exchange_.find_data(id);
    ParticipantDescription& participant =
        participants.emplace_back(ParticipantDescription{id, member.identity});
    participant.profile = member.profile;
    participant.muted_sources = member.muted_sources;
    if (data != nullptr) participant.metadata = data->metadata();
    participant.details = exchange_.find_details(id);
    if (can_receive) participant.tracks = remote_tracks_.describe_sources(id);
    const std::optional<client::PeerStatus> status = core_.find_peer_status(id);
    if (!can_receive || !status || status->has_current_tracks) continue;
    participant.has_outdated_tracks = has_outdated_tracks_ = true;
  }
  send_if_changed(GrantsEvent{core_.get_roster().version, grants.can_publish, grants.can_subscribe,
                              grants.can_publish_data()});
  const auto own =
      std::ranges::find(core_.get_roster().members, member_id_, &MemberInfo::member_id);
  LISTCAST_ASSERT(own != core_.get_roster().members.end());
  send_if_changed(ParticipantsEvent{
      core_.get_roster().version, std::move(participants), own->profile,
      static_cast<SourceMask>(get_blocked_sources() | unseen_mutes_), core_.get_roster().metadata,
      to_integer(core_.find_directory_roster()->members.back().id)});
}

uint32_t CallMember::get_highest_member_id() const {
  return std::ranges::max(core_.get_roster().members, {}, &MemberInfo::member_id).member_id;
}

void CallMember::report_record() {
  if (now_ < first_record_time_) return;
  recorded_member_id_ = get_highest_member_id();
  record_time_ = tick_phase_.get_next_time(now_, kMinRecordInterval);
  std::string state = core_.export_state();
  if (state == reported_state_ && now_ < record_renewal_time_) return;
  record_renewal_time_ = now_ + kRecordRenewalInterval;
  handler_.handle_state(reported_state_ = std::move(state));
}

void CallMember::report_quality() {
  using enum ReachabilityMonitor::Status;
  quality_report_time_ = tick_phase_.get_next_time(now_, kQualityInterval);
  std::vector<QualityMeter::Expectation> others;
  // Unlike a browser, it cannot follow to a gateway on the other side of a partition.
  bool hears_sdk_member = false;
  bool is_answered = false;
  bool is_unanswered = false;
  for (const MemberInfo& member : core_.get_roster().members) {
    const uint32_t id = member.member_id;
    if (id == member_id_) continue;
    const proto::BrowserData* data = exchange_.find_data(id);
    const ReachabilityMonitor::Status status = reachability_.get_member_status(id);
    hears_sdk_member |= reachability_.is_answered_by(id) && data == nullptr;
    if (status == kReachable)
      (reachability_.is_answered_by(id) ? is_answered : is_unanswered) = true;
    others.push_back(
        {.member_id = id,
         .identity = member.identity,
         .is_disconnected = status == kUnreachable || (data && data->is_disconnected()),
         .is_unheard = status == kUnknown});
    for (const TrackInfo& source : list_expected_sources(member)) {
      if (source.config.kind == TrackKind::kAudio || source.config.label != kScreenLabel)
        others.back().track_ids.insert(source.track_id);
    }
  }
  std::vector<MemberQuality> members = quality_meter_.describe_members(
      others, member_id_, local_tracks_.get_connection().get_uplink_loss(),
      connection_.get_downlink().get_loss());
  const ReachabilityMonitor::Status status = reachability_.get_status();
  if (status != kReachable)
    members.front().quality = status == kUnknown ? Quality::kUnknown : Quality::kLost;
  if (is_unanswered && !is_answered) members.front().quality = Quality::kLost;
  handler_.send_event(QualityEvent{std::move(members)});
  if (status == kUnreachable || status != reported_reachability_) report_reachability();
  if (reachability_.is_partitioned() && !hears_sdk_member) {
    // A move would split a complete call if some member cannot follow.
    handler_.send_event(reachability_.reaches_all_peers()
                            ? PartitionedEvent{core_.get_roster().version, others.size() + 1}
                            : PartitionedEvent{});
  }
  local_tracks_.get_connection().announce_uplink_loss(quality_meter_.get_uplink_loss());
}

void CallMember::report_reachability() {
  reported_reachability_ = reachability_.get_status();
  if (reported_reachability_ == ReachabilityMonitor::Status::kReachable)
    return handler_.send_event(ReachableEvent{});
  handler_.send_error(
      {"isolated", "the gateway reaches no other member, and no relay or no directory majority"},
      "", false);
}

void CallMember::report_token_result(const RequestResult& result) {
  const auto entry = pending_token_versions_.extract(result.request_id);
  if (!entry || result.error == ErrorCode::kSuperseded) return;
  const bool is_accepted = result.outcome == RequestOutcome::kSaved;
  handler_.send_event(TokenResultEvent{entry.mapped(), is_accepted});
  if (!is_accepted) handler_.send_error({to_string(result.error), result.message}, "token", false);
}

auth::Grants CallMember::get_grants(uint32_t member_id) const {
  return core_.find_grants(member_id).value_or(auth::Grants{false, false, false});
}

std::vector<TrackInfo> CallMember::list_expected_sources(const MemberInfo& member) const {
  if (!get_grants(member_id_).can_subscribe || !get_grants(member.member_id).can_publish ||
      std::ranges::count(core_.get_source_filter().identities, member.identity) > 0) {
    return {};
  }
  const auto preference = video_preferences_.find(member.identity);
  const bool expects_video =
      preference == video_preferences_.end() || preference->second.is_enabled;
  std::vector<TrackInfo> sources = remote_tracks_.list_sources(member.member_id);
  std::erase_if(sources, [&](const TrackInfo& source) {
    return source.is_muted || (source.config.kind == TrackKind::kVideo && !expects_video);
  });
  return sources;
}

void CallMember::request_idle_keyframes() {
  for (const MemberInfo& member : core_.get_roster().members) {
    // A muted camera lacks a keyframe for as long as it is muted.
    if (!remote_tracks_.has_unmuted_video(member.member_id) ||
        !connection_.has_idle_requests_left(member.member_id)) {
      continue;
    }
    for (const TrackInfo& track : list_expected_sources(member)) {
      const webrtc::SourceId source{member.member_id, track.track_id};
      if (!connection_.admit_idle_keyframe_request(now_, source)) continue;
      // Which layer the sender has selected is unknown until a packet arrives.
      for (const uint8_t track_id : remote_tracks_.list_unmuted_layers(source))
        core_.request_keyframe(now_, member.member_id, track_id);
    }
  }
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
  // The browser awaits the result of the leave that has cancelled this join.
  if (result.kind == RequestKind::kJoin && is_leaving_) return;
  const bool is_refused = result.outcome == RequestOutcome::kRefused;
  const bool is_unknown = result.outcome == RequestOutcome::kUnknown;
  const SignalingError error(to_string(result.error), result.message);
  if (result.kind == RequestKind::kJoin && is_refused) {
    handler_.send_error(error, "join", true);
  } else if (result.kind == RequestKind::kJoin && result.outcome != RequestOutcome::kSaved) {
    handler_.send_error(
        {"outcome_unknown", "no directory majority has answered; the join may have taken effect"},
        "join", true);
  } else if (result.kind == RequestKind::kLeave && is_refused &&
             result.error != ErrorCode::kNotJoined) {
    // Only the cancellation of a join needs a valid token.
    handler_.send_error(error, "cancel_join", true);
  } else if (result.kind == RequestKind::kLeave && !is_unknown) {
    handler_.handle_left();
  } else if (result.kind == RequestKind::kRefreshToken && !is_unknown) {
    report_token_result(result);
  } else if (result.kind == RequestKind::kUpdateProfile) {
    handler_.send_event(RequestResultEvent{result});
  } else if (result.kind == RequestKind::kReadMembership) {
    reachability_.handle_request_result(now_, result);
  } else if (result.request_id == filter_request_ && !is_unknown) {
    filter_request_.reset();
  }
}

void CallMember::on_roster_changed(const RosterInfo& /*roster*/) {
  has_changes_ = true;
  member_id_ = core_.get_member_id().value_or(0);
  if (!std::exchange(is_joined_, true)) {
    report_time_ = {};
    handler_.handle_joined();
  }
  update_unseen_mutes();
  exchange_.handle_roster_change();
  converge_source_filter();
  converge_video_preferences();
}

void CallMember::on_removed(RemovalReason reason) {
  handler_.send_error(
      reason == RemovalReason::kReplaced
          ? SignalingError("replaced", "the same identity has joined elsewhere")
          : SignalingError("removed", "the member was removed, or the call has ended"),
      "", true);
}

void CallMember::handle_packet(TimePoint now, const PacketView& view, const Payload& storage) {
  const RemoteTracks::Track* track = remote_tracks_.find_track(view.sender_id, view.track_id);
  if (track == nullptr) return;
  const rtp::SourcePacket& packet = source_packets_.get_packet(view, storage);
  quality_meter_.count_packet(packet, track->source.track_id);
  if (view.kind == TrackKind::kVideo) {
    if (!video_.admit_packet(now, track->layer, packet)) return;
  } else if (const rtp::Packet* media = packet.get_media();
             media != nullptr && track->is_microphone) {
    speaker_detector_.add_packet(now, view.sender_id, *media);
  }
  connection_.send_packet(now, track->source, packet, *track->codec);
  handler_.handle_media_output(now, connection_.get_next_deadline());
}

void CallMember::deliver_video(TimePoint now, const rtp::SourcePacket& packet, bool is_shed) {
  const PacketView& view = packet.get_view();
  const RemoteTracks::Track* track = remote_tracks_.find_track(view.sender_id, view.track_id);
  if (track == nullptr || core_.get_state() != MembershipState::kJoined) return;
  connection_.get_downlink().set_shedding(is_shed);
  connection_.send_packet(now, track->source, packet, *track->codec);
  connection_.get_downlink().set_shedding(false);
  handler_.handle_media_output(now, connection_.get_next_deadline());
}

void CallMember::on_gap(const Gap& gap) {
  if (gap.reason == GapReason::kLost) quality_meter_.count_loss(gap.sender_id, gap.count);
  const RemoteTracks::Track* track = remote_tracks_.find_track(gap.sender_id, gap.track_id);
  if (track != nullptr && track->codec->kind == TrackKind::kVideo)
    return video_.push_gap(now_, track->layer, gap);
  deliver_gap(gap);
}

void CallMember::deliver_gap(const Gap& gap) {
  const RemoteTracks::Track* track = remote_tracks_.find_track(gap.sender_id, gap.track_id);
  if (track != nullptr) connection_.handle_gap(track->source, gap);
}

void CallMember::on_track_event(TrackEvent event, const TrackInfo& track) {
  remote_tracks_.handle_track_event(event, track);
  has_changes_ = true;
}

void CallMember::on_keyframe_request(uint8_t track_id) {
  const LocalTracks::Layer* layer = local_tracks_.find_layer(track_id);
  if (layer != nullptr)
    local_tracks_.get_connection().request_keyframe(now_, layer->mid, layer->index);
}

void CallMember::deliver_data(const client::ReceivedData& message) {
  if (message.missing_id != 0) handler_.send_record(core_.export_state());
  if (message.is_reliable || !handler_.is_backlogged()) handler_.send_event(DataEvent{message});
}

void CallMember::on_target_bit_rate(uint64_t bits_per_second) {
  local_tracks_.get_connection().set_uplink_limit(now_, bits_per_second);
}

}  // namespace listcast::gateway
