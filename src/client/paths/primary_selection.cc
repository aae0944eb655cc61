// The part of AttachmentSet that chooses the primary relay and the locators.
#include <algorithm>

#include "client/paths/attachment_set.h"

namespace listcast::client {
namespace {

// A working primary is replaced only by a relay that has answered this recently.
constexpr Duration kMaxAnswerAge = 250ms;
// Queued packets carry no reorder hint, so a return waits for a pause between two frames.
constexpr Duration kBacklogPollInterval = 7ms;
// How long a recovered relay has to stay up before its clients return. A client in another site
// returns sooner, because the detour adds delay. Each further failure doubles the time, up to 16
// times, until the relay has been up for kFailureMemory.
constexpr Duration kSameSiteReturnDelay = 5s;
constexpr Duration kOtherSiteReturnDelay = 1s;
// Without media a detour costs nothing, so these clients spare a site that has just returned.
constexpr Duration kTracklessReturnDelay = 15s;
// After a longer outage, a site is at first busy with the handshakes of all its idle clients.
constexpr Duration kLongOutageDuration = 10s;
// A relay that is left, as in a drain, may still hold packets for this long.
constexpr Duration kRelayQueueAllowance = 100ms;

}  // namespace

bool AttachmentSet::is_eligible(const Attachment& attachment) const {
  return !attachment.is_down && attachment.session != nullptr &&
         (attachment.is_established() || is_published(attachment));
}

bool AttachmentSet::is_published(const Attachment& attachment) const {
  return std::ranges::find(locators_.relays, attachment.relay) != locators_.relays.end();
}

TimePoint AttachmentSet::get_return_time(const Attachment& attachment) const {
  const Attachment& primary = attachments_[primary_index_];
  // A replacement that outranks the primary is usually part of a site that has just returned.
  if (!call_has_tracks_ && attachment.failure_count == 0 && !primary.is_avoided) {
    return attachment.connect_time +
           from_seconds(to_seconds(kTracklessReturnDelay) * return_delay_factor_);
  }
  if (attachment.failure_count == 0 || primary.is_avoided) return attachment.status_deadline;
  const bool returns_soon =
      attachment.site != primary.site &&
      attachment.recovery_time - attachment.failure_time < kLongOutageDuration;
  Duration delay = returns_soon ? kOtherSiteReturnDelay : kSameSiteReturnDelay;
  if (!call_has_tracks_) delay = kTracklessReturnDelay;
  return attachment.recovery_time + from_seconds(to_seconds(delay) * return_delay_factor_ *
                                                 (1 << (attachment.failure_count - 1)));
}

// The switch does not wait for a probe's answer: sending to a failed relay loses no more than
// waiting would.
bool AttachmentSet::fail_over(TimePoint now, bool is_avoided) {
  const auto found = std::ranges::find_if(attachments_, [&](const Attachment& attachment) {
    return is_eligible(attachment) && attachment.is_avoided == is_avoided;
  });
  if (found == attachments_.end()) return false;
  ++failover_count_;
  switch_primary(now, found - attachments_.begin());
  // An idle standby may have failed unnoticed. In another site, finding out takes too long.
  const auto next = std::find_if(found + 1, attachments_.end(), [&](const Attachment& attachment) {
    return is_eligible(attachment);
  });
  if (found->site != attachments_.front().site && next != attachments_.end()) {
    secondary_relay_ = next->relay;
  }
  return true;
}

bool AttachmentSet::leave_isolated_primary(TimePoint now) {
  std::optional<size_t> common_index;
  for (size_t index = 0; index < attachments_.size(); ++index) {
    const Attachment& candidate = attachments_[index];
    if (!is_eligible(candidate) || !candidate.is_established()) continue;
    if (!candidate.is_avoided && now >= candidate.status_deadline) {
      // The candidate may be the dead relay that made the primary report isolation.
      ++failover_count_;
      const RelayId previous = attachments_[primary_index_].relay;
      switch_primary(now, index);
      secondary_relay_ = previous;
      probe_all(now);
      return true;
    }
    if (now < candidate.start_end_time) {
      schedule_update(candidate.start_end_time);
    } else if (candidate.is_isolated &&
               (!common_index || candidate.site < attachments_[*common_index].site)) {
      common_index = index;
    }
  }
  // Every relay is isolated, so the members can hear each other only on a common one.
  if (!common_index || common_index == primary_index_) return false;
  switch_primary(now, *common_index);
  return true;
}

RelayId AttachmentSet::get_secondary_relay() const {
  return attachments_[primary_index_].answer_deadline != kNever ? secondary_relay_ : kNoRelay;
}

link::Session* AttachmentSet::find_standby_session(RelayId relay) const {
  const auto found = std::ranges::find(attachments_, relay, &Attachment::relay);
  const bool is_usable =
      found != attachments_.end() && !found->is_down && found->session != get_primary_session();
  return is_usable ? found->session : nullptr;
}

void AttachmentSet::select_primary(TimePoint now) {
  if (!has_relay()) {
    if (!fail_over(now, /*is_avoided=*/false)) fail_over(now, /*is_avoided=*/true);
    return;
  }
  if (attachments_[primary_index_].is_isolated && leave_isolated_primary(now)) return;
  const size_t end = attachments_[primary_index_].is_avoided ? attachments_.size() : primary_index_;
  for (size_t index = 0; index < end; ++index) {
    Attachment& candidate = attachments_[index];
    if (candidate.is_down || candidate.is_avoided || !candidate.is_established()) continue;
    if (const TimePoint return_time = get_return_time(candidate); now < return_time) {
      schedule_update(return_time);
    } else if (has_backlog_ && !attachments_[primary_index_].is_avoided) {
      return schedule_update(now + kBacklogPollInterval);
    } else if (candidate.answer_time >= now - kMaxAnswerAge) {
      return switch_primary(now, index);
    } else {
      return probe_attachment(now, candidate);
    }
  }
}

void AttachmentSet::switch_primary(TimePoint now, size_t index) {
  const Attachment& previous = attachments_[std::exchange(primary_index_, index)];
  secondary_relay_ = kNoRelay;
  reorder_hint_ = {};
  if (!previous.is_down && !previous.is_isolated && previous.session) {
    // By the triangle inequality, the old path is at most this much longer than the new one.
    reorder_hint_ = previous.session->get_statistics().smoothed_rtt + kRelayQueueAllowance;
  }
  switch_time_ = now;
  schedule_update(now);
}

void AttachmentSet::update_locators() {
  if (!has_relay()) return;
  const Attachment& primary = attachments_[primary_index_];
  std::vector<const Attachment*> standbys;
  for (const Attachment& attachment : attachments_) {
    if (&attachment != &primary && is_eligible(attachment)) standbys.push_back(&attachment);
  }
  std::ranges::stable_sort(standbys, {}, [](const Attachment* attachment) {
    return std::pair(attachment->is_avoided, attachment->close_time != kNever);
  });
  decltype(locators_.relays) relays{primary.relay};
  for (size_t index = 1; index < relays.size() && !standbys.empty(); ++index) {
    // The backup is preferably in the primary's site, and the third relay outside it.
    auto found = std::ranges::find_if(standbys, [&](const Attachment* attachment) {
      return !attachment->is_avoided && (attachment->site == primary.site) == (index == 1);
    });
    if (found == standbys.end()) found = standbys.begin();
    relays[index] = (*found)->relay;
    standbys.erase(found);
  }
  if (std::exchange(locators_.relays, relays) != relays) ++locators_.version;
}

}  // namespace listcast::client
