#include "gateway/browser_exchange.h"

#include <fmt/format.h>

namespace listcast::gateway {
namespace {

constexpr size_t kMaxFieldOverhead = 16;
static_assert(kMaxMetadataBytes + kMaxMessageBytes + 2 * kMaxFieldOverhead <=
              client::kMaxPeerDataBytes);
static_assert(kMaxDetailsBytes + 2 * kMaxFieldOverhead <= client::kMaxPeerDataBytes);

// No browser lists a hidden member, so none would confirm its texts.
bool can_send_texts(const auth::Grants& grants) {
  return grants.can_publish_data() && !grants.is_hidden;
}

}  // namespace

void BrowserExchange::apply_state(const StateRequest& state) {
  is_outdated_ = true;
  metadata_ = state.metadata;
  details_ = state.details;
  browser_roster_version_ = state.roster_version;
  listed_members_.emplace();
  for (const auto& [member_id, member] : state.members) {
    listed_members_->insert(member_id);
    peers_[member_id].received_sequence = member.received_sequence;
  }
  // The browser has given up a member that it no longer lists, such as one that has become hidden.
  for (auto& [member_id, peer] : peers_) {
    if (!listed_members_->contains(member_id)) peer.pending_messages.clear();
  }
  for (const OutgoingMessage& message : state.messages) {
    for (const uint32_t member_id : message.recipients) {
      if (!listed_members_->contains(member_id)) continue;
      auto& pending_messages = peers_[member_id].pending_messages;
      if (pending_messages.size() == kMaxPendingCount) {
        throw SignalingError("invalid_message",
                             fmt::format("member {} has the limit of {} unconfirmed messages",
                                         member_id, kMaxPendingCount));
      }
      pending_messages.emplace_back().set_sequence(message.sequence);
      pending_messages.back().set_text(message.text);
    }
  }
}

void BrowserExchange::set_disconnected(bool is_disconnected) {
  is_outdated_ |= std::exchange(is_disconnected_, is_disconnected) != is_disconnected;
}

bool BrowserExchange::exchange_data(TimePoint now, std::vector<Delivery>& deliveries) {
  for (const client::PeerData& change : core_.take_peer_data()) {
    is_outdated_ = true;
    Peer& peer = peers_[change.member_id];
    peer.is_sdk_member = !change.data || !peer.data.emplace().ParseFromString(*change.data) ||
                         peer.data->metadata().size() > kMaxMetadataBytes;
    if (peer.is_sdk_member) peer.data.reset();
  }
  if (!std::exchange(is_outdated_, false)) return false;
  if (!listed_members_) return true;

  for (const MemberInfo& member : core_.get_roster().members) {
    if (member.member_id != core_.get_member_id()) peers_.try_emplace(member.member_id);
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return !core_.find_grants(entry.first) && !listed_members_->contains(entry.first);
  });
  for (auto& [member_id, peer] : peers_) {
    const uint32_t confirmed_sequence = peer.data ? peer.data->received_sequence() : 0;
    auto& pending_messages = peer.pending_messages;
    while (!pending_messages.empty() && pending_messages.front().sequence() <= confirmed_sequence) {
      pending_messages.pop_front();
    }
    forward_messages(member_id, peer, deliveries);
    if (!peer.is_sdk_member) core_.set_peer_data(now, member_id, encode_data(peer));
  }
  return true;
}

bool BrowserExchange::ignores_messages(uint32_t member_id, const Peer& peer) const {
  if (peer.is_sdk_member) return true;
  if (!listed_members_ || core_.get_roster().version < browser_roster_version_) return false;
  const std::optional<auth::Grants> sender = core_.find_grants(core_.get_member_id().value_or(0));
  const std::optional<auth::Grants> receiver = core_.find_grants(member_id);
  return (sender && !can_send_texts(*sender)) ||
         (receiver && (!receiver->can_subscribe || receiver->is_hidden));
}

void BrowserExchange::forward_messages(uint32_t member_id, Peer& peer,
                                       std::vector<Delivery>& deliveries) const {
  const std::optional<auth::Grants> sender = core_.find_grants(member_id);
  const std::optional<auth::Grants> receiver = core_.find_grants(core_.get_member_id().value_or(0));
  if (!peer.data || !sender || !can_send_texts(*sender) || !receiver || !receiver->can_subscribe ||
      peer.forwarded_sequence > peer.received_sequence) {
    return;
  }
  peer.forwarded_sequence = peer.received_sequence;
  for (const proto::ChatMessage& message : peer.data->messages()) {
    if (message.sequence() <= peer.forwarded_sequence) continue;
    peer.forwarded_sequence = message.sequence();
    deliveries.push_back({member_id, message});
  }
}

// A restored grant has a higher roster version, which follows the null receipt on the WebSocket. A
// client that states no version cannot prove that it has read either.
bool BrowserExchange::has_unread_drop(const Peer& peer) const {
  return browser_roster_version_ != 0 && browser_roster_version_ <= peer.drop_roster_version;
}

std::string BrowserExchange::encode_data(const Peer& peer) const {
  proto::BrowserData data;
  data.set_metadata(metadata_);
  data.set_details(details_);
  data.set_is_disconnected(is_disconnected_);
  data.set_received_sequence(peer.received_sequence);
  if (has_unread_drop(peer)) return data.SerializeAsString();
  size_t size = metadata_.size() + kMaxFieldOverhead;
  for (const proto::ChatMessage& message : peer.pending_messages) {
    size += message.text().size() + kMaxFieldOverhead;
    if (size > client::kMaxPeerDataBytes) break;
    *data.add_messages() = message;
  }
  return data.SerializeAsString();
}

std::optional<std::string> BrowserExchange::find_details(uint32_t member_id) const {
  if (const proto::BrowserData* data = find_data(member_id)) return data->details();
  const auto entry = peers_.find(member_id);
  return entry != peers_.end() && entry->second.is_sdk_member ? std::optional("") : std::nullopt;
}

const proto::BrowserData* BrowserExchange::find_data(uint32_t member_id) const {
  const auto entry = peers_.find(member_id);
  if (entry == peers_.end()) return nullptr;
  const std::optional<proto::BrowserData>& data = entry->second.data;
  return data ? &*data : nullptr;
}

std::vector<Receipt> BrowserExchange::take_receipts() {
  std::vector<Receipt> receipts;
  for (auto& [member_id, peer] : peers_) {
    if (ignores_messages(member_id, peer)) {
      if (!std::exchange(peer.pending_messages, {}).empty()) {
        is_outdated_ = true;
        if (!peer.is_sdk_member) peer.drop_roster_version = core_.get_roster().version;
      }
      receipts.push_back({member_id, std::nullopt});
    } else if (peer.data) {
      receipts.push_back({member_id, peer.data->received_sequence()});
    }
  }
  return receipts;
}

}  // namespace listcast::gateway
