#include "http/handshake_queue.h"

#include <boost/asio/post.hpp>

namespace listcast::http {

void HandshakeQueue::add_step(Connection& connection, HandshakeStep step, bool is_first) {
  std::list<Entry>& entries = entries_by_origin_[connection.origin];
  if (entries.empty()) origins_.push_back(connection.origin);
  entries.insert(is_first ? entries.end() : entries.begin(),
                 {&connection, std::move(step), is_first});
  start_steps();
}

void HandshakeQueue::remove_closed_connections() {
  std::erase_if(origins_, [this](const SocketAddress& origin) {
    std::list<Entry>& entries = entries_by_origin_.at(origin);
    entries.remove_if([](const Entry& entry) {
      if (entry.connection->stream.is_open()) return false;
      entry.step(/*is_refused=*/true);
      return true;
    });
    return entries.empty() && entries_by_origin_.erase(origin) > 0;
  });
}

void HandshakeQueue::start_steps() {
  while (running_step_count_ < kMaxRunningStepCount && !origins_.empty()) {
    const auto position = entries_by_origin_.find(origins_.front());
    origins_.pop_front();
    Entry entry = std::move(position->second.front());
    position->second.pop_front();
    if (position->second.empty()) {
      entries_by_origin_.erase(position);
    } else {
      origins_.push_back(position->first);
    }
    // A client that has given up while it waited costs no signature.
    if (entry.is_first && entry.connection->stream.has_peer_closed()) {
      entry.step(/*is_refused=*/true);
      continue;
    }
    // Its wait has made it old, and a flood would close it before its peer could answer.
    if (entry.is_first) entry.connection->renew_position();
    ++running_step_count_;
    // The step keeps the event loop running until it is destroyed.
    const auto run_step = [this, step = std::move(entry.step)](bool is_refused) {
      step(is_refused);
      asio::post(executor_, [this] {
        --running_step_count_;
        start_steps();
      });
    };
    runner_(run_step, entry.is_first);
  }
}

}  // namespace listcast::http
