#include "client/paths/direct_sessions.h"

#include "client/common/timing_profile.h"
#include "membership/protocol.h"

namespace listcast::client {
namespace {

constexpr uint32_t kRetainedSessionTag = kRelaySessionTag + 1;
// Any other direct session's kind is this plus the peer's slot.
constexpr uint32_t kFirstDirectSessionTag = kRetainedSessionTag + 1;
// No link datagram is this short, so the peer discards it.
constexpr std::array<uint8_t, 1> kPunchDatagram{};

// `secret` caches the shared secret of `key_pair` and `public_key`.
std::optional<Key> derive_session_key(const crypto::KeyPair& key_pair, const Key& public_key,
                                      std::optional<Key>& secret, ByteView credential) {
  if (!secret) secret = crypto::compute_shared_secret(key_pair.secret, public_key);
  if (!secret) return std::nullopt;
  return crypto::derive_key(*secret, "listcast direct session", credential);
}

proto::ObservedAddress encode_address(MemberId member, const SocketAddress& address) {
  proto::ObservedAddress observed;
  observed.set_member_id(to_integer(member));
  observed.set_ip(std::string(as_text(address.ip)));
  observed.set_port(address.port);
  return observed;
}

std::optional<SocketAddress> decode_address(const proto::ObservedAddress& observed) {
  SocketAddress address{.port = static_cast<uint16_t>(observed.port())};
  if (observed.ip().size() != address.ip.size()) return std::nullopt;
  std::ranges::copy(observed.ip(), address.ip.begin());
  return address;
}

}  // namespace

void DirectSessions::set_member(CallId call, const membership::Member& member) {
  call_ = call;
  member_id_ = member.id;
  can_share_address_ = member.grants.can_share_address;
  const std::optional<SocketAddress>& address = member.locators.reflexive_address;
  is_saved_address_ipv4_ = address && address->is_ipv4();
  if (address && !own_addresses_[is_saved_address_ipv4_ ? 1 : 0]) add_own_address(*address);
}

std::optional<Key> DirectSessions::find_handshake_key(ByteView credential) {
  if (const Peer* peer = find_initiator(credential)) {
    return derive_session_key(key_pair_, peer->member.public_key, paths_[peer->slot].shared_secret,
                              credential);
  }
  RemovedPeer* peer = find_removed_initiator(credential);
  if (peer == nullptr) return std::nullopt;
  return derive_session_key(key_pair_, peer->public_key, peer->shared_secret, credential);
}

std::optional<MemberId> DirectSessions::handle_established(TimePoint now, link::Session& session) {
  // The probes of eleven sessions would fill a small uplink, and the base size fits most packets.
  session.disable_mtu_discovery();
  if (get_session_kind(session) >= kFirstDirectSessionTag) return get_peer(session).member.id;
  if (RemovedPeer* peer = find_removed_initiator(session.get_credential())) {
    set_retained_session(now, *peer, &session);
    return peer->id;
  }
  if (is_retained(session))
    return std::ranges::find(removed_peers_, &session, &RemovedPeer::session)->id;
  Peer* peer = find_initiator(session.get_credential());
  if (peer == nullptr) {
    endpoint_.close(now, session);
    return std::nullopt;
  }
  session.set_tag(attachment_.make_session_tag(kFirstDirectSessionTag + peer->slot));
  if (link::Session* replaced = std::exchange(get_session_slot(*peer, false), &session)) {
    endpoint_.close(now, *replaced);
  }
  return peer->member.id;
}

void DirectSessions::handle_closed(link::Session& session) {
  if (is_retained(session)) {
    std::ranges::find(removed_peers_, &session, &RemovedPeer::session)->session = nullptr;
  } else {
    get_session_slot(get_peer(session), false) = nullptr;
  }
}

Peer& DirectSessions::get_peer(const link::Session& session) const {
  return peers_.get_peer(get_session_kind(session) - kFirstDirectSessionTag);
}

void DirectSessions::close_sessions(TimePoint now, Peer& peer) {
  for (link::Session*& session : peer.direct_sessions) {
    if (session) endpoint_.close(now, *std::exchange(session, nullptr));
  }
  paths_[peer.slot] = {};
}

void DirectSessions::close_all_sessions(TimePoint now) {
  for (Peer& peer : peers_.list_peers()) close_sessions(now, peer);
  for (RemovedPeer& peer : removed_peers_) set_retained_session(now, peer, nullptr);
}

void DirectSessions::retain_session(TimePoint now, Peer& peer) {
  if (!may_share_addresses(peer)) return;
  if (removed_peers_.size() == kMaxPeerCount) {
    set_retained_session(now, removed_peers_.front(), nullptr);
    removed_peers_.erase(removed_peers_.begin());
  }
  link::Session* session = peer.find_direct_session();
  std::ranges::replace(peer.direct_sessions, session, nullptr);
  removed_peers_.push_back({peer.member.id, peer.member.public_key});
  set_retained_session(now, removed_peers_.back(), session);
}

link::Session* DirectSessions::find_retained_session(MemberId member) const {
  const auto peer = std::ranges::find(removed_peers_, member, &RemovedPeer::id);
  return peer != removed_peers_.end() ? peer->session : nullptr;
}

bool DirectSessions::is_retained(const link::Session& session) {
  return get_session_kind(session) == kRetainedSessionTag;
}

void DirectSessions::expire_pinholes() {
  for (DirectPath& path : paths_) path.pinhole_address.reset();
}

void DirectSessions::update_sessions(TimePoint now, bool needs_sessions, bool has_tracks) {
  next_deadline_ = pinhole_deadline_ = kNever;
  // A call without tracks refreshes less often, but still within a mapping timeout of 30 s.
  pinhole_interval_ = has_tracks ? kTiming.pinhole_interval : kTiming.pinhole_interval * 5 / 2;
  for (RemovedPeer& peer : removed_peers_) {
    // An initiated session would otherwise reconnect after the removed member has closed it.
    if (peer.session && (now >= peer.close_time || !peer.session->is_established()))
      set_retained_session(now, peer, nullptr);
    if (peer.session) next_deadline_ = std::min(next_deadline_, peer.close_time);
  }
  for (Peer& peer : peers_.list_peers()) {
    report_observed_addresses(peer);
    const bool is_needed = needs_sessions || peer.overlay_check.needs_direct_session();
    if (!may_share_addresses(peer) || peer.local_member != nullptr) {
      close_sessions(now, peer);
    } else if (const std::optional<SocketAddress> address = select_address(now, peer, is_needed)) {
      update_session(now, peer, *address, is_needed);
      if (needs_sessions && has_tracks) expedite_handshake(now, peer);
      refresh_pinhole(now, paths_[peer.slot], *address);
    }
  }
}

bool DirectSessions::may_share_addresses(const Peer& peer) const {
  return can_share_address_ && peer.member.grants.can_share_address;
}

MemberId DirectSessions::parse_initiator(ByteView credential) const {
  if (credential.size() != sizeof(Credential)) return {};
  const auto claims = ByteReader(credential).read<Credential>();
  if (claims.call != call_ || claims.responder != member_id_) return {};
  return claims.initiator;
}

Peer* DirectSessions::find_initiator(ByteView credential) const {
  Peer* peer = peers_.find_peer(parse_initiator(credential));
  return peer && may_share_addresses(*peer) ? peer : nullptr;
}

DirectSessions::RemovedPeer* DirectSessions::find_removed_initiator(ByteView credential) {
  const auto peer =
      std::ranges::find(removed_peers_, parse_initiator(credential), &RemovedPeer::id);
  return can_share_address_ && peer != removed_peers_.end() ? &*peer : nullptr;
}

void DirectSessions::set_retained_session(TimePoint now, RemovedPeer& peer,
                                          link::Session* session) {
  if (link::Session* replaced = std::exchange(peer.session, session))
    endpoint_.close(now, *replaced);
  if (session == nullptr) return;
  session->set_tag(attachment_.make_session_tag(kRetainedSessionTag));
  session->expire_bulk_records(now);
  peer.close_time = now + membership::kHeardDuration;
}

link::Session*& DirectSessions::get_session_slot(Peer& peer, bool is_initiated_here) const {
  return peer.direct_sessions[(member_id_ < peer.member.id) == is_initiated_here ? 0 : 1];
}

void DirectSessions::announce_addresses(const std::optional<SocketAddress>& address,
                                        proto::PeerState& state) {
  // Without one, the peers use the roster's, and the alternate address may be outdated.
  uses_ipv4_ = address ? address->is_ipv4() : is_saved_address_ipv4_;
  const std::optional<SocketAddress>& alternate = own_addresses_[uses_ipv4_ ? 0 : 1];
  has_alternate_address_ = address && alternate;
  if (address && alternate)
    *state.mutable_alternate_address() = encode_address(member_id_, *alternate);
}

// Two members open pinholes for each other only if they use the same IP version. If both can use
// the other's, the one with the higher id does.
std::optional<SocketAddress> DirectSessions::find_announced_address(const Peer& peer) const {
  const std::optional<SocketAddress>& address = peer.member.locators.reflexive_address;
  if (!address || address->is_ipv4() == uses_ipv4_ ||
      (has_alternate_address_ && member_id_ > peer.member.id))
    return address;
  const auto alternate = decode_address(peer.remote_state.alternate_address());
  return alternate && alternate->is_ipv4() == uses_ipv4_ ? alternate : address;
}

// Without relays and the directory, only a peer whose NAT does not filter sees a NAT rebinding.
void DirectSessions::report_observed_addresses(Peer& receiver) const {
  receiver.observed_addresses.Clear();
  if (!may_share_addresses(receiver)) return;
  for (const Peer& peer : peers_.list_peers()) {
    const link::Session* session = peer.find_direct_session();
    if (&peer == &receiver || session == nullptr || !session->is_responsive()) continue;
    const SocketAddress& address = session->get_peer_address();
    if (address == peer.member.locators.reflexive_address ||
        address == decode_address(peer.remote_state.alternate_address()))
      continue;
    *receiver.observed_addresses.Add() = encode_address(peer.member.id, address);
  }
}

std::optional<SocketAddress> DirectSessions::find_reported_address(const Peer& peer) const {
  std::optional<SocketAddress> address;
  // The state of a reporter that has failed is outdated.
  TimePoint receive_time = TimePoint::min();
  for (const Peer& reporter : peers_.list_peers()) {
    for (const proto::ObservedAddress& observed : reporter.remote_state.observed_addresses()) {
      const std::optional<SocketAddress> candidate = decode_address(observed);
      if (observed.member_id() != to_integer(peer.member.id) || !candidate ||
          reporter.last_receive_time < receive_time + kTiming.convergence_time) {
        continue;
      }
      address = candidate;
      receive_time = reporter.last_receive_time;
    }
  }
  return address;
}

std::optional<SocketAddress> DirectSessions::select_address(TimePoint now, const Peer& peer,
                                                            bool is_needed) {
  DirectPath& path = paths_[peer.slot];
  const std::optional<SocketAddress> announced_address = find_announced_address(peer);
  std::optional<SocketAddress> address = find_reported_address(peer);
  std::optional<AddressReport>& report = path.report;
  const bool is_reported = address.has_value();
  if (announced_address) {
    const size_t index = announced_address->is_ipv4() ? 1 : 0;
    const bool is_new =
        std::exchange(path.announced_addresses[index], announced_address) != announced_address;
    // The directory publishes an address in its own IP version, which may not work for this pair.
    if (!is_reported && (is_needed || peer.remote_state.has_no_relay())) {
      address = path.announced_addresses[1 - index];
      if (is_new) report.reset();
    }
  }
  if (!address) {
    report.reset();
    return announced_address;
  }
  const link::Session* session = peer.find_direct_session();
  const TimePoint switch_time = now + 2 * kTiming.convergence_time;
  if (!report || report->address != address)
    report = AddressReport{*address, now, is_reported && session != nullptr, switch_time};
  if (session != nullptr && session->is_responsive()) {
    // A report can arrive before the session has timed out.
    if (session->get_last_receive_time() > report->time + kTiming.max_round_trip)
      report->is_selected = session->get_peer_address() == address;
    report->switch_time = kNever;
  } else if (now >= report->switch_time) {
    report->is_selected = !report->is_selected;
    report->switch_time = switch_time;
  } else {
    report->switch_time = std::min(report->switch_time, switch_time);
  }
  next_deadline_ = std::min(next_deadline_, report->switch_time);
  return report->is_selected ? address : announced_address;
}

void DirectSessions::update_session(TimePoint now, Peer& peer, const SocketAddress& address,
                                    bool is_needed) {
  link::Session*& session = get_session_slot(peer, true);
  auto& state = paths_[peer.slot].state;
  if (is_needed && std::holds_alternative<Closing>(state)) state = Open{};
  // A session outlives its need until the peer has learned that this member has a relay again.
  if (!is_needed && session && !std::holds_alternative<Closing>(state))
    state = Closing{now + kTiming.hold_down_time};
  const auto* closing = std::get_if<Closing>(&state);
  if (session && ((closing && now >= closing->close_time) ||
                  (!session->is_responsive() && session->get_peer_address() != address))) {
    endpoint_.close(now, *std::exchange(session, nullptr));
    state = Closed{};
  } else if (closing) {
    next_deadline_ = std::min(next_deadline_, closing->close_time);
  }
  if (is_needed && !session) open_session(now, peer, address);
  auto* opening = std::get_if<Opening>(&state);
  if (opening == nullptr) return;
  if (now >= opening->repetition_time) {
    session->repeat_handshake_request(now);
    *opening = {now + kTiming.answer_margin / link::kAttemptCount,
                opening->remaining_repetition_count - 1};
  }
  next_deadline_ = std::min(next_deadline_, opening->repetition_time);
  if (opening->remaining_repetition_count == 0) state = Open{};
}

// The link layer's backoff would exceed the 2 s of P2 after an outage.
void DirectSessions::expedite_handshake(TimePoint now, Peer& peer) {
  link::Session* session = get_session_slot(peer, true);
  TimePoint& time = paths_[peer.slot].handshake_time;
  if (session == nullptr || peer.find_direct_session() != nullptr) {
    time = kNever;
    return;
  }
  if (now >= time) session->probe_peer(now);
  if (now >= time || time == kNever) time = now + kTiming.keepalive_interval;
  next_deadline_ = std::min(next_deadline_, time);
}

void DirectSessions::open_session(TimePoint now, Peer& peer, const SocketAddress& address) {
  std::array<uint8_t, sizeof(Credential)> credential{};
  ByteWriter(credential).write(Credential{call_, member_id_, peer.member.id});
  const std::optional<Key> key = derive_session_key(key_pair_, peer.member.public_key,
                                                    paths_[peer.slot].shared_secret, credential);
  if (!key) return;
  link::Session& session = endpoint_.connect(now, address, credential, *key);
  session.set_tag(attachment_.make_session_tag(kFirstDirectSessionTag + peer.slot));
  get_session_slot(peer, true) = &session;
  // On a long path the link layer's first retry would resume audio too late.
  paths_[peer.slot].state =
      Opening{now + kTiming.answer_margin / link::kAttemptCount, link::kAttemptCount};
}

void DirectSessions::refresh_pinholes(TimePoint now) {
  pinhole_deadline_ = kNever;
  for (DirectPath& path : paths_) {
    if (path.pinhole_address) refresh_pinhole(now, path, *path.pinhole_address);
  }
}

void DirectSessions::refresh_pinhole(TimePoint now, DirectPath& path,
                                     const SocketAddress& address) {
  if (path.pinhole_address != address || now >= path.punch_time + pinhole_interval_) {
    sink_.send_datagram(address, kPunchDatagram);
    path.pinhole_address = address;
    path.punch_time = now;
  }
  pinhole_deadline_ = std::min(pinhole_deadline_, path.punch_time + pinhole_interval_);
}

}  // namespace listcast::client
