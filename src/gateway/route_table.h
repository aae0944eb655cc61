#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <optional>
#include <shared_mutex>

#include "io/source_steering.h"

namespace listcast::gateway {

// Which media thread serves each browser's UDP address. Thread-safe.
class RouteTable {
 public:
  // One thread's lookups, which take no lock for a route that it has found before.
  class Cache {
   public:
    explicit Cache(const RouteTable& table) : table_(table) {}
    std::optional<size_t> find_thread(const SocketAddress& source);

   private:
    const RouteTable& table_;
    absl::flat_hash_map<SocketAddress, size_t> threads_;
    uint64_t removal_count_ = 0;
  };

  // Lets the kernel follow the routes. Call it before the threads start. `sockets` has the one of
  // each thread. Throws std::system_error.
  void enable_steering(std::span<const io::UdpSocket* const> sockets, size_t max_route_count) {
    steering_.emplace(sockets, max_route_count);
  }
  // Returns false if `source` has a route.
  bool add_route(const SocketAddress& source, size_t thread_index);
  void remove_route(const SocketAddress& source);

 private:
  std::optional<io::SourceSteering> steering_;
  mutable std::shared_mutex mutex_;
  absl::flat_hash_map<SocketAddress, size_t> threads_;
  std::atomic<uint64_t> removal_count_ = 0;
};

}  // namespace listcast::gateway
