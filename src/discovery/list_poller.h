#pragma once

#include <utility>

#include "base/datagram_sink.h"
#include "base/random.h"
#include "discovery/list_datagrams.h"

namespace listcast::discovery {

// Polls random directory nodes, and downloads a list that supersedes the current one. Its
// owner verifies that list. Sans-I/O.
class ListPoller {
 public:
  ListPoller(DatagramSink& sink, Random& random);

  // The first call starts the polls. `version` is absent while the owner has no list.
  void set_list(const cluster::ClusterConfig& config, std::optional<ListVersion> version);

  // Returns whether `datagram` is a list response.
  bool handle_datagram(TimePoint now, ByteView datagram);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return addresses_.empty() ? kNever : deadline_; }

  // Returns a complete download, once.
  std::optional<std::string> take_download() { return std::exchange(finished_download_, {}); }
  // Returns true once for every few consecutive polls without an answer, and if the first poll
  // has none: the owner's list may be old, and the owner may not live for more polls.
  bool take_silence_report() { return std::exchange(has_silence_report_, false); }

 private:
  struct Download {
    ListVersion version;
    uint32_t size = 0;
    std::string bytes;
  };

  void send_request(TimePoint now);
  void schedule_poll(TimePoint now, Duration delay);

  DatagramSink& sink_;
  Random& random_;
  std::vector<SocketAddress> addresses_;
  std::optional<ListVersion> version_;
  // Modulo the number of addresses.
  uint32_t node_index_ = 0;
  // Of the request that waits for its response.
  std::optional<uint64_t> nonce_;
  // The timeout of that request, or else the time of the next poll.
  TimePoint deadline_;
  Duration poll_delay_ = kMinPollDelay;
  // Consecutive requests without a response.
  uint32_t timeout_count_ = 0;
  bool has_response_ = false;
  bool has_silence_report_ = false;
  std::optional<Download> download_;
  std::optional<std::string> finished_download_;
};

}  // namespace listcast::discovery
