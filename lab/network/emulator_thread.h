#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/network/delay_line.h"
#include "lab/network/emulator_statistics.h"
#include "lab/network/link_faults.h"
#include "lab/network/platform.h"

namespace listcast::lab {

// Of a thread without work: a proxy on a participant machine, or a generator on any other.
inline constexpr Duration kUnusedPollInterval = 100ms;

void set_thread_affinity(pthread_t thread, const std::vector<int>& cpus);
// Returns false without the permission. Threads that `thread` starts do not inherit the priority.
bool set_real_time_priority(pthread_t thread);

// The event loop that the load generator and the node proxy share: it polls sockets, holds
// datagrams in a delay line, sends them when due, and measures its own lateness.
class EmulatorThread {
 public:
  // The thread polls at least every `poll_interval`. Datagrams are not late as long as that is
  // below the smallest delay that it adds to a received datagram.
  EmulatorThread(Platform& platform, Duration poll_interval, bool uses_gro,
                 emulation::FastRandom random);
  virtual ~EmulatorThread() = default;

  void start_thread(const std::string& name);
  void pin_thread(int cpu, bool has_real_time_priority);
  // The owner calls this before destruction.
  void stop_thread();
  // Rethrows the exception that ended the thread, if any.
  void check_thread();

  // These functions can be called from any thread, and take effect in order.
  void post_task(std::function<void()> task);
  void add_link_rule(std::shared_ptr<const LinkRule> rule);
  void remove_link_rules(size_t fault_index);
  void begin_measurement();
  void end_measurement();
  // Returns the totals since start_thread, without receive buffer overflows. The thread is running.
  EmulatorTotals read_totals();

  // Covers the time from begin_measurement to end_measurement. Valid after stop_thread.
  const EmulatorStatistics& get_statistics() const { return final_statistics_; }
  // The longest time that a due timer has waited since start_thread. Valid after stop_thread.
  Duration get_max_timer_lateness() const { return max_timer_lateness_; }

  // These functions are for the thread itself, or for its owner before start_thread.
  Sockets& get_sockets() { return *sockets_; }
  DelayLine& get_delay_line() { return delay_line_; }
  LinkFaults& get_link_faults() { return link_faults_; }
  void record_lateness(Duration lateness) { statistics_.record_lateness(lateness); }

 protected:
  // Called before start_thread.
  void set_min_tick_interval(Duration interval) { min_tick_interval_ = interval; }
  TimePoint read_clock() const { return platform_.read_clock(); }

 private:
  virtual void handle_received_datagram(const ReceivedDatagram& datagram) = 0;
  // Receives the due datagrams of every stage but kBeforeSocket, and releases them to the delay
  // line.
  virtual void handle_due_datagram(TimePoint /*now*/, Datagram& /*datagram*/) {}
  // Runs the timers that are due and returns the next deadline.
  virtual TimePoint run_timers() { return kNever; }

  TimePoint run_tick();
  void run_tasks();
  EmulatorStatistics read_statistics() const;
  void process_due_datagrams();

  Platform& platform_;
  Duration poll_interval_;
  // The least time between two wakeups. It bounds the cost of sleeping, and adds half of itself to
  // the mean delay of a datagram.
  Duration min_tick_interval_ = 150us;
  // An earlier deadline means "at once".
  const TimePoint start_time_ = read_clock();
  TimePoint poll_time_;
  std::unique_ptr<Sockets> sockets_;
  DelayLine delay_line_;
  LinkFaults link_faults_;
  std::vector<Datagram*> outgoing_;
  EmulatorStatistics statistics_;
  EmulatorStatistics final_statistics_;
  Duration max_timer_lateness_{};

  std::mutex mutex_;
  EmulatorTotals published_totals_;
  std::vector<std::function<void()>> tasks_;
  std::exception_ptr failure_;
  std::atomic<bool> is_stopped_ = false;
  std::jthread thread_;
};

}  // namespace listcast::lab
