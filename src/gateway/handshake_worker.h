#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "gateway/request_class.h"

namespace listcast::gateway {

// Runs the TLS, SDP and DTLS steps of new connections on a thread of its own, which yields a shared
// processor to the media thread (journal/gateway-admission.md). Thread-safe.
class HandshakeWorker {
  struct StrandState;

 public:
  using Task = std::function<void()>;
  // Runs on the worker, and returns what the media thread does with its result. It must not throw.
  using Job = std::function<Task()>;

  // The jobs of one connection, which run and complete in order. Only the media thread uses it.
  class Strand {
   public:
    explicit Strand(HandshakeWorker& worker);
    Strand(const Strand&) = delete;
    Strand& operator=(const Strand&) = delete;
    // Discards the waiting jobs, and the result of the running one.
    ~Strand();

    void post_job(Job job);
    // Applies to the waiting jobs too.
    void set_request_class(RequestClass request_class);
    // The jobs whose results have not been handled.
    size_t get_pending_count() const;

   private:
    HandshakeWorker& worker_;
    const std::shared_ptr<StrandState> state_;
  };

  // `post_result` passes a task to the media thread. The thread inherits the caller's signal mask.
  explicit HandshakeWorker(std::function<void(Task)> post_result);

  // Runs `task` with the priority of a join, for a connection that has made no request yet.
  void post_task(Task task);
  // While the media thread is behind, the jobs of standbys start only when they are overdue.
  void set_media_behind(bool is_behind);
  // Returns how many waiting jobs have `request_class` or a more urgent one.
  size_t count_waiting_jobs(RequestClass request_class) const;

 private:
  struct Entry {
    TimePoint post_time;
    // Null for post_task.
    std::shared_ptr<StrandState> strand;
    Job job;

    RequestClass get_request_class() const;
    TimePoint get_due_time() const { return post_time + get_yield_duration(get_request_class()); }
  };

  void add_entry(std::shared_ptr<StrandState> strand, Job job);
  // Waits for the next job. Returns nothing after a request to stop.
  std::optional<Entry> take_entry(const std::stop_token& stop);
  void run_jobs(const std::stop_token& stop);

  const std::function<void(Task)> post_result_;
  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  std::list<Entry> entries_;  // Oldest first
  bool is_media_behind_ = false;
  std::jthread thread_;
};

}  // namespace listcast::gateway
