// The sessions to a client's relays and their state. primary_selection.cc chooses among them.
#include "client/paths/attachment_set.h"

#include <algorithm>
#include <stdexcept>

#include "client/paths/relay_ranking.h"

namespace listcast::client {
namespace {

constexpr size_t kAttachmentCount = 3;
// Covers a round trip of 340 ms and one retransmission of the handshake.
constexpr Duration kHandshakeTimeout = 1s;
// Once one relay has answered a handshake, the others of its site are due within this time.
constexpr Duration kSameSiteHandshakeTimeout = 300ms;
// Added to the round-trip time of a probe. A relay answers at once, and a wrong verdict only moves
// the client to the next standby until the answer arrives.
constexpr Duration kProbeMargin = 50ms;
// Without media no gap is at stake, and a false alarm costs a locator update to every member.
constexpr Duration kTracklessProbeMargin = 1s;
// A relay sends its status one round trip after the handshake, unless the record is lost.
constexpr Duration kStatusTimeout = 700ms;
// A surplus attachment stays open until every sender has the locators without it.
constexpr Duration kCloseDelay = 5s;
// While it has a working relay, a member without tracks replaces the others after one to two times
// this delay, so that the handshakes after a site's failure do not compete with urgent ones.
constexpr Duration kTracklessReplacementDelay = 10s;
constexpr uint8_t kMaxFailureCount = 5;
constexpr Duration kFailureMemory = 60s;
// A standby that has restarted unnoticed costs two more round trips when it is needed.
constexpr Duration kStandbyKeepaliveInterval = 1500ms;
// By then the overlay and the peers know of a failure, unless it concerns only this client.
constexpr Duration kSuspicionDuration = 1s;
// How often a client without any relay retries all of them.
constexpr Duration kSearchInterval = 500ms;
constexpr Duration kTracklessSearchInterval = 4s;
// A site that returns meets its members without tracks over this time.
constexpr Duration kTracklessRetryInterval = 30s;

}  // namespace

AttachmentSet::AttachmentSet(const topology::Topology& topology, uint64_t call_hash,
                             std::optional<topology::SiteIndex> home_site, link::Endpoint& endpoint,
                             Random& random)
    : topology_(&topology),
      call_hash_(call_hash),
      endpoint_(endpoint),
      return_delay_factor_(to_seconds(random.draw_duration(1s, 2s))),
      is_measuring_sites_(!home_site && topology.get_config().sites.size() > 1) {
  rank_attachments(home_site.value_or(call_hash % topology.get_config().sites.size()));
  if (attachments_.empty()) throw std::invalid_argument("the cluster file lists no relay");
  // The join request publishes these locators, before any attachment exists.
  std::ranges::transform(list_required_indexes(), locators_.relays.begin(),
                         [&](size_t index) { return attachments_[index].relay; });
  locators_.version = 1;
}

void AttachmentSet::set_ticket(TimePoint now, const auth::Ticket& ticket) {
  ticket_ = ticket;
  for (const Attachment& attachment : attachments_) {
    if (attachment.session) attachment.session->set_credential(ticket.credential, ticket.secret);
  }
  if (is_measuring_sites_) {
    for (const RelayId relay : list_measurement_relays(*topology_, call_hash_)) {
      connect_attachment(now, find_or_append(relay));
    }
  }
  update_attachments(now);
}

void AttachmentSet::set_topology(TimePoint now, const topology::Topology& topology) {
  const std::string& home_site = topology_->get_config().sites[attachments_.front().site].name;
  const RelayId primary = attachments_[primary_index_].relay;
  for (Attachment& attachment : attachments_) {
    const auto address = topology.find_client_address(attachment.relay, call_hash_);
    attachment.site = topology.find_site(attachment.relay).value_or(0);
    attachment.is_avoided |= !address;
    if (attachment.session && address &&
        address != topology_->find_client_address(attachment.relay, call_hash_)) {
      endpoint_.close(now, *std::exchange(attachment.session, nullptr));
      mark_down(now, attachment);
    }
  }
  topology_ = &topology;
  rank_attachments(
      topology.find_site(home_site).value_or(call_hash_ % topology.get_config().sites.size()));
  const Attachment& attachment = find_or_append(primary);
  primary_index_ = &attachment - attachments_.data();
  update_attachments(now);
}

void AttachmentSet::close_sessions(TimePoint now) {
  for (Attachment& attachment : attachments_) {
    if (attachment.session) endpoint_.close(now, *std::exchange(attachment.session, nullptr));
  }
}

void AttachmentSet::handle_established(TimePoint now, link::Session& session) {
  const topology::SiteIndex site = get_attachment(session).site;
  if (std::exchange(is_measuring_sites_, false)) {
    rank_attachments(site);
    primary_index_ = &get_attachment(session) - attachments_.data();
  }
  Attachment& attachment = get_attachment(session);
  attachment.is_avoided = attachment.is_isolated = false;
  attachment.status_deadline = now + kStatusTimeout;
  mark_up(now, attachment);
  for (Attachment& other : attachments_) {
    if (other.site == site && other.answer_deadline != kNever && !other.is_established()) {
      other.answer_deadline = std::min(other.answer_deadline, now + kSameSiteHandshakeTimeout);
    }
  }
  schedule_update(now);
}

void AttachmentSet::handle_responsiveness_change(TimePoint now, link::Session& session) {
  Attachment& attachment = get_attachment(session);
  session.is_responsive() ? mark_up(now, attachment) : mark_down(now, attachment);
}

void AttachmentSet::handle_acknowledgement(TimePoint now, link::Session& session) {
  if (session.is_responsive()) mark_up(now, get_attachment(session));
}

void AttachmentSet::handle_status(TimePoint now, link::Session& session,
                                  const wire::AttachmentStatus& status) {
  Attachment& attachment = get_attachment(session);
  if (now < std::exchange(attachment.status_deadline, TimePoint::min())) schedule_update(now);
  const bool is_avoided =
      status.is_draining || status.is_isolated || !topology_->find_relay(attachment.relay);
  attachment.is_isolated = status.is_isolated;
  attachment.start_end_time = status.is_starting ? now + wire::kRelayStartDuration : now;
  if (std::exchange(attachment.is_avoided, is_avoided) != is_avoided) {
    attachment.recovery_time = now;
    attachment.failure_count = std::max<uint8_t>(attachment.failure_count, 1);
    // Senders now reach this client through its standbys, which may have restarted unnoticed.
    if (is_avoided && &session == get_primary_session()) probe_all(now);
    schedule_update(now);
  }
  // Behind a NAT that maps each destination separately, the relays report different addresses.
  const bool is_authoritative = &session == get_primary_session() || !locators_.reflexive_address;
  if (is_authoritative && locators_.reflexive_address != status.reflexive_address) {
    locators_.reflexive_address = status.reflexive_address;
    ++locators_.version;
    schedule_update(now);
  }
}

void AttachmentSet::probe_idle_primary(TimePoint now) {
  Attachment& primary = attachments_[primary_index_];
  if (primary.session && !primary.session->is_active(now)) probe_attachment(now, primary);
}

void AttachmentSet::probe_all(TimePoint now) {
  for (Attachment& attachment : attachments_) probe_attachment(now, attachment);
}

void AttachmentSet::update_attachments(TimePoint now) {
  if (!ticket_) return;
  // After a pause of this process, the answers may still be waiting in the socket.
  const bool was_paused = next_deadline_ != kNever && now - next_deadline_ > kProbeMargin;
  for (Attachment& attachment : attachments_) {
    if (now < attachment.answer_deadline) continue;
    if (was_paused) {
      attachment.answer_deadline = now + kProbeMargin;
    } else {
      mark_down(now, attachment);
    }
  }
  next_deadline_ = kNever;
  update_sessions(now);
  select_primary(now);
  update_locators();
  if (!has_relay()) {
    const Duration interval = call_has_tracks_ ? kSearchInterval : kTracklessSearchInterval;
    if (now - interval >= search_time_) {
      probe_all(now);
      search_time_ = now;
    }
    schedule_update(search_time_ + interval);
  }
  for (const Attachment& attachment : attachments_) {
    schedule_update(std::min(attachment.answer_deadline, attachment.close_time));
    if (attachment.session == nullptr) continue;
    attachment.session->set_retries_slowly(now, !call_has_tracks_);
    const Duration trackless_interval =
        attachment.is_down ? kTracklessRetryInterval : link::EndpointOptions().idle_interval;
    attachment.session->set_idle_interval(
        now, call_has_tracks_ ? kStandbyKeepaliveInterval : trackless_interval);
  }
}

bool AttachmentSet::expects_relay_loss() const {
  const Attachment& primary = attachments_[primary_index_];
  return primary.is_down || (primary.answer_deadline != kNever && primary.is_established() &&
                             primary.site != attachments_.front().site);
}

bool AttachmentSet::has_lost_standbys() const {
  return attachments_.size() > 1 &&
         std::ranges::all_of(attachments_, [&](const Attachment& attachment) {
           return attachment.is_down || attachment.is_avoided ||
                  &attachment == &attachments_[primary_index_];
         });
}

bool AttachmentSet::is_suspected(TimePoint now, RelayId relay) const {
  const auto found = std::ranges::find(attachments_, relay, &Attachment::relay);
  return found != attachments_.end() && relay != attachments_[primary_index_].relay &&
         (found->is_isolated || now < std::max(found->suspicion_end_time, found->start_end_time));
}

void AttachmentSet::rank_attachments(topology::SiteIndex home_site) {
  const std::vector<Attachment> previous = std::exchange(attachments_, {});
  for (const RelayId relay : rank_candidate_relays(*topology_, home_site, call_hash_)) {
    find_or_append(relay);
  }
  for (const Attachment& attachment : previous) {
    if (attachment.session || attachment.is_down) find_or_append(attachment.relay) = attachment;
  }
}

AttachmentSet::Attachment& AttachmentSet::find_or_append(RelayId relay) {
  const auto found = std::ranges::find(attachments_, relay, &Attachment::relay);
  if (found != attachments_.end()) return *found;
  return attachments_.emplace_back(Attachment{relay, topology_->find_site(relay).value_or(0)});
}

AttachmentSet::Attachment& AttachmentSet::get_attachment(const link::Session& session) {
  return *std::ranges::find(attachments_, &session, &Attachment::session);
}

void AttachmentSet::connect_attachment(TimePoint now, Attachment& attachment) {
  const auto address = topology_->find_client_address(attachment.relay, call_hash_);
  if (attachment.session || !address || !ticket_) return;
  attachment.session = &endpoint_.connect(now, *address, ticket_->credential, ticket_->secret);
  attachment.session->set_tag(kRelaySessionTag);
  attachment.connect_time = now;
  attachment.answer_deadline = now + kHandshakeTimeout;
}

void AttachmentSet::probe_attachment(TimePoint now, Attachment& attachment) {
  if (!attachment.session) return;
  attachment.session->probe_peer(now);
  if (attachment.is_down || attachment.answer_deadline != kNever) return;
  attachment.answer_deadline = now + attachment.session->get_statistics().smoothed_rtt * 9 / 8 +
                               (call_has_tracks_ ? kProbeMargin : kTracklessProbeMargin);
  schedule_update(attachment.answer_deadline);
}

void AttachmentSet::mark_down(TimePoint now, Attachment& attachment) {
  attachment.answer_deadline = kNever;
  if (std::exchange(attachment.is_down, true)) return;
  attachment.suspicion_end_time = now + kSuspicionDuration;
  attachment.failure_time = now;
  if (now - attachment.recovery_time > kFailureMemory) attachment.failure_count = 0;
  attachment.failure_count = std::min<uint8_t>(attachment.failure_count + 1, kMaxFailureCount);
  // All standbys are probed at once, so a failed site costs one timeout, not one per relay.
  if (&attachment == &attachments_[primary_index_]) probe_all(now);
  schedule_update(now);
}

void AttachmentSet::mark_up(TimePoint now, Attachment& attachment) {
  attachment.answer_time = now;
  if (&attachment == &attachments_[primary_index_]) secondary_relay_ = kNoRelay;
  if (std::exchange(attachment.answer_deadline, kNever) != kNever) schedule_update(now);
  if (!std::exchange(attachment.is_down, false)) return;
  attachment.recovery_time = now;
  // It is known to work, unlike a primary that has not answered yet.
  if (attachments_[primary_index_].answer_deadline != kNever) secondary_relay_ = attachment.relay;
  schedule_update(now);
}

std::vector<size_t> AttachmentSet::list_required_indexes() const {
  const bool is_single_site = topology_->get_site_relays(attachments_.front().site).size() ==
                              topology_->get_config().relays.size();
  const size_t site_limit = is_single_site ? kAttachmentCount : kAttachmentCount - 1;
  std::vector<size_t> indexes;
  std::vector<topology::SiteIndex> usable_sites;
  for (size_t index = 0; index < attachments_.size(); ++index) {
    if (usable_sites.size() == kAttachmentCount) break;
    const Attachment& attachment = attachments_[index];
    if (std::cmp_equal(std::ranges::count(usable_sites, attachment.site), site_limit)) continue;
    // A failed relay keeps its session, whose reconnection detects the recovery.
    indexes.push_back(index);
    if (!attachment.is_down && !attachment.is_avoided) usable_sites.push_back(attachment.site);
  }
  return indexes;
}

bool AttachmentSet::defer_replacements(TimePoint now, const std::vector<size_t>& required_indexes) {
  const bool can_wait =
      !call_has_tracks_ &&
      std::ranges::any_of(required_indexes,
                          [&](size_t index) { return attachments_[index].session == nullptr; }) &&
      std::ranges::any_of(attachments_, [](const Attachment& attachment) {
        return attachment.is_established() && !attachment.is_down && !attachment.is_avoided;
      });
  const Duration delay =
      from_seconds(to_seconds(kTracklessReplacementDelay) * return_delay_factor_);
  replacement_time_ =
      can_wait && now < replacement_time_ ? std::min(replacement_time_, now + delay) : kNever;
  next_deadline_ = std::min(next_deadline_, replacement_time_);
  return replacement_time_ != kNever;
}

void AttachmentSet::update_sessions(TimePoint now) {
  const std::vector<size_t> required = list_required_indexes();
  const bool defers_replacements = defer_replacements(now, required);
  for (size_t index = 0; index < attachments_.size(); ++index) {
    Attachment& attachment = attachments_[index];
    if (index == primary_index_ || std::ranges::binary_search(required, index)) {
      attachment.close_time = kNever;
      if (!defers_replacements) connect_attachment(now, attachment);
    } else if (attachment.session &&
               (attachment.close_time == kNever || is_published(attachment))) {
      attachment.close_time = now + kCloseDelay;
    } else if (now >= attachment.close_time) {
      endpoint_.close(now, *attachment.session);
      attachment = {attachment.relay, attachment.site};
    }
  }
}

}  // namespace listcast::client
