#include "client/client_core.h"

#include "client/client_implementation.h"
#include "client/public_types.h"

namespace listcast::client {
namespace {

membership::SourceFilter change_filter(membership::SourceFilter filter, std::string_view identity,
                                       bool is_accepted) {
  filter.set_sender_accepted(identity, is_accepted);
  return filter;
}

}  // namespace

ClientCore::ClientCore(ClientOptions options, DatagramSink& sink, Random& random)
    : implementation_(std::make_unique<Implementation>(std::move(options), sink, random)) {}

ClientCore::~ClientCore() = default;

void ClientCore::handle_datagram(TimePoint now, const SocketAddress& source,
                                 std::span<std::uint8_t> datagram, Duration read_delay) {
  implementation_->handle_datagram(now, source, datagram, read_delay);
}

void ClientCore::handle_timeout(TimePoint now) {
  implementation_->handle_timeout(now);
}

TimePoint ClientCore::get_next_deadline() const {
  return implementation_->get_next_deadline();
}

void ClientCore::add_to_working_set(WorkingSet& set) const {
  implementation_->add_to_working_set(set);
}

void ClientCore::add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set,
                                          WorkingSet& directory_set) const {
  implementation_->add_to_idle_working_sets(common_set, relay_set, directory_set);
}

TimePoint ClientCore::get_directory_deadline() const {
  return implementation_->get_directory_deadline();
}

std::optional<Event> ClientCore::poll_event() {
  return implementation_->poll_event();
}

RequestId ClientCore::join(TimePoint now) {
  return implementation_->join(now);
}

RequestId ClientCore::leave(TimePoint now) {
  return implementation_->leave(now);
}

RequestId ClientCore::read_membership(TimePoint now) {
  return implementation_->read_membership(now);
}

RequestId ClientCore::set_source_filter(TimePoint now, SourceFilter filter) {
  return implementation_->set_source_filter(now, to_directory_filter(std::move(filter)));
}

RequestId ClientCore::leave_source(TimePoint now, std::string_view identity) {
  return implementation_->set_source_filter(
      now, change_filter(implementation_->settings.source_filter, identity, false));
}

RequestId ClientCore::join_source(TimePoint now, std::string_view identity) {
  return implementation_->set_source_filter(
      now, change_filter(implementation_->settings.source_filter, identity, true));
}

RequestId ClientCore::request_token_refresh(TimePoint now, std::string token) {
  return implementation_->request_token_refresh(now, std::move(token));
}

ErrorCode ClientCore::refresh_token(TimePoint now, std::string token) {
  return implementation_->refresh_token(now, std::move(token));
}

RequestId ClientCore::update_profile(TimePoint now, const ProfileUpdate& update) {
  return implementation_->update_profile(now, update);
}

void ClientCore::set_topology(TimePoint now, std::shared_ptr<const topology::Topology> topology) {
  implementation_->set_topology(now, std::move(topology));
}

std::string ClientCore::export_state() const {
  return implementation_->export_state();
}

void ClientCore::resume(TimePoint now, const std::string& state, uint32_t attempt,
                        bool is_handover) {
  implementation_->resume(now, state, attempt, is_handover);
}

bool ClientCore::offer_handover(TimePoint now) {
  MediaSession* session = implementation_->find_media_session();
  return session != nullptr && session->offer_handover(now);
}

bool ClientCore::has_handed_over() const {
  const MediaSession* session = implementation_->find_media_session();
  return session != nullptr && session->has_handed_over();
}

void ClientCore::suspend(TimePoint now) {
  implementation_->suspend(now);
}

void ClientCore::abandon_failed_relays(TimePoint now) {
  if (MediaSession* session = implementation_->find_media_session())
    session->abandon_failed_relays(now);
}

bool ClientCore::is_superseded() const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr && media_session->is_superseded();
}

ErrorCode ClientCore::set_peer_data(TimePoint now, std::uint32_t member_id, std::string data) {
  MediaSession* media_session = implementation_->find_media_session();
  if (data.size() > kMaxPeerDataBytes) return ErrorCode::kPayloadTooLarge;
  if (media_session == nullptr) return ErrorCode::kNotJoined;
  if (media_session->get_peers().find_peer(MemberId{member_id}) == nullptr)
    return ErrorCode::kInvalidArgument;
  media_session->get_peer_data().set_data(now, MemberId{member_id}, std::move(data));
  return ErrorCode::kOk;
}

std::vector<PeerData> ClientCore::take_peer_data() {
  MediaSession* media_session = implementation_->find_media_session();
  if (media_session == nullptr) return {};
  return media_session->get_peer_data().take_changes();
}

DataSendResult ClientCore::send_data(TimePoint now, std::span<const std::uint8_t> payload,
                                     const DataOptions& options, DataOrigin origin) {
  MediaSession* session = implementation_->find_media_session();
  if (session == nullptr) return {ErrorCode::kNotJoined};
  const bool has_driver_id = options.is_reliable && origin.id != 0;
  if (!has_driver_id) origin.id = ++implementation_->last_data_id;
  origin.is_from_agent = implementation_->claims.is_agent;
  const ErrorCode error = session->get_data_exchange().send_message(
      now, payload, options, origin, has_driver_id && implementation_->may_repeat_data);
  return {error, error == ErrorCode::kOk ? origin.id : 0};
}

TimePoint ClientCore::get_data_progress_time(std::uint64_t message_id) const {
  MediaSession* session = implementation_->find_media_session();
  return session ? session->get_data_exchange().get_progress_time(message_id) : TimePoint::min();
}

void ClientCore::set_endpoint_receive_time(TimePoint time) {
  if (MediaSession* session = implementation_->find_running_session())
    session->get_data_exchange().set_endpoint_receive_time(time);
}

void ClientCore::set_data_paused(TimePoint /*now*/, bool is_paused) {
  implementation_->is_data_paused = is_paused;
  if (MediaSession* session = implementation_->find_running_session())
    session->get_data_exchange().set_paused(is_paused);
}

void ClientCore::end_data_repetitions() {
  implementation_->may_repeat_data = false;
}

void ClientCore::refuse_repeated_data(bool refuses) {
  if (MediaSession* session = implementation_->find_media_session())
    session->get_data_exchange().set_refusal_time(
        refuses ? std::optional(implementation_->resumption_time) : std::nullopt);
}

void ClientCore::confirm_data(std::uint32_t sender_id, std::uint64_t message_id,
                              std::uint64_t missing_id) {
  if (MediaSession* session = implementation_->find_media_session())
    session->get_data_exchange().confirm_message(MemberId{sender_id}, message_id, missing_id);
}

std::optional<PeerStatus> ClientCore::find_peer_status(std::uint32_t member_id) const {
  const MediaSession* session = implementation_->find_media_session();
  const Peer* peer = session ? session->get_peers().find_peer(MemberId{member_id}) : nullptr;
  if (peer == nullptr) return std::nullopt;
  return PeerStatus{session->get_receive_time(*peer), peer->channel.has_peer_state(),
                    peer->has_left, peer->channel.get_acknowledged_version(),
                    peer->local_member != nullptr};
}

void ClientCore::probe_peer(TimePoint now, std::uint32_t member_id) {
  if (MediaSession* media_session = implementation_->find_media_session())
    media_session->resend_state(now, MemberId{member_id});
}

std::optional<auth::Grants> ClientCore::find_grants(std::uint32_t member_id) const {
  const membership::DirectoryClient* directory = implementation_->find_directory_client();
  const membership::Member* member =
      directory ? directory->get_roster().find_member(MemberId{member_id}) : nullptr;
  return member != nullptr ? std::optional(member->grants) : std::nullopt;
}

std::vector<TrackInfo> ClientCore::list_local_tracks() const {
  std::vector<TrackInfo> tracks;
  for (size_t id = 0; id < kMaxTracksPerMember; ++id) {
    if (const TrackCatalog::Entry* entry = implementation_->settings.tracks.find_track(id)) {
      tracks.push_back(
          {get_member_id().value_or(0), static_cast<uint8_t>(id), entry->config, entry->is_muted});
    }
  }
  return tracks;
}

bool ClientCore::is_track_needed(std::uint8_t track_id) const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session == nullptr || media_session->is_track_needed(track_id);
}

void ClientCore::set_track_suspended(std::uint8_t track_id, bool is_suspended) {
  if (MediaSession* media_session = implementation_->find_media_session())
    media_session->set_track_suspended(track_id, is_suspended);
}

PublishResult ClientCore::publish_track_with_id(TimePoint now, TrackConfig config,
                                                std::optional<uint8_t> track_id) {
  const PublishResult result =
      implementation_->settings.tracks.publish_track(std::move(config), track_id);
  implementation_->apply_settings(now);
  return result;
}

ErrorCode ClientCore::set_track_muted(TimePoint now, std::uint8_t track_id, bool is_muted) {
  const ErrorCode error = implementation_->settings.tracks.set_muted(track_id, is_muted);
  implementation_->apply_settings(now);
  return error;
}

ErrorCode ClientCore::unpublish_track(TimePoint now, std::uint8_t track_id) {
  const ErrorCode error = implementation_->settings.tracks.unpublish_track(track_id);
  implementation_->apply_settings(now);
  return error;
}

SendResult ClientCore::send(TimePoint now, std::uint8_t track_id,
                            std::span<const std::uint8_t> payload, PacketFlags flags,
                            Duration held_time) {
  const TrackCatalog::Entry* track = implementation_->settings.tracks.find_track(track_id);
  MediaSession* media_session = implementation_->find_media_session();
  if (track == nullptr) return {ErrorCode::kUnknownTrack};
  if (payload.empty()) return {ErrorCode::kInvalidArgument};
  if (payload.size() > kMaxPayloadBytes) return {ErrorCode::kPayloadTooLarge};
  implementation_->settings.started_tracks |= to_bit(track_id);
  if (media_session != nullptr && (track->is_muted || !media_session->can_publish()))
    media_session->handle_refused_packet(now, track_id);
  if (track->is_muted) return {ErrorCode::kTrackMuted};
  if (media_session == nullptr) return {ErrorCode::kNotJoined};
  if (!media_session->can_publish()) return {ErrorCode::kPermissionDenied};
  return {ErrorCode::kOk, media_session->send_packet(now, track_id, payload, flags, held_time)};
}

void ClientCore::flush(TimePoint now) {
  if (MediaSession* media_session = implementation_->find_media_session())
    media_session->flush_transport(now);
}

void ClientCore::discard_queued_packets(TimePoint now) {
  if (MediaSession* session = implementation_->find_media_session())
    session->discard_queued_packets(now);
}

ErrorCode ClientCore::request_keyframe(TimePoint now, std::uint32_t sender_id,
                                       std::uint8_t track_id) {
  MediaSession* media_session = implementation_->find_media_session();
  if (media_session == nullptr) return ErrorCode::kNotJoined;
  return media_session->request_keyframe(now, MemberId{sender_id}, track_id);
}

ErrorCode ClientCore::set_repair_timeout(TimePoint /*now*/, std::uint32_t sender_id,
                                         std::uint8_t track_id, std::chrono::milliseconds timeout) {
  if (timeout < 0ms || timeout > std::chrono::floor<std::chrono::milliseconds>(kMaxRepairDuration))
    return ErrorCode::kInvalidArgument;
  MediaSession* media_session = implementation_->find_media_session();
  if (media_session == nullptr) return ErrorCode::kNotJoined;
  return media_session->set_repair_timeout(MemberId{sender_id}, track_id, timeout);
}

void ClientCore::set_video_preference(TimePoint now, std::string_view identity,
                                      VideoPreference preference) {
  VideoPreferences& preferences = implementation_->settings.video_preferences;
  if (preference == VideoPreference{}) {
    preferences.erase(std::string(identity));
  } else {
    preferences[std::string(identity)] = preference;
  }
  implementation_->apply_settings(now);
}

void ClientCore::set_downlink_limit(TimePoint now, std::optional<double> bits_per_second) {
  if (std::exchange(implementation_->settings.downlink_limit, bits_per_second) != bits_per_second) {
    implementation_->apply_settings(now);
  }
}

congestion::Demand ClientCore::get_downlink_demand() const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr ? media_session->get_downlink_demand() : Demand{};
}

MembershipState ClientCore::get_state() const {
  return implementation_->get_state();
}

bool ClientCore::needs_directory() const {
  return implementation_->needs_directory();
}

const std::string& ClientCore::get_call_name() const {
  return implementation_->claims.call;
}

const std::string& ClientCore::get_identity() const {
  return implementation_->claims.identity;
}

std::optional<std::uint32_t> ClientCore::get_member_id() const {
  const membership::DirectoryClient* directory = implementation_->find_directory_client();
  return directory ? std::optional(to_integer(directory->get_member_id())) : std::nullopt;
}

const RosterInfo& ClientCore::get_roster() const {
  return implementation_->roster;
}

const membership::Roster* ClientCore::find_directory_roster() const {
  const membership::DirectoryClient* directory = implementation_->find_directory_client();
  return directory != nullptr ? &directory->get_roster() : nullptr;
}

membership::RemovalReason ClientCore::get_removal_reason() const {
  return implementation_->removal_reason;
}

const SourceFilter& ClientCore::get_source_filter() const {
  return implementation_->public_source_filter;
}

RelaySelection ClientCore::get_relays() const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr ? media_session->get_relays() : RelaySelection{};
}

bool ClientCore::expects_relay_loss(TimePoint now) const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr && media_session->expects_relay_loss(now);
}

bool ClientCore::is_primary_isolated() const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr && media_session->is_primary_isolated();
}

bool ClientCore::is_network_overloaded(TimePoint now) const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr && media_session->is_network_overloaded(now);
}

ClientStatistics ClientCore::get_statistics() const {
  ClientStatistics statistics = implementation_->statistics;
  if (const MediaSession* media_session = implementation_->find_media_session()) {
    media_session->fill_statistics(statistics);
  }
  return statistics;
}

std::vector<LocalStream> ClientCore::list_local_streams(TimePoint now) const {
  const MediaSession* media_session = implementation_->find_media_session();
  return media_session != nullptr ? media_session->list_local_streams(now)
                                  : std::vector<LocalStream>{};
}

void dispatch_events(ClientCore& core, Listener& listener) {
  while (const std::optional<Event> event = core.poll_event()) dispatch_event(*event, listener);
}

}  // namespace listcast::client
