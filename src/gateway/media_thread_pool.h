#pragma once

#include "gateway/call_placement.h"
#include "gateway/ice_tcp_listener.h"
#include "gateway/media_thread.h"
#include "gateway/route_table.h"

namespace listcast::gateway {

// The media threads of a gateway, which share its media address (journal/gateway-threads.md).
// Thread-safe.
class MediaThreadPool {
 public:
  // An ICE username names its thread in two hexadecimal digits.
  static constexpr size_t kMaxSize = 256;

  // `options.max_connection_count` is of all threads together. They inherit the caller's signal
  // mask. Throws std::system_error if the media address cannot be used.
  MediaThreadPool(const CoreOptions& options, size_t thread_count);
  ~MediaThreadPool();

  size_t get_size() const { return threads_.size(); }
  MediaThread& get_thread(size_t index) const { return *threads_[index]; }
  // Returns the thread of the call, which keeps it until that session has finished.
  MediaThread& place_session(GatewayCore::SessionId id, const std::string& call_name) {
    return get_thread(placement_.add_session(id, call_name));
  }
  // Returns the thread whose session has the username of a STUN request.
  MediaThread* find_stun_thread(ByteView datagram) const;
  CallPlacement& get_placement() { return placement_; }
  RouteTable& get_routes() { return routes_; }

  // Runs `function` with each MediaThread, on that thread, and returns the results, if it has any.
  template <typename Function>
  auto visit_threads(const Function& function) const {
    using Result = std::invoke_result_t<Function, MediaThread&>;
    std::vector<std::future<Result>> futures;
    for (const auto& thread : threads_) {
      auto task = std::make_shared<std::packaged_task<Result(MediaThread&)>>(function);
      futures.push_back(task->get_future());
      thread->post_task([task, &owner = *thread](GatewayCore&) { (*task)(owner); });
    }
    // `function` may refer to the caller's variables, so all calls end before any throws.
    for (const std::future<Result>& future : futures) future.wait();
    if constexpr (std::is_void_v<Result>) {
      for (std::future<Result>& future : futures) future.get();
    } else {
      std::vector<Result> results;
      results.reserve(futures.size());
      for (std::future<Result>& future : futures) results.push_back(future.get());
      return results;
    }
  }
  // An http::HandshakeRunner.
  void post_tls_step(http::HandshakeStep step, bool is_first);
  // Combines the threads' latest statuses, without waiting for them.
  GatewayStatus get_status() const;

 private:
  void enable_steering(size_t max_connection_count);

  CallPlacement placement_;
  RouteTable routes_;
  std::vector<std::unique_ptr<MediaThread>> threads_;
  // It runs on the first thread.
  std::optional<IceTcpListener> tcp_listener_;
  std::atomic<size_t> tls_step_count_ = 0;
};

}  // namespace listcast::gateway
