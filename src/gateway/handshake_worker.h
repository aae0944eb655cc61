#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "gateway/job_queue.h"
#include "http/tls_options.h"

namespace listcast::gateway {

// Runs the TLS, SDP and DTLS steps of new connections on a thread of its own, which yields a shared
// processor to the media thread (journal/gateway-admission.md). Thread-safe.
class HandshakeWorker {
  struct StrandState;

 public:
  using Task = JobQueue::Task;
  using Job = JobQueue::Job;

  // After this many more urgent jobs, the oldest one runs, so that none starves.
  static constexpr size_t kMaxOvertakingCount = 3;
  static constexpr Duration kMaxStandbyHold = 1s;

  // Only the media thread uses it.
  class Strand final : public JobQueue {
   public:
    explicit Strand(HandshakeWorker& worker);
    Strand(const Strand&) = delete;
    Strand& operator=(const Strand&) = delete;
    ~Strand() override;

    void post_job(Job job) override;
    void set_request_class(RequestClass request_class) override;
    size_t get_pending_count() const override;

   private:
    HandshakeWorker& worker_;
    const std::shared_ptr<StrandState> state_;
  };

  // `post_result` passes a task to the media thread. The thread inherits the caller's signal mask.
  explicit HandshakeWorker(std::function<void(std::function<void()>)> post_result);

  // An http::HandshakeRunner. A first step has RequestClass::kUnknown, and a later one kJoin.
  // The server bounds their number.
  void post_tls_step(http::HandshakeStep step, bool is_first);
  // While the media thread is behind, the jobs of standbys wait for up to kMaxStandbyHold.
  void set_media_behind(bool is_behind);
  // Returns how many waiting jobs of strands have `request_class` or a more urgent one. To refuse
  // a request because of TLS handshakes would only cause another.
  size_t count_waiting_jobs(RequestClass request_class) const;
  // The processor time of the finished jobs.
  Duration get_cpu_time() const { return cpu_time_; }

 private:
  struct Entry {
    TimePoint post_time;
    // Either these two or the next two are set.
    std::shared_ptr<StrandState> strand;
    Job job;
    http::HandshakeStep tls_step;
    RequestClass tls_class = RequestClass::kJoin;

    RequestClass get_request_class() const;
  };

  void add_entry(Entry entry);
  // Waits for the next job. Returns nothing after a request to stop.
  std::optional<Entry> take_entry(const std::stop_token& stop);
  void run_jobs(const std::stop_token& stop);

  const std::function<void(std::function<void()>)> post_result_;
  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  std::list<Entry> entries_;  // Oldest first
  bool is_media_behind_ = false;
  // The jobs that have run since the oldest one last did.
  size_t overtaking_count_ = 0;
  std::atomic<Duration> cpu_time_{};
  std::jthread thread_;
};

}  // namespace listcast::gateway
