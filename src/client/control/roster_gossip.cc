#include "client/control/roster_gossip.h"

#include <algorithm>

namespace listcast::client {
namespace {

// Eleven of these fit a queue of 200 ms at 2 Mbps.
constexpr size_t kMaxPushedRosterSize = 4000;
constexpr uint32_t kMaxAttemptCount = 3;

}  // namespace

void RosterGossip::share_roster(TimePoint now, const Peer& peer,
                                ControlChannel::Transmission& transmission) {
  const bool is_large = directory_.get_signed_roster().size() > kMaxPushedRosterSize;
  // A large roster's copy per locator would overload slow links.
  const bool are_chunks_for_all_locators = transmission.is_for_all_locators && !is_large;
  // In a call without media, only a message through a standby makes the peer check its primary.
  const link::Session* session = attachments_.get_primary_session();
  const bool is_idle =
      peer.channel.has_peer_state() && session != nullptr && !session->carries_media(now);
  transmission.is_for_all_locators |= transmission.needs_roster && (is_large || is_idle);
  if (transmission.is_roster_unconfirmed && is_large) {
    // An early offer only asks whether the peer accepts offers.
    transmission.message.set_offers_roster(transmission.needs_roster ||
                                           !transmission.can_peer_request_roster);
    if (transmission.can_peer_request_roster) return;
  }
  if (!transmission.needs_roster) return;
  for (const proto::RosterChunk& chunk : split_roster(directory_.get_signed_roster())) {
    send_chunk(now, peer, directory_.get_roster().version, chunk, are_chunks_for_all_locators);
  }
}

void RosterGossip::handle_message(TimePoint now, MemberId sender,
                                  const proto::ControlMessage& message) {
  const uint64_t version = message.roster_version();
  // The sender need not be known: the roster may be the one that introduces it.
  if (message.has_roster_chunk() && version > directory_.get_roster().version)
    handle_chunk(now, sender, message);
  const Peer* peer = peers_.find_peer(sender);
  if (peer == nullptr) return;
  if (const auto upload = uploads_.find(sender);
      upload != uploads_.end() && version >= upload->second.version) {
    uploads_.erase(upload);
  }
  if (message.has_roster_request() && version < directory_.get_roster().version)
    send_roster(now, *peer, message.roster_request());
  if (!message.offers_roster() || version <= directory_.get_roster().version) return;
  if (offers_.empty()) request_time_ = now;
  const auto offer = std::ranges::find(offers_, sender, &Offer::sender);
  (offer != offers_.end() ? *offer : offers_.emplace_back(Offer{sender})).version = version;
}

void RosterGossip::handle_timeout(TimePoint now) {
  if (now >= request_time_) request_roster(now);
}

void RosterGossip::send_roster(TimePoint now, const Peer& peer,
                               const proto::RosterRequest& request) {
  std::erase_if(uploads_, [&](const auto& entry) { return !peers_.find_peer(entry.first); });
  Upload& upload = uploads_[peer.member.id];
  if (upload.chunks.empty() || upload.version != request.version()) {
    upload.version = directory_.get_roster().version;
    upload.chunks = split_roster(directory_.get_signed_roster());
  }
  for (const proto::RosterChunk& chunk : upload.chunks) {
    const bool is_received = upload.version == request.version() &&
                             std::ranges::count(request.received_indexes(), chunk.index()) > 0;
    if (!is_received && upload.chunk_limit.try_consume(now))
      send_chunk(now, peer, upload.version, chunk);
  }
}

void RosterGossip::send_chunk(TimePoint now, const Peer& peer, uint64_t version,
                              const proto::RosterChunk& chunk, bool is_for_all_locators) const {
  proto::ControlMessage message;
  message.set_roster_version(version);
  *message.mutable_roster_chunk() = chunk;
  send_message(now, peer, message, is_for_all_locators);
}

void RosterGossip::send_message(TimePoint now, const Peer& peer,
                                const proto::ControlMessage& message,
                                bool is_for_all_locators) const {
  // An earlier member cannot answer this one without the roster, and so cannot tell it which of
  // the roster's relays it is still attached to.
  router_.send_control(
      now, peer.member, peer.find_direct_session(), as_bytes(message.SerializeAsString()),
      is_for_all_locators ||
          (peer.member.id < directory_.get_member_id() && !peer.channel.has_peer_state()));
}

void RosterGossip::handle_chunk(TimePoint now, MemberId sender,
                                const proto::ControlMessage& message) {
  const int previous_count = assembler_.make_request(sender).received_indexes_size();
  const auto roster =
      assembler_.add_chunk(sender, message.roster_version(), message.roster_chunk());
  if (roster) {
    const uint64_t previous_version = directory_.get_roster().version;
    directory_.accept_signed_roster(now, as_bytes(*roster));
    if (roster->size() > kMaxPushedRosterSize && directory_.get_roster().version > previous_version)
      offer_roster(now);
  }
  if (offers_.empty() || offers_.front().sender != sender) return;
  if (roster) {
    offers_.pop_front();
    request_time_ = now;
  } else if (assembler_.make_request(sender).received_indexes_size() != previous_count) {
    offers_.front().attempt_count = 0;
    request_time_ = now + kTiming.answer_margin;
  }
}

// The other members may have no directory either.
void RosterGossip::offer_roster(TimePoint now) const {
  proto::ControlMessage message;
  message.set_roster_version(directory_.get_roster().version);
  message.set_offers_roster(true);
  for (const Peer& peer : peers_.list_peers()) {
    if (directory_.get_roster().find_member(peer.member.id) != nullptr)
      send_message(now, peer, message);
  }
}

void RosterGossip::request_roster(TimePoint now) {
  std::erase_if(offers_, [&](const Offer& offer) {
    return offer.version <= directory_.get_roster().version ||
           offer.attempt_count == kMaxAttemptCount || peers_.find_peer(offer.sender) == nullptr;
  });
  request_time_ = kNever;
  if (offers_.empty()) return;
  // The primary relay may have failed since the offer. Without media, only a probe shows that.
  if (offers_.front().attempt_count > 0) attachments_.probe_all_relays(now);
  // A sender is kept only while it delivers.
  std::ranges::stable_sort(offers_, {}, &Offer::attempt_count);
  ++offers_.front().attempt_count;
  const Peer& peer = *peers_.find_peer(offers_.front().sender);
  proto::ControlMessage message;
  message.set_roster_version(directory_.get_roster().version);
  *message.mutable_roster_request() = assembler_.make_request(peer.member.id);
  send_message(now, peer, message);
  request_time_ = now + peer.channel.get_round_trip_time() + kTiming.answer_margin;
}

}  // namespace listcast::client
