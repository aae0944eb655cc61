#pragma once

#include <map>
#include <set>

#include "directory/proposer.h"

namespace listcast::directory {

// Hands out committed events for delivery, and erases them from their registers afterwards. The
// replica that a call's clients prefer delivers them. The others step in if it fails, or if the
// events stay too long.
class EventOutbox {
 public:
  EventOutbox(NodeContext& context, const PeerNetwork& network, Proposer& proposer);

  // The register may have a new value or commit.
  void handle_change(const std::string& register_name);
  // See Replica for these four.
  EventBatch take_events(size_t target_count) { return collect_events(checks_, target_count); }
  EventBatch take_deferred_events() { return collect_events(deferred_checks_, 1); }
  void defer_events(const EventBatch& batch);
  void finish_events(const EventBatch& batch, bool is_delivered);
  size_t get_register_count() const { return registers_.size(); }

  void handle_timeout();
  TimePoint get_next_deadline() const { return operations_.get_next_deadline(); }

 private:
  // A register whose value has events.
  struct PendingRegister {
    Shard* shard = nullptr;
    // The replicas that deliver its events before this one.
    unsigned preceding_slots = 0;
    uint64_t oldest_version = 0;
    // When this node first saw the events up to each version.
    std::map<uint64_t, TimePoint> arrival_times;
    // This node has delivered the events up to this version, or saved them in an overflow register.
    uint64_t delivered_version = 0;
    // Its entry in get_checks, or kNever while a batch has its events.
    TimePoint check_time = kNever;
    // Not zero if the last delivery of its events has failed.
    Duration retry_delay{};
    bool is_overflowing = false;
    bool is_erasing = false;
  };

  using Checks = std::set<std::pair<TimePoint, std::string>>;

  Checks& get_checks(const PendingRegister& pending) {
    return pending.retry_delay > 0s ? deferred_checks_ : checks_;
  }
  EventBatch collect_events(const Checks& checks, size_t target_count);
  void schedule_check(const std::string& name, PendingRegister& pending, TimePoint time);
  TimePoint find_arrival_time(std::string_view call_name, uint64_t version) const;
  bool is_own_turn(const PendingRegister& pending) const;
  void check_register(const std::string& name, PendingRegister& pending, EventBatch& batch);
  void store_overflow(const std::string& name, PendingRegister& pending, ValuePointer value);
  void erase_delivered_events(const std::string& name, PendingRegister& pending);
  // Submits `operation` from handle_timeout, because the proposer may be the caller. The callback
  // gets the entry of `name` if that still exists.
  void defer_operation(const std::string& name, std::string register_name, Operation operation,
                       std::function<void(PendingRegister&, bool is_saved)> handle_result);

  NodeContext& context_;
  const PeerNetwork& network_;
  Proposer& proposer_;
  absl::node_hash_map<std::string, PendingRegister> registers_;
  Checks checks_;
  Checks deferred_checks_;
  TimerQueue<std::function<void()>> operations_;
  size_t operation_count_ = 0;
};

}  // namespace listcast::directory
