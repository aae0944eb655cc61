#include "client/paths/nat_keepalive.h"

#include "base/mix_bits.h"

namespace listcast::client {
namespace {

// P2 allows 2 s. The rest covers a round trip to the relay and two of 370 ms to the directory.
constexpr Duration kKeepaliveInterval = 1100ms;
constexpr Duration kRosterRefreshDuration = 800ms;
// A relay of another site answers within this time.
constexpr Duration kAddressCheckTimeout = 400ms;

// The phase depends only on the relay, so the clients of one host share a wakeup at both ends.
TimePoint compute_keepalive_time(TimePoint now, RelayId relay) {
  const Duration phase(mix_bits(to_integer(relay)) % kKeepaliveInterval.count());
  return now + kKeepaliveInterval - (now.time_since_epoch() + phase) % kKeepaliveInterval;
}

}  // namespace

void NatKeepalive::update_tracks(TimePoint now, bool has_local_tracks) {
  const bool has_tracks =
      has_local_tracks || std::ranges::any_of(peers_.list_peers(), [](const Peer& peer) {
        return !peer.remote_state.tracks().empty();
      });
  if (has_tracks == (keepalive_time_ != kNever)) return;
  keepalive_time_ = has_tracks ? now : kNever;
  link::Session* primary = attachments_.get_primary_session();
  if (!has_tracks || primary == nullptr || !primary->is_responsive()) return;
  if (now - primary->get_last_receive_time() > kKeepaliveInterval) {
    primary->probe_peer(now);
    hold_end_time_ = now + kAddressCheckTimeout;
  } else if (now < roster_refresh_time_) {
    hold_end_time_ = roster_refresh_time_;
  }
  pacer_.set_holds_media(hold_end_time_ != kNever);
}

void NatKeepalive::request_keepalive(TimePoint now) {
  if (keepalive_time_ != kNever) keepalive_time_ = now;
}

void NatKeepalive::handle_acknowledgement(TimePoint now) {
  if (hold_end_time_ != kNever) hold_end_time_ = std::max(now, roster_refresh_time_);
}

void NatKeepalive::handle_address_change(TimePoint now) {
  // Distant relays report the same rebinding later.
  if (now < roster_refresh_time_) return;
  roster_refresh_time_ = now + kRosterRefreshDuration;
  if (hold_end_time_ != kNever) hold_end_time_ = roster_refresh_time_;
}

void NatKeepalive::handle_timeout(TimePoint now) {
  if (now >= hold_end_time_) {
    hold_end_time_ = kNever;
    pacer_.set_holds_media(false);
  }
  if (now < keepalive_time_) return;
  keepalive_time_ = compute_keepalive_time(now, attachments_.get_locators().relays[0]);
  link::Session* primary = attachments_.get_primary_session();
  if (attachments_.has_relay() && primary != nullptr) {
    primary->send_keepalive(now);
  } else if (!has_active_direct_session(now)) {
    directory_.send_keepalive(now);
  }
}

bool NatKeepalive::has_active_direct_session(TimePoint now) const {
  return std::ranges::any_of(peers_.list_peers(), [&](const Peer& peer) {
    const link::Session* session = peer.find_direct_session();
    return session != nullptr && session->is_responsive() && session->is_active(now);
  });
}

}  // namespace listcast::client
