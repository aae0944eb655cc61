#pragma once

#include <spdlog/spdlog.h>

#include "base/time.h"

namespace listcast::node {

// Logs that peers of another protocol version are sending, at most once per minute.
class VersionWarning {
 public:
  // `datagram_count` is cumulative.
  void check_count(TimePoint now, uint64_t datagram_count) {
    if (datagram_count <= logged_count_ || now < next_log_time_) return;
    spdlog::warn(
        "dropped {} datagrams of an unsupported protocol version; upgrade all clients and nodes to "
        "this release",
        datagram_count - logged_count_);
    logged_count_ = datagram_count;
    next_log_time_ = now + 1min;
  }

 private:
  uint64_t logged_count_ = 0;
  TimePoint next_log_time_;
};

}  // namespace listcast::node
