#pragma once

#include "client/common/peer.h"
#include "client/paths/attachment_set.h"
#include "membership/directory_client.h"

namespace listcast::client {

// Whether `member` may replace its address with the one that the directory sees. That one can have
// another IP version than a peer needs.
bool can_republish_address(const cluster::ClusterConfig& cluster, const PeerTable& peers,
                           const membership::Member& member);

// Versions this member's locators, and decides when the directory has to learn them at once. It
// normally gets them late, so that a site's failure sends it no burst (C4).
class LocatorPublisher {
 public:
  LocatorPublisher(AttachmentSet& attachments, AttachedMember& attachment, const PeerTable& peers,
                   membership::DirectoryClient& directory)
      : attachments_(attachments), attachment_(attachment), peers_(peers), directory_(directory) {}

  // `locators` is the roster's copy at the time of the join.
  void set_saved_locators(const membership::Locators& locators);
  const membership::Locators& get_locators() const { return locators_; }

  // Returns whether `address`, which a relay reports, changed while the client had no session.
  bool reveals_address_change(const SocketAddress& address);
  // The next call of reveals_address_change compares the address again.
  void invalidate_address() { is_address_confirmed_ = false; }
  // Makes the directory publish the address at which it sees this client.
  void request_address_update(TimePoint now);
  void expedite_keepalive(TimePoint now) {
    if (keepalive_time_ != kNever) keepalive_time_ = now;
  }

  // `member` is this member's roster entry. `has_no_tracks`: no member has a track, muted or not.
  // Returns whether it has used the directory client.
  bool update_locators(TimePoint now, const membership::Member& member, bool has_no_tracks);
  TimePoint get_next_deadline() const {
    return std::min({publication_time_, introduction_time_, keepalive_time_, republication_time_});
  }

 private:
  bool publish_changes(TimePoint now, const membership::Member& member, bool has_no_tracks);
  bool request_introduction(TimePoint now, const membership::Member& member);
  bool keep_saved_relay(TimePoint now, const membership::Member& member);
  bool send_keepalive(TimePoint now);
  bool republish_address(TimePoint now, const membership::Member& member);

  AttachmentSet& attachments_;
  AttachedMember& attachment_;
  const PeerTable& peers_;
  membership::DirectoryClient& directory_;
  membership::Locators locators_;
  // The address that request_address_update has removed from `locators_`.
  std::optional<SocketAddress> previous_address_;
  // Whether a relay has reported the address since the client was last without one.
  bool is_address_confirmed_ = false;
  // The locator version that was last sent early because no saved relay was attached.
  uint32_t expedited_version_ = 0;
  TimePoint publication_time_ = kNever;
  TimePoint introduction_time_ = kNever;
  // Whether a relay would have shown a new address, as of the latest update.
  bool has_relay_ = false;
  TimePoint keepalive_time_ = kNever;
  // The peers that have been unreachable since the last republish_address.
  PeerMask unreachable_peers_ = 0;
  TimePoint republication_time_ = kNever;
};

}  // namespace listcast::client
