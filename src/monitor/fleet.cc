#include "monitor/fleet.h"

#include "io/clock.h"
#include "telemetry/api_format.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Status and events are large, so a big fleet reads them less often: 100 relays per second.
constexpr Duration kDetailTimePerRelay = 10ms;

// The home-link verdicts that one poll of the fleet reads. All relays share one such budget
// equally, and those that exceed their share divide a second one, because loss concentrates in a
// few sites.
constexpr size_t kVerdictBudget = 10'000;
constexpr size_t kMaxRelayVerdictLimit = 2500;

size_t get_verdict_share(size_t relay_count) {
  return std::min(kVerdictBudget / relay_count + 1, kMaxRelayVerdictLimit);
}

std::pair<bool, double> get_rank(const json& verdict) {
  return {verdict.at("hop").contains("member"), -verdict.value("loss_percent", 100.0)};
}

}  // namespace

Fleet::Fleet(ClusterAccess access, Duration poll_interval) : access_(std::move(access)) {
  const auto relay_count = static_cast<int64_t>(access_.config.relays.size());
  const Duration detail_interval =
      std::max(poll_interval * 3 / 2, relay_count * kDetailTimePerRelay);
  for (const cluster::RelayNode& relay : access_.config.relays) {
    // Spreads the polls of the fleet evenly over each interval.
    const auto index = static_cast<int64_t>(tasks_.size());
    RelayPoller& poller =
        pollers_
            .try_emplace(relay.name, access_.make_client(relay.admin_address), detail_interval,
                         detail_interval * index / relay_count, get_verdict_share(relay_count))
            .first->second;
    const Duration phase = poll_interval * index / relay_count;
    tasks_.emplace_back(phase, poll_interval, [&poller] { poller.poll_relay(); });
  }
  tasks_.emplace_back(poll_interval, poll_interval, [this] { update_verdict_limits(); });
}

Fleet::~Fleet() {
  for (PeriodicTask& task : tasks_) task.request_stop();
}

void Fleet::update_verdict_limits() {
  const size_t share = get_verdict_share(pollers_.size());
  std::vector<RelayPoller*> exceeding_pollers;
  for (auto& [name, poller] : pollers_) {
    if (poller.get_report().total_verdict_count > share) {
      exceeding_pollers.push_back(&poller);
    } else {
      poller.set_verdict_limit(share);
    }
  }
  for (RelayPoller* poller : exceeding_pollers) {
    poller->set_verdict_limit(
        std::min(share + get_verdict_share(exceeding_pollers.size()), kMaxRelayVerdictLimit));
  }
}

bool Fleet::is_redundant(const json& event) const {
  if (event.at("kind") != "unreachable") return false;
  const auto neighbor = pollers_.find(event.at("hop").value("from", ""));
  if (neighbor == pollers_.end()) return false;
  // The link is at fault only if the neighbor answered this monitor during the link's outage.
  const RelayReport report = neighbor->second.get_report();
  return report.unreachable_since || report.last_answer_at < event.at("started_at") ||
         report.first_answer_at + 1 > event.at("last_seen_at");
}

void Fleet::append_events(const std::string& relay_name, json relay_events, json& events) const {
  for (json& event : relay_events) {
    if (!is_redundant(event)) events.push_back(std::move(event));
  }
  const RelayReport report = get_poller(relay_name).get_report();
  if (!report.unreachable_since) return;
  events.push_back({{"kind", "unreachable"},
                    {"hop", {{"type", "relay"}, {"relay", relay_name}}},
                    {"active", true},
                    {"started_at", *report.unreachable_since},
                    {"last_seen_at", telemetry::to_unix_seconds(io::read_wall_clock())},
                    {"error", report.error},
                    {"calls", json::array()}});
}

json Fleet::list_verdicts() const {
  json verdicts = json::array();
  for (const auto& [name, poller] : pollers_) append_events(name, poller.list_verdicts(), verdicts);
  std::multimap<std::pair<bool, double>, json*> ranking;
  for (json& verdict : verdicts) ranking.emplace(get_rank(verdict), &verdict);
  json sorted_verdicts = json::array();
  for (const auto& [rank, verdict] : ranking) sorted_verdicts.push_back(std::move(*verdict));
  return sorted_verdicts;
}

size_t Fleet::count_omitted_verdicts() const {
  size_t count = 0;
  for (const auto& [name, poller] : pollers_) count += poller.get_report().omitted_verdict_count;
  return count;
}

json Fleet::take_events() {
  json events = json::array();
  for (auto& [name, poller] : pollers_) append_events(name, poller.take_events(), events);
  return events;
}

}  // namespace listcast::monitor
