// The part of ClientCore::Implementation that moves a membership between cores.
#include <fmt/format.h>

#include "client/client_implementation.h"
#include "client/public_types.h"
#include "client/resumption.pb.h"
#include "client/resumption_credentials.h"
#include "membership/roster_codec.h"
#include "membership/signed_roster.h"

namespace listcast::client {
namespace {

// A 32-bit counter has the epoch in its upper half.
constexpr int kShortEpochShift = 16;

Bytes copy_bytes(const std::string& text) {
  return {text.begin(), text.end()};
}

Key read_key(const std::string& bytes) {
  const std::optional<Key> key = membership::decode_key(bytes);
  if (!key) throw std::invalid_argument("the resumption state lacks a key");
  return *key;
}

proto::ResumptionState parse_state(const std::string& bytes) {
  proto::ResumptionState state;
  if (!state.ParseFromString(bytes))
    throw std::invalid_argument("the resumption state is malformed");
  return state;
}

membership::Roster read_roster(const proto::ResumptionState& state) {
  auto roster = membership::parse_signed_roster(as_bytes(state.signed_roster()));
  if (!roster) throw std::invalid_argument("the resumption state has no valid roster");
  return std::move(*roster);
}

void encode_settings(const ClientSettings& settings, proto::ResumptionState& state) {
  state.set_is_include_filter(settings.source_filter.mode ==
                              membership::SourceFilter::Mode::kInclude);
  for (const std::string& identity : settings.source_filter.identities)
    state.add_filter_identities(identity);
  for (const TrackCatalog::Entry& entry : settings.tracks.get_entries()) {
    proto::CatalogEntry& track = *state.add_tracks();
    track.set_is_published(entry.is_published);
    track.set_is_muted(entry.is_muted_by_application);
    track.set_generation(entry.generation);
    track.set_is_video(entry.config.kind == TrackKind::kVideo);
    track.set_codec(entry.config.codec);
    track.set_label(entry.config.label);
    track.set_simulcast_group(entry.config.simulcast_group);
    track.set_layer(entry.config.layer);
  }
}

void decode_settings(const proto::ResumptionState& state, ClientSettings& settings) {
  using enum membership::SourceFilter::Mode;
  settings.source_filter = {state.is_include_filter() ? kInclude : kExclude,
                            {state.filter_identities().begin(), state.filter_identities().end()}};
  std::vector<TrackCatalog::Entry> entries;
  for (const proto::CatalogEntry& track : state.tracks()) {
    entries.push_back(
        {track.is_published(),
         track.is_muted(),
         track.generation(),
         {track.is_video() ? TrackKind::kVideo : TrackKind::kAudio, track.codec(), track.label(),
          static_cast<uint8_t>(track.simulcast_group()), static_cast<uint8_t>(track.layer())}});
  }
  entries.resize(std::min(entries.size(), kMaxTracksPerMember));
  settings.tracks.set_entries(std::move(entries));
}

membership::MemberCredentials read_credentials(const proto::ResumptionState& state,
                                               uint64_t epoch) {
  return {state.token(),
          state.secret_id(),
          MemberId{state.member_id()},
          copy_bytes(state.signed_roster()),
          {copy_bytes(state.ticket_credential()), read_key(state.ticket_secret())},
          state.ticket_key_id(),
          static_cast<uint32_t>(epoch << kShortEpochShift),
          state.commit_receipt()};
}

}  // namespace

std::string read_resumption_token(const std::string& state) {
  return parse_state(state).token();
}

membership::MemberCredentials read_resumption_credentials(const std::string& bytes) {
  const proto::ResumptionState state = parse_state(bytes);
  return read_credentials(state, state.epoch());
}

membership::Predecessor read_predecessor(const std::string& bytes) {
  const proto::ResumptionState state = parse_state(bytes);
  const membership::Roster roster = read_roster(state);
  const membership::Member* member = roster.find_member(MemberId{state.member_id()});
  if (member == nullptr) throw std::invalid_argument("the resumption state lacks its member");
  return {state.secret_id(), member->profile};
}

uint64_t read_resumption_epoch(const std::string& state) {
  return parse_state(state).epoch();
}

uint64_t read_resumption_call_id(const std::string& state) {
  return to_integer(read_roster(parse_state(state)).call_id);
}

std::string ClientCore::Implementation::export_state() const {
  const MediaSession* session = find_media_session();
  if (session == nullptr) return {};
  const membership::MemberCredentials credentials = current_->directory.get_credentials();
  proto::ResumptionState state;
  // A counter that has overflowed into the epoch's bits has used that epoch too.
  state.set_epoch(credentials.highest_sequence >> kShortEpochShift);
  state.set_token(credentials.token);
  state.set_secret_id(credentials.secret_id);
  state.set_member_id(to_integer(credentials.member_id));
  state.set_signed_roster(std::string(as_text(credentials.signed_roster)));
  state.set_ticket_credential(std::string(as_text(credentials.ticket.credential)));
  state.set_ticket_secret(std::string(as_text(credentials.ticket.secret)));
  state.set_ticket_key_id(credentials.ticket_key_id);
  state.set_commit_receipt(credentials.commit_receipt);
  state.set_secret_key(std::string(as_text(session->get_secret_key())));
  encode_settings(settings, state);
  for (const RelayId relay : session->get_locators().relays) state.add_relays(to_integer(relay));
  for (const uint32_t relay : current_->previous_relays) state.add_previous_relays(relay);
  for (const Peer& peer : session->get_peers().list_peers()) {
    proto::PeerState known_state;
    encode_locators(peer.member.locators, known_state);
    *known_state.mutable_tracks() = peer.remote_state.tracks();
    // Rates change all the time, and the result should not.
    for (proto::Track& track : *known_state.mutable_tracks()) track.clear_rate_kbps();
    proto::KnownPeer& known = *state.add_peers();
    known.set_member_id(to_integer(peer.member.id));
    known.set_state(known_state.SerializeAsString());
    known.set_missing_data_id(
        current_->media_session->get_data_exchange().get_missing_id(peer.member.id));
  }
  return state.SerializeAsString();
}

void ClientCore::Implementation::resume(TimePoint now, const std::string& bytes, uint32_t attempt,
                                        bool is_handover) {
  const proto::ResumptionState state = parse_state(bytes);
  const uint64_t epoch = uint64_t{state.epoch()} + attempt;
  if (attempt == 0 || epoch >= UINT16_MAX) {
    throw std::invalid_argument(fmt::format(
        "attempt {} is 0, or exceeds the limit of {} resumptions", attempt, UINT16_MAX - 1));
  }
  if (current_ != nullptr) throw std::invalid_argument("the client is already joined");
  const membership::MemberCredentials credentials = read_credentials(state, epoch);
  start_membership(now, crypto::KeyPair::from_secret(read_key(state.secret_key())), epoch);
  last_data_id = epoch << kEpochShift;
  may_repeat_data = true;
  resumption_time = now;
  if (!current_->directory.resume(now, credentials)) {
    suspend(now);
    throw std::invalid_argument("the resumption state has no valid token or roster");
  }
  decode_settings(state, settings);
  public_source_filter = to_public_filter(settings.source_filter);
  process_events(now);
  current_->previous_relays.assign(state.relays().begin(), state.relays().end());
  for (const auto* relays : {&state.relays(), &state.previous_relays()}) {
    for (const uint32_t relay : *relays)
      current_->media_session->attach_previous_relay(now, static_cast<RelayId>(relay));
  }
  if (is_handover && state.relays_size() >= 2) {
    current_->media_session->accept_handover(
        now, {static_cast<RelayId>(state.relays(0)), static_cast<RelayId>(state.relays(1))});
  }
  for (const proto::KnownPeer& peer : state.peers()) {
    current_->media_session->restore_peer(now, MemberId{peer.member_id()}, peer.state());
    current_->media_session->get_data_exchange().restore_missing_id(MemberId{peer.member_id()},
                                                                    peer.missing_data_id());
  }
  // The previous core's request may not have been saved.
  if (current_->directory.get_roster().find_member(credentials.member_id)->filter !=
      settings.source_filter) {
    set_source_filter(now, membership::SourceFilter(settings.source_filter));
  }
}

void ClientCore::Implementation::suspend(TimePoint now) {
  if (current_ != nullptr) end_membership(now);
  lingering_ = nullptr;
  process_events(now);
}

}  // namespace listcast::client
