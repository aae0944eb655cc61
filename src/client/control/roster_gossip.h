#pragma once

#include <deque>
#include <map>

#include "client/control/roster_chunks.h"
#include "client/paths/router.h"
#include "membership/directory_client.h"

namespace listcast::client {

// Passes the signed roster to members that lack it. Every peer pushes a small one. A large one
// would then overflow the member's downlink, so peers offer it, and the member requests it from one
// at a time.
class RosterGossip {
 public:
  RosterGossip(const PeerTable& peers, AttachmentSet& attachments, const Router& router,
               membership::DirectoryClient& directory)
      : peers_(peers), attachments_(attachments), router_(router), directory_(directory) {}

  // Pushes the roster to `peer`, or adds an offer to `transmission`, if the peer may lack it.
  void share_roster(TimePoint now, const Peer& peer, ControlChannel::Transmission& transmission);
  void handle_message(TimePoint now, MemberId sender, const proto::ControlMessage& message);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return request_time_; }

 private:
  // Keeps its version when the roster changes, so that lost chunks can be repeated.
  struct Upload {
    uint64_t version = 0;
    std::vector<proto::RosterChunk> chunks;
    // Two of the largest rosters.
    TokenBucket chunk_limit{/*tokens_per_second=*/50, /*capacity=*/50};
  };

  struct Offer {
    MemberId sender{};
    uint64_t version = 0;
    // Requests since the sender's last new chunk.
    uint32_t attempt_count = 0;
  };

  void send_roster(TimePoint now, const Peer& peer, const proto::RosterRequest& request);
  void send_chunk(TimePoint now, const Peer& peer, uint64_t version,
                  const proto::RosterChunk& chunk, bool is_for_all_locators = false) const;
  void send_message(TimePoint now, const Peer& peer, const proto::ControlMessage& message,
                    bool is_for_all_locators = false) const;
  void offer_roster(TimePoint now) const;
  void handle_chunk(TimePoint now, MemberId sender, const proto::ControlMessage& message);
  void request_roster(TimePoint now);

  const PeerTable& peers_;
  AttachmentSet& attachments_;
  const Router& router_;
  membership::DirectoryClient& directory_;
  RosterAssembler assembler_;
  std::map<MemberId, Upload> uploads_;
  // The first is being requested.
  std::deque<Offer> offers_;
  TimePoint request_time_ = kNever;
};

}  // namespace listcast::client
