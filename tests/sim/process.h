// The simulated driver of one core: its clocks, its timer, and its life as a process.
#pragma once

#include <string>
#include <vector>

#include "base/datagram_sink.h"
#include "tests/sim/network.h"
#include "tests/sim/world.h"

namespace listcast::sim {

struct Datagram {
  SocketAddress source;
  uint16_t destination_port = 0;
  Bytes bytes;
};

class Process {
 public:
  Process(World& world, Network& network, std::string name, size_t site);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  const std::string& get_name() const { return name_; }
  size_t get_host() const { return host_; }
  size_t get_site() const { return site_; }
  bool is_running() const { return state_ == State::kRunning; }
  bool has_run_since(SimTime time) const { return is_running() && run_start_time_ < time; }
  bool is_paused() const { return state_ == State::kPaused; }
  TimePoint read_clock() const { return boot_time_ + world_.get_time(); }
  // Adds it to the target of a recorded fault.
  virtual void add_to_endpoints(history::Endpoints& endpoints) const {
    endpoints.nodes.push_back(name_);
  }

  void start_process();
  void kill_process();
  void pause_process();
  void resume_process();
  void step_wall_clock(Duration step);

  virtual void receive_datagram(Datagram datagram);

 protected:
  // The process sends nothing from now on.
  void mark_dead() { state_ = State::kDead; }

  class Socket final : public DatagramSink {
   public:
    Socket(Process& process, uint16_t port) : process_(process), port_(port) {}
    void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                             size_t datagram_size) override;
    uint16_t get_port() const { return port_; }

   private:
    Process& process_;
    uint16_t port_;
  };

  virtual void create_core() = 0;
  virtual void destroy_core() = 0;
  virtual void handle_datagram(Datagram& datagram) = 0;
  virtual void handle_timeout() = 0;
  virtual TimePoint get_next_deadline() const = 0;
  virtual void handle_wall_clock_step() {}
  virtual void send_datagram(uint16_t port, const SocketAddress& destination, ByteView bytes);

  // Runs `input` after `delay`, or when the process resumes. A kill discards it.
  void post_input(Duration delay, std::function<void()> input);
  // Call it after every call into the core.
  void update_timer();
  // Tells the busy loop detection that the process has handled input.
  void record_progress() { overdue_timer_count_ = 0; }
  void record_drop(const Datagram& datagram) { network_.record_drop(datagram.source, host_); }
  WallTime read_wall_clock() const { return wall_clock_origin_ + world_.get_time(); }
  World& get_world() const { return world_; }

 private:
  enum class State : uint8_t { kDead, kRunning, kPaused };

  void run_timer(SimTime time);

  World& world_;
  Network& network_;
  std::string name_;
  size_t site_;
  size_t host_;
  State state_ = State::kDead;
  // Of a restart or a resumption.
  SimTime run_start_time_ = SimTime::min();
  uint64_t start_count_ = 0;
  TimePoint boot_time_;
  WallTime wall_clock_origin_;
  SimTime timer_time_ = SimTime::max();
  size_t overdue_timer_count_ = 0;
  std::vector<std::function<void()>> paused_inputs_;
};

// The wall-clock time at which the scenario clock is 0: January 2027.
inline constexpr WallTime kWallClockOrigin{1'800'000'000s};

}  // namespace listcast::sim
