#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

namespace listcast::admin {

// Reports the outcome of a SIGHUP reload, which the signal itself cannot. Thread-safe.
class Reloader {
 public:
  // Runs `reload` and logs its outcome. A std::runtime_error from it is a refusal.
  void run_reload(const std::function<void()>& reload);
  // Raises SIGHUP and waits for a reload that starts after this call. Throws HttpError: 409 with
  // the reason of a refusal, 504 after a timeout, or 501 if the process does not read that signal.
  void request_reload();

 private:
  std::mutex mutex_;
  std::condition_variable finished_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  std::optional<std::string> last_error_;
};

}  // namespace listcast::admin
