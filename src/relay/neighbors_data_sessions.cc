// How the cores of a relay share its links: data sessions, and messages from and to core 0.
#include <algorithm>

#include "relay/neighbors.h"

namespace listcast::relay {
namespace {

// Much shorter than telemetry's sampling interval.
constexpr Duration kReportInterval = 100ms;
// A data session without media closes before it would need a keepalive.
constexpr Duration kIdleTimeout = 5s;
// It takes no new media from this time on, because the other end may already be closing it.
constexpr Duration kRetirementTimeout = kIdleTimeout - 1s;
// A session stays active for a second after a media record.
constexpr Duration kActivityRecordInterval = 400ms;

// Calls `combine` with each pair of cumulative counters.
void combine_counters(link::SessionStatistics& left, const link::SessionStatistics& right,
                      const auto& combine) {
  using Counters = link::DirectionCounters;
  using Statistics = link::SessionStatistics;
  for (const auto counter : {&Statistics::sent_datagram_count, &Statistics::sent_bytes,
                             &Statistics::dropped_record_count, &Statistics::repair_bytes,
                             &Statistics::peer_stall_report_count}) {
    combine(left.*counter, right.*counter);
  }
  for (const auto counter :
       {&Counters::expected_count, &Counters::received_count, &Counters::received_bytes,
        &Counters::lost_count, &Counters::expected_record_count, &Counters::lost_record_count}) {
    combine(left.inbound.*counter, right.inbound.*counter);
    combine(left.outbound.*counter, right.outbound.*counter);
  }
  for (const auto counter :
       {&link::SendDropCounts::datagram_count, &link::SendDropCounts::unidentified_batch_count}) {
    combine(left.own_send_drops.*counter, right.own_send_drops.*counter);
    combine(left.peer_send_drops.*counter, right.peer_send_drops.*counter);
  }
}

void add_counters(link::SessionStatistics& total, const link::SessionStatistics& increase) {
  combine_counters(total, increase, [](uint64_t& left, uint64_t right) { left += right; });
}

}  // namespace

bool Neighbors::send_on_control_session(TimePoint now, RelayId neighbor, uint8_t type,
                                        const Payload& record, const link::SendOptions& options) {
  if (has_control_sessions()) {
    link::Session* session = monitor_.find_session(neighbor);
    return session != nullptr && session->send_record(now, type, {}, record, options);
  }
  if (options.is_media) open_data_session(now, neighbor);
  if (group_.post_message(0,
                          OutboundRecord{neighbor, type, Payload(record.get_bytes()), options})) {
    return true;
  }
  telemetry_.count_dropped(telemetry::DropReason::kQueueOverflow);
  return false;
}

// The session has a slot of this core, so that the neighbor's datagrams arrive here. A random one
// spreads the sessions over the neighbor's cores.
void Neighbors::open_data_session(TimePoint now, RelayId neighbor) {
  if (std::ranges::count(data_sessions_, neighbor, &DataSession::neighbor) > 0 ||
      !peers_[to_integer(neighbor)].is_healthy ||
      config_.topology->find_relay(neighbor) == nullptr) {
    return;
  }
  const size_t first_slot = random_.draw_below(kSlotCount);
  for (size_t offset = 0; offset < kSlotCount; ++offset) {
    const uint8_t slot = (first_slot + offset) % kSlotCount;
    if (group_.get_owner(slot) != core_index_) continue;
    data_sessions_.push_back({neighbor, &connect_session(now, neighbor, slot), now});
    return;
  }
}

void Neighbors::establish_data_session(TimePoint now, RelayId neighbor, link::Session& session) {
  session.set_tag(to_integer(neighbor));
  session.set_idle_interval(now, 2 * kIdleTimeout);
  std::erase_if(data_sessions_, [&](const DataSession& data) { return data.session == &session; });
  data_sessions_.push_back({neighbor, &session, now, /*was_established=*/true});
  update_link_health(now, neighbor);
}

void Neighbors::close_data_sessions(TimePoint now,
                                    const std::function<bool(const DataSession&)>& is_closed) {
  while (true) {
    const auto data = std::ranges::find_if(data_sessions_, is_closed);
    if (data == data_sessions_.end()) return;
    link::Session& session = *data->session;
    remove_data_session(now, session);
    endpoint_.close(now, session);
  }
}

void Neighbors::remove_data_session(TimePoint now, const link::Session& session) {
  const auto data = std::ranges::find(data_sessions_, &session, &DataSession::session);
  if (data == data_sessions_.end()) return;
  // Its unsettled gaps would otherwise stay open in the link's sum.
  link::SessionStatistics statistics = session.get_statistics();
  for (link::DirectionCounters* counters : {&statistics.inbound, &statistics.outbound}) {
    counters->received_count = counters->expected_count - counters->lost_count;
  }
  report_data_session(now, *data, statistics);
  data_sessions_.erase(data);
  update_link_health(now, get_neighbor(session));
}

void Neighbors::report_data_session(TimePoint now, DataSession& data,
                                    const link::SessionStatistics& statistics) {
  link::SessionStatistics increase = statistics;
  combine_counters(increase, std::exchange(data.reported_statistics, increase),
                   [](uint64_t& left, uint64_t right) { left -= std::min(left, right); });
  group_.post_message(0, DataSessionReport{data.neighbor, data.session->has_recent_media(now),
                                           Payload(link::as_frame_bytes(increase))});
}

void Neighbors::maintain_data_sessions(TimePoint now) {
  data_report_time_ = now + kReportInterval;
  std::vector<RelayId> neighbors;
  for (DataSession& data : data_sessions_) {
    if (data.session->carries_media(now)) data.use_time = now;
    report_data_session(now, data, data.session->get_statistics());
    const bool is_retired = now >= data.use_time + kRetirementTimeout;
    if (std::exchange(data.is_retired, is_retired) != is_retired)
      neighbors.push_back(data.neighbor);
  }
  for (const RelayId neighbor : neighbors) update_link_health(now, neighbor);
  close_data_sessions(now,
                      [&](const DataSession& data) { return now >= data.use_time + kIdleTimeout; });
}

link::SessionStatistics Neighbors::sum_link_statistics(RelayId neighbor) const {
  const link::Session* session = monitor_.find_session(neighbor);
  if (session == nullptr) return {};
  link::SessionStatistics statistics = session->get_statistics();
  add_counters(statistics, peers_[to_integer(neighbor)].data_statistics);
  return statistics;
}

// For this core, a link is suspect if the control session or one of its own data sessions is.
void Neighbors::update_link_health(TimePoint now, RelayId neighbor) {
  Peer& peer = peers_[to_integer(neighbor)];
  peer.media_session = nullptr;
  const LinkState* link = routes_.find_link(neighbor);
  if (link == nullptr) return;

  bool is_suspect = peer.is_control_suspect;
  absl::InlinedVector<link::Session*, 4> sessions;
  if (link::Session* session = monitor_.find_session(neighbor)) sessions.push_back(session);
  for (const DataSession& data : data_sessions_) {
    if (data.neighbor != neighbor || !data.was_established) continue;
    sessions.push_back(data.session);
    if (data.is_retired || data.has_failed) continue;
    if (peer.media_session == nullptr) peer.media_session = data.session;
    is_suspect |=
        !data.session->is_responsive() || monitor_.has_suspect_silence(now, *data.session);
  }
  if (link->is_suspect != is_suspect) routes_.modify_link(neighbor).is_suspect = is_suspect;
  if (!std::exchange(peer.is_healthy, link->is_responsive && !is_suspect) || peer.is_healthy)
    return;
  for (link::Session* session : sessions) {
    media_handler_.handle_path_suspect(now, telemetry::Hop::for_relay(neighbor), *session);
  }
}

bool Neighbors::dispatch_media(TimePoint now, TimePoint arrival_time, RelayId neighbor,
                               ByteView record) {
  const auto media = wire::parse_media_record(wire::kTransitMediaRecord, record);
  if (!media) return false;
  if (media->header.media_class != wire::MediaClass::kControl && has_control_sessions()) {
    monitor_.note_media(now, neighbor);
  }
  const size_t owner = group_.get_owner(topology::get_call_slot(media->header.call));
  if (owner == core_index_) {
    media_handler_.handle_media(now, std::min(arrival_time, now),
                                telemetry::Hop::for_relay(neighbor), *media);
  } else if (!group_.post_message(owner, InboundMedia{neighbor, Payload(record), arrival_time})) {
    telemetry_.count_dropped(telemetry::DropReason::kOverload);
  }
  return true;
}

void Neighbors::handle_message(TimePoint now, const CoreMessage& message) {
  if (const auto* outbound = std::get_if<OutboundRecord>(&message)) {
    send_on_control_session(now, outbound->neighbor, outbound->type, outbound->record,
                            outbound->options);
  } else if (const auto* report = std::get_if<DataSessionReport>(&message)) {
    handle_data_session_report(now, *report);
  } else if (const auto* reset = std::get_if<LinkReset>(&message)) {
    close_data_sessions(now,
                        [&](const DataSession& data) { return data.neighbor == reset->neighbor; });
  } else {
    synchronize_routing(now);
  }
}

// An empty media record keeps the control session active, so that it detects a failure as fast as
// if it carried the media itself.
void Neighbors::handle_data_session_report(TimePoint now, const DataSessionReport& report) {
  Peer& peer = peers_[to_integer(report.neighbor)];
  add_counters(peer.data_statistics,
               ByteReader(report.increase.get_bytes()).read<link::SessionStatistics>());
  if (!report.has_sent_media || now < peer.activity_record_time) return;
  peer.activity_record_time = now + kActivityRecordInterval;
  send_on_control_session(now, report.neighbor, wire::kTransitMediaRecord, Payload(ByteView()),
                          {.is_media = true});
}

void Neighbors::reset_data_sessions(RelayId neighbor) {
  if (group_.get_core_count() == 1 && data_sessions_.empty()) return;
  for (size_t index = 0; index < group_.get_core_count(); ++index) {
    group_.post_message(index, LinkReset{neighbor});
  }
}

void Neighbors::synchronize_routing(TimePoint now) {
  if (has_control_sessions()) {
    const std::pair version(routes_.get_generation(), monitor_.get_isolation_time());
    if (group_.get_core_count() > 1 && std::exchange(published_version_, version) != version) {
      group_.publish_routing({routes_, monitor_.get_isolation_time()});
    }
    return;
  }
  const std::shared_ptr<const Routing> routing = group_.get_routing();
  if (routing == nullptr) return;
  routes_ = routing->routes;
  monitor_.set_isolation_time(routing->isolation_time);
  add_peers();
  for (const LinkState& link : routing->routes.get_links()) {
    peers_[to_integer(link.neighbor)].is_control_suspect = link.is_suspect;
    update_link_health(now, link.neighbor);
  }
}

void Neighbors::transfer_slots(TimePoint now, const SlotSet& slots, Neighbors& target) {
  synchronize_routing(now);
  target.synchronize_routing(now);
  target.peers_.resize(std::max(target.peers_.size(), peers_.size()));
  target.monitor_.resize_peers(target.peers_.size());
  endpoint_.transfer_sessions(now, slots, target.endpoint_);
  for (const DataSession& data : std::exchange(data_sessions_, {})) {
    (slots[data.session->get_slot()] ? target : *this).data_sessions_.push_back(data);
  }
  // No replay below may use a session of the other core.
  for (Peer& peer : peers_) peer.media_session = nullptr;
  for (Neighbors* core : {this, &target}) {
    for (const LinkState& link : core->routes_.get_links()) {
      core->update_link_health(now, link.neighbor);
    }
  }
}

}  // namespace listcast::relay
