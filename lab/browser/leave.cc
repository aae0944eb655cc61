#include "lab/browser/leave.h"

namespace listcast::browser {
namespace {

// A gateway that is saving a leave sends heartbeats.
constexpr Duration kSilenceTimeout = 3s;
// Such a gateway continues alone, so the time until the next one is asked doubles.
constexpr Duration kMinAttemptDuration = 3s;
constexpr Duration kMaxAttemptDuration = 60s;
// In between, the interval is a tenth of the leave's age.
constexpr Duration kMinRetryInterval = 500ms;
constexpr Duration kMaxRetryInterval = 10s;

}  // namespace

Leave::Leave(TimePoint now, Network& network, const std::vector<std::string>& urls,
             std::function<nlohmann::json()> create_request)
    : network_(network),
      urls_(urls.begin(), urls.end()),
      create_request_(std::move(create_request)),
      start_time_(now),
      attempt_duration_(kMinAttemptDuration) {}

void Leave::add_attempt(TimePoint now, std::unique_ptr<WebSocket> socket,
                        const nlohmann::json& request) {
  socket->send_text(request.dump());
  attempts_.push_back({std::move(socket), "", now, now});
}

std::optional<bool> Leave::poll_result(TimePoint now) {
  for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
    const Result result = poll_attempt(now, *attempt);
    if (result == Result::kSaved) return true;
    if (result == Result::kRunning) {
      ++attempt;
      continue;
    }
    if (!attempt->url.empty()) {
      if (result != Result::kRefused) urls_.push_back(attempt->url);
      retry_time_ =
          now + std::clamp((now - start_time_) / 10, kMinRetryInterval, kMaxRetryInterval);
    }
    attempt = attempts_.erase(attempt);
  }
  if (!attempts_.empty() || now < retry_time_) return {};
  if (urls_.empty()) return false;
  attempts_.push_back({network_.open_websocket(urls_.front()), urls_.front(), now, now});
  urls_.pop_front();
  return {};
}

Leave::Result Leave::poll_attempt(TimePoint now, Attempt& attempt) {
  while (const std::optional<WebSocketEvent> event = attempt.socket->take_event()) {
    if (event->kind == WebSocketEvent::Kind::kClose) return Result::kFailed;
    if (event->kind == WebSocketEvent::Kind::kOpen) {
      attempt.socket->send_text(create_request_().dump());
      continue;
    }
    attempt.message_time = now;
    const nlohmann::json message = nlohmann::json::parse(event->text);
    const std::string outcome = message.at(message.at("type") == "error" ? "code" : "type");
    if (outcome == "left" || outcome == "removed" || outcome == "replaced") return Result::kSaved;
    if (outcome == "invalid_record") return Result::kRefused;
  }
  if (now - attempt.message_time >= kSilenceTimeout) return Result::kFailed;
  if (now - attempt.start_time < attempt_duration_) return Result::kRunning;
  attempt_duration_ = std::min(2 * attempt_duration_, kMaxAttemptDuration);
  return Result::kFailed;
}

}  // namespace listcast::browser
