// How video waits, and is shed, when a core's thread or one of its links is too slow for it.
#include "relay/list_splitter.h"
#include "relay/relay_core.h"

namespace listcast::relay {
namespace {

// The cutoff rises only below this, because each change of it costs keyframes.
constexpr double kReadmissionUtilization = 0.88;

}  // namespace

bool RelayCore::has_waiting_video() const {
  return (!scheduler_.is_empty() && !round_budget_.is_blocked()) ||
         std::ranges::any_of(congested_links_, [&](const auto& entry) {
           const link::Session* session = neighbors_.find_media_session(entry.first);
           return session != nullptr && entry.second.can_feed(*session);
         });
}

TimePoint RelayCore::get_shedding_deadline() const {
  TimePoint deadline = std::min(scheduler_.get_next_deadline(), drop_notices_.get_deadline());
  for (const auto& [neighbor, link] : congested_links_) {
    deadline = std::min(deadline, link.get_scheduler().get_next_deadline());
  }
  return deadline;
}

bool RelayCore::is_overloaded(TimePoint now) const {
  return now < stall_end_ || scheduler_.is_congested() ||
         scheduler_.get_delay(now) > RoundBudget::kMaxRoundDuration;
}

void RelayCore::schedule_run(TimePoint now, PacketRun&& run) {
  const RunScheduler::Rank rank = run.header.get_rank();
  const size_t packet_count = run.packets.size();
  scheduler_.push(now, rank, packet_count, std::move(run),
                  [&](PacketRun&& shed_run) { shed_for_thread(now, shed_run); });
}

void RelayCore::shed_for_thread(TimePoint now, const PacketRun& run) {
  const size_t count = run.packets.size();
  telemetry_.count_dropped(telemetry_.count_received(run.get_stream_id(), run.from, count),
                           telemetry::DropReason::kOverload, count);
  last_track_packet_time_ = now;
  drop_notices_.add_run(now, run);
}

void RelayCore::shed_for_link(TimePoint now, RelayId neighbor, const PacketRun& run) {
  telemetry_.count_link_congestion(run.get_stream_id(), neighbor, run.packets.size());
  drop_notices_.add_run(now, run);
}

void RelayCore::forward_waiting_video(TimePoint now) {
  scheduler_.update_cutoff(now, utilization_ < kReadmissionUtilization || demand_ < 1,
                           [&](PacketRun&& run) { shed_for_thread(now, run); });
  while (!scheduler_.is_empty() && round_budget_.has_room()) forward_run(now, scheduler_.pop(now));
  round_budget_.begin_round(scheduler_.is_congested() ||
                            scheduler_.get_delay(now) > RoundBudget::kMaxRoundDuration);
  for (auto entry = congested_links_.begin(); entry != congested_links_.end();) {
    entry = feed_link(now, entry->first, entry->second) ? std::next(entry)
                                                        : congested_links_.erase(entry);
  }
  if (now < drop_notices_.get_deadline()) return;
  for (const PacketRun& notice : drop_notices_.take_notices()) forward_run(now, notice);
}

bool RelayCore::try_schedule_branch(TimePoint now, const PacketRun& run, const Branch& branch) {
  if (!neighbors_.has_queue(branch.next_hop, CongestedLink::kMaxSessionDelay) &&
      !congested_links_.contains(branch.next_hop)) {
    return false;
  }
  PacketRun branch_run = run;
  branch_run.header.receivers = branch.receivers;
  congested_links_[branch.next_hop].get_scheduler().push(
      now, run.header.get_rank(), run.packets.size(), std::move(branch_run),
      [&](PacketRun&& shed_run) { shed_for_link(now, branch.next_hop, shed_run); });
  return true;
}

bool RelayCore::feed_link(TimePoint now, RelayId neighbor, CongestedLink& link) {
  RunScheduler& scheduler = link.get_scheduler();
  scheduler.update_cutoff(now, /*has_room=*/true,
                          [&](PacketRun&& run) { shed_for_link(now, neighbor, run); });
  const link::Session* session = neighbors_.find_media_session(neighbor);
  if (session != nullptr) link.update_queue_limit(now, *session);
  while (session != nullptr ? link.can_feed(*session) : !scheduler.is_empty()) {
    const PacketRun run = scheduler.pop(now);
    send_branch(now, run, {neighbor, run.header.receivers},
                telemetry_.find_stream(run.get_stream_id()));
  }
  return !scheduler.is_empty() || scheduler.is_shedding() ||
         neighbors_.has_queue(neighbor, CongestedLink::kMaxSessionDelay);
}

}  // namespace listcast::relay
