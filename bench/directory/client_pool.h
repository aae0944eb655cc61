#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "cluster/generate.h"
#include "directory/timer_queue.h"
#include "lab/network/delay_line.h"
#include "lab/network/socket_group.h"
#include "membership/directory_client.h"

namespace listcast::bench {

// Requests at constant rates per second. Members are drawn so that a few calls are far busier.
struct Workload {
  Duration duration{};
  // Joins stop once every member has joined.
  double join_rate = 0;
  // Alternately read_membership and repeat_join.
  double read_rate = 0;
  // Changes of the source filter.
  double filter_rate = 0;
  // Leaves, each followed by a join of the same identity.
  double rejoin_rate = 0;
};

// In milliseconds, from the first attempt until the request is saved.
struct Measurements {
  std::vector<double> join_latencies;
  std::vector<double> read_latencies;
  std::vector<double> filter_latencies;
  std::vector<double> leave_latencies;
  // From a change's acknowledgement until every member of its call has the roster.
  std::vector<double> apply_delays;
  size_t refused_join_count = 0;
  // Lost changes, unrequested removals, and other refusals.
  size_t error_count = 0;
};

// One thread of real directory clients, each with its own loopback address.
class ClientPool {
 public:
  static constexpr size_t kCallSize = 5;

  ClientPool(const cluster::GeneratedCluster& cluster, size_t pool_index, size_t call_count);

  // The result is ready when all requests are saved and applied.
  std::future<Measurements> start_workload(const Workload& workload);
  uint64_t get_sent_datagram_count() const { return sent_datagram_count_; }

 private:
  struct Client final : DatagramSink {
    void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                             size_t datagram_size) override;

    ClientPool* pool = nullptr;
    size_t index = 0;
    std::unique_ptr<membership::DirectoryClient> core;
    TimePoint deadline = kNever;
    TimePoint join_time;
    std::map<membership::RequestId, TimePoint> request_times;
    uint32_t filter_count = 0;
    // From the saved join until the leave is requested.
    bool is_joined = false;
  };

  struct Run {
    Workload workload;
    TimePoint start_time;
    size_t join_count = 0;
    size_t read_count = 0;
    size_t filter_count = 0;
    size_t rejoin_count = 0;
    size_t open_count = 0;
    Measurements measurements;
    std::promise<Measurements> result;
  };

  void run_loop(const std::stop_token& stop_token);
  void issue_requests(TimePoint now);
  // Returns null if it finds no suitable member.
  Client* draw_client(TimePoint now, bool is_for_leave);
  void start_join(TimePoint now, Client& client);
  void update_client(TimePoint now, Client& client);
  void handle_result(TimePoint now, Client& client, const membership::RequestResult& result);
  void check_applied(TimePoint now, size_t call_index);

  const std::shared_ptr<const cluster::ClusterConfig> config_;
  const cluster::TokenKey token_key_;
  const size_t pool_index_;
  SeededRandom random_;
  lab::SocketGroup sockets_{false};
  const lab::OpenSocket socket_;
  lab::DelayLine outbox_;
  std::deque<Client> clients_;
  std::deque<Client*> join_queue_;
  size_t started_count_ = 0;
  std::atomic<uint64_t> sent_datagram_count_ = 0;
  directory::TimerQueue<size_t> timers_;
  // For each call, the acknowledged versions that some member lacks.
  std::multimap<size_t, std::pair<membership::RosterVersion, TimePoint>> unapplied_changes_;
  std::mutex mutex_;
  std::optional<Run> next_run_;
  Run run_;
  bool is_running_ = false;
  std::jthread thread_;
};

}  // namespace listcast::bench
