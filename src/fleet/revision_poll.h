// Asks directory nodes concurrently for their revision of the cluster file.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "fleet/config_client.h"

namespace listcast::fleet {

class RevisionPoll {
 public:
  // Starts the requests. The destructor waits for those that have not ended.
  explicit RevisionPoll(std::vector<SocketAddress> nodes);

  // Waits until `count` nodes have answered, or all requests have ended. Returns the answers with
  // the latest revision first, and of those the confirmed ones first. Throws admin::HttpError if
  // there is none.
  std::vector<NodeRevision> wait_for_answers(size_t count);

 private:
  void poll_node(size_t index);

  const std::vector<SocketAddress> nodes_;
  // Guards the next three.
  std::mutex mutex_;
  std::vector<std::optional<RevisionReport>> reports_;
  size_t ended_count_ = 0;
  std::string first_error_;
  std::condition_variable request_ended_;
  // Last, because it uses the other members.
  std::future<void> requests_;
};

}  // namespace listcast::fleet
