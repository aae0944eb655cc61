#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <thread>

#include "node/relay_worker.h"
#include "node/thread_scaler.h"

namespace listcast::node {

// Runs a relay's workers on as few threads as their load allows. With n threads in use, thread t
// runs the workers t, t + n and so on, and uses its spare time for those of the other threads.
class WorkerPool {
 public:
  // `workers` outlive the pool.
  explicit WorkerPool(std::span<const std::unique_ptr<RelayWorker>> workers);
  ~WorkerPool();

  // Makes every thread run its workers now. Thread-safe.
  void wake_threads() const;

 private:
  class Thread;

  // Returns ThreadScaler::is_busy.
  bool report_load(TimePoint now, size_t thread_index, double busy_fraction);

  std::span<const std::unique_ptr<RelayWorker>> workers_;
  // The origin of the ticks.
  TimePoint start_time_;
  // When each worker last began a tick, or kNever while it is in one.
  std::vector<std::atomic<TimePoint>> worker_start_times_;
  // One event descriptor per thread.
  std::vector<io::FileDescriptor> wakeups_;
  std::mutex scaler_mutex_;
  ThreadScaler scaler_;
  std::atomic<size_t> thread_count_ = 1;
  std::atomic<bool> is_running_ = true;
  std::vector<std::jthread> threads_;
};

}  // namespace listcast::node
