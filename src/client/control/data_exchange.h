#pragma once

#include <set>

#include "client/common/event.h"
#include "client/control/data_inbox.h"
#include "client/paths/router.h"
#include "membership/directory_client.h"

namespace listcast::client {

// Carries the application's data messages to and from the other members (docs/data.md).
class DataExchange {
 public:
  DataExchange(const PeerTable& peers, AttachmentSet& attachments, const Router& router,
               membership::DirectoryClient& directory)
      : peers_(peers), attachments_(attachments), router_(router), directory_(directory) {}

  // For a resumed member.
  void set_epoch(uint64_t epoch) { epoch_ = epoch; }
  // See ClientCore::refuse_repeated_data.
  void set_refusal_time(std::optional<TimePoint> time) { refusal_time_ = time; }
  // `member` is this client, with the source filter that it applies. Call it for each roster too.
  void set_member(const membership::Member& member);
  // `origin.id` is not 0.
  ErrorCode send_message(TimePoint now, ByteView payload, const DataOptions& options,
                         const DataOrigin& origin, bool may_be_repeated);
  // `bytes` is a DataFrame.
  void handle_frame(TimePoint now, const Peer& peer, const std::string& bytes);
  void handle_backend_message(TimePoint now, const membership::BackendMessage& message);
  // See ClientCore::set_data_paused.
  void set_paused(bool is_paused) { inbox_.set_paused(is_paused); }
  // See ClientCore::set_endpoint_receive_time.
  void set_endpoint_receive_time(TimePoint time) { endpoint_receive_time_ = time; }
  // Whether messages are flowing through relays, so that the peers need this member's locators.
  bool is_active(TimePoint now) const { return now < active_end_time_; }
  bool has_events() const { return !results_.empty() || inbox_.has_message(); }
  // Returns the next ReceivedData or DataResult.
  std::optional<Event> poll_event();
  void confirm_message(MemberId sender, uint64_t message_id, uint64_t missing_id = 0);
  // See ClientCore::get_data_progress_time.
  TimePoint get_progress_time(uint64_t message_id) const;
  // See DataReceiver.
  uint64_t get_missing_id(MemberId sender) const { return inbox_.get_missing_id(sender); }
  void restore_missing_id(MemberId sender, uint64_t message_id);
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
    Duration min_round_trip_time = Duration::max();
    bool needs_acknowledgement = false;
    TimePoint keepalive_time;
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
  void skip_message(uint64_t message_id);
  void handle_acknowledgement(TimePoint now, const Peer& peer, Channel& channel,
                              const proto::DataAcknowledgement& acknowledgement);
  void send_fragments(TimePoint now, Scheduler& scheduler);
  bool accepts_sender(const Peer& peer) const;
  bool is_refused_by(const Peer& peer) const;
  // `unconfirmed_peer` is null if the recipient has confirmed them.
  void complete_messages(const std::vector<uint64_t>& ids, const Peer* unconfirmed_peer);
  size_t get_transit_size() const;
  DataAllowance get_allowance(const Peer& peer) const;
  bool send_fragment(TimePoint now, const Peer& peer, Channel& channel);
  // Returns the size of the frame.
  size_t transmit_frame(TimePoint now, const Peer& peer, const proto::DataFrame& frame,
                        bool is_for_all_locators);

  const PeerTable& peers_;
  AttachmentSet& attachments_;
  const Router& router_;
  membership::DirectoryClient& directory_;
  membership::Member member_;
  uint64_t epoch_ = 0;
  // Present while repetitions are refused. An earlier epoch may have got what was sent before it.
  std::optional<TimePoint> refusal_time_;
  std::map<MemberId, Channel> channels_;
  std::map<uint64_t, PendingMessage> pending_messages_;  // By id
  size_t pending_size_ = 0;
  uint64_t last_reliable_id_ = 0;
  // The highest of a message that has named a recipient whom the roster lacked, or was refused.
  uint64_t skipped_id_ = 0;
  std::deque<DataResult> results_;
  DataInbox inbox_;
  // kNever for an endpoint in this process.
  TimePoint endpoint_receive_time_ = kNever;
  uint64_t backend_message_count_ = 0;
  // What the endpoint has confirmed, and the directory has yet to be told.
  std::vector<uint64_t> confirmed_backend_ids_;
  // For the peers of the first scheduler.
  DataCongestionWindow window_;
  LossyDataLimit lossy_limit_;
  // The first rate is half of a relay's limit for control messages. The second is for the members
  // of the same gateway, and only limits its CPU time.
  std::array<Scheduler, 2> schedulers_{{{{/*tokens_per_second=*/250'000, /*capacity=*/32'000}},
                                        {{/*tokens_per_second=*/1'000'000, /*capacity=*/256'000}}}};
  TimePoint active_end_time_;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
