#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "base/token_bucket.h"
#include "io/file_descriptor.h"
#include "listcast/client.h"
#include "sdk/hosted_client.h"
#include "topology/topology.h"

namespace listcast::sdk {

// Runs client cores on real sockets and the real clock. All public methods are thread-safe.
class Driver {
 public:
  // Holds the lock for one application call into a client, and then reschedules that client.
  class Access {
   public:
    Access(Driver& driver, HostedClient& hosted);
    ~Access();
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;

    client::ClientCore& get_core() const { return hosted_.get_core(); }
    TimePoint get_time() const { return driver_.now_; }
    // Lets the work that this call caused wait for up to `delay`.
    void allow_delay(Duration delay) { allowed_delay_ = delay; }
    // Sends the queued packets from the calling thread, which saves waking the event loop.
    void flush_packets();

   private:
    std::unique_lock<std::recursive_mutex> lock_;
    Driver& driver_;
    HostedClient& hosted_;
    Duration allowed_delay_{};
  };

  Driver(cluster::ClusterConfig config, Threading threading, Duration batch_interval);

  // Throws std::logic_error if the calling thread is inside a callback of any driver.
  static void check_outside_callback(std::string_view function_name);

  int get_descriptor() const { return epoll_.get(); }
  void process_events(std::chrono::milliseconds timeout);
  // Stops the thread, makes every client leave and waits briefly for that. Call it once.
  void shut_down();
  // Throws cluster::KeyError for a change that a running cluster cannot make.
  void update_cluster(cluster::ClusterConfig config);

  HostedClient& create_client(const ClientOptions& options, Listener& listener);
  // The driver destroys `hosted` once it has left.
  void release_client(HostedClient& hosted);
  RequestResult wait_for_request(HostedClient& hosted, RequestId request_id,
                                 std::chrono::milliseconds timeout);

 private:
  using EventBuffer = std::array<epoll_event, 256>;

  // For application threads, which the event loop then lets in.
  std::unique_lock<std::recursive_mutex> acquire_lock();
  // Updates now_ during a dispatch, and may release the lock for a moment.
  void begin_core_call();
  // A null `hosted` stands for the timer.
  void watch_descriptor(int descriptor, HostedClient* hosted);
  std::span<const epoll_event> read_events(EventBuffer& buffer, int timeout_ms) const;
  // Whether `events` has datagrams, and only for clients that have delay to spare.
  bool can_delay_reads(std::span<const epoll_event> events) const;
  void run_thread();
  // Waits until `deadline` for events, and dispatches them on the calling thread.
  void run_once(TimePoint deadline);
  void dispatch_events(std::span<const epoll_event> events);
  bool has_leaving_client();
  void receive_datagrams(HostedClient& hosted);
  void run_due_timers(TimePoint event_time);
  void arm_timer();
  void set_timer(TimePoint deadline);

  const Threading threading_;
  const bool has_fixed_batch_interval_;
  // Only the driver's thread uses it.
  TokenBucket wakeup_limiter_;
  SystemRandom random_;

  // Recursive, because callbacks run with it held and call back into clients.
  std::recursive_mutex mutex_;
  std::atomic<int> waiting_thread_count_ = 0;
  // Since when the driver's thread has held the lock.
  TimePoint lock_time_;
  std::condition_variable_any request_completed_;
  std::shared_ptr<const topology::Topology> topology_;
  SocketAddress wildcard_address_;
  // Not an io::EventLoop, because other threads add sockets while the driver's thread waits.
  io::FileDescriptor epoll_;
  // Makes epoll_ readable at the earliest deadline of all clients.
  io::FileDescriptor timer_;
  TimePoint armed_deadline_ = kNever;
  link::TimerHeap<HostedClient> deadlines_;
  std::vector<HostedClient*> due_clients_;
  std::unordered_map<HostedClient*, std::unique_ptr<HostedClient>> clients_;
  // The time passed to the cores. It stands still during a callback, so that a core never sees it
  // go backwards when the callback returns.
  TimePoint now_;
  bool is_dispatching_ = false;

  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace listcast::sdk
