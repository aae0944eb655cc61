#pragma once

#include <optional>
#include <vector>

#include "auth/ticket.h"
#include "link/endpoint.h"
#include "membership/roster.h"
#include "topology/topology.h"
#include "wire/records.h"

namespace listcast::client {

// The link::Session tag of every session to a relay.
inline constexpr uint64_t kRelaySessionTag = 1;

// Keeps a client attached to three relays and chooses the primary among them. Never contacts the
// directory. The handle_* methods record an event; update_attachments() acts on it.
class AttachmentSet {
 public:
  // Without `home_site`, the site whose relay answers first becomes the home site.
  AttachmentSet(const topology::Topology& topology, uint64_t call_hash,
                std::optional<topology::SiteIndex> home_site, link::Endpoint& endpoint,
                Random& random);

  // The first ticket starts the attachments.
  void set_ticket(TimePoint now, const auth::Ticket& ticket);
  // Moves to the relays that `topology` prefers. The previous topology is still alive.
  void set_topology(TimePoint now, const topology::Topology& topology);
  void close_sessions(TimePoint now);

  void handle_established(TimePoint now, link::Session& session);
  void handle_responsiveness_change(TimePoint now, link::Session& session);
  // The relay of `session` has acknowledged a recent datagram.
  void handle_acknowledgement(TimePoint now, link::Session& session);
  void handle_status(TimePoint now, link::Session& session, const wire::AttachmentStatus& status);
  // Checks the primary if it is idle, because traffic has arrived through another relay.
  void probe_idle_primary(TimePoint now);
  // Makes every relay learn this client's new address.
  void probe_all(TimePoint now);
  // The next status of a relay supplies it again.
  void clear_reflexive_address() { locators_.reflexive_address.reset(); }

  // Whether packets are waiting to be sent.
  void set_has_backlog(bool has_backlog) { has_backlog_ = has_backlog; }
  // In a call without tracks, a failed relay's recovery is not urgent.
  void set_call_has_tracks(bool has_tracks) { call_has_tracks_ = has_tracks; }
  void update_attachments(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

  const membership::Locators& get_locators() const { return locators_; }
  // While no relay is reachable, the session of the last primary. Null before the first ticket.
  link::Session* get_primary_session() const { return attachments_[primary_index_].session; }
  // A relay that also gets each packet while a new primary has not answered yet, or kNoRelay.
  RelayId get_secondary_relay() const;
  // Returns null unless `relay` is a standby that has not failed.
  link::Session* find_standby_session(RelayId relay) const;
  bool is_primary_isolated() const { return attachments_[primary_index_].is_isolated; }
  bool has_relay() const { return !attachments_[primary_index_].is_down; }
  // Whether no relay is reachable, or only one of another site that has not answered yet.
  bool expects_relay_loss() const;
  // Whether the client has standbys, and all of them have failed, drain or are isolated.
  bool has_lost_standbys() const;
  // Whether `relay` is not the primary, and has just failed, is isolated, or has started so
  // recently that its links may still be down.
  bool is_suspected(TimePoint now, RelayId relay) const;
  // How much later than its successors a packet on the previous primary's path can arrive, and
  // since when. The hint is zero if that relay failed or is isolated.
  Duration get_reorder_hint() const { return reorder_hint_; }
  TimePoint get_switch_time() const { return switch_time_; }
  uint64_t get_failover_count() const { return failover_count_; }

 private:
  struct Attachment {
    RelayId relay{};
    topology::SiteIndex site = 0;
    bool is_down = false;
    // The relay forwards, but drains or is cut off from the other sites.
    bool is_avoided = false;
    bool is_isolated = false;
    uint8_t failure_count = 0;
    link::Session* session = nullptr;
    // Set while a handshake or a probe is unanswered.
    TimePoint answer_deadline = kNever;
    TimePoint answer_time = TimePoint::min();
    // A relay that has just started may be isolated. Set until it has reported its status.
    TimePoint status_deadline = TimePoint::min();
    TimePoint connect_time;
    // When it last failed, and when it last recovered.
    TimePoint failure_time = kNever;
    TimePoint recovery_time;
    // Until then its isolation may only mean that it has just started.
    TimePoint start_end_time;
    TimePoint suspicion_end_time;
    // Set while the attachment is surplus.
    TimePoint close_time = kNever;

    bool is_established() const { return session != nullptr && session->is_established(); }
  };

  void rank_attachments(topology::SiteIndex home_site);
  Attachment& find_or_append(RelayId relay);
  Attachment& get_attachment(const link::Session& session);
  void connect_attachment(TimePoint now, Attachment& attachment);
  void probe_attachment(TimePoint now, Attachment& attachment);
  void mark_down(TimePoint now, Attachment& attachment);
  void mark_up(TimePoint now, Attachment& attachment);
  // Returns the relays that should have a session, and among them the three to rely on.
  std::vector<size_t> list_required_indexes() const;
  // Returns whether to wait before opening the missing sessions.
  bool defer_replacements(TimePoint now, const std::vector<size_t>& required_indexes);
  void update_sessions(TimePoint now);
  bool is_eligible(const Attachment& attachment) const;
  bool is_published(const Attachment& attachment) const;
  TimePoint get_return_time(const Attachment& attachment) const;
  bool leave_isolated_primary(TimePoint now);
  void select_primary(TimePoint now);
  // Returns whether an eligible relay with the given is_avoided has become the primary.
  bool fail_over(TimePoint now, bool is_avoided);
  void switch_primary(TimePoint now, size_t index);
  void update_locators();
  void schedule_update(TimePoint time) { next_deadline_ = std::min(next_deadline_, time); }

  const topology::Topology* topology_;
  const uint64_t call_hash_;
  link::Endpoint& endpoint_;
  // In [1, 2]. Spreads the return of a recovered relay's clients over time.
  const double return_delay_factor_;
  bool is_measuring_sites_;
  bool has_backlog_ = false;
  TimePoint replacement_time_ = kNever;
  bool call_has_tracks_ = true;
  std::optional<auth::Ticket> ticket_;
  std::vector<Attachment> attachments_;  // Best first
  size_t primary_index_ = 0;
  RelayId secondary_relay_ = kNoRelay;
  membership::Locators locators_;
  Duration reorder_hint_{};
  TimePoint switch_time_;
  TimePoint search_time_ = TimePoint::min();
  TimePoint next_deadline_ = kNever;
  uint64_t failover_count_ = 0;
};

}  // namespace listcast::client
