#pragma once

#include <map>

#include "client/client_core.h"

namespace listcast::gateway {

// Decides which other members one core reaches, and whether its gateway is cut off from the call.
// It probes a member that sends nothing, so the result does not depend on tracks.
//
// Both sides of a partition hear nobody. Only the one without a relay or without a directory
// majority is isolated, so that the two do not exchange their gateways.
class ReachabilityMonitor {
 public:
  enum class Status : uint8_t { kUnknown, kReachable, kUnreachable };

  // `core` outlives the monitor.
  explicit ReachabilityMonitor(client::ClientCore& core) : core_(core) {}

  // Call it several times per second while the core is joined.
  void update_status(TimePoint now);
  void handle_request_result(TimePoint now, const RequestResult& result);

  // Of the call as a whole.
  Status get_status() const { return status_; }
  // Whether the status is kReachable, but members may be missing because this gateway lacks a
  // relay or a directory majority. An outage of the other nodes looks the same.
  bool is_partitioned() const { return is_partitioned_; }
  // While it is partitioned: whether the call has other members, and reaches each in both
  // directions.
  bool reaches_all_peers() const { return reaches_all_peers_; }
  // Returns true, at growing intervals, while the roster lists a member that has left although the
  // call is complete. The leave may have been saved in a directory that only this gateway lacks.
  bool take_stale_roster_report(TimePoint now);
  Status get_member_status(uint32_t member_id) const;
  // Whether the member is heard and, while this gateway is partitioned, also answers it.
  bool is_answered_by(uint32_t member_id) const;

 private:
  struct Peer {
    Status status = Status::kUnknown;
    // When it was last heard.
    TimePoint receive_time;
    TimePoint next_probe_time;
    // Of the first probe since `receive_time`. A pause of this process is thus no silence.
    TimePoint first_probe_time = kNever;
    uint64_t acknowledged_version = 0;
    // Of the first probe in a partition since `acknowledged_version` has changed.
    TimePoint unanswered_time = kNever;
    bool is_answer_overdue = false;
  };

  void update_peer(TimePoint now, uint32_t member_id, const client::PeerStatus& peer_status);
  Status check_directory(TimePoint now);

  client::ClientCore& core_;
  Status status_ = Status::kUnknown;
  bool is_partitioned_ = false;
  bool reaches_all_peers_ = false;
  std::map<uint32_t, Peer> peers_;  // By member id
  TimePoint relay_loss_time_ = kNever;
  // Since when the roster of a complete call lists a member that has left.
  TimePoint stale_roster_time_ = kNever;
  TimePoint stale_report_time_;
  Status directory_status_ = Status::kUnknown;
  std::optional<RequestId> read_request_;
  // The deadline of `read_request_`, or else the time of the next one.
  TimePoint read_time_;
};

}  // namespace listcast::gateway
