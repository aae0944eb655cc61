#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/client_core.h"
#include "link/timer_heap.h"
#include "listcast/listener.h"
#include "sdk/client_network.h"
#include "sdk/socket_monitor.h"

namespace listcast::sdk {

// Returns whether the calling thread is inside a callback of any client.
bool is_in_callback();

// Unwinds the dispatch in a child process that a callback has forked, when that callback returns.
// It is no std::exception, which would be reported to the listener as a failure of the client.
struct ForkedInCallback {};

// One client core with its network and its lock. It passes events to the application's listener,
// with the lock released, and retains request results for Client::wait_for_request.
class HostedClient : public std::enable_shared_from_this<HostedClient> {
 public:
  using Lock = std::unique_lock<std::mutex>;
  // See ClientNetwork::TunnelOpener.
  using TunnelOpener =
      std::function<void(const std::weak_ptr<HostedClient>&, uint64_t id, const http::Url&)>;

  // `options` has the topology of `view`.
  HostedClient(client::ClientOptions options, std::shared_ptr<const ClusterView> view,
               const SocketAddress& local_address, Listener& listener, TunnelOpener open_tunnel);

  Lock acquire_lock() { return Lock(mutex_); }
  int get_descriptor() const { return network_.get_socket().get_descriptor(); }
  const std::string& get_call_name() const { return call_name_; }
  const std::string& get_identity() const { return identity_; }

  // The caller of the methods below holds the lock. Those that take it release it temporarily.

  // Throws std::runtime_error if the client has failed.
  client::ClientCore& get_core();
  ClientNetwork& get_network() { return network_; }
  ClientStatistics get_statistics();
  // The core adopts it in the next run_timers.
  void set_view(std::shared_ptr<const ClusterView> view);

  // For the thread that processes events. An exception of the core makes the client fail.
  void receive_datagrams(Lock& lock);
  void run_timers(Lock& lock);

  // Starts retaining the result of `request_id`, and forgets the oldest request past the limit.
  void track_request(RequestId request_id, RequestKind kind);
  // Returns the result of a tracked request once it is final, or its state at `deadline`.
  RequestResult wait_for_request(Lock& lock, RequestId request_id, TimePoint deadline);
  // Makes wait_for_request return at once from now on.
  void cancel_waits();
  // Returns once the callback that another thread is running, if any, has returned, or at once if
  // that callback waits for the caller's.
  void wait_for_callback(Lock& lock);

  // Starts a leave unless the client is idle, leaving or has failed.
  void ensure_leave(TimePoint now);
  // Disconnects the listener. The client finishes when it has left.
  void release_listener(Lock& lock);
  bool has_failed() const { return failure_message_.has_value(); }
  bool is_leaving() const;
  bool is_finished() const;
  TimePoint get_next_deadline() const;

 private:
  friend class link::TimerHeap<HostedClient>;

  ClientNetwork::DatagramHandler create_datagram_handler(Lock& lock);
  // The events have waited since `start_time`.
  void dispatch_events(Lock& lock, TimePoint start_time);
  void handle_failure(Lock& lock, const std::exception& error);
  template <typename Callback>
  void invoke_listener(Lock& lock, const Callback& callback);

  std::mutex mutex_;
  std::condition_variable request_completed_;
  std::condition_variable callback_returned_;
  Listener* listener_;  // Null after release
  // The thread that is running a callback, if any.
  std::thread::id callback_thread_;
  uint64_t returned_callback_count_ = 0;
  bool is_callback_awaited_ = false;
  std::map<RequestId, RequestResult> request_results_;
  bool are_waits_cancelled_ = false;
  std::optional<std::string> failure_message_;
  bool is_released_ = false;
  // Guarded by the driver's lock.
  uint32_t timer_id_ = link::kNotScheduled;
  SystemRandom random_;
  ClientNetwork network_;
  bool has_new_view_ = false;
  SocketMonitor socket_monitor_;
  client::ClientCore core_;
  const std::string call_name_ = core_.get_call_name();
  const std::string identity_ = core_.get_identity();
  // Of the packet or gap whose callback runs.
  std::string sender_identity_;
};

}  // namespace listcast::sdk
