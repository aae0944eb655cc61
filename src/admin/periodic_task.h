#pragma once

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace listcast::admin {

// Runs `task` on its own thread, first after `initial_delay` and then every `interval`, also
// after it has thrown.
class PeriodicTask {
 public:
  PeriodicTask(Duration initial_delay, Duration interval, std::function<void()> task)
      : thread_([=, task = std::move(task)](const std::stop_token& stop_token) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any condition;
          for (TimePoint start_time = TimePoint::clock::now() + initial_delay;;) {
            condition.wait_until(lock, stop_token, start_time, [] { return false; });
            if (stop_token.stop_requested()) return;
            try {
              task();
            } catch (const std::exception& error) {
              spdlog::error("a periodic task failed, and runs again: {}", error.what());
            }
            start_time = std::max(start_time + interval, TimePoint::clock::now());
          }
        }) {}

  // Lets many tasks finish concurrently. The destructor stops the task too, and waits for it.
  void request_stop() { thread_.request_stop(); }

 private:
  std::jthread thread_;
};

}  // namespace listcast::admin
