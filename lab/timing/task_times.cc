#include "lab/timing/task_times.h"

#include <fmt/format.h>

#include "lab/check/first_media.h"
#include "lab/check/flow_metrics.h"
#include "lab/check/membership_metrics.h"

namespace listcast::lab::timing {
namespace {

using check::Interval;
using check::kNever;
using check::Member;

// TCP, the WebSocket's upgrade and the request, or a handshake with a cookie and the request.
constexpr int kRequestRoundTripCount = 3;
// One ICE check and the two flights of DTLS.
constexpr int kMediaRoundTripCount = 3;
// A gap starts at the last delivery, which precedes the fault by up to one packet interval.
constexpr int64_t kGapLeadNs = 100 * check::kMillisecond;

struct Task {
  TaskKind kind;
  Interval time;
  int64_t limit_ns = 0;
  std::string_view node;
};

int64_t convert_milliseconds(double milliseconds) {
  return std::isinf(milliseconds) ? kNever : check::convert_seconds(milliseconds / 1000);
}

class TaskCollector {
 public:
  TaskCollector(const Scenario& scenario, const history::History& history)
      : scenario_(scenario), history_(history) {
    windows_.push_back({-kNever, check::convert_seconds(-scenario.warmup_s) - 1});
    for (const Phase& phase : scenario.phases) {
      windows_.push_back({check::convert_seconds(phase.window.from_s),
                          check::convert_seconds(phase.window.to_s) - 1});
    }
    for (const auto& node : history.get_events<history::Node>()) sites_[node.name] = node.site;
    for (const auto& event : history.get_events<history::GatewayConnection>())
      connections_[event.participant].push_back(&event);
  }

  PhaseTimes collect_tasks(size_t thread_count) {
    for (const auto& start : history_.get_events<history::NodeStart>()) {
      add_task({TaskKind::kNodeStart, {start.from_ns, start.time_ns}, 0, start.node},
               [&] { return start.node; });
    }
    if (history_.get_events<history::Participant>().empty()) return std::move(times_);
    const check::RunModel model(scenario_, history_);
    const check::FlowBuilder builder(model, thread_count);
    for (const Member& member : model.get_members()) {
      add_join(model, member);
      add_moves(model, member);
      builder.visit_flows(member, [&](const check::Flow& flow) { add_flow(model, flow); });
    }
    check::visit_applied_changes(model, {}, {}, [&](const check::AppliedChange& applied) {
      const int64_t start_ns = applied.change.ack_ns;
      add_task({TaskKind::kMembershipChange,
                {start_ns, start_ns + convert_milliseconds(applied.wait_ms)}},
               [&] { return format_member(applied.member); });
    });
    return std::move(times_);
  }

 private:
  template <typename Describe>
  void add_task(const Task& task, Describe describe) {
    for (size_t phase = 0; phase < windows_.size(); ++phase) {
      if (windows_[phase].contains(task.time.from)) add_phase_task(phase, task, describe);
    }
  }

  template <typename Describe>
  void add_phase_task(size_t phase, const Task& task, Describe describe) {
    TaskTimes& times = times_[{phase, task.kind}];
    const bool is_endless = task.time.to >= kNever / 2;
    times.durations.add_duration(is_endless ? kNever : task.time.to - task.time.from);
    times.limits.add_duration(task.limit_ns);
    times.first_start_ns = std::min(times.first_start_ns, task.time.from);
    if (std::min(task.time.to, kNever) <= times.last_end_ns) return;
    times.last_end_ns = is_endless ? kNever : task.time.to;
    times.last_task =
        fmt::format("{}, from {:.2f} s", describe(), check::to_seconds(task.time.from));
    times.last_node = task.node;
  }

  int64_t get_round_trip_ns(size_t site, size_t other_site) const {
    const auto& delays_ms = scenario_.inter_site_one_way_delay_ms;
    return convert_milliseconds(delays_ms[site][other_site] + delays_ms[other_site][site]);
  }

  int64_t get_round_trip_ns(const Member& member, size_t site) const {
    return convert_milliseconds(2 * member.home_link->delay_ms) +
           get_round_trip_ns(member.participant->site, site);
  }

  // Until the nearest majority of the replicas has answered.
  int64_t get_majority_round_trip_ns(size_t site) const {
    std::vector<int64_t> times;
    times.reserve(scenario_.replica_sites.size());
    for (const size_t replica_site : scenario_.replica_sites)
      times.push_back(get_round_trip_ns(site, replica_site));
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

  // Returns the first connection of `member` from `from_ns` on, or null.
  const history::GatewayConnection* find_connection(const Member& member, int64_t from_ns) {
    for (const history::GatewayConnection* connection : connections_[member.get_participant()]) {
      if (Interval{from_ns, member.end_ns}.contains(connection->time_ns)) return connection;
    }
    return nullptr;
  }

  // Leaves out a member that ends without a connection.
  void add_connection(TaskKind kind, const Member& member, int64_t from_ns, int64_t limit_ns) {
    const history::GatewayConnection* connection = find_connection(member, from_ns);
    if (connection == nullptr && member.end_ns != kNever) return;
    add_task(connection ? Task{kind, {from_ns, connection->time_ns}, limit_ns, connection->gateway}
                        : Task{kind, {from_ns, kNever}, limit_ns},
             [&] { return describe_member(member); });
  }

  std::string describe_member(const Member& member) const {
    return fmt::format("{} in {}", format_member(member),
                       scenario_.sites[member.participant->site].name);
  }

  void add_join(const check::RunModel& model, const Member& member) {
    const int64_t start_ns = member.join_request_ns;
    if (start_ns == kNever || (member.join_ack_ns == kNever && member.end_ns != kNever)) return;
    const size_t site = member.participant->site;
    const int64_t round_trip_ns = get_round_trip_ns(member, site);
    const int64_t join_limit_ns =
        kRequestRoundTripCount * round_trip_ns + get_majority_round_trip_ns(site);
    const int64_t media_limit_ns = join_limit_ns + kMediaRoundTripCount * round_trip_ns;
    const history::GatewayConnection* connection = find_connection(member, start_ns);
    const std::string_view node = connection ? std::string_view(connection->gateway) : "";
    const auto describe = [&] { return describe_member(member); };
    add_task({TaskKind::kJoin, {start_ns, member.join_ack_ns}, join_limit_ns, node}, describe);
    if (member.participant->uses_webrtc)
      add_connection(TaskKind::kConnection, member, start_ns, media_limit_ns);
    if (const std::optional<double> wait_ms = check::get_first_media_ms(model, member)) {
      add_task({TaskKind::kFirstMedia,
                {start_ns, start_ns + convert_milliseconds(*wait_ms)},
                member.participant->uses_webrtc ? media_limit_ns : join_limit_ns,
                node},
               describe);
    }
  }

  // A move starts when the connection's gateway fails, or else when the browser abandons it.
  void add_moves(const check::RunModel& model, const Member& member) {
    const check::FaultModel& faults = model.get_faults();
    for (const history::GatewayConnection* connection : connections_[member.get_participant()]) {
      const Interval stay{member.join_request_ns, std::min(member.end_ns, member.removal_ns) - 1};
      if (!stay.contains(connection->time_ns)) continue;
      int64_t end_ns = kNever;
      for (const auto& use : faults.get_uses(member.get_participant(), /*is_uplink=*/true)) {
        if (use.interval.from > connection->time_ns && use.gateway != connection->gateway)
          end_ns = std::min(end_ns, use.interval.from);
      }
      const check::IntervalSet downtime =
          faults.get_downtime(connection->gateway).intersect({connection->time_ns, end_ns});
      const int64_t from_ns = downtime.is_empty() ? end_ns : downtime.begin()->from;
      if (!stay.contains(from_ns)) continue;
      // A browser may have a standby, and then needs only its request.
      const history::GatewayConnection* next = find_connection(member, from_ns + 1);
      add_connection(downtime.is_empty() ? TaskKind::kOtherMove : TaskKind::kFailover, member,
                     from_ns + 1, next ? get_round_trip_ns(member, sites_.at(next->gateway)) : 0);
    }
  }

  void add_flow(const check::RunModel& model, const check::Flow& flow) {
    if (flow.sender == nullptr || flow.packets.empty()) return;
    const auto describe = [&] { return format_flow(flow); };
    const check::IntervalSet faulted_time = model.get_faults().get_faulted_time(
        flow.sender->get_participant(), flow.receiver->get_participant());
    for (size_t phase = 1; phase < windows_.size(); ++phase) {
      const Interval window = windows_[phase];
      for (const check::Packet& packet : flow.get_packets(window)) {
        if (!packet.is_delivered() || flow.exempt_time.contains(packet.send_ns)) continue;
        TaskTimes& times = times_[{phase, TaskKind::kAddedDelay}];
        times.durations.add_duration(packet.delivery_ns - packet.send_ns - flow.link_delay_ns);
      }
      if (flow.is_video) continue;
      const Interval starts{window.from - kGapLeadNs, window.to - kGapLeadNs};
      std::optional<Interval> longest;
      check::visit_gaps(flow, flow.expected_time, [&](const Interval& gap) {
        if (starts.contains(gap.from) &&
            (!longest || gap.to - gap.from > longest->to - longest->from)) {
          longest = gap;
        }
      });
      if (!longest) continue;
      const bool is_faulted = faulted_time.overlaps(*longest);
      add_phase_task(phase,
                     {is_faulted ? TaskKind::kFaultedAudioGap : TaskKind::kOtherAudioGap, *longest},
                     describe);
    }
  }

  const Scenario& scenario_;
  const history::History& history_;
  // By the phase index of PhaseTimes.
  std::vector<Interval> windows_;
  std::map<std::string, size_t> sites_;
  // By participant, in the order of time.
  std::unordered_map<uint32_t, std::vector<const history::GatewayConnection*>> connections_;
  PhaseTimes times_;
};

}  // namespace

void TaskTimes::merge(const TaskTimes& other) {
  durations.merge(other.durations);
  limits.merge(other.limits);
  first_start_ns = std::min(first_start_ns, other.first_start_ns);
  if (other.last_end_ns <= last_end_ns) return;
  last_end_ns = other.last_end_ns;
  last_task = other.last_task;
  last_node = other.last_node;
}

PhaseTimes measure_task_times(const Scenario& scenario, const history::History& history,
                              size_t thread_count) {
  return TaskCollector(scenario, history).collect_tasks(thread_count);
}

}  // namespace listcast::lab::timing
