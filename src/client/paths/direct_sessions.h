#pragma once

#include <variant>

#include "base/working_set.h"
#include "client/common/peer.h"
#include "client/paths/attached_member.h"
#include "crypto/keys.h"
#include "link/endpoint.h"

namespace listcast::client {

// Opens and accepts the sessions between two members, which carry media while either of them
// reaches no relay. The member without a relay initiates. Its handshake passes the other member's
// NAT because members open a pinhole to each other, and refresh it.
class DirectSessions {
 public:
  DirectSessions(const crypto::KeyPair& key_pair, const AttachedMember& attachment,
                 PeerTable& peers, link::Endpoint& endpoint, DatagramSink& sink)
      : key_pair_(key_pair),
        attachment_(attachment),
        peers_(peers),
        endpoint_(endpoint),
        sink_(sink) {}

  void set_member(CallId call, const membership::Member& member);

  // Whether `credential` asks for a session with this member.
  bool is_responder(ByteView credential) const { return parse_initiator(credential) != MemberId{}; }
  std::optional<Key> find_handshake_key(ByteView credential);
  // Returns the member of `session`, which may be a removed one. Closes it if there is none.
  std::optional<MemberId> handle_established(TimePoint now, link::Session& session);
  void handle_closed(link::Session& session);
  // `session` does not belong to a removed member.
  Peer& get_peer(const link::Session& session) const;
  void close_sessions(TimePoint now, Peer& peer);
  void close_all_sessions(TimePoint now);

  // Takes the session of `peer`, which is being removed, for the notices of that removal.
  void retain_session(TimePoint now, Peer& peer);
  link::Session* find_retained_session(MemberId member) const;
  static bool is_retained(const link::Session& session);

  // A node sees this member at `address`.
  void add_own_address(const SocketAddress& address) {
    own_addresses_[address.is_ipv4() ? 1 : 0] = address;
  }
  // Adds the alternate address to `state`. `address` is that of this member's locators.
  void announce_addresses(const std::optional<SocketAddress>& address, proto::PeerState& state);
  // Reopens every pinhole at the next update, because the local NAT mapping has changed.
  void expire_pinholes();

  // `needs_sessions`: this member reaches no relay, or probably will not.
  void update_sessions(TimePoint now, bool needs_sessions, bool has_tracks);
  TimePoint get_next_deadline() const { return next_deadline_; }
  // Keeps this member's NAT open to the addresses that update_sessions has selected.
  void refresh_pinholes(TimePoint now);
  TimePoint get_pinhole_deadline() const { return pinhole_deadline_; }
  void add_to_working_set(WorkingSet& set) const {
    set.add_object(pinhole_deadline_);
    set.add_object(next_deadline_);
  }

 private:
  struct [[gnu::packed]] Credential {
    CallId call;
    MemberId initiator;
    MemberId responder;
  };

  // The state of the session that this member initiates.
  struct Closed {};
  struct Opening {
    TimePoint repetition_time;
    int remaining_repetition_count;
  };
  struct Open {};
  struct Closing {
    TimePoint close_time;
  };

  // Another member's report of the peer's address, or its last address of the other IP version. It
  // is tried in turn with that of the locators.
  struct AddressReport {
    SocketAddress address;
    TimePoint time;
    bool is_selected = false;
    TimePoint switch_time;
  };

  struct DirectPath {
    std::variant<Closed, Opening, Open, Closing> state;
    std::optional<Key> shared_secret;
    std::optional<SocketAddress> pinhole_address;
    TimePoint punch_time;
    TimePoint handshake_time = kNever;
    std::optional<AddressReport> report;
    // The last ones of IPv6 and of IPv4.
    std::array<std::optional<SocketAddress>, 2> announced_addresses;
  };

  struct RemovedPeer {
    MemberId id{};
    Key public_key{};
    std::optional<Key> shared_secret;
    link::Session* session = nullptr;
    TimePoint close_time;
  };

  bool may_share_addresses(const Peer& peer) const;
  // Returns 0 unless `credential` is for a session with this member.
  MemberId parse_initiator(ByteView credential) const;
  Peer* find_initiator(ByteView credential) const;
  RemovedPeer* find_removed_initiator(ByteView credential);
  // Closes the previous session of `peer`. `session` may be null.
  void set_retained_session(TimePoint now, RemovedPeer& peer, link::Session* session);
  link::Session*& get_session_slot(Peer& peer, bool is_initiated_here) const;
  std::optional<SocketAddress> find_announced_address(const Peer& peer) const;
  void report_observed_addresses(Peer& receiver) const;
  std::optional<SocketAddress> find_reported_address(const Peer& peer) const;
  std::optional<SocketAddress> select_address(TimePoint now, const Peer& peer, bool is_needed);
  void update_session(TimePoint now, Peer& peer, const SocketAddress& address, bool is_needed);
  void expedite_handshake(TimePoint now, Peer& peer);
  void open_session(TimePoint now, Peer& peer, const SocketAddress& address);
  void refresh_pinhole(TimePoint now, DirectPath& path, const SocketAddress& address);

  const crypto::KeyPair& key_pair_;
  const AttachedMember& attachment_;
  PeerTable& peers_;
  link::Endpoint& endpoint_;
  DatagramSink& sink_;
  std::array<DirectPath, kMaxPeerCount> paths_;  // Indexed by slot
  std::vector<RemovedPeer> removed_peers_;       // Oldest first
  CallId call_{};
  MemberId member_id_{};
  bool can_share_address_ = false;
  // IPv6, then IPv4.
  std::array<std::optional<SocketAddress>, 2> own_addresses_;
  bool is_saved_address_ipv4_ = false;
  // As the peers see this member.
  bool uses_ipv4_ = false;
  bool has_alternate_address_ = false;
  Duration pinhole_interval_{};
  TimePoint pinhole_deadline_ = kNever;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
