#include "lab/runner/scenario_run.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "lab/history/history.h"
#include "lab/nodes/cluster_generation.h"
#include "lab/runner/call_history_reader.h"
#include "lab/runner/cpu_plan.h"
#include "lab/runner/discard_poller.h"
#include "lab/runner/load_log.h"
#include "lab/runner/readiness_poller.h"
#include "lab/runner/resource_report.h"
#include "lab/runner/usage_sampler.h"
#include "lab/runner/verdict_poller.h"
#include "lab/timeline/churn_events.h"
#include "lab/timeline/churn_phases.h"
#include "lab/timeline/fault_injector.h"

namespace listcast::lab {
namespace {

// How often a wait looks for signals, crashed nodes and failed threads.
constexpr Duration kHealthCheckInterval = 100ms;
constexpr Duration kSetupPollInterval = 20ms;
// For all nodes to become ready, and for a pause in the progress of the initial joins.
constexpr Duration kSetupTimeout = 60s;
// The initial joins are paced, because they are setup and not a burst that the scenario asks for.
constexpr double kMaxInitialJoinsPerSecond = 4000;
// Pending joins are limited to what is requested in this time.
constexpr double kJoinWindowS = 0.8;
// For reading the final directory state. Other machines keep their nodes running for as long.
constexpr Duration kFinalReadTimeout = 15s;
constexpr Duration kFinalReadTimePerCall = 500us;

// By NodeRole.
constexpr std::array kHistoryRoles{history::NodeRole::kRelay, history::NodeRole::kGateway,
                                   history::NodeRole::kDirectory};

// A host stall makes the emulators late on purpose.
double get_validity_end_s(const Scenario& scenario) {
  double end_s = scenario.duration_s;
  for (const Fault& fault : scenario.faults) {
    if (fault.action == FaultAction::kHostStall) end_s = std::min(end_s, fault.at_s);
  }
  return end_s;
}

class ScenarioRun {
 public:
  ScenarioRun(const Scenario& scenario, const RunOptions& options, Backend& backend,
              io::SignalReader& signals);

  void execute_run();

 private:
  std::string get_machine_name() const {
    return fmt::format("machine{}", options_.machines.own_index);
  }
  // With several machines.
  Duration get_lead_time() const { return options_.start_time - platform_.read_wall_clock(); }
  std::vector<EmulatorThread*> list_emulator_threads() const;

  void check_health();
  void wait_until(TimePoint time);
  void wait_for_nodes();
  void establish_calls();
  void choose_origin();
  void schedule_steps();
  void add_checked_step(double time_s, const std::string& name, std::function<void()> step);
  void apply_fault(size_t fault_index);
  void record_final_calls();

  const Scenario& scenario_;
  const RunOptions& options_;
  Backend& backend_;
  Platform& platform_ = backend_.get_platform();
  io::SignalReader& signals_;
  const std::filesystem::path history_directory_ = options_.output_directory / "history";

  const double validity_end_s_ = get_validity_end_s(scenario_);
  Population population_{scenario_};
  const size_t initial_count_ = population_.participants.size();
  const std::vector<ChurnArrival> arrivals_ = draw_churn_arrivals(scenario_);
  const size_t participant_capacity_ = initial_count_ + count_possible_newcomers(arrivals_);
  const ClusterLayout layout_;
  const cluster::GeneratedCluster cluster_ =
      generate_lab_cluster(scenario_, layout_, options_.relay, backend_.get_random());
  const std::shared_ptr<const topology::Topology> topology_ =
      std::make_shared<topology::Topology>(cluster_.config);
  const CpuPlan cpu_plan_;
  // Keeps the timeline, the samplers and the history writers off the emulators' CPUs.
  const ScopedAffinity affinity_{cpu_plan_.list_helper_cpus()};

  EventRecorder events_{history_directory_, get_machine_name()};
  // Every machine records what all machines know. A merged history takes one of these files.
  EventRecorder shared_events_{history_directory_, std::string(history::kSharedFileStem)};
  NodeProxy proxy_;
  const TimePoint node_start_time_ = platform_.read_clock();
  const std::unique_ptr<Cluster> nodes_;
  LoadGenerator generator_;
  LoadLog load_log_{options_.output_directory / "logs" / "load.tsv", layout_, *nodes_,
                    generator_.list_threads(), proxy_.list_threads()};

  TimePoint origin_;
  TimePoint health_check_time_;
  Timeline timeline_;
  TrafficSampler sampler_{platform_, layout_, *nodes_, proxy_, generator_, events_};
  PredictedTraffic prediction_{scenario_, layout_, *topology_, population_};
  TargetResolver resolver_;
  ParticipantDriver driver_{population_, generator_, shared_events_};
  ChurnPhases churn_phases_{scenario_, population_, driver_, timeline_};
  ChurnEvents churn_events_{scenario_, population_, driver_, resolver_, timeline_};
  FaultInjector faults_{
      {platform_, scenario_, layout_, *nodes_, generator_, list_emulator_threads(), sampler_,
       population_, driver_, resolver_, timeline_, events_,
       [this](const Fault& fault) { backend_.stall_host(fault, *nodes_, generator_, sampler_); }}};
  std::optional<NodeUsage> usage_;
  std::optional<VerdictPoller> poller_;
  std::optional<DiscardPoller> discard_poller_;
  // These two serve the timing report.
  std::optional<UsageSampler> usage_sampler_;
  std::optional<ReadinessPoller> readiness_poller_;
};

ScenarioRun::ScenarioRun(const Scenario& scenario, const RunOptions& options, Backend& backend,
                         io::SignalReader& signals)
    : scenario_(scenario),
      options_(options),
      backend_(backend),
      signals_(signals),
      layout_(create_cluster_layout(scenario, options.machines, backend.get_loopback_block(),
                                    initial_count_)),
      cpu_plan_(backend.plan_cpus(
          layout_, population_.get_workload(),
          static_cast<double>(participant_capacity_) / std::max<size_t>(initial_count_, 1))),
      proxy_(platform_, layout_, cpu_plan_.proxy_thread_count, scenario.seed),
      nodes_(backend.start_cluster(layout_, cluster_, cpu_plan_.node_cpus)),
      generator_(platform_, scenario, layout_, topology_, cluster_.keys.token.front(),
                 participant_capacity_,
                 {cpu_plan_.generator_thread_count, options.uses_gro, history_directory_,
                  cpu_plan_.client_count, options.duplicates_audio}),
      resolver_(scenario, layout_, population_,
                options.machines.is_distributed() ? static_cast<TrafficView&>(prediction_)
                                                  : static_cast<TrafficView&>(sampler_)) {
  const std::vector<EmulatorThread*> threads = list_emulator_threads();
  for (size_t i = 0; i < cpu_plan_.emulator_cpus.size(); ++i) {
    threads[i]->pin_thread(cpu_plan_.emulator_cpus[i], cpu_plan_.proxies_preempt_nodes &&
                                                           i >= cpu_plan_.generator_thread_count);
  }
  if (!scenario.phases.empty() || options.machines.is_distributed())
    usage_sampler_.emplace(platform_, layout_, *nodes_, proxy_, events_);
  if (scenario.phases.empty()) return;
  readiness_poller_.emplace(platform_, layout_, *nodes_, node_start_time_);
}

void ScenarioRun::execute_run() {
  for (const NodeLayout& node : layout_.nodes) {
    shared_events_.record_event(
        history::Node{node.name, kHistoryRoles[static_cast<size_t>(node.role)], node.site});
  }
  if (layout_.has_participants()) wait_for_nodes();
  establish_calls();
  choose_origin();
  schedule_steps();
  if (layout_.monitor_machine == options_.machines.own_index) {
    poller_.emplace(platform_, *nodes_, generator_.get_addresses(), history_directory_, origin_);
  }
  if (std::ranges::any_of(scenario_.faults, [](const Fault& fault) {
        return fault.action == FaultAction::kRelayOverload ||
               fault.action == FaultAction::kHostStall;
      })) {
    discard_poller_.emplace(platform_, layout_, *nodes_, history_directory_, get_machine_name(),
                            origin_);
  }
  const double end_s = scenario_.duration_s + kDrainDurationS;
  while (!timeline_.is_empty() && timeline_.get_next_time_s() <= end_s) {
    wait_until(origin_ + from_seconds(timeline_.get_next_time_s()));
    timeline_.run_next_step();
  }
  wait_until(origin_ + from_seconds(end_s));
  if (poller_) poller_->stop_polling();
  // A change that was acknowledged after its call had been read would count as lost.
  generator_.finish_run();
  if (discard_poller_) discard_poller_->stop_polling();
  record_final_calls();
  if (poller_) {
    record_call_histories(scenario_, population_.get_workload(), *nodes_,
                          generator_.get_addresses(), events_);
  }

  for (EmulatorThread* thread : proxy_.list_threads()) thread->stop_thread();
  const std::string prefix = options_.machines.is_distributed() ? get_machine_name() + ' ' : "";
  events_.record_event(report_validity(options_.progress_file, prefix + "load generator",
                                       generator_.list_threads(), validity_end_s_));
  events_.record_event(report_validity(options_.progress_file, prefix + "node proxy",
                                       proxy_.list_threads(), validity_end_s_));
  events_.flush_events();
  shared_events_.flush_events();
}

std::vector<EmulatorThread*> ScenarioRun::list_emulator_threads() const {
  std::vector<EmulatorThread*> threads = generator_.list_threads();
  std::ranges::copy(proxy_.list_threads(), std::back_inserter(threads));
  return threads;
}

void ScenarioRun::check_health() {
  health_check_time_ = platform_.read_clock() + kHealthCheckInterval;
  if (const std::optional<int> signal = signals_.read_signal()) {
    throw std::runtime_error(fmt::format("interrupted by signal {}", *signal));
  }
  for (EmulatorThread* thread : list_emulator_threads()) thread->check_thread();
  if (const auto stall_time =
          load_log_.write_due_row(origin_ == TimePoint() ? std::nullopt : std::optional(origin_))) {
    events_.record_event(history::Stall{to_event_time(platform_.read_clock()),
                                        to_event_time(*stall_time), options_.machines.own_index});
  }
  if (usage_sampler_) usage_sampler_->take_due_sample();
  if (readiness_poller_) readiness_poller_->record_starts(events_);
  for (const std::string& description : nodes_->detect_crashes()) {
    if (origin_ == TimePoint()) throw std::runtime_error(description);
    events_.record_event(history::RunError{description});
  }
}

void ScenarioRun::wait_until(TimePoint time) {
  do {
    if (platform_.read_clock() >= health_check_time_) check_health();
    platform_.sleep_until(std::min(time, health_check_time_));
  } while (platform_.read_clock() < time);
}

void ScenarioRun::wait_for_nodes() {
  const TimePoint start_time = platform_.read_clock();
  while (const std::optional<std::string> node = nodes_->find_unready_node()) {
    const Duration elapsed_time = platform_.read_clock() - start_time;
    // Other machines may have started much later.
    if (options_.machines.is_distributed() ? platform_.read_wall_clock() > options_.start_time
                                           : elapsed_time > kSetupTimeout) {
      throw std::runtime_error(
          fmt::format("{} is not ready after {:.0f} s", *node, to_seconds(elapsed_time)));
    }
    wait_until(platform_.read_clock() + kSetupPollInterval);
  }
  fmt::print(options_.progress_file, "{} nodes ready in {:.1f} s\n", layout_.nodes.size(),
             to_seconds(platform_.read_clock() - start_time));
}

void ScenarioRun::establish_calls() {
  driver_.register_newcomers();
  std::vector<uint32_t> participants;
  for (uint32_t participant = 0; participant < initial_count_; ++participant) {
    if (generator_.is_local(participant)) participants.push_back(participant);
  }
  const double machine_share = static_cast<double>(participants.size()) / (initial_count_ + 1);
  const double join_rate =
      std::min(machine_share * kMaxInitialJoinsPerSecond, cpu_plan_.initial_joins_per_second);
  const size_t batch_size = 1 + join_rate * to_seconds(kSetupPollInterval);
  const size_t window_size = batch_size * kJoinWindowS / to_seconds(kSetupPollInterval);
  const TimePoint start_time = platform_.read_clock();
  TimePoint progress_time = start_time;
  size_t requested_count = 0;
  for (size_t saved_count = 0; saved_count < participants.size();) {
    size_t limit =
        std::min({participants.size(), requested_count + batch_size, saved_count + window_size});
    // On hundreds of machines, even batches of one add up to more than the rate.
    if (options_.machines.is_distributed())
      limit =
          std::min<size_t>(limit, 1 + join_rate * to_seconds(platform_.read_clock() - start_time));
    while (requested_count < limit) driver_.request_join(participants[requested_count++]);
    wait_until(platform_.read_clock() + kSetupPollInterval);
    if (generator_.get_saved_join_count() > saved_count) progress_time = platform_.read_clock();
    saved_count = generator_.get_saved_join_count();
    // The other machines do not wait. choose_origin makes the run invalid.
    if (options_.machines.is_distributed() && get_lead_time() < from_seconds(scenario_.warmup_s)) {
      while (requested_count < participants.size())
        driver_.request_join(participants[requested_count++]);
      return;
    }
    if (!options_.machines.is_distributed() &&
        platform_.read_clock() > progress_time + kSetupTimeout) {
      throw std::runtime_error(
          fmt::format("only {} of {} initial joins were saved", saved_count, participants.size()));
    }
  }
  fmt::print(options_.progress_file, "{} participants joined in {:.1f} s\n", participants.size(),
             to_seconds(platform_.read_clock() - start_time));
}

void ScenarioRun::choose_origin() {
  const Duration warmup = from_seconds(scenario_.warmup_s);
  const Duration lead_time = options_.machines.is_distributed() ? get_lead_time() : warmup;
  if (lead_time < warmup) {
    events_.record_event(
        history::RunError{fmt::format("the setup of {} ended {:.1f} s too late for --start-time",
                                      get_machine_name(), to_seconds(warmup - lead_time))});
  }
  origin_ = platform_.read_clock() + lead_time;
  backend_.set_origin(origin_);
  events_.set_origin(origin_);
  shared_events_.set_origin(origin_);
}

void ScenarioRun::schedule_steps() {
  timeline_.add_step(-scenario_.warmup_s, [this] { generator_.start_media(origin_); });
  for (int index = 0;; ++index) {
    const double time_s = index * TrafficSampler::kIntervalS - scenario_.warmup_s;
    if (time_s > scenario_.duration_s + kDrainDurationS) break;
    timeline_.add_step(time_s, [this] { sampler_.take_sample(); });
  }
  timeline_.add_step(0, [this] {
    for (EmulatorThread* thread : list_emulator_threads()) thread->begin_measurement();
    usage_.emplace(layout_, *nodes_);
  });
  timeline_.add_step(validity_end_s_, [this] {
    for (EmulatorThread* thread : list_emulator_threads()) thread->end_measurement();
  });
  timeline_.add_step(scenario_.duration_s, [this] {
    generator_.stop_media();
    if (usage_) usage_->print_usage(options_.progress_file, scenario_.duration_s);
  });

  for (size_t index = 0; index < scenario_.faults.size(); ++index) {
    const Fault& fault = scenario_.faults[index];
    if (fault.action == FaultAction::kRestartWithOldDisk) {
      timeline_.add_step(fault.snapshot_at_s, [this, index] { faults_.save_snapshots(index); });
    }
    add_checked_step(fault.at_s, fmt::format("faults[{}]", index),
                     [=, this] { apply_fault(index); });
  }
  for (const NatRebind& rebind : scenario_.home_links.nat_rebinds) {
    add_checked_step(rebind.at_s, "a NAT rebinding", [this, &rebind] {
      for (const uint32_t participant : resolver_.resolve_target(rebind.target).participants) {
        generator_.command_participant(participant, [&rebind](Participant& self) {
          self.get_network().rebind_nat(rebind.changes_address);
        });
      }
    });
  }
  for (const ChurnEvent& event : scenario_.churn_events) {
    add_checked_step(event.at_s, "a churn event", [&] { churn_events_.start_event(event); });
  }
  for (const ChurnArrival& arrival : arrivals_) {
    timeline_.add_step(arrival.time_s, [&] { churn_phases_.handle_arrival(arrival); });
  }
}

void ScenarioRun::add_checked_step(double time_s, const std::string& name,
                                   std::function<void()> step) {
  timeline_.add_step(time_s, [=, this, step = std::move(step)] {
    try {
      step();
    } catch (const StepError& error) {
      events_.record_event(
          history::RunError{fmt::format("{} at {} s did not run: {}", name, time_s, error.what())});
    }
  });
}

void ScenarioRun::apply_fault(size_t fault_index) {
  const TimePoint start_time = platform_.read_clock();
  history::AppliedFault record = faults_.apply_fault(fault_index);
  if (readiness_poller_) readiness_poller_->watch_started_nodes(start_time);
  const Fault& fault = scenario_.faults[fault_index];
  const std::vector<std::string>& nodes = record.target.nodes;
  fmt::print(options_.progress_file, "{} s: {}, {} nodes{}, {} participants, {} links\n",
             fault.at_s, get_name(fault.action), nodes.size(),
             nodes.size() == 1 ? " (" + nodes[0] + ")" : "", record.target.participants.size(),
             record.hops.size());
  shared_events_.record_event(std::move(record));
}

void ScenarioRun::record_final_calls() {
  std::vector<const PlannedCall*> calls;
  for (const PlannedCall& call : population_.get_workload().get_calls()) {
    if (generator_.is_local(call.participants.front())) calls.push_back(&call);
  }
  faults_.restore_directory();
  // The directory bounds the rate, however many machines read.
  const TimePoint deadline =
      platform_.read_clock() + kFinalReadTimeout + kFinalReadTimePerCall * population_.calls.size();
  std::vector<history::FinalCall> records = nodes_->read_final_calls(calls, deadline);
  if (records.size() < calls.size()) {
    events_.record_event(history::RunError{
        fmt::format("the final state of {} of {} calls could not be read from the directory",
                    calls.size() - records.size(), calls.size())});
  }
  for (history::FinalCall& record : records) events_.record_event(std::move(record));
  if (options_.machines.is_distributed()) wait_until(deadline);
}

}  // namespace

void run_scenario(const Scenario& scenario, const RunOptions& options, Backend& backend,
                  io::SignalReader& signals) {
  ScenarioRun(scenario, options, backend, signals).execute_run();
}

}  // namespace listcast::lab
