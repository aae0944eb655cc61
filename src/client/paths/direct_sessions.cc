#include "client/paths/direct_sessions.h"

#include "client/paths/attachment_set.h"

namespace listcast::client {
namespace {

// A direct session's tag is this plus the peer's slot.
constexpr uint64_t kFirstDirectSessionTag = kRelaySessionTag + 1;
// Tolerates one lost datagram within a NAT mapping timeout of 30 s.
constexpr Duration kPunchInterval = 10s;
// A session outlives its need until the peer has learned that this member has a relay again.
constexpr Duration kCloseDelay = 3s;
// At a round trip of 340 ms, the link layer's own first retry would resume audio too late.
constexpr Duration kRepetitionInterval = 20ms;
constexpr uint8_t kRepetitionCount = 3;
// No link datagram is this short, so the peer discards it.
constexpr std::array<uint8_t, 1> kPunchDatagram{};

}  // namespace

void DirectSessions::set_member(CallId call, const membership::Member& member) {
  call_ = call;
  member_id_ = member.id;
  can_share_address_ = member.grants.can_share_address;
}

std::optional<Key> DirectSessions::find_handshake_key(ByteView credential) {
  Peer* peer = find_initiator(credential);
  return peer ? derive_session_key(*peer, credential) : std::nullopt;
}

Peer* DirectSessions::handle_established(TimePoint now, link::Session& session) {
  // The probes of eleven sessions would fill a small uplink, and the base size fits most packets.
  session.disable_mtu_discovery();
  if (session.get_tag() >= kFirstDirectSessionTag) return &get_peer(session);
  Peer* peer = find_initiator(session.get_credential());
  if (peer == nullptr) {
    endpoint_.close(now, session);
    return nullptr;
  }
  session.set_tag(kFirstDirectSessionTag + peer->slot);
  if (link::Session* replaced = std::exchange(get_session_slot(*peer, false), &session)) {
    endpoint_.close(now, *replaced);
  }
  return peer;
}

void DirectSessions::handle_closed(link::Session& session) {
  get_session_slot(get_peer(session), false) = nullptr;
}

Peer& DirectSessions::get_peer(const link::Session& session) const {
  return peers_.get_peer(session.get_tag() - kFirstDirectSessionTag);
}

void DirectSessions::close_sessions(TimePoint now, Peer& peer) {
  for (link::Session*& session : peer.direct_sessions) {
    if (session) endpoint_.close(now, *std::exchange(session, nullptr));
  }
}

void DirectSessions::expire_pinholes() {
  for (Peer& peer : peers_.list_peers()) peer.punched_address.reset();
}

void DirectSessions::update_sessions(TimePoint now, bool needs_sessions, bool has_tracks) {
  next_deadline_ = kNever;
  for (Peer& peer : peers_.list_peers()) {
    const std::optional<SocketAddress>& address = peer.member.locators.reflexive_address;
    if (!may_share_addresses(peer)) {
      close_sessions(now, peer);
    } else if (address) {
      update_session(now, peer, *address, needs_sessions);
      // A peer whose state is unknown may have joined without a relay.
      if (!has_tracks && peer.remote_state.tracks().empty() && peer.channel.has_peer_state()) {
        continue;
      }
      if (peer.punched_address != address || now >= peer.punch_time + kPunchInterval) {
        sink_.send_datagram(*address, kPunchDatagram);
        peer.punched_address = address;
        peer.punch_time = now;
      }
      next_deadline_ = std::min(next_deadline_, peer.punch_time + kPunchInterval);
    }
  }
}

bool DirectSessions::may_share_addresses(const Peer& peer) const {
  return can_share_address_ && peer.member.grants.can_share_address;
}

Peer* DirectSessions::find_initiator(ByteView credential) const {
  if (credential.size() != sizeof(Credential)) return nullptr;
  const auto claims = ByteReader(credential).read<Credential>();
  if (claims.call != call_ || claims.responder != member_id_) return nullptr;
  Peer* peer = peers_.find_peer(claims.initiator);
  return peer && may_share_addresses(*peer) ? peer : nullptr;
}

std::optional<Key> DirectSessions::derive_session_key(Peer& peer, ByteView credential) const {
  if (!peer.shared_secret) {
    peer.shared_secret = crypto::compute_shared_secret(key_pair_.secret, peer.member.public_key);
  }
  if (!peer.shared_secret) return std::nullopt;
  return crypto::derive_key(*peer.shared_secret, "listcast direct session", credential);
}

link::Session*& DirectSessions::get_session_slot(Peer& peer, bool is_initiated_here) const {
  return peer.direct_sessions[(member_id_ < peer.member.id) == is_initiated_here ? 0 : 1];
}

void DirectSessions::update_session(TimePoint now, Peer& peer, const SocketAddress& address,
                                    bool is_needed) {
  link::Session*& session = get_session_slot(peer, true);
  if (is_needed) {
    peer.direct_close_time = kNever;
  } else if (session && peer.direct_close_time == kNever) {
    peer.direct_close_time = now + kCloseDelay;
  }
  if (session && (now >= peer.direct_close_time ||
                  (!session->is_responsive() && session->get_peer_address() != address))) {
    endpoint_.close(now, *std::exchange(session, nullptr));
  }
  if (is_needed && !session) {
    std::array<uint8_t, sizeof(Credential)> credential{};
    ByteWriter(credential).write(Credential{call_, member_id_, peer.member.id});
    if (const std::optional<Key> key = derive_session_key(peer, credential)) {
      session = &endpoint_.connect(now, address, credential, *key);
      session->set_tag(kFirstDirectSessionTag + peer.slot);
      peer.direct_retry_time = now + kRepetitionInterval;
      peer.direct_retry_count = 0;
    }
  }
  if (session && now >= peer.direct_retry_time) {
    peer.direct_retry_time =
        ++peer.direct_retry_count < kRepetitionCount ? now + kRepetitionInterval : kNever;
    session->repeat_handshake_request();
  }
  if (session)
    next_deadline_ = std::min({next_deadline_, peer.direct_retry_time, peer.direct_close_time});
}

}  // namespace listcast::client
