#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace listcast::io {

// An epoll loop. The owner drives it: `loop.run_once(core.get_next_deadline())`, followed by
// `core.handle_timeout(read_clock())`. Only post and call are thread-safe.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  EventLoop();

  // Calls `callback` from run_once while `descriptor` is readable (level-triggered).
  void add_reader(int descriptor, Callback callback);
  // Whether the callback of a reader also runs while `descriptor` is writable.
  void set_write_interest(int descriptor, bool has_interest);
  // May be called from a callback. Call it before closing the descriptor.
  void remove_reader(int descriptor);

  // Waits until a descriptor is readable, a task is posted or `deadline` passes, and runs the
  // callbacks. A past deadline only polls.
  void run_once(TimePoint deadline);

  // The total time that run_once has waited.
  Duration get_wait_duration() const { return wait_duration_; }

  // Runs `task` on the loop's thread.
  void post(Callback task);

  // Runs `function` on the loop's thread, waits for it and returns its result. The loop must keep
  // running until then.
  template <typename Function>
  auto call(Function function) {
    std::packaged_task<decltype(function())()> task(std::move(function));
    auto result = task.get_future();
    post([shared = std::make_shared<decltype(task)>(std::move(task))] { (*shared)(); });
    return result.get();
  }

  // Returns a descriptor that is readable when run_once has callbacks to run.
  int get_descriptor() const { return epoll_.get(); }

 private:
  void run_posted_tasks();

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  std::unordered_map<int, std::shared_ptr<Callback>> readers_;
  Duration wait_duration_{};
  std::mutex mutex_;
  std::vector<Callback> posted_tasks_;
};

}  // namespace listcast::io
