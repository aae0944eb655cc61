// A core's life cycle and timers. forwarding.cc has its data path.
#include "relay/relay_core.h"

#include <numeric>

namespace listcast::relay {
namespace {

// Senders stop listing a drained relay within one inter-site round trip.
constexpr Duration kDrainIdleTimeout = 500ms;
// Lets clients that carry no media hear of the drain, despite some loss, and attach elsewhere.
constexpr Duration kMinDrainDuration = 1500ms;
// A client's rate control ignores less delay than this.
constexpr Duration kReportedBacklogAge = 10ms;
// Spans the stalls of a thread that is near saturation.
constexpr Duration kBacklogReportDuration = 500ms;
// No round of the thread's own takes this long.
constexpr Duration kStallAge = RoundBudget::kMaxRoundDuration * 6 / 5;
// 1, and the error of the measurement. Below it, shedding has only removed an old backlog.
constexpr double kMaxSustainableDemand = 1.04;

}  // namespace

RelayCore::RelayCore(TimePoint now, const RelayOptions& options, const RelayConfig& config,
                     DatagramSink& client_sink, DatagramSink& peer_sink, Random& random)
    : self_(options.relay),
      group_(options.group ? options.group : std::make_shared<CoreGroup>(options.relay)),
      index_(group_->add_core()),
      start_time_(now),
      topology_(config.topology),
      settings_(config.topology->get_config().relay),
      telemetry_({.relay = options.relay,
                  .is_enabled = settings_.telemetry,
                  .shared = group_->get_attribution(),
                  .is_primary = index_ == 0}),
      attachments_(options.relay, config, options.read_wall_clock, *this, telemetry_, client_sink,
                   random),
      neighbors_(now, options.relay, *group_, index_, config, *this, telemetry_, peer_sink, random),
      load_table_(group_->get_load_table()),
      sample_time_(now + telemetry::kSampleInterval) {
  hold_policy_.set_max_hold_time(settings_.max_hold_time);
  attachments_.get_endpoint().set_send_drop_log(group_->get_attribution()->send_drops);
  neighbors_.get_endpoint().set_send_drop_log(group_->get_attribution()->send_drops);
}

void RelayCore::apply_config(TimePoint now, const RelayConfig& config) {
  topology_ = config.topology;
  settings_ = config.topology->get_config().relay;
  hold_policy_.set_max_hold_time(settings_.max_hold_time);
  attachments_.apply_config(config);
  neighbors_.apply_config(now, config);
}

void RelayCore::set_backlog(TimePoint now, const Backlog& backlog) {
  input_delay_ = backlog.age;
  telemetry_.note_delay(backlog.age);
  if (backlog.age > get_tick() + kReportedBacklogAge) {
    attachments_.get_endpoint().report_backlog(now + kBacklogReportDuration);
  }
  round_budget_.set_backlog(backlog);
  if (backlog.age > kStallAge) {
    stall_end_ = std::max(stall_end_, now + std::min(backlog.age, kBacklogReportDuration));
  }
  const Duration read_interval = now - std::exchange(read_time_, std::max(read_time_, now));
  if (backlog.age - backlog.send_delay >= LoadTable::kStallDelay) {
    read_interval >= LoadTable::kStallDelay ? load_table_->note_stall(now)
                                            : load_table_->note_backlog(now);
  }
  // Repairs of what an overflowing socket loses would keep it overflowing.
  if (backlog.buffer_fill > Backlog::kCriticalBufferFill) {
    attachments_.get_endpoint().suspend_bulk_repair(now + kBacklogReportDuration);
    neighbors_.get_endpoint().suspend_bulk_repair(now + kBacklogReportDuration);
  }
}

void RelayCore::set_load(TimePoint now, const Load& load) {
  hold_policy_.set_utilization(load.thread_utilization, load.host_utilization);
  const double utilization =
      load.is_saturated ? 1 : std::max(load.thread_utilization, load.relay_utilization);
  utilization_ = std::max(utilization, std::midpoint(utilization, utilization_));
  load_table_->set_utilization(now, round_budget_.is_blocked() ? 1 : load.relay_utilization,
                               work_.offered - std::exchange(reported_work_, work_.offered),
                               scheduler_.is_shedding());
  if (load_table_->has_stalled(now)) {
    scheduler_.invalidate_cutoff();
    for (auto& [neighbor, link] : congested_links_) link.get_scheduler().invalidate_cutoff();
  }
  if (demand_before_shedding_ < kMaxSustainableDemand ||
      (load_table_->is_offering_calls() && load_table_->get_load(now) < 1)) {
    scheduler_.invalidate_cutoff();
  }
  offer_calls(now);
  // Shedding costs each stream a keyframe, which a nearly full relay has no room for.
  if (load_table_->is_offering_calls()) scheduler_.await_relief(now);
}

void RelayCore::handle_timeout(TimePoint now) {
  handle_messages(now);
  forward_waiting_video(now);
  hold_policy_.begin_round(now);
  neighbors_.handle_timeout(now);
  const bool is_isolated = neighbors_.is_isolated(now);
  attachments_.set_status(
      now, {drain_deadline_ != kNever, is_isolated,
            is_isolated && now < start_time_ + wire::kRelayStartDuration, attachments_.is_busy()});
  if (const uint64_t count = load_table_->get_move_count();
      std::exchange(move_count_, count) != count) {
    attachments_.move_calls(now, load_table_->list_recent_moves());
  }
  attachments_.handle_timeout(now);
  if (now >= sample_time_) sample_counters(now);
  if (index_ == 0) neighbors_.synchronize_routing(now);
}

TimePoint RelayCore::get_next_deadline() const {
  if (group_->has_messages(index_) || has_waiting_video()) return start_time_;
  return std::min({sample_time_, get_shedding_deadline(), neighbors_.get_next_deadline(),
                   attachments_.get_next_deadline()});
}

Duration RelayCore::get_tick() const {
  // The session of a congested link is fed once per round.
  return scheduler_.is_shedding() && congested_links_.empty() ? RoundBudget::kSheddingTick
                                                              : hold_policy_.get_tick();
}

RelayCore::InvalidDatagramCounts RelayCore::count_invalid_datagrams() {
  InvalidDatagramCounts counts{};
  for (const link::Endpoint* endpoint :
       {&attachments_.get_endpoint(), &neighbors_.get_endpoint()}) {
    const link::EndpointStatistics& statistics = endpoint->get_statistics();
    counts[0] += statistics.malformed_count;
    counts[1] += statistics.authentication_failure_count + statistics.unknown_session_count +
                 statistics.refused_handshake_count + statistics.rate_limited_handshake_count;
    counts[2] += statistics.replayed_count;
    counts[3] += statistics.unsupported_version_count;
  }
  return counts;
}

void RelayCore::sample_counters(TimePoint now) {
  using telemetry::DropReason;
  constexpr std::array kReasons{DropReason::kMalformed, DropReason::kUnauthenticated,
                                DropReason::kReplayed, DropReason::kUnsupportedVersion};
  const InvalidDatagramCounts counts = count_invalid_datagrams();
  for (size_t index = 0; index < kReasons.size(); ++index) {
    telemetry_.count_dropped(kReasons[index], counts[index] - reported_drop_counts_[index]);
  }
  reported_drop_counts_ = counts;

  neighbors_.sample_links(now);
  attachments_.sample_links(now);
  telemetry_.handle_timeout(now);
  sample_time_ = now + telemetry::kSampleInterval;
}

void RelayCore::start_drain(TimePoint now) {
  if (drain_deadline_ != kNever) return;
  drain_deadline_ = now + settings_.drain_timeout;
  earliest_drain_end_ = now + (attachments_.get_count() > 0 ? kMinDrainDuration : 0ms);
  neighbors_.start_drain(now);
  load_table_->start_drain();
}

bool RelayCore::is_drained(TimePoint now) const {
  return now >= std::min(drain_deadline_,
                         std::max(earliest_drain_end_, last_media_time_ + kDrainIdleTimeout));
}

void RelayCore::close_sessions(TimePoint now) {
  neighbors_.close_all(now);
  attachments_.close_all(now);
}

}  // namespace listcast::relay
