#pragma once

#include "client/rate/pacer.h"
#include "membership/directory_client.h"

namespace listcast::client {

// After a NAT rebinding nothing reaches a client until it sends. While no session is active, this
// sends unanswered datagrams to the primary relay, or without a relay to the directory. A node that
// receives one from a new address challenges it, which reports the rebinding to the client.
//
// A call without tracks has no sender for P2 to bind, and sends no keepalives
// (journal/nat-rebinding.md).
class NatKeepalive {
 public:
  NatKeepalive(const AttachmentSet& attachments, const PeerTable& peers, Pacer& pacer,
               membership::DirectoryClient& directory)
      : attachments_(attachments), peers_(peers), pacer_(pacer), directory_(directory) {}

  // After a time without keepalives the roster may be stale, so media waits for an address check.
  void update_tracks(TimePoint now, bool has_local_tracks);
  void request_keepalive(TimePoint now);
  // A relay has answered at the address that it knows.
  void handle_acknowledgement(TimePoint now);
  void handle_address_change(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return std::min(keepalive_time_, hold_end_time_); }

 private:
  bool has_active_direct_session(TimePoint now) const;

  const AttachmentSet& attachments_;
  const PeerTable& peers_;
  Pacer& pacer_;
  membership::DirectoryClient& directory_;
  // Set while the call has tracks.
  TimePoint keepalive_time_ = kNever;
  // Set while the pacer holds all media.
  TimePoint hold_end_time_ = kNever;
  // When the directory has answered after a rebinding of unknown age.
  TimePoint roster_refresh_time_ = TimePoint::min();
};

}  // namespace listcast::client
