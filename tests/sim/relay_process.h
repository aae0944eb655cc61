#pragma once

#include <deque>
#include <map>
#include <memory>

#include "relay/relay_core.h"
#include "telemetry/published_verdict.h"
#include "tests/sim/process.h"

namespace listcast::sim {

// A relay whose cores each run on a modeled thread: each datagram takes CPU time, and input waits
// in a receive buffer while the thread is busy or paused.
class RelayProcess final : public Process {
 public:
  RelayProcess(World& world, Network& network, const cluster::RelayNode& node, size_t site,
               relay::RelayConfig config, size_t thread_count = 1);

  RelayId get_id() const { return id_; }
  // Of its first thread, and only while it runs.
  const telemetry::RelayTelemetry& get_telemetry() const {
    return threads_[0].core->get_telemetry();
  }
  // Whether it has had a socket overflow, or has discarded a record, at or after `time`.
  bool has_drop(SimTime time) const { return drop_time_ >= time; }
  // Returns the records that its queues to `client` have dropped at or after `time`.
  uint64_t count_queue_drops(const telemetry::Hop& client, SimTime time) const;
  // What GET /v1/verdicts would return. Only while it runs, and with one thread.
  std::vector<telemetry::PublishedVerdict> list_verdicts() const;
  // Modeled from the datagrams of all its processes so far.
  Duration get_cpu_time() const { return cpu_time_; }
  // The datagrams that did not fit a receive buffer.
  uint64_t get_overflow_count() const { return overflow_count_; }
  // The packets that its threads have shed in all its processes so far.
  uint64_t get_shed_count() const { return shed_count_; }

  // Each thread does the work of `core_count` processors.
  void set_cpu_capacity(double core_count) { core_count_ = core_count; }
  // Stands for calls that are not simulated. It adds to the utilization that the cores are told.
  void set_background_utilization(double utilization);
  void receive_datagram(Datagram datagram) override;
  // As SIGTERM does. Calls `handle_exit` once the relay has closed its sessions.
  void start_drain(std::function<void()> handle_exit);

 private:
  struct Thread {
    TimePoint get_next_deadline() const;

    std::unique_ptr<relay::RelayCore> core;
    std::deque<std::pair<TimePoint, Datagram>> receive_buffer;
    // By whether they were sent to the peer socket.
    std::array<uint64_t, 2> unreported_overflow_counts{};
    uint64_t shed_count = 0;
    uint64_t queue_overflow_count = 0;
    uint64_t downlink_congestion_count = 0;
    TimePoint busy_end_time;
    TimePoint load_period_start;
    Duration busy_duration{};  // Since load_period_start.
  };

  struct ClientQueue {
    // The client's current session and its counter.
    uint32_t session_id = 0;
    uint64_t drop_count = 0;
    std::vector<std::pair<SimTime, uint64_t>> drops;
  };

  void create_core() override;
  void destroy_core() override { threads_.clear(); }
  void handle_datagram(Datagram& datagram) override;
  void handle_timeout() override;
  TimePoint get_next_deadline() const override;
  void send_datagram(uint16_t port, const SocketAddress& destination, ByteView bytes) override;
  void run_round(size_t thread_index);
  void record_queue_drops(const relay::RelayCore& core);
  void charge_datagram();
  void report_load(Thread& thread);
  void move_random_slots();
  void poll_drain(const std::function<void()>& handle_exit);

  RelayId id_;
  relay::RelayConfig config_;
  size_t thread_count_;
  Socket client_socket_;
  Socket peer_socket_;
  std::shared_ptr<relay::CoreGroup> group_;
  std::deque<Thread> threads_;
  // The thread that pays for sent datagrams.
  size_t running_thread_index_ = 0;
  Duration cpu_time_{};
  double core_count_ = 1;
  double background_utilization_ = 0;
  uint64_t overflow_count_ = 0;
  uint64_t shed_count_ = 0;
  SimTime drop_time_ = SimTime::min();
  std::map<telemetry::Hop, ClientQueue> client_queues_;
};

}  // namespace listcast::sim
