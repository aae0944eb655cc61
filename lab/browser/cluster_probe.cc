#include "lab/browser/cluster_probe.h"

namespace listcast::browser {
namespace {

constexpr Duration kProbeTimeout = 4s;
constexpr Duration kMaxFailbackDelay = 600s;
constexpr Duration kMaxPauseWait = 10s;

}  // namespace

ClusterProbe::ClusterProbe(TimePoint now, Network& network, std::string url,
                           const std::string& record, bool reads_roster)
    : url_(std::move(url)),
      request_(nlohmann::json{{"type", "probe"}, {"record", record}, {"reads_roster", reads_roster}}
                   .dump()),
      socket_(network.open_websocket(url_)),
      start_time_(now) {}

void ClusterProbe::poll_socket(TimePoint now) {
  if (now - start_time_ >= kProbeTimeout) socket_.reset();
  while (const auto event = socket_ ? socket_->take_event() : std::nullopt) {
    if (event->kind == WebSocketEvent::Kind::kOpen) {
      socket_->send_text(request_);
      continue;
    }
    socket_.reset();
    if (event->kind == WebSocketEvent::Kind::kClose) return;
    nlohmann::json message = nlohmann::json::parse(event->text);
    if (message.at("type") == "probe_result") result_ = std::move(message);
  }
}

void Failback::handle_departure(TimePoint now, std::vector<std::string> urls,
                                const std::string& site) {
  move_deadline_.reset();
  if (!home_urls_.empty()) return;
  home_urls_ = std::move(urls);
  home_site_ = site;
  schedule_probe(now);
}

std::string Failback::take_target_url(TimePoint now, const GatewayEntry& active,
                                      const std::string& record) {
  if (!home_urls_.empty() && home_urls_.front() == active.url) home_urls_.clear();
  if (home_urls_.empty()) {
    probe_.reset();
    return {};
  }
  poll_probe(now, active.site == home_site_, record);
  if (move_deadline_ && (!is_anybody_speaking || now >= *move_deadline_)) {
    move_deadline_.reset();
    return target_url_;
  }
  if (now < probe_time_) return {};
  delay_ = std::min(2 * delay_, kMaxFailbackDelay);
  schedule_probe(now);
  probe_.emplace(now, page_.network, home_urls_.front(), record);
  return {};
}

void Failback::poll_probe(TimePoint now, bool is_in_home_site, const std::string& record) {
  if (!probe_) return;
  probe_->poll_socket(now);
  if (probe_->is_pending()) return;
  const nlohmann::json result = probe_->get_result();
  const std::string url = probe_->get_url();
  probe_.reset();
  if (result.value("reaches_cluster", false) && result.value("has_room", false)) {
    target_url_ = url;
    move_deadline_ = now + kMaxPauseWait;
  } else if (!is_in_home_site && url != home_urls_.back()) {
    probe_.emplace(now, page_.network, home_urls_.back(), record);
  }
}

void Failback::schedule_probe(TimePoint now) {
  probe_time_ = now + page_.random.draw_duration(delay_ / 2, delay_ * 3 / 2);
}

}  // namespace listcast::browser
