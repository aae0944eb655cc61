#include "client/control/locator_publisher.h"

#include "client/common/timing_profile.h"

namespace listcast::client {
namespace {

bool has_one_ip_version(const cluster::ClusterConfig& cluster) {
  const auto is_ipv4 = [](const auto& node) { return node.client_address.advertised.is_ipv4(); };
  const size_t ipv4_count = std::ranges::count_if(cluster.relays, is_ipv4) +
                            std::ranges::count_if(cluster.directories, is_ipv4);
  return ipv4_count == 0 || ipv4_count == cluster.relays.size() + cluster.directories.size();
}

bool has_direct_path(const Peer& peer) {
  const link::Session* session = peer.find_direct_session();
  return session != nullptr && session->is_responsive();
}

}  // namespace

bool can_republish_address(const cluster::ClusterConfig& cluster, const PeerTable& peers,
                           const membership::Member& member) {
  if (has_one_ip_version(cluster)) return true;
  const std::optional<SocketAddress>& own_address = member.locators.reflexive_address;
  const bool changes_version =
      own_address && std::ranges::none_of(cluster.directories, [&](const auto& node) {
        return node.client_address.advertised.is_ipv4() == own_address->is_ipv4();
      });
  bool needs_own_version = false;
  for (const Peer& peer : peers.list_peers()) {
    needs_own_version |= has_direct_path(peer);
    const std::optional<SocketAddress>& address = peer.member.locators.reflexive_address;
    if (!address || !own_address) continue;
    if (address->is_ipv4() != own_address->is_ipv4()) {
      // A joiner knows no alternate address, and has been saved in the directory's IP version.
      if (!peer.channel.has_peer_state()) return true;
    } else if (changes_version && peer.channel.has_peer_state()) {
      // A peer without an alternate address reaches only the published one's IP version.
      needs_own_version |= !peer.remote_state.has_alternate_address();
    }
  }
  return !needs_own_version;
}

void LocatorPublisher::set_saved_locators(const membership::Locators& locators) {
  locators_ = locators;
  locators_.has_home_site = attachments_.get_locators().has_home_site;
}

bool LocatorPublisher::reveals_address_change(const SocketAddress& address) {
  // A handshake, unlike a migration, does not reveal that the address has changed.
  const auto& known = locators_.reflexive_address ? locators_.reflexive_address : previous_address_;
  return !std::exchange(is_address_confirmed_, true) && known && known != address;
}

void LocatorPublisher::request_address_update(TimePoint now) {
  // The directory completes locators without an address with the request's source address.
  directory_.use_own_sessions(now);
  attachments_.clear_reflexive_address();
  if (locators_.reflexive_address)
    previous_address_ = std::exchange(locators_.reflexive_address, {});
  ++locators_.version;
  directory_.set_locators(now, locators_);
  directory_.expedite_locator_update(now);
}

bool LocatorPublisher::update_locators(TimePoint now, const membership::Member& member,
                                       bool has_no_tracks) {
  is_address_confirmed_ &= attachments_.has_relay();
  bool has_used_directory = publish_changes(now, member, has_no_tracks);
  has_used_directory |= request_introduction(now, member);
  has_used_directory |= keep_saved_relay(now, member);
  has_used_directory |= directory_.set_has_relay(now, attachments_.has_relay());
  has_used_directory |= send_keepalive(now);
  has_used_directory |= republish_address(now, member);
  return has_used_directory;
}

bool LocatorPublisher::publish_changes(TimePoint now, const membership::Member& member,
                                       bool has_no_tracks) {
  membership::Locators locators = attachments_.get_locators();
  if (!member.grants.can_share_address) {
    locators.reflexive_address.reset();
  } else if (!locators.reflexive_address) {
    locators.reflexive_address = locators_.reflexive_address;
  }
  locators.version = locators_.version;
  const TimePoint publication_time = std::exchange(publication_time_, kNever);
  // Without tracks, the peers learn of a failed third relay together with its replacement.
  if (has_no_tracks && locators.relays[2] == kNoRelay &&
      std::ranges::count(locators.relays, locators_.relays[2]) == 0) {
    locators.relays[2] = locators_.relays[2];
  }
  if (locators == locators_) return false;
  // A failure changes the locators several times. The peers get only the result while they can
  // still reach this member, nobody can send, and no reply is due, which would go to the old
  // primary.
  const bool awaits_reply = std::ranges::any_of(
      peers_.list_peers(), [](const Peer& peer) { return !peer.channel.is_synchronized(); });
  if (has_no_tracks && !awaits_reply && locators.reflexive_address == locators_.reflexive_address &&
      std::ranges::count(locators_.relays, locators.relays[0]) > 0) {
    // A surplus attachment stays open for twice as long.
    const TimePoint time = std::min(publication_time, now + kTiming.hold_down_time / 2);
    if (now < time) {
      publication_time_ = time;
      return false;
    }
  }
  const bool are_all_suspected = std::ranges::all_of(locators_.relays, [&](RelayId relay) {
    const RelayPath* path = attachments_.find_path(relay);
    return relay == kNoRelay || (relay != locators.relays[0] && path != nullptr &&
                                 (path->is_down() || path->is_suspected(now)));
  });
  ++locators.version;
  locators_ = locators;
  directory_.set_locators(now, locators);
  // A peer in the same situation can learn the new locators only from the directory.
  if (are_all_suspected) directory_.expedite_locator_update(now);
  return true;
}

// Two members that have only stale locators of each other cannot meet in-band.
bool LocatorPublisher::request_introduction(TimePoint now, const membership::Member& member) {
  const bool is_needed = std::ranges::count(member.locators.relays, locators_.relays[0]) == 0 &&
                         std::ranges::any_of(peers_.list_peers(), [](const Peer& peer) {
                           return !peer.channel.has_peer_state();
                         });
  introduction_time_ =
      is_needed ? std::min(introduction_time_, now + kTiming.max_round_trip) : kNever;
  if (now < introduction_time_) return false;
  introduction_time_ = kNever;
  directory_.expedite_locator_update(now);
  return true;
}

// A joiner knows only the roster's locators, and must reach a member that has lost the directory.
bool LocatorPublisher::keep_saved_relay(TimePoint now, const membership::Member& member) {
  if (attachments_.set_saved_relays(now, attachment_, member.locators.relays) ||
      !attachments_.has_relay() ||
      std::exchange(expedited_version_, locators_.version) == locators_.version) {
    return false;
  }
  directory_.expedite_locator_update(now);
  return true;
}

// Without a relay, only the directory can see that the NAT has given this client a new address.
bool LocatorPublisher::send_keepalive(TimePoint now) {
  // A muted member needs another second to give its relays up.
  const bool is_muted = attachments_.is_idle(now) && !attachments_.is_dormant(now);
  const bool had_relay = std::exchange(
      has_relay_, attachments_.has_relay() && !(is_muted && attachments_.expects_relay_loss(now)));
  keepalive_time_ =
      has_relay_ ? kNever : std::min(keepalive_time_, now + attachments_.get_keepalive_interval());
  // The address may have changed before the relays' failure was detected. A responsive direct
  // session shows that by its own failure, and a new one is active after a round trip.
  if (had_relay && !has_relay_ && std::ranges::none_of(peers_.list_peers(), has_direct_path))
    keepalive_time_ = now + (is_muted ? 0s : kTiming.max_round_trip);
  if (now < keepalive_time_) return false;
  keepalive_time_ = now + attachments_.get_keepalive_interval();
  const bool is_heard = std::ranges::any_of(peers_.list_peers(), [&](const Peer& peer) {
    return has_direct_path(peer) && peer.find_direct_session()->is_active(now);
  });
  if (!is_heard) directory_.send_keepalive(now);
  return !is_heard;
}

// A keepalive reveals no new address if its replica is down or has lost the session. A request is
// repeated until it is saved.
bool LocatorPublisher::republish_address(TimePoint now, const membership::Member& member) {
  PeerMask unreachable_peers = 0;
  if (!attachments_.has_relay() && member.grants.can_share_address) {
    for (const Peer& peer : peers_.list_peers()) {
      if (peer.local_member == nullptr && peer.member.grants.can_share_address &&
          !has_direct_path(peer))
        unreachable_peers |= to_bit(peer.slot);
    }
  }
  unreachable_peers_ &= unreachable_peers;
  republication_time_ = unreachable_peers != unreachable_peers_
                            ? std::min(republication_time_, now + 2 * kTiming.convergence_time)
                            : kNever;
  if (now < republication_time_) return false;
  republication_time_ = kNever;
  unreachable_peers_ = unreachable_peers;
  if (!can_republish_address(attachments_.get_cluster(), peers_, member)) return false;
  request_address_update(now);
  return true;
}

}  // namespace listcast::client
