#pragma once

#include <set>

#include "client/common/event.h"
#include "client/control/data_stream.h"
#include "client/paths/router.h"

namespace listcast::client {

// Carries the application's data messages to and from the other members (docs/data.md).
class DataExchange {
 public:
  DataExchange(const PeerTable& peers, const Router& router) : peers_(peers), router_(router) {}

  // For a resumed member.
  void set_epoch(uint64_t epoch) { epoch_ = epoch; }
  // See ClientCore::refuse_repeated_data.
  void set_refuses_repetitions(bool refuses) { refuses_repetitions_ = refuses; }
  // `member` is this client, with the source filter that it applies. Call it for each roster too.
  void set_member(const membership::Member& member);
  ErrorCode send_message(TimePoint now, uint64_t message_id, ByteView payload,
                         const DataOptions& options, bool may_be_repeated);
  // `bytes` is a DataFrame.
  void handle_frame(TimePoint now, const Peer& peer, const std::string& bytes);
  bool has_events() const { return !results_.empty() || !readable_senders_.empty(); }
  // Returns the next DataMessage or DataResult.
  std::optional<Event> poll_event();
  void confirm_message(MemberId sender, uint64_t message_id);
  // The first state of a peer, and of each of its epochs, shows that it can be reached.
  void handle_peer_state();
  void remove_peer(const Peer& peer);
  // Sends what the rate limit allows, and returns the results of all messages.
  std::deque<DataResult> finish_messages(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct Channel {
    explicit Channel(uint64_t first_number) : sender(first_number) {}

    DataSender sender;
    DataReceiver receiver;
    bool needs_acknowledgement = false;
    // The peer has repeated a request, so its primary relay may have failed.
    bool is_request_repeated = false;
  };

  struct PendingMessage {
    DataResult result;
    size_t recipient_count = 0;
    size_t size = 0;
  };

  // Its receivers take turns.
  struct Scheduler {
    TokenBucket byte_budget;
    MemberId last_receiver{};
  };

  Channel& get_channel(MemberId member);
  Scheduler& get_scheduler(const Peer& peer) {
    return schedulers_.at(peer.local_member != nullptr);
  }
  void send_fragments(TimePoint now, Scheduler& scheduler);
  bool accepts_sender(const Peer& peer) const;
  bool is_refused_by(const Peer& peer) const;
  // `unconfirmed_peer` is null if the recipient has confirmed them.
  void complete_messages(const std::vector<uint64_t>& ids, const Peer* unconfirmed_peer);
  bool send_fragment(TimePoint now, const Peer& peer, Channel& channel);
  // Returns the size of the frame.
  size_t transmit_frame(TimePoint now, const Peer& peer, const proto::DataFrame& frame,
                        bool is_for_all_locators) const;

  const PeerTable& peers_;
  const Router& router_;
  membership::Member member_;
  uint64_t epoch_ = 0;
  bool refuses_repetitions_ = false;
  std::map<MemberId, Channel> channels_;
  std::map<uint64_t, PendingMessage> pending_messages_;  // By id
  size_t pending_size_ = 0;
  uint64_t last_reliable_id_ = 0;
  std::deque<DataResult> results_;
  // Those whose receiver has a message.
  std::set<MemberId> readable_senders_;
  // Data is not congestion controlled. The first rate is half of a relay's limit for control
  // messages. The second is for the members of the same gateway, and only limits its CPU time.
  std::array<Scheduler, 2> schedulers_{{{{/*tokens_per_second=*/250'000, /*capacity=*/32'000}},
                                        {{/*tokens_per_second=*/1'000'000, /*capacity=*/256'000}}}};
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
