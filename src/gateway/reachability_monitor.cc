#include "gateway/reachability_monitor.h"

#include <algorithm>

namespace listcast::gateway {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1s;
// For a member that is heard. Its link may only be lossy.
constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kRelayTimeout = 2s;
constexpr Duration kReadTimeout = 2s;
constexpr Duration kReadInterval = 10s;
// A leave takes two round trips to the directory.
constexpr Duration kLeaveTimeout = 500ms;
// Each report costs four WebSockets, and an outage of the directory causes them in every call.
constexpr int kStaleReportBackoffFactor = 4;

}  // namespace

void ReachabilityMonitor::update_status(TimePoint now) {
  // The probes and reads would be lost, and a move would only add to the overload.
  if (core_.is_network_overloaded(now)) {
    for (auto& [id, peer] : peers_) peer.first_probe_time = peer.unanswered_time = kNever;
    return;
  }
  std::erase_if(peers_, [&](const auto& entry) { return !core_.find_peer_status(entry.first); });
  for (const MemberInfo& member : core_.get_roster().members) {
    if (const auto peer = core_.find_peer_status(member.member_id))
      update_peer(now, member.member_id, *peer);
  }
  const TransportMode mode = core_.get_statistics().mode;
  const bool has_relay = mode == TransportMode::kRelay || mode == TransportMode::kMixed;
  relay_loss_time_ = has_relay ? kNever : std::min(relay_loss_time_, now);
  const auto has_left = [&](const auto& entry) {
    const std::optional<client::PeerStatus> peer = core_.find_peer_status(entry.first);
    return peer && peer->has_left;
  };
  const auto has_peer = [&](Status status) {
    return std::ranges::any_of(peers_, [&](const auto& entry) {
      return entry.second.status == status && !has_left(entry);
    });
  };
  const bool is_alone = std::ranges::all_of(peers_, has_left);
  const bool has_lost_relays = now - kRelayTimeout >= relay_loss_time_;
  is_partitioned_ = false;
  const TimePoint stale_roster_time = std::exchange(stale_roster_time_, kNever);
  if (has_peer(Status::kReachable) || (is_alone && has_relay)) {
    status_ = Status::kReachable;
    reaches_all_peers_ = !is_alone && std::ranges::all_of(peers_, [&](const auto& entry) {
      return has_left(entry) ||
             (entry.second.status != Status::kUnreachable && !entry.second.is_answer_overdue);
    });
    if (has_peer(Status::kUnreachable) && has_lost_relays) {
      is_partitioned_ = true;
    } else if (has_peer(Status::kUnreachable) || has_lost_relays || core_.is_primary_isolated()) {
      is_partitioned_ = check_directory(now) == Status::kUnreachable;
    } else {
      directory_status_ = Status::kUnknown;
      if (std::ranges::any_of(peers_, has_left))
        stale_roster_time_ = std::min(stale_roster_time, now);
    }
  } else if (has_peer(Status::kUnknown)) {
    return;
  } else if (has_lost_relays) {
    status_ = Status::kUnreachable;
  } else if (has_relay && check_directory(now) != Status::kUnknown) {
    status_ = directory_status_;
  }
}

bool ReachabilityMonitor::take_stale_roster_report(TimePoint now) {
  if (now - kLeaveTimeout < stale_roster_time_ || now < stale_report_time_) return false;
  stale_report_time_ = now + kStaleReportBackoffFactor * (now - stale_roster_time_);
  return true;
}

void ReachabilityMonitor::update_peer(TimePoint now, uint32_t member_id,
                                      const client::PeerStatus& peer_status) {
  const auto [entry, is_new] = peers_.try_emplace(member_id);
  Peer& peer = entry->second;
  if (is_new) peer = {Status::kUnknown, TimePoint::min(), now + kProbeInterval};
  if (peer_status.receive_time > peer.receive_time) {
    peer.status = Status::kReachable;
    peer.receive_time = peer_status.receive_time;
    peer.first_probe_time = kNever;
    // A partition can have one direction, so that a member's packets prove nothing.
    if (!is_partitioned_) peer.next_probe_time = peer.receive_time + kProbeInterval;
  }
  const uint64_t version = peer_status.acknowledged_version;
  if (std::exchange(peer.acknowledged_version, version) != version || !is_partitioned_)
    peer.unanswered_time = kNever;
  peer.is_answer_overdue = now - kAnswerTimeout >= peer.unanswered_time;
  if (now - kProbeTimeout >= peer.first_probe_time && peer.status != Status::kUnreachable) {
    peer.status = Status::kUnreachable;
    // The latest read is older than this failure.
    if (!read_request_) read_time_ = now;
  }
  if (now < peer.next_probe_time) return;
  peer.next_probe_time = now + kProbeInterval;
  // In a partition, a probe can precede the silence.
  peer.first_probe_time =
      std::min(peer.first_probe_time, std::max(now, peer.receive_time + kProbeInterval));
  peer.unanswered_time = std::min(peer.unanswered_time, now);
  core_.probe_peer(now, member_id);
}

ReachabilityMonitor::Status ReachabilityMonitor::check_directory(TimePoint now) {
  if (now < read_time_) return directory_status_;
  if (read_request_) return directory_status_ = Status::kUnreachable;
  read_request_ = core_.read_membership(now);
  read_time_ = now + kReadTimeout;
  return directory_status_;
}

void ReachabilityMonitor::handle_request_result(TimePoint now, const RequestResult& result) {
  if (result.request_id != read_request_ || result.outcome == RequestOutcome::kUnknown) return;
  read_request_.reset();
  read_time_ = now + kReadInterval;
  directory_status_ =
      result.outcome == RequestOutcome::kSaved ? Status::kReachable : Status::kUnreachable;
}

ReachabilityMonitor::Status ReachabilityMonitor::get_member_status(uint32_t member_id) const {
  const auto entry = peers_.find(member_id);
  return entry != peers_.end() ? entry->second.status : Status::kUnknown;
}

bool ReachabilityMonitor::is_answered_by(uint32_t member_id) const {
  return get_member_status(member_id) == Status::kReachable &&
         !peers_.at(member_id).is_answer_overdue;
}

}  // namespace listcast::gateway
