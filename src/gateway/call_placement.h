#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace listcast::gateway {

// Keeps all sessions of a call on one media thread: the least loaded one at the time of the first.
// Sans-I/O and thread-safe.
class CallPlacement {
 public:
  explicit CallPlacement(size_t thread_count) : threads_(thread_count) {}

  void set_load(size_t thread_index, double utilization, bool admits_joins);
  // Returns the index of the session's thread.
  size_t add_session(uint64_t session_id, const std::string& call_name);
  bool has_call(const std::string& call_name) {
    const std::lock_guard lock(mutex_);
    return calls_.contains(call_name);
  }
  // Ignores an unknown session.
  void remove_session(uint64_t session_id);

 private:
  struct Thread {
    double utilization = 0;
    bool is_full = false;
    // The sum of count_flows over its calls.
    size_t flow_count = 0;
  };

  struct Call {
    size_t thread_index = 0;
    size_t session_count = 0;
  };

  using Calls = std::map<std::string, Call>;  // By name

  void set_session_count(Call& call, size_t session_count);

  std::mutex mutex_;
  std::vector<Thread> threads_;
  Calls calls_;
  std::map<uint64_t, Calls::iterator> sessions_;
};

}  // namespace listcast::gateway
