#include "gateway/route_table.h"

#include <mutex>

namespace listcast::gateway {

std::optional<size_t> RouteTable::Cache::find_thread(const SocketAddress& source) {
  if (const uint64_t count = table_.removal_count_; std::exchange(removal_count_, count) != count)
    threads_.clear();
  if (const auto entry = threads_.find(source); entry != threads_.end()) return entry->second;
  const std::shared_lock lock(table_.mutex_);
  const auto entry = table_.threads_.find(source);
  if (entry == table_.threads_.end()) return std::nullopt;
  return threads_[source] = entry->second;
}

bool RouteTable::add_route(const SocketAddress& source, size_t thread_index) {
  const std::lock_guard lock(mutex_);
  if (!threads_.emplace(source, thread_index).second) return false;
  // If the kernel refuses, the threads pass this route's datagrams on.
  if (steering_) steering_->add_route(source, thread_index);
  return true;
}

void RouteTable::remove_route(const SocketAddress& source) {
  const std::lock_guard lock(mutex_);
  threads_.erase(source);
  ++removal_count_;
  if (steering_) steering_->remove_route(source);
}

}  // namespace listcast::gateway
