#pragma once

#include <deque>

#include "client/client_core.h"
#include "gateway/browser_data.pb.h"
#include "gateway/signaling_events.h"
#include "gateway/signaling_requests.h"

namespace listcast::gateway {

// Carries chat, metadata and presence between one browser and the other browsers of its call.
//
// Only browsers confirm messages, and they keep whatever is unconfirmed. The failure of a gateway
// therefore loses nothing, and a sender has at most one batch in transit to each receiver.
class BrowserExchange {
 public:
  // The most messages that one member may leave unconfirmed.
  static constexpr size_t kMaxPendingCount = 256;

  struct Peer {
    // Absent until the member has answered, and for an SDK member.
    std::optional<proto::BrowserData> data;
    bool is_sdk_member = false;
    std::deque<proto::ChatMessage> pending_messages;
    // Of the last roster whose grants have made take_receipts drop some of them.
    uint64_t drop_roster_version = 0;
    // Of the member's messages: the newest that was passed to the browser, and that it confirmed.
    uint32_t forwarded_sequence = 0;
    uint32_t received_sequence = 0;
  };

  struct Delivery {
    uint32_t member_id = 0;
    proto::ChatMessage message;
  };

  // `core` outlives the exchange.
  explicit BrowserExchange(client::ClientCore& core) : core_(core) {}

  // Throws SignalingError if a recipient is over kMaxPendingCount.
  void apply_state(const StateRequest& state);
  void set_disconnected(bool is_disconnected);
  void handle_roster_change() { is_outdated_ = true; }
  // Reads and writes the peer data of the core, which is joined. Appends the new messages for the
  // browser to `deliveries`, and returns whether anything else may have changed.
  bool exchange_data(TimePoint now, std::vector<Delivery>& deliveries);

  // Returns null unless the member is known to be a browser.
  const proto::BrowserData* find_data(uint32_t member_id) const;
  // See ParticipantDescription::details.
  std::optional<std::string> find_details(uint32_t member_id) const;
  // Also drops the messages that the receipts report as undeliverable. Their successors wait until
  // the browser has read that, because a later gateway's receipt would confirm them all.
  std::vector<Receipt> take_receipts();

 private:
  bool ignores_messages(uint32_t member_id, const Peer& peer) const;
  bool has_unread_drop(const Peer& peer) const;
  void forward_messages(uint32_t member_id, Peer& peer, std::vector<Delivery>& deliveries) const;
  std::string encode_data(const Peer& peer) const;

  client::ClientCore& core_;
  std::map<uint32_t, Peer> peers_;  // By member id
  // The members that the browser knows, whom a resumed core's roster may lack. Absent until the
  // browser has said what it has received.
  std::optional<std::set<uint32_t>> listed_members_;
  uint64_t browser_roster_version_ = 0;
  std::string metadata_;
  std::string details_;
  bool is_disconnected_ = false;
  bool is_outdated_ = false;
};

}  // namespace listcast::gateway
