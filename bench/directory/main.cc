// Measures a directory of real processes under the loads that docs/directory.md reports.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "backend/call_reader.h"
#include "bench/directory/client_pool.h"
#include "bench/directory/flood.h"
#include "bench/directory/node_group.h"
#include "io/clock.h"

namespace listcast::bench {
namespace {

constexpr Duration kSettleTimeout = 90s;

struct Options {
  uint32_t node_count = 5;
  uint32_t replica_count = 5;
  double round_trip_ms = 0;
  size_t call_count = 40'000;
  size_t thread_count = 6;
  double join_rate = 4000;
  double burst_size = 100'000;
  double change_rate = 10'000;
  double change_seconds = 20;
  std::vector<std::string> phases{"idle",   "list",   "burst",     "filters", "rejoins",
                                  "floods", "outage", "node-loss", "backup",  "restore"};
};

Workload make_light_workload(Duration duration) {
  return {.duration = duration, .filter_rate = 200, .rejoin_rate = 100};
}

void print_distribution(const char* name, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  fmt::print("  {:<7} {:>7}   p50 {:7.1f} ms   p99 {:7.1f} ms   max {:7.1f} ms\n", name,
             values.size(), values[values.size() / 2], values[values.size() * 99 / 100],
             values.back());
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : options_(options),
        nodes_(options.node_count, options.replica_count,
               from_seconds(options.round_trip_ms / 1000)) {
    for (size_t index = 0; index < options.thread_count; ++index) {
      pools_.emplace_back(nodes_.get_cluster(), index,
                          (options.call_count + index) / options.thread_count);
    }
  }

  // Returns the number of wrong results.
  size_t run_phases() {
    const double member_count = options_.call_count * ClientPool::kCallSize;
    run_phase("populate", {.duration = from_seconds(member_count / options_.join_rate) + 100ms,
                           .join_rate = options_.join_rate});
    if (has_phase("idle")) run_phase("idle", {.duration = 10s});
    if (has_phase("list")) time_list();
    if (has_phase("burst")) {
      run_phase("burst", {.duration = 1s, .read_rate = options_.burst_size, .filter_rate = 200});
    }
    const Duration duration = from_seconds(options_.change_seconds);
    if (has_phase("filters"))
      run_phase("filters", {.duration = duration, .filter_rate = options_.change_rate});
    if (has_phase("rejoins"))
      run_phase("rejoins", {.duration = duration, .rejoin_rate = options_.change_rate / 2});
    if (has_phase("floods")) {
      run_flood("flood of garbage", FloodKind::kGarbage);
      run_flood("flood of handshakes", FloodKind::kHandshakes);
      run_flood("flood of requests", FloodKind::kRequests);
    }
    if (has_phase("outage")) {
      nodes_.set_paused(true);
      fmt::print("all nodes paused: peak {:.0f} datagrams/s\n", sample_peak_datagram_rate(30s));
      nodes_.set_paused(false);
      run_phase("after the pause", make_light_workload(20s));
    }
    if (has_phase("node-loss")) {
      run_phase("before node loss", make_light_workload(10s));
      nodes_.kill_node(0);
      run_phase("after node loss", make_light_workload(20s));
      nodes_.erase_disk(0);
      time_restart("recovery from an empty disk");
      nodes_.kill_node(0);
      time_restart("restart with the marker");
    }
    if (has_phase("backup")) time_backups();
    if (has_phase("restore")) time_restore();
    return error_count_;
  }

 private:
  bool has_phase(const char* name) const { return std::ranges::count(options_.phases, name) > 0; }

  void run_flood(const char* name, FloodKind kind) {
    const Workload workload = make_light_workload(10s);
    const std::jthread sender([&](const std::stop_token& stop_token) {
      const uint64_t count = send_flood(stop_token, kind, nodes_.get_cluster(), 0);
      fmt::print("  the flood had {:.0f} datagrams/s\n", count / to_seconds(workload.duration));
    });
    run_phase(name, workload);
  }

  void run_phase(const char* name, Workload workload) {
    const uint64_t start_overflow_count = count_overflows();
    const Duration start_cpu_time = nodes_.sum_cpu_time();
    const TimePoint start_time = io::read_clock();
    for (double* rate :
         {&workload.join_rate, &workload.read_rate, &workload.filter_rate, &workload.rejoin_rate}) {
      *rate /= pools_.size();
    }
    std::vector<std::future<Measurements>> results;
    results.reserve(pools_.size());
    for (ClientPool& pool : pools_) results.push_back(pool.start_workload(workload));
    const double peak_datagram_rate = sample_peak_datagram_rate(workload.duration);

    Measurements total;
    for (std::future<Measurements>& result : results) {
      if (result.wait_for(kSettleTimeout) != std::future_status::ready) {
        throw std::runtime_error(fmt::format("phase \"{}\" has open requests {} s after its end",
                                             name, kSettleTimeout / 1s));
      }
      const Measurements part = result.get();
      for (auto field : {&Measurements::join_latencies, &Measurements::read_latencies,
                         &Measurements::filter_latencies, &Measurements::leave_latencies,
                         &Measurements::apply_delays}) {
        (total.*field).insert((total.*field).end(), (part.*field).begin(), (part.*field).end());
      }
      total.refused_join_count += part.refused_join_count;
      total.error_count += part.error_count;
    }
    const double seconds = to_seconds(io::read_clock() - start_time);
    fmt::print(
        "{}: {:.2f} s, {:.2f} cores over all nodes, largest node {} MiB, peak {:.0f} datagrams/s, "
        "{} socket overflows, {} refused joins, {} errors\n",
        name, seconds, to_seconds(nodes_.sum_cpu_time() - start_cpu_time) / seconds,
        nodes_.get_max_resident_bytes() >> 20, peak_datagram_rate,
        count_overflows() - start_overflow_count, total.refused_join_count, total.error_count);
    print_distribution("joins", total.join_latencies);
    print_distribution("reads", total.read_latencies);
    print_distribution("filters", total.filter_latencies);
    print_distribution("leaves", total.leave_latencies);
    print_distribution("applied", total.apply_delays);
    std::fflush(stdout);
    error_count_ += total.error_count;
  }

  // Returns the largest rate, over one second, at which the clients send.
  double sample_peak_datagram_rate(Duration duration) const {
    double peak_rate = 0;
    TimePoint time = io::read_clock();
    uint64_t count = count_datagrams();
    for (int64_t second = 0; second < duration / 1s; ++second) {
      std::this_thread::sleep_until(time + 1s);
      const TimePoint previous_time = std::exchange(time, io::read_clock());
      const uint64_t previous_count = std::exchange(count, count_datagrams());
      peak_rate = std::max(peak_rate, (count - previous_count) / to_seconds(time - previous_time));
    }
    return peak_rate;
  }

  uint64_t count_datagrams() const {
    uint64_t count = 0;
    for (const ClientPool& pool : pools_) count += pool.get_sent_datagram_count();
    return count;
  }

  uint64_t count_overflows() const {
    return nodes_.sum_counter("client_overflow_count") + nodes_.sum_counter("peer_overflow_count");
  }

  void time_list() {
    const cluster::GeneratedCluster& cluster = nodes_.get_cluster();
    const TimePoint start_time = io::read_clock();
    const backend::CallPage page = backend::list_calls(
        {std::make_shared<cluster::ClusterConfig>(cluster.config), cluster.keys.admin.front()}, "",
        backend::kMaxPageSize);
    fmt::print("list of {} calls: {:.2f} s\n", page.calls.size(),
               to_seconds(io::read_clock() - start_time));
    std::fflush(stdout);
    if (page.calls.size() != std::min(options_.call_count, backend::kMaxPageSize)) ++error_count_;
  }

  void time_backups() {
    const Workload workload{.duration = 10s, .rejoin_rate = 400};
    run_phase("before the backups", workload);
    const TimePoint end_time = io::read_clock() + workload.duration;
    std::future<bool> is_successful = std::async(std::launch::async, [&] {
      while (io::read_clock() < end_time) {
        if (!nodes_.run_backup_command("backup")) return false;
      }
      return true;
    });
    run_phase("during continuous backups", workload);
    if (!is_successful.get()) ++error_count_;
  }

  void time_restore() {
    if (!nodes_.run_backup_command("backup")) ++error_count_;
    for (size_t index = 0; index < nodes_.get_size(); ++index) nodes_.kill_node(index);
    for (size_t index = 0; index < nodes_.get_size(); ++index) {
      nodes_.erase_disk(index);
      nodes_.start_node(index);
    }
    if (!nodes_.run_backup_command("restore", "--keep-members")) ++error_count_;
    time_list();
    run_phase("after the restore", make_light_workload(30s));
  }

  void time_restart(const char* name) {
    const TimePoint start_time = io::read_clock();
    nodes_.start_node(0);
    nodes_.wait_until_ready();
    fmt::print("{}: {:.2f} s\n", name, to_seconds(io::read_clock() - start_time));
  }

  const Options options_;
  NodeGroup nodes_;
  std::deque<ClientPool> pools_;
  size_t error_count_ = 0;
};

}  // namespace
}  // namespace listcast::bench

int main(int argument_count, char** arguments) {
  listcast::bench::Options options;
  CLI::App app("Measures a directory of real processes with real clients, in calls of five");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.node_count, "Directory nodes")->check(CLI::Range(3, 32));
  app.add_option("--replicas", options.replica_count, "Replicas per shard")
      ->check(CLI::IsMember({3, 5}));
  app.add_option("--round-trip-ms", options.round_trip_ms, "Between nodes")
      ->check(CLI::Range(0, 340));
  app.add_option("--calls", options.call_count, "Calls to store")->check(CLI::Range(100, 200'000));
  app.add_option("--threads", options.thread_count, "Client threads")->check(CLI::Range(1, 64));
  app.add_option("--join-rate", options.join_rate, "Joins per second")->check(CLI::PositiveNumber);
  app.add_option("--burst", options.burst_size, "Reads in one second")->check(CLI::PositiveNumber);
  app.add_option("--change-rate", options.change_rate, "Changes per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--change-seconds", options.change_seconds, "Duration of filters and of rejoins")
      ->check(CLI::PositiveNumber);
  app.add_option("--phases", options.phases, "What to run once all clients have joined")
      ->check(CLI::IsMember(options.phases));
  CLI11_PARSE(app, argument_count, arguments);
  try {
    return listcast::bench::Benchmark(options).run_phases() == 0 ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
