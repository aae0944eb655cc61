#include "monitor/fleet.h"

#include <utility>

#include "monitor/event_key.h"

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
constexpr size_t kMaxUndecidedEventCount = 50'000;

size_t get_verdict_share(size_t relay_count) {
  return std::min(kVerdictBudget / relay_count + 1, kMaxRelayVerdictLimit);
}

std::pair<bool, double> get_rank(const json& verdict) {
  const bool is_home_link = verdict.at("hop").contains("member");
  const json& loss = verdict.contains("recent") ? verdict["recent"] : verdict;
  // A client that does not answer has usually just gone.
  return {is_home_link, -loss.value("loss_percent", is_home_link ? 0.0 : 100.0)};
}

// Each browser has its own session on a gateway link. `merged` keeps the counts of the worst one,
// and the calls of all.
void merge_verdict(json& verdict, json& merged) {
  if (merged.is_null()) return merged.swap(verdict);
  if (get_rank(verdict) < get_rank(merged)) merged.swap(verdict);
  json& calls = merged.at("calls");
  for (json& call : verdict.at("calls")) {
    if (std::ranges::count(calls, call) == 0) calls.push_back(std::move(call));
  }
}

}  // namespace

Fleet::Fleet(ClusterAccess access, Duration poll_interval) : access_(std::move(access)) {
  const auto relay_count = static_cast<int64_t>(access_.config.relays.size());
  const Duration detail_interval =
      std::max(poll_interval * 3 / 2, relay_count * kDetailTimePerRelay);
  const size_t verdict_share = get_verdict_share(relay_count + access_.config.gateways.size());
  for (const cluster::RelayNode& relay : access_.config.relays) {
    // Spreads the polls of the fleet evenly over each interval.
    const auto index = static_cast<int64_t>(tasks_.size());
    auto& poller = pollers_[relay.name] = std::make_unique<RelayPoller>(
        relay.name, access_.make_client(relay.admin_address), detail_interval,
        detail_interval * index / relay_count, verdict_share);
    const Duration phase = poll_interval * index / relay_count;
    tasks_.emplace_back(phase, poll_interval, [&poller] { poller->poll_relay(); });
  }
  // Without a phase, so that the browsers are known before the relays' first events are stored.
  for (const cluster::GatewayNode& gateway : access_.config.gateways) {
    auto& poller = pollers_[gateway.name] = std::make_unique<RelayPoller>(
        gateway.name, access_.make_gateway_client(gateway), verdict_share, browsers_);
    tasks_.emplace_back(0s, poll_interval, [&poller] { poller->poll_relay(); });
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
    if (poller->get_report().total_verdict_count > share) {
      exceeding_pollers.push_back(poller.get());
    } else {
      poller->set_verdict_limit(share);
    }
  }
  for (RelayPoller* poller : exceeding_pollers) {
    poller->set_verdict_limit(
        std::min(share + get_verdict_share(exceeding_pollers.size()), kMaxRelayVerdictLimit));
  }
}

RelayPoller* Fleet::find_suspect(const json& event) const {
  const json& kind = event.at("kind");
  if (kind != "failover" && kind != "unreachable") return nullptr;
  const auto entry =
      pollers_.find(event.at("hop").value(kind == "failover" ? "relay" : "from", ""));
  return entry == pollers_.end() ? nullptr : entry->second.get();
}

// A relay that is slow at either end of a link delays its acknowledgements, so video waits for it.
std::optional<Cause> Fleet::explain_congestion(const json& event) const {
  const json& hop = event.at("hop");
  if (event.at("kind") != "congestion" || hop.at("type") != "relay_link") return std::nullopt;
  Cause cause = Cause::kOther;
  for (const char* end : {"from", "to"}) {
    const auto poller = pollers_.find(hop.at(end));
    if (poller == pollers_.end()) continue;
    const Cause end_cause = poller->second->explain_link_event(event);
    if (end_cause == Cause::kRelay) return end_cause;
    if (end_cause == Cause::kUndecided) cause = end_cause;
  }
  return cause;
}

std::optional<Cause> Fleet::explain_browser_event(json& event) const {
  json& hop = event.at("hop");
  const std::optional<std::string> gateway = browsers_.find_gateway(hop, event.at("started_at"));
  if (!gateway) return std::nullopt;
  const Cause cause = pollers_.at(*gateway)->explain_link_event(event);
  if (cause == Cause::kOther) hop = make_gateway_link(hop, *gateway);
  if (cause == Cause::kRelay) hop = {{"type", "gateway"}, {"gateway", *gateway}};
  return cause;
}

// Browsers leave a silent gateway before any relay could confirm its failure.
void Fleet::add_moved_calls(json& event) const {
  if (event.at("kind") != "unreachable" || event.at("hop").at("type") != "gateway" ||
      !event.at("calls").empty()) {
    return;
  }
  for (const std::string& call_id :
       browsers_.list_moved_calls(event["hop"].at("gateway"), event.at("started_at"))) {
    event["calls"].push_back({{"call_id", call_id}});
  }
}

json Fleet::list_verdicts() const {
  json verdicts = json::array();
  std::map<std::string, json> gateway_link_verdicts;
  for (const auto& [name, poller] : pollers_) {
    for (json& verdict : poller->list_verdicts()) {
      if (const std::optional<Cause> cause = explain_browser_event(verdict)) {
        if (cause == Cause::kOther)
          merge_verdict(verdict, gateway_link_verdicts[make_event_key(verdict)]);
        continue;
      }
      if (explain_congestion(verdict).value_or(Cause::kOther) != Cause::kOther) continue;
      // A dead relay is one verdict, not one per neighbor.
      RelayPoller* suspect = find_suspect(verdict);
      if (suspect == nullptr || (suspect->explain_event(verdict) == Cause::kOther &&
                                 !suspect->get_report().is_unreachable)) {
        verdicts.push_back(std::move(verdict));
      }
    }
  }
  for (auto& [key, verdict] : gateway_link_verdicts) verdicts.push_back(std::move(verdict));
  std::multimap<std::pair<bool, double>, json*> ranking;
  for (json& verdict : verdicts) ranking.emplace(get_rank(verdict), &verdict);
  json sorted_verdicts = json::array();
  for (const auto& [rank, verdict] : ranking) sorted_verdicts.push_back(std::move(*verdict));
  return sorted_verdicts;
}

size_t Fleet::count_omitted_verdicts() const {
  size_t count = 0;
  for (const auto& [name, poller] : pollers_) count += poller->get_report().omitted_verdict_count;
  return count;
}

json Fleet::take_events() {
  json events = json::array();
  const auto select_event = [&](json& event) {
    add_moved_calls(event);
    std::optional<Cause> cause = explain_browser_event(event);
    if (!cause) cause = explain_congestion(event);
    // A node that is the cause has its own verdict, but only relays see degraded flows.
    bool is_stored = cause == Cause::kOther || (cause == Cause::kRelay && event.contains("flow"));
    if (!cause) {
      RelayPoller* suspect = find_suspect(event);
      if (suspect == nullptr) return events.push_back(std::move(event));
      // A failover names the relay, and a silent link names the link. Each is stored only if that
      // hop was the one that failed.
      cause = suspect->explain_event(event);
      is_stored = cause == (event["kind"] == "failover" ? Cause::kRelay : Cause::kOther);
    }
    if (is_stored) {
      events.push_back(std::move(event));
    } else if (cause == Cause::kUndecided && undecided_events_.size() < kMaxUndecidedEventCount) {
      undecided_events_[{make_event_key(event), event["started_at"].get<int64_t>()}].swap(event);
    }
  };
  for (auto& [key, event] : std::exchange(undecided_events_, {})) select_event(event);
  for (const auto& [name, poller] : pollers_) {
    for (json& event : poller->take_events()) select_event(event);
  }
  return events;
}

std::vector<CallId> Fleet::take_new_calls() {
  std::vector<CallId> calls;
  for (const auto& [name, poller] : pollers_) poller->take_new_calls(calls);
  return calls;
}

}  // namespace listcast::monitor
