#include "monitor/fleet.h"

#include <future>
#include <utility>

#include "cluster/find_node.h"
#include "io/clock.h"
#include "monitor/wall_clock.h"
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
constexpr size_t kMaxUndecidedEventCount = 50'000;

// Outlasts the reports that its neighbors make until they have reloaded too.
constexpr Duration kRemovedNodeRetention = 10min;
// A failure is not refuted after its relay has answered for this long.
constexpr double kRefutationSeconds = 3 * kReconnectSeconds;
// A gateway hears a relay within this time after the relay's start.
constexpr double kPingAnswerSeconds = 2;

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

// Returns the relay that a failover or a silent link may be due to. Empty for other events.
std::string get_suspect_name(const json& event) {
  const json& kind = event.at("kind");
  if (kind != "failover" && kind != "unreachable") return {};
  return event.at("hop").value(kind == "failover" ? "relay" : "from", "");
}

bool is_link_failure(RelayPoller& sender, json& verdict) {
  const RelayReport report = sender.get_report();
  return (!report.is_unreachable || report.is_heard) &&
         sender.explain_event(verdict) == Cause::kOther;
}

}  // namespace

Fleet::Fleet(ClusterAccess access, Duration poll_interval, const Fleet* previous)
    : access_(std::move(access)),
      shared_(previous != nullptr ? previous->shared_ : std::make_shared<SharedObservations>()),
      undecided_events_(previous != nullptr ? previous->undecided_events_
                                            : std::make_shared<EventMap>()),
      explained_silences_(previous != nullptr ? previous->explained_silences_
                                              : std::make_shared<EventMap>()) {
  start_polls(poll_interval, previous);
  if (previous != nullptr) remove_nodes(*previous);
}

Fleet::~Fleet() {
  for (const auto& [name, node] : nodes_) {
    if (node.use_count() == 1 && node->task) node->task->request_stop();
  }
}

void Fleet::start_polls(Duration poll_interval, const Fleet* previous) {
  const auto relay_count = static_cast<int64_t>(access_.config.relays.size());
  const Duration detail_interval =
      std::max(poll_interval * 3 / 2, relay_count * kDetailTimePerRelay);
  const size_t verdict_share = get_verdict_share(relay_count + access_.config.gateways.size());
  std::map<std::string, PollSettings> settings;
  const auto add_node = [&](const std::string& name, bool is_gateway, int64_t index) {
    if (previous != nullptr && previous->nodes_.contains(name) &&
        is_gateway == (cluster::find_node(previous->access_.config.gateways, name) != nullptr)) {
      nodes_[name] = previous->nodes_.at(name);
      return;
    }
    // Spreads the polls of the fleet evenly over each interval.
    const double phase = index == 0 ? 0 : double(index) / double(relay_count);
    const auto& node = nodes_[name] = std::shared_ptr<Node>(
        new Node{{name, is_gateway, settings.at(name),
                  std::chrono::duration_cast<Duration>(detail_interval * phase), shared_}});
    node->task.emplace(std::chrono::duration_cast<Duration>(poll_interval * phase), poll_interval,
                       [&poller = node->poller] { poller.poll_relay(); });
  };
  for (int64_t index = 0; const cluster::RelayNode& relay : access_.config.relays) {
    settings[relay.name] = {access_.make_client(relay.admin_address), detail_interval,
                            verdict_share, relay.client_address.advertised};
    add_node(relay.name, /*is_gateway=*/false, index++);
  }
  // Without a phase, so that the browsers are known before the relays' first events are stored.
  for (const cluster::GatewayNode& gateway : access_.config.gateways) {
    settings[gateway.name] = {access_.make_gateway_client(gateway), 0s, verdict_share};
    add_node(gateway.name, /*is_gateway=*/true, 0);
  }
  limit_task_.emplace(poll_interval, poll_interval, [this] { update_verdict_limits(); });
  // Every thread has started, so nothing throws from here on.
  for (const auto& [name, node] : nodes_) node->poller.apply_settings(settings.at(name));
  for (const cluster::RelayNode& relay : access_.config.relays) {
    shared_->links.add_reporter(relay.name);
  }
}

void Fleet::remove_nodes(const Fleet& previous) {
  const TimePoint now = io::read_clock();
  for (const auto& [name, node] : previous.nodes_) {
    if (nodes_.contains(name)) continue;
    node->task->request_stop();
    removed_nodes_[name] = {node, now};
  }
  std::vector<std::future<void>> removals;
  removals.reserve(removed_nodes_.size());
  for (const auto& [name, removed] : removed_nodes_) {
    // Without a free thread, it runs in this one.
    removals.push_back(
        std::async(std::launch::async | std::launch::deferred,
                   [node = removed.node, witnesses = list_witnesses(previous, name)] {
                     node->task.reset();
                     node->poller.record_removal(witnesses);
                   }));
  }
  for (std::future<void>& removal : removals) removal.get();
  for (const auto& [name, removed] : previous.removed_nodes_) {
    if (!nodes_.contains(name) && now - removed.removal_time < kRemovedNodeRetention) {
      removed_nodes_[name] = removed;
    }
  }
}

std::vector<admin::AdminClient> Fleet::list_witnesses(const Fleet& previous,
                                                      const std::string& removed_name) const {
  const auto* removed = cluster::find_node(previous.access_.config.relays, removed_name);
  if (removed == nullptr) return {};
  // By whether the witness is in the removed relay's site.
  std::map<bool, admin::AdminClient, std::greater<>> clients;
  for (const cluster::RelayNode& relay : access_.config.relays) {
    if (!get_poller(relay.name).get_report().is_unreachable)
      clients.try_emplace(relay.site == removed->site, access_.make_client(relay.admin_address));
  }
  std::vector<admin::AdminClient> witnesses;
  witnesses.reserve(clients.size());
  for (const auto& [is_in_site, client] : clients) witnesses.push_back(client);
  return witnesses;
}

RelayPoller* Fleet::find_poller(const std::string& name) const {
  if (const auto node = nodes_.find(name); node != nodes_.end()) return &node->second->poller;
  const auto removed = removed_nodes_.find(name);
  return removed == removed_nodes_.end() ? nullptr : &removed->second.node->poller;
}

void Fleet::update_verdict_limits() {
  const size_t share = get_verdict_share(nodes_.size());
  std::vector<RelayPoller*> exceeding_pollers;
  for (auto& [name, node] : nodes_) {
    if (node->poller.get_report().total_verdict_count > share) {
      exceeding_pollers.push_back(&node->poller);
    } else {
      node->poller.set_verdict_limit(share);
    }
  }
  for (RelayPoller* poller : exceeding_pollers) {
    poller->set_verdict_limit(
        std::min(share + get_verdict_share(exceeding_pollers.size()), kMaxRelayVerdictLimit));
  }
}

// A relay that is slow at either end of a link delays its acknowledgements, so video waits for it.
std::optional<Cause> Fleet::explain_congestion(const json& event) const {
  const json& hop = event.at("hop");
  if (event.at("kind") != "congestion" || hop.at("type") != "relay_link") return std::nullopt;
  Cause cause = Cause::kOther;
  for (const char* end : {"from", "to"}) {
    RelayPoller* poller = find_poller(hop.at(end));
    if (poller == nullptr) continue;
    const Cause end_cause = poller->explain_link_event(event);
    if (end_cause == Cause::kRelay) return end_cause;
    if (end_cause == Cause::kUndecided) cause = end_cause;
  }
  return cause;
}

// A gateway's links are at fault only if a relay could have answered its pings.
Cause Fleet::explain_gateway_isolation(const json& event) const {
  const double time = event.at("last_seen_at").get<double>() - kPingAnswerSeconds;
  const bool has_relay = std::ranges::any_of(access_.config.relays, [&](const auto& relay) {
    return get_poller(relay.name).was_running(time);
  });
  return has_relay ? Cause::kOther : Cause::kRelay;
}

std::optional<Cause> Fleet::explain_browser_event(json& event) const {
  json& hop = event.at("hop");
  if (hop.at("type") == "all_relay_links" && hop.contains("gateway"))
    return explain_gateway_isolation(event);
  const bool is_gateway_link = hop.at("type") == "gateway_link";
  const std::optional<std::string> gateway =
      is_gateway_link ? hop.at("gateway").get<std::string>()
                      : shared_->browsers.find_gateway(hop, event.at("started_at"));
  if (!gateway) return std::nullopt;
  RelayPoller* poller = find_poller(*gateway);
  // A gateway that has never answered would leave the cause undecided.
  const Cause cause = poller != nullptr && poller->get_report().last_answer_at > 0
                          ? poller->explain_link_event(event)
                          : Cause::kOther;
  if (cause == Cause::kOther) {
    if (!is_gateway_link) hop = telemetry::make_gateway_link(hop, *gateway);
    hop.erase("address");
  }
  if (cause == Cause::kRelay) hop = {{"type", "gateway"}, {"gateway", *gateway}};
  return cause;
}

json Fleet::list_verdicts() const {
  json verdicts = json::array();
  std::map<std::string, json> gateway_link_verdicts;
  for (const auto& [name, node] : nodes_) {
    for (json& verdict : node->poller.list_verdicts()) {
      if (const std::optional<Cause> cause = explain_browser_event(verdict)) {
        if (cause == Cause::kOther)
          merge_verdict(verdict, gateway_link_verdicts[make_event_key(verdict)]);
        continue;
      }
      if (explain_congestion(verdict).value_or(Cause::kOther) != Cause::kOther) continue;
      // A dead relay is one verdict, not one per neighbor.
      RelayPoller* suspect = find_poller(get_suspect_name(verdict));
      if (suspect == nullptr || is_link_failure(*suspect, verdict)) {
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

std::set<std::pair<std::string, std::string>> Fleet::list_dead_links() const {
  std::set<std::pair<std::string, std::string>> links;
  for (const auto& [name, node] : nodes_) {
    for (json& verdict : node->poller.list_link_silences()) {
      const std::string sender_name = get_suspect_name(verdict);
      RelayPoller* sender = find_poller(sender_name);
      if (sender != nullptr && is_link_failure(*sender, verdict)) links.emplace(sender_name, name);
    }
  }
  return links;
}

std::vector<std::string> Fleet::list_unread_nodes(double until) const {
  const bool is_isolated = std::ranges::all_of(access_.config.relays, [&](const auto& relay) {
    return get_poller(relay.name).get_report().is_unreachable;
  });
  const std::map<std::string, double> heard_times = shared_->links.list_heard_nodes();
  std::vector<std::string> names;
  for (const auto& [name, node] : nodes_) {
    const RelayReport report = node->poller.get_report();
    if (!(report.is_unreachable || report.rejects_polls) || report.events_read_at > until) continue;
    // By then the relays have noticed a node's failure, and browsers have left a failed gateway.
    const double decided_at = report.unreachable_since + kReconnectSeconds;
    const bool lacks_witness =
        is_isolated || (cluster::find_node(access_.config.gateways, name) != nullptr &&
                        read_unix_seconds() > decided_at && !node->poller.have_browsers_left());
    // A relay may have started, or started again, since the polls began to fail.
    const auto heard_time = heard_times.find(name);
    const bool is_running = heard_time != heard_times.end() && heard_time->second > decided_at;
    if (is_running || ((lacks_witness || report.is_heard) && !report.has_failed)) {
      names.push_back(name);
    }
  }
  for (const auto& [name, time] : heard_times) {
    if (find_poller(name) == nullptr) names.push_back(name);
  }
  return names;
}

bool Fleet::has_path_fault() const {
  const size_t unread_count =
      std::ranges::count_if(list_unread_nodes(read_unix_seconds()), [&](const std::string& name) {
        return cluster::find_node(access_.config.relays, name) != nullptr;
      });
  return 2 * unread_count >= access_.config.relays.size();
}

bool Fleet::may_be_cut_off() const {
  const size_t unreachable_count = std::ranges::count_if(
      access_.config.relays,
      [&](const auto& relay) { return get_poller(relay.name).get_report().is_unreachable; });
  return 2 * unreachable_count >= access_.config.relays.size();
}

std::map<std::string, Period> Fleet::list_answer_periods() const {
  std::map<std::string, Period> periods;
  for (const auto& [name, node] : nodes_) {
    const RelayReport report = node->poller.get_report();
    if (report.last_answer_at > 0 && !report.is_unreachable && !report.rejects_polls) {
      periods[name] = {report.answering_since, report.last_answer_at};
    }
  }
  return periods;
}

size_t Fleet::count_omitted_verdicts() const {
  size_t count = 0;
  for (const auto& [name, node] : nodes_) count += node->poller.get_report().omitted_verdict_count;
  return count;
}

json Fleet::take_events() {
  json events = json::array();
  const auto select_event = [&](json& event) {
    std::optional<Cause> cause = explain_browser_event(event);
    if (!cause) cause = explain_congestion(event);
    // A node that is the cause has its own verdict, but only relays pass on degraded flows.
    bool is_stored = cause == Cause::kOther || (cause == Cause::kRelay && event.contains("flow"));
    if (!cause) {
      const std::string suspect_name = get_suspect_name(event);
      if (suspect_name.empty()) return events.push_back(std::move(event));
      RelayPoller* suspect = find_poller(suspect_name);
      // Nothing shows whether the relay or the link failed.
      if (suspect == nullptr) return;
      // A failover names the relay, and a silent link names the link. Each is stored only if that
      // hop was the one that failed.
      cause = suspect->explain_event(event);
      is_stored = cause == (event["kind"] == "failover" ? Cause::kRelay : Cause::kOther);
    }
    if (is_stored) return events.push_back(std::move(event));
    if (cause == Cause::kOther || (cause == Cause::kRelay && !is_link_silence(event))) return;
    EventMap& retained_events = cause == Cause::kRelay ? *explained_silences_ : *undecided_events_;
    if (retained_events.size() >= kMaxUndecidedEventCount) return;
    // Only the address separates the sessions of one gateway link.
    const std::string key = make_event_key(event) + event["hop"].value("address", "");
    retained_events[{key, event["started_at"].get<int64_t>()}].swap(event);
  };
  for (auto& [key, event] : std::exchange(*undecided_events_, {})) select_event(event);
  for (const auto& [name, node] : nodes_) {
    for (json& event : node->poller.take_events()) select_event(event);
  }
  for (const auto& [name, removed] : removed_nodes_) {
    for (json& event : removed.node->poller.take_events()) select_event(event);
  }
  std::erase_if(*undecided_events_, [&](const auto& entry) {
    const auto removed = removed_nodes_.find(get_suspect_name(entry.second));
    return removed != removed_nodes_.end() &&
           io::read_clock() - removed->second.removal_time > kRemovedNodeRetention;
  });
  review_explained_silences(events);
  return events;
}

void Fleet::review_explained_silences(const json& events) {
  std::set<std::string> refuted_relays;
  for (const json& event : events) {
    if (event.contains(kRefutedField)) refuted_relays.insert(event.at(kReporterField));
  }
  for (auto next = explained_silences_->begin(); next != explained_silences_->end();) {
    const auto entry = next++;
    const std::string name = get_suspect_name(entry->second);
    if (refuted_relays.contains(name)) {
      undecided_events_->insert(explained_silences_->extract(entry));
      continue;
    }
    const RelayPoller* poller = find_poller(name);
    const RelayReport report = poller != nullptr ? poller->get_report() : RelayReport();
    if (poller == nullptr || report.last_answer_at - report.answering_since > kRefutationSeconds) {
      explained_silences_->erase(entry);
    }
  }
}

ReadPositions Fleet::list_read_positions() const {
  ReadPositions positions;
  for (const auto& [name, node] : nodes_) {
    positions[name] = node->poller.get_report().events_read_at - kReportDelaySeconds;
  }
  for (const auto& [key, event] : *undecided_events_) {
    const auto position = positions.find(event.at(kReporterField));
    if (position == positions.end()) continue;
    position->second =
        std::min(position->second, event["last_seen_at"].get<double>() - kReportDelaySeconds);
  }
  return positions;
}

std::vector<CallId> Fleet::take_new_calls() {
  std::vector<CallId> calls;
  for (const auto& [name, node] : nodes_) node->poller.take_new_calls(calls);
  return calls;
}

}  // namespace listcast::monitor
