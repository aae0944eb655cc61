// How a core exchanges loads and call offers with its neighbors. The LoadTable decides.
#include <cmath>
#include <numeric>

#include "relay/relay_core.h"

namespace listcast::relay {
namespace {

constexpr Duration kOfferInterval = 100ms;
constexpr Duration kLoadReportInterval = 500ms;
// For calls that can return to their site, on a relay with no other reason to offer any.
constexpr Duration kCallCheckInterval = 1s;

}  // namespace

void RelayCore::offer_calls(TimePoint now) {
  if (now < offer_time_) return;
  const Duration elapsed = now + kOfferInterval - std::exchange(offer_time_, now + kOfferInterval);
  const InvalidDatagramCounts counts = count_invalid_datagrams();
  const uint64_t invalid_count = std::reduce(counts.begin(), counts.end());
  const double invalid_rate =
      static_cast<double>(invalid_count - std::exchange(offer_invalid_count_, invalid_count)) /
      to_seconds(elapsed);
  const double demand_ratio = work_.compute_demand_ratio(std::exchange(offer_work_, work_));
  demand_ = utilization_ * demand_ratio;
  if (!scheduler_.is_shedding()) demand_before_shedding_ += (demand_ - demand_before_shedding_) / 4;
  const double load = load_table_->get_load(now);
  // Clients would wait for a busy relay to move its calls, and avoid it for a minute.
  if (!load_table_->is_recovering(now)) attachments_.set_load_percent(std::lround(100 * load));
  // A busy relay needs seconds to work off a backlog, so it cannot wait for a burst to end.
  const bool is_behind =
      scheduler_.is_congested() || input_delay_ + scheduler_.get_delay(now) >=
                                       RunScheduler::kDeadline / (attachments_.is_busy() ? 2 : 1);
  if (!is_behind && !load_table_->has_excess_load(now) && now < call_check_time_) return;
  call_check_time_ = now + kCallCheckInterval;

  const LoadTable::CoreReport report{this, is_behind ? std::optional(demand_ratio) : std::nullopt,
                                     invalid_rate, input_delay_};
  std::vector<LoadTable::CallWork> calls = attachments_.list_calls(now);
  for (LoadTable::CallWork& call : calls) {
    if (call.home_relay != kNoRelay) call.home_site = topology_->find_site(call.home_relay);
  }
  for (const auto& [target, call, call_load, is_urgent] :
       load_table_->select_offers(now, report, std::move(calls), list_candidates())) {
    send_placement(now, target,
                   {.kind = wire::PlacementKind::kOffer,
                    .call = call,
                    .call_load = call_load,
                    .is_urgent = is_urgent});
  }
}

// A link may be suspect because of this relay's own overload, which is no reason to leave the site.
std::vector<LoadTable::Candidate> RelayCore::list_candidates() const {
  std::vector<LoadTable::Candidate> candidates;
  for (const LinkState& link : neighbors_.get_routes().get_links()) {
    const std::optional<topology::SiteIndex> site = topology_->find_site(link.neighbor);
    const bool is_in_site = site == topology_->find_site(self_);
    if (site && link.is_responsive && !link.is_obsolete && (is_in_site || !link.is_degraded())) {
      candidates.push_back({link.neighbor, is_in_site, link.rtt, *site});
    }
  }
  return candidates;
}

void RelayCore::send_placement(TimePoint now, RelayId neighbor, wire::Placement placement) {
  placement.relay_load = load_table_->get_advertised_load(now);
  neighbors_.send_record(now, neighbor, wire::kPlacementRecord,
                         Payload(wire::encode_placement(placement)),
                         {.reliability = link::Reliability::kRetransmit});
}

bool RelayCore::handle_peer_record(TimePoint now, RelayId neighbor, uint8_t type, ByteView record) {
  using enum wire::PlacementKind;
  const auto placement = wire::parse_placement(record);
  if (type != wire::kPlacementRecord || !placement) return false;
  load_table_->set_neighbor_load(neighbor, placement->relay_load);
  if (placement->kind == kOffer) {
    const bool is_accepted =
        !neighbors_.is_isolated(now) &&
        load_table_->accept_offer(now, placement->call, placement->call_load, placement->is_urgent);
    send_placement(now, neighbor,
                   {.kind = is_accepted ? kAcceptance : kRefusal, .call = placement->call});
  } else if (placement->kind != kLoadReport) {
    load_table_->handle_answer(now, neighbor, placement->call, placement->kind == kAcceptance);
  }
  return true;
}

void RelayCore::prepare_peer_feedback(TimePoint now, RelayId neighbor, link::Session& session) {
  TimePoint& report_time = load_report_times_[neighbor];
  if (now < report_time) return;
  report_time = now + kLoadReportInterval;
  session.send_record(
      now, wire::kPlacementRecord,
      wire::encode_placement({.relay_load = load_table_->get_advertised_load(now)}));
}

RelayId RelayCore::find_move_target(TimePoint now, CallId call) {
  return load_table_->find_move_target(now, call);
}

}  // namespace listcast::relay
