#include "lab/browser/socket_race.h"

namespace listcast::browser {
namespace {

constexpr size_t kMaxCandidateCount = 4;

}  // namespace

SocketRace::SocketRace(TimePoint now, Network& network, const Candidates& candidates)
    : network_(network),
      stagger_(candidates.stagger),
      waiting_urls_(candidates.urls.begin(), candidates.urls.end()) {
  waiting_urls_.resize(std::min(waiting_urls_.size(), kMaxCandidateCount));
  for (size_t index = 0; index < candidates.initial_count; ++index) start_attempt(now);
}

void SocketRace::start_attempt(TimePoint now) {
  if (waiting_urls_.empty()) return;
  attempts_.push_back({waiting_urls_.front(), now, network_.open_websocket(waiting_urls_.front())});
  waiting_urls_.pop_front();
  next_start_time_ = now + stagger_;
}

std::optional<SocketRace::Attempt> SocketRace::poll_result(TimePoint now) {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    const std::optional<WebSocketEvent> event = attempt->socket->take_event();
    if (!event && now - attempt->start_time < kConnectionTimeout) continue;
    if (event && event->kind == WebSocketEvent::Kind::kOpen) {
      for (auto slower = attempts_.begin(); slower != attempt; ++slower)
        skips_.push_back({slower->url});
    } else if (attempts_.size() == 1) {
      attempt->socket.reset();
    } else {
      skips_.push_back({attempt->url, /*has_failed=*/true});
      attempts_.erase(attempt);
      continue;
    }
    Attempt result = std::move(*attempt);
    attempts_.clear();
    return result;
  }
  if (!attempts_.empty() && now >= next_start_time_) start_attempt(now);
  return {};
}

}  // namespace listcast::browser
