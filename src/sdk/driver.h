#pragma once

#include <sys/epoll.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "io/file_descriptor.h"
#include "listcast/client.h"
#include "sdk/hosted_client.h"

namespace listcast::sdk {

// Runs client cores on real sockets and the real clock. All public methods are thread-safe. A
// thread takes a client's lock before the driver's, and never the locks of two clients.
class Driver {
 public:
  // Holds a client's lock for one application call, and then reschedules that client.
  class Access {
   public:
    // Throws std::logic_error in a forked process.
    Access(Driver& driver, HostedClient& hosted);
    ~Access();
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;

    client::ClientCore& get_core() const { return hosted_.get_core(); }
    TimePoint get_time() const { return now_; }
    // Lets the work that this call caused wait for up to `delay`.
    void allow_delay(Duration delay) { allowed_delay_ = delay; }
    // Waits for a packet that passed the source filter before this call. A callback does not wait,
    // because the other callback might be waiting for it.
    void wait_for_delivery();

   private:
    friend class Driver;

    Driver& driver_;
    HostedClient& hosted_;
    HostedClient::Lock lock_;
    TimePoint now_;
    Duration allowed_delay_{};
  };

  // A forked process never destroys the driver, whose descriptors it shares with its parent.
  static std::shared_ptr<Driver> create_driver(const ContextOptions& options,
                                               Duration batch_interval);

  // Throws std::logic_error if the calling thread is inside a callback of any driver.
  static void check_outside_callback(std::string_view function_name);

  int get_descriptor() const;
  void process_events(std::chrono::milliseconds timeout);
  // Stops the thread, makes every client leave and waits briefly for that. Call it once.
  void shut_down();
  bool is_stopping() const { return is_stopping_; }
  // Whether it was shut down in a callback. It is then never destroyed.
  bool is_abandoned_ = false;
  void update_cluster(std::string_view cluster_text);

  HostedClient& create_client(const ClientOptions& options, Listener& listener);
  // The driver destroys `hosted` once it has left.
  void release_client(HostedClient& hosted);
  RequestResult wait_for_request(HostedClient& hosted, RequestId request_id,
                                 std::chrono::milliseconds timeout);

 private:
  using EventBuffer = std::array<epoll_event, 256>;

  Driver(const ContextOptions& options, Duration batch_interval);

  // A child process has copies of its parent's keys and counters, so any datagram that it sent
  // would repeat a nonce. The locks may also belong to threads that it does not have.
  bool is_forked() const { return getpid() != process_id_; }
  void check_process() const;
  std::vector<std::shared_ptr<HostedClient>> list_clients();
  // The caller of the next three holds no lock.
  void distribute_view();
  void adopt_download(HostedClient& hosted, const std::string& bytes);
  bool has_joined_client();
  // Asks URLs in the background, for clients that no directory node gives a usable list.
  void refresh_list();
  void open_tunnel(const std::weak_ptr<HostedClient>& client, uint64_t id, const http::Url& url);
  // A null `hosted` stands for the timer.
  void watch_descriptor(int descriptor, HostedClient* hosted);
  std::span<const epoll_event> read_events(EventBuffer& buffer, int timeout_ms) const;
  void run_thread(const sigset_t& creator_signal_mask);
  // Waits until `deadline` for events, and dispatches them on the calling thread. Returns false in
  // a child process that a callback has forked.
  bool run_once(TimePoint deadline);
  void dispatch_events(std::span<const epoll_event> events);
  void run_joining_clients();
  void run_client(HostedClient& hosted, bool is_readable);
  // The caller holds the lock of `hosted`. An earlier deadline stays if `keeps_earlier_deadline`.
  void schedule_client(HostedClient& hosted, TimePoint deadline, bool keeps_earlier_deadline);
  // The caller holds mutex_.
  void set_timer(TimePoint deadline);

  const pid_t process_id_ = getpid();
  const Threading threading_;
  const Duration batch_interval_;
  // Its thread takes clients' locks like an application's thread, and runs no callback.
  http::AsyncClient http_client_;
  ClusterSource cluster_source_;
  // Not an io::EventLoop, because other threads add sockets while the driver's thread waits.
  const io::FileDescriptor epoll_;
  // Makes epoll_ readable at the earliest deadline of all clients.
  const io::FileDescriptor timer_;

  // Makes application threads take turns at processing events. No call that a callback may make
  // takes it.
  std::mutex event_loop_mutex_;
  // A client that has finished during the dispatch is null.
  std::vector<HostedClient*> due_clients_;

  // Guards the members below.
  std::mutex mutex_;
  TimePoint armed_deadline_ = kNever;
  link::TimerHeap<HostedClient> deadlines_;
  std::unordered_map<HostedClient*, std::shared_ptr<HostedClient>> clients_;
  bool is_dispatching_ = false;

  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace listcast::sdk
