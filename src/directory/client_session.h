#pragma once

#include <map>

#include "base/datagram_sink.h"
#include "directory/shard.h"
#include "link/session.h"
#include "membership/messages.pb.h"
#include "membership/roster.h"
#include "membership/shared_record.h"

namespace listcast::directory {

// A replica's state for one client session, or for one channel of a gateway's shared session. It
// serves one incarnation in one call.
struct ClientSession {
  TimePoint get_receive_time() const {
    return channel != 0 ? channel_receive_time : link->get_last_receive_time();
  }

  // Unique within the process.
  uint64_t id = 0;
  link::Session* link = nullptr;
  // When the handshake ended at the client.
  TimePoint establishment_time;
  // 0 unless `link` is shared.
  uint32_t channel = 0;
  TimePoint channel_receive_time;
  // Null until a request has been authorized.
  Shard* shard = nullptr;
  std::string call_name;
  uint64_t incarnation = 0;
  // See Operation::identity_hash.
  uint32_t identity_hash = 0;
  // The latest roster version that the client has, or gets with the answer to its join. 0 while it
  // is not known to have joined.
  uint64_t roster_version = 0;

  // See CommitReceipts.
  uint64_t receipt_version = 0;
  std::unique_ptr<membership::proto::CommitReceipt> presented_receipt;

  // The latest attempt of each request that is in progress.
  std::map<uint64_t, uint32_t> pending_attempts;
  // Join attempts up to this one are ignored, so that a delayed one cannot undo a refusal.
  uint32_t last_join_attempt = 0;
  // The latest join or refresh that may have taken effect. No later attempt of it can be refused.
  uint64_t open_request_id = 0;
  // When the client sent its first request, and the least age that its join had at a request. In a
  // channel, both are those of the latest request.
  TimePoint send_time;
  std::optional<Duration> join_age;

  // When the member was last asked for its tracks, and its latest answer.
  TimePoint track_request_time = TimePoint::min();
  std::optional<TimePoint> track_time;
  std::vector<membership::TrackSummary> tracks;

  struct MessageState {
    TimePoint send_time;
    bool is_confirmed = false;
  };
  // The recent backend messages, by id.
  std::map<uint64_t, MessageState> messages;

  bool is_watching = false;
  // Whether its latest poll was announced to the peers. See WatchAnnouncements.
  bool is_watch_announced = false;
  bool needs_ticket_keys = false;
  bool accepts_chunks = false;
  uint8_t push_count = 0;
  // Since when the client has polled without a gap, and its latest poll.
  TimePoint connected_time;
  TimePoint poll_time;
  TimePoint push_time = kNever;
  // The first push since the client was last heard, if that is later than get_receive_time.
  TimePoint unanswered_push_time = TimePoint::min();
  // The latest push had no roster, which follows once the client answers.
  bool is_roster_withheld = false;

  // The pacing rate of large responses, the roster version of the latest, and when it has left.
  double bits_per_second = 0;
  uint64_t paced_version = 0;
  // The rate falls unless the client has confirmed this version by then.
  uint64_t probe_version = 0;
  TimePoint probe_deadline;
  TimePoint pacing_end;
};

// Returns a SAVED response that brings `incarnation` from `known_version` to `commit`, or tells it
// that it is not a member.
membership::proto::Response describe_commit(const Commit& commit, uint64_t incarnation,
                                            uint64_t known_version);

// Asks `member`, at its stored addresses and outside any session, to poll this replica.
void request_reconnection(DatagramSink& sink, const Register& entry,
                          const proto::MemberSecret& member);

// `client.link` is shared.
void send_channel_record(TimePoint now, const ClientSession& client,
                         membership::SharedHeader::Type type, ByteView payload = {});

// Paces a large response, and drops it while earlier ones are waiting. The client asks again.
void send_response(TimePoint now, ClientSession& client,
                   const membership::proto::Response& response);

// Returns false, having sent nothing, if `response` is large and another one is being paced. It
// leaves the rosters' rate unchanged.
bool send_message_response(TimePoint now, ClientSession& client,
                           const membership::proto::Response& response);

// Sends the answer to a member's saved change. It omits a roster that was already sent or would
// have to wait, and follows the rosters that are being paced. The member's watch delivers the rest.
void send_acknowledgement(TimePoint now, ClientSession& client,
                          membership::proto::Response response);

}  // namespace listcast::directory
