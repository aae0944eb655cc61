#include "discovery/list_poller.h"

#include <algorithm>

namespace listcast::discovery {
namespace {

constexpr Duration kResponseTimeout = 1s;
// A gateway without a list admits nobody, so it also asks the next node after this time.
constexpr Duration kFirstResponseTimeout = 400ms;
// This many consecutive timeouts end a download, and cause a silence report.
constexpr uint32_t kMaxTimeoutCount = 3;
// A poll tries this many nodes, so an outage of all does not raise the rate of requests for long.
constexpr size_t kMaxPollAttemptCount = 5;

}  // namespace

ListPoller::ListPoller(DatagramSink& sink, Random& random) : sink_(sink), random_(random) {}

void ListPoller::set_list(const cluster::ClusterConfig& config,
                          std::optional<ListVersion> version) {
  addresses_.clear();
  for (const cluster::DirectoryNode& node : config.directories)
    addresses_.push_back(node.client_address.advertised);
  // The polls of a dead node then spread over all others.
  std::ranges::shuffle(addresses_, random_);
  version_ = version;
}

bool ListPoller::handle_datagram(TimePoint now, ByteView datagram) {
  const std::optional<ListResponse> response = parse_response(datagram);
  if (!response) return false;
  if (response->nonce != nonce_) return true;
  timeout_count_ = 0;
  has_response_ = true;
  if (!download_) {
    poll_delay_ = response->poll_delay;
    download_ = {response->version, response->list_size};
  } else if (response->version == download_->version && !response->part.empty()) {
    download_->bytes += as_text(response->part);
  } else {
    // The node has reloaded its files meanwhile.
    download_.reset();
  }
  if (download_ && (!version_ || download_->version.supersedes(*version_))) {
    if (download_->bytes.size() < download_->size) {
      send_request(now);
      return true;
    }
    finished_download_ = std::move(download_->bytes);
  }
  schedule_poll(now, poll_delay_);
  return true;
}

void ListPoller::handle_timeout(TimePoint now) {
  if (now < get_next_deadline()) return;
  if (nonce_) {
    const bool is_silent = ++timeout_count_ % kMaxTimeoutCount == 0;
    has_silence_report_ |= is_silent || (!has_response_ && timeout_count_ == 1);
    if (download_ && !is_silent) return send_request(now);
    if (version_ && timeout_count_ >= kMaxPollAttemptCount) return schedule_poll(now, poll_delay_);
    download_.reset();
  }
  ++node_index_;
  send_request(now);
}

void ListPoller::send_request(TimePoint now) {
  ListRequest request{.nonce = random_()};
  if (download_) {
    request.offset = download_->bytes.size();
    request.part_size =
        std::min(kMaxListDatagramSize - kListHeaderSize, download_->size - download_->bytes.size());
  }
  nonce_ = request.nonce;
  deadline_ = now + (version_ || download_ ? kResponseTimeout : kFirstResponseTimeout);
  sink_.send_datagram(addresses_[node_index_ % addresses_.size()], encode_request(request));
}

void ListPoller::schedule_poll(TimePoint now, Duration delay) {
  nonce_.reset();
  download_.reset();
  deadline_ = now + random_.draw_duration(delay * 9 / 10, delay * 11 / 10);
}

}  // namespace listcast::discovery
