#include "tests/sim/simulation.h"

#include "tests/sim/blame_check.h"
#include "tests/sim/fault_schedule.h"
#include "tests/sim/traffic_checks.h"

namespace listcast::sim {
namespace {

using enum lab::Metric;
using lab::Comparison;

// The 1 s of P5 is only a goal for a whole site. At the longest round trip it takes one more to
// reach the remote backup and one more for the new locators.
constexpr double kMaxSiteGapMs = 1000 + 2 * 340;
constexpr double kMinUncongestedMbps = 1;
constexpr double kMaxLightLossPercent = 1;
// Video that was withheld needs a search for capacity and a keyframe.
constexpr Duration kDisturbanceRecoveryTime = 6s;
// Under congestion. A seed has a few hundred audio packets per flow.
constexpr double kMinAudioRatio = 0.98;

// Adds `expectation`, with no exemptions of the scenario format, for the run outside `exempt_time`.
void add_promise_expectation(Plan& plan, lab::Expectation expectation,
                             const lab::check::IntervalSet& exempt_time) {
  lab::check::IntervalSet time({0, plan.media_end.count()});
  time.subtract(exempt_time);
  expectation.has_format_exemptions = false;
  for (const auto [from_ns, to_ns] : time) {
    expectation.window = {lab::check::to_seconds(from_ns), lab::check::to_seconds(to_ns)};
    plan.scenario.expect.push_back(expectation);
  }
}

// Extends each gap limit to video on narrow and lossy links, unless a sender reports it as
// withheld.
void add_video_gap_expectations(const Cluster& cluster, Plan& plan) {
  lab::check::IntervalSet exempt_time;
  for (const ClientProcess& client : cluster.clients) {
    exempt_time.add(
        client.get_withholding_time().widen(lab::check::kFlightNs, lab::check::kFlightNs));
  }
  for (const lab::Expectation& expectation : std::vector(plan.scenario.expect)) {
    if (expectation.metric == kDeliveryGapMaxMs)
      add_promise_expectation(plan, expectation, exempt_time);
  }
}

// Under heavy loss or congestion no time limit holds in every run, so P2 covers the members whose
// links have neither, and the changes whose 2 s are free of network noise.
void add_roster_delay_expectation(Plan& plan) {
  lab::Filter filter;
  const std::vector<lab::HomeLinkClass>& classes = plan.scenario.home_links.classes;
  for (size_t index = 0; index < classes.size(); ++index) {
    const lab::HomeLinkClass& link = classes[index];
    if (link.loss_percent <= kMaxLightLossPercent &&
        std::min(link.up_mbps, link.down_mbps) >= kMinUncongestedMbps) {
      filter.home_link_classes.push_back(index);
    }
  }
  if (filter.home_link_classes.empty()) return;
  add_promise_expectation(plan,
                          {"P2", kMembershipApplyMaxMs, Comparison::kAtMost, 2000, {}, filter},
                          plan.network_noise_time.widen(lab::check::kSettleNs, 0));
}

void add_expectations(Plan& plan) {
  std::vector<lab::Expectation>& expect = plan.scenario.expect;
  for (const lab::Metric metric :
       {kDuplicateCount, kOutOfOrderCount, kUnreportedGapCount, kInvalidDeliveryCount}) {
    expect.push_back({"P4", metric, Comparison::kEqual, 0});
  }
  expect.push_back({"P3", kDeliveryAfterLeaveRequestCount, Comparison::kEqual, 0});
  expect.push_back({"P2", kMembershipRegressionCount, Comparison::kEqual, 0});
  expect.push_back({"P8", kRefusedJoinAppliedCount, Comparison::kEqual, 0});
  const lab::Window settled{to_seconds(plan.settle_end), to_seconds(plan.media_end)};
  expect.push_back({"recovery", kDeliveryRatio, Comparison::kAtLeast, 1, settled});
  // That profile makes no request.
  if (plan.profile != Profile::kDisturbance) add_roster_delay_expectation(plan);
  if (plan.profile == Profile::kMixedFaults) return;

  const lab::Window run{0, settled.to_s};
  expect.push_back({"P1", kAcknowledgedChangeLossCount, Comparison::kEqual, 0});
  expect.push_back({"P1", kUnrequestedRemovalCount, Comparison::kEqual, 0});
  if (plan.profile == Profile::kRelayFaults) {
    expect.push_back({"P5", kDeliveryGapMaxMs, Comparison::kAtMost, 1000, run});
  } else if (plan.profile == Profile::kSiteFaults) {
    expect.push_back({"site", kDeliveryGapMaxMs, Comparison::kAtMost, kMaxSiteGapMs, run});
  } else if (plan.profile == Profile::kRelayPairs) {
    expect.push_back({"P5", kDeliveryGapMaxMs, Comparison::kAtMost,
                      1000 + to_milliseconds(FaultSchedule::kMaxPairSpacing), run});
    // With no third relay the call falls back, which withholds video by design.
    size_t relay_count = 0;
    for (const lab::Site& site : plan.scenario.sites) relay_count += site.relay_count;
    if (relay_count <= 2) expect.back().filter.stream = lab::Stream::kAudio;
  } else if (plan.profile == Profile::kFallback) {
    expect.push_back(
        {"C5",
         kDeliveryRatio,
         Comparison::kAtLeast,
         kMinAudioRatio,
         lab::Window{to_seconds(plan.single_fault_start + 2s), to_seconds(plan.single_fault_end)},
         {.stream = lab::Stream::kAudio}});
  } else if (plan.profile == Profile::kDisturbance) {
    const double recovery_s = to_seconds(plan.single_fault_end + kDisturbanceRecoveryTime);
    expect.push_back(
        {"Q5", kDeliveryRatio, Comparison::kAtLeast, 1, lab::Window{recovery_s, settled.to_s}});
    expect.push_back({"Q5 audio",
                      kDeliveryRatio,
                      Comparison::kAtLeast,
                      1,
                      lab::Window{to_seconds(plan.single_fault_end + 2s), settled.to_s},
                      {.stream = lab::Stream::kAudio}});
  } else if (plan.profile == Profile::kDirectoryFaults) {
    expect.push_back({"P8", kDeliveryRatio, Comparison::kAtLeast, 1, run});
  }
}

// Reads every call from a majority. Each running client must use that roster by now.
void read_final_state(Cluster& cluster, const Plan& plan) {
  World& world = cluster.world;
  for (ReplicaProcess& replica : cluster.replicas) {
    if (!replica.is_recovered()) {
      world.add_failure(fmt::format("recovery: {} has not recovered", replica.get_name()));
    }
  }
  for (ClientProcess& client : cluster.clients) client.check_settled();
  const size_t first_read = cluster.admin_operations.size();
  for (uint32_t call = 0; call < plan.call_count; ++call) {
    cluster.submit_admin_request(cluster.replicas[call], directory::AdminRequest::Action::kShow,
                                 call);
  }
  world.run_until(plan.media_end + from_seconds(lab::kDrainDurationS));
  for (uint32_t call = 0; call < plan.call_count; ++call) {
    const auto& roster = cluster.admin_operations[first_read + call].roster;
    if (!roster) return world.add_failure(fmt::format("recovery: call {} cannot be read", call));
    world.get_history().add_event(
        history::FinalCall{call, roster->call_id, roster->version, roster->members});
  }
}

// Stricter than the 2 s of P3: nothing from a sender arrives once the receiver has left it.
void check_source_leaves(const lab::check::RunModel& model, World& world) {
  for (const lab::check::Member& receiver : model.get_members()) {
    const auto records = model.get_history().get_media_records().find(receiver.incarnation);
    if (records == model.get_history().get_media_records().end()) continue;
    std::set<uint32_t> excluded_sources;
    auto operation = receiver.operations.begin();
    for (const history::MediaRecord& record : records->second) {
      if (record.kind != history::RecordKind::kDelivery) continue;
      for (; operation != receiver.operations.end(); ++operation) {
        const history::Request& request = operation->request;
        const bool is_leave = request.kind == history::RequestKind::kSourceLeave;
        if (request.time_ns >= record.time_ns + (is_leave ? 0 : 1)) break;
        if (is_leave) excluded_sources.insert(request.source);
        if (request.kind == history::RequestKind::kSourceJoin)
          excluded_sources.erase(request.source);
      }
      if (excluded_sources.empty()) continue;
      const auto* sender =
          model.find_member(receiver.call->call, receiver.call_id, record.argument);
      if (sender != nullptr && excluded_sources.contains(sender->get_participant())) {
        return world.add_failure(
            fmt::format("P3: {} got a packet at {:.3f} s from a sender it left",
                        format_member(receiver), lab::check::to_seconds(record.time_ns)));
      }
    }
  }
}

void check_promises(Cluster& cluster, const Plan& plan, SimulationResult& result) {
  World& world = cluster.world;
  const lab::check::RunModel model(plan.scenario, world.get_history());
  for (const std::string& error : check_linearizability(model, cluster.admin_operations)) {
    world.add_failure(error);
  }
  check_source_leaves(model, world);
  if (plan.profile == Profile::kFallback)
    result.max_uplink_load_ratio = check_fallback_traffic(cluster, plan);
  if (plan.profile == Profile::kDisturbance) {
    // A stall can start a fallback.
    check_fallback_traffic(cluster, plan);
    check_disturbance_traffic(cluster, plan);
  }
  result.add_checks(lab::check::check_history(plan.scenario, world.get_history(), 1).checks);
}

}  // namespace

void SimulationResult::add_checks(const std::vector<lab::check::CheckResult>& checks) {
  using lab::check::Status;
  for (const lab::check::CheckResult& check : checks) {
    if (check.metric == kDeliveryGapMaxMs && check.value > max_gap_ms) {
      max_gap_ms = check.value.value_or(0);
      max_gap_evidence = check.evidence;
    }
    const std::string name = fmt::format("{} {}", check.promise, get_name(check.metric));
    exercised_checks[name] |= check.status == Status::kPass || check.status == Status::kFail;
    if (check.status == Status::kFail)
      failures.push_back(
          fmt::format("{}: {:g}; {}", name, check.value.value_or(0), check.evidence));
  }
}

SimulationResult run_simulation(const SimulationOptions& options) {
  World world(options.seed, options.is_traced);
  Plan plan = draw_plan(world);
  if (options.edit_plan) {
    options.edit_plan(plan);
  } else {
    draw_call_conditions(world, plan);
  }
  world.print_trace("profile {}, time scale {}, {} threads per relay", get_name(plan.profile),
                    plan.time_scale, plan.relay_thread_count);
  for (const std::vector<double>& delays_ms : plan.scenario.inter_site_one_way_delay_ms) {
    world.print_trace("one-way delays in ms: {:.1f}", fmt::join(delays_ms, " "));
  }
  for (const lab::HomeLinkClass& link : plan.scenario.home_links.classes) {
    world.print_trace(
        "link class: {} Mbps up, {} down, queue {} of {} ms, burst {}, jitter {} ms, loss {}% in "
        "bursts of {}",
        link.up_mbps, link.down_mbps, to_integer(link.queue),
        plan.scenario.home_links.queue_limit_ms, link.burst_bytes.value_or(0), link.jitter_ms,
        link.loss_percent, link.mean_burst_packets);
  }
  SimulationResult result{plan.profile};
  try {
    Cluster cluster(world, plan, options.disk_defect);
    Faults faults(cluster, plan.scenario);
    std::optional<FaultSchedule> schedule;
    if (options.schedule_faults) {
      options.schedule_faults(cluster, faults);
    } else {
      schedule.emplace(cluster, faults, plan);
    }
    schedule_blame_checks(cluster, plan.media_end);
    world.run_until(plan.media_end);
    add_expectations(plan);
    add_video_gap_expectations(cluster, plan);
    read_final_state(cluster, plan);
    check_promises(cluster, plan, result);
    result.traffic_hash = cluster.network.get_traffic_hash();
  } catch (const std::exception& error) {
    world.add_failure(fmt::format("exception: {}", error.what()));
  }
  std::ranges::copy(world.get_failures(), std::back_inserter(result.failures));
  result.fault_count = std::ranges::count_if(plan.scenario.faults, [](const lab::Fault& fault) {
    return fault.action == lab::FaultAction::kKill || fault.action == lab::FaultAction::kPause ||
           fault.action == lab::FaultAction::kPartition;
  });
  result.request_count = world.get_history().get_events<history::Request>().size();
  return result;
}

}  // namespace listcast::sim
