// The value types of the link layer's interface.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::link {

// Each channel defines its record types, up to 255. The lower ones are reserved.
inline constexpr uint8_t kFirstRecordType = 4;
inline constexpr size_t kMaxRecordSize = 40 * 1024;
inline constexpr size_t kMaxCredentialSize = 64;

// Lets two endpoints share one socket.
enum class Channel : uint8_t { kMedia, kDirectory };

// Returns the channel that `datagram` claims to belong to.
Channel get_channel(ByteView datagram);
// Returns whether `datagram` claims to carry frames. Only authenticated peers are sent such
// datagrams.
bool is_session_datagram(ByteView datagram);

// Selects the handshake and its key. Both ends must agree.
enum class HandshakePattern : uint8_t {
  // Noise NNpsk0: both ends hold a key that the credential names.
  kPreSharedKey,
  // Noise NK: the initiator knows the responder's X25519 public key, and stays anonymous.
  kServerKey,
};

// Every datagram of a session has its slot, in the clear, at this offset.
inline constexpr size_t kSlotOffset = 7;

enum class Reliability : uint8_t {
  kUnreliable,
  // Lost parts are sent again until SendOptions::expiry_time, within the budget for extra traffic.
  kRetransmit,
  // Sent until it is acknowledged or the next record of its type replaces it. The peer never gets
  // an older value after a newer one. A reconnection forgets it.
  kLatestValue,
};

struct SendOptions {
  // Priority records overtake the others, and are never delayed by pacing.
  bool is_priority = true;
  // A media record makes the session active for the next second (see Session::is_active).
  bool is_media = false;
  // On a session that is not active, the record also asks for an answer, with idle timeouts.
  bool probes_peer = false;
  // The record leaves at the first handle_timeout at or after this time, or earlier together with
  // another record. The default means the next handle_timeout.
  TimePoint deadline{};
  Reliability reliability = Reliability::kUnreliable;
  // The record is neither sent nor repaired after this time. Whatever its value, a record waits
  // for EndpointOptions::max_queue_delay and is repaired for 1 s at most. kLatestValue ignores it.
  TimePoint expiry_time = kNever;
  // The record is a duplicate or a replay. It is refused if the budget for extra traffic is used
  // up.
  bool is_extra = false;
  // The same, but only while the path has a queue or loss, or is overdue. So a session without
  // a balance, like an idle one, takes the copies of a failover at once.
  bool is_optional = false;
};

// What happened to one datagram. The peer's clock has an unknown offset from ours, which is
// constant within an epoch.
struct PacketResult {
  // On the sender's clock. For a lost inbound datagram, that of a later one.
  TimePoint send_time;
  // On the receiver's clock. Nothing if the datagram was lost.
  std::optional<TimePoint> arrival_time;
  // With IP and UDP headers. For a lost inbound datagram, that of a later one.
  uint32_t wire_size = 0;
  // Whether the datagram has nothing but padding.
  bool is_padding = false;
  // The peer's report of the time was lost, so the datagram is given the delay of a neighbor.
  bool is_arrival_time_estimated = false;
};

enum class HealthState : uint8_t {
  kResponsive,
  // A few of the peer's packet intervals are missing. False alarms are expected, so the reaction
  // should be cheap. Session::is_responsive is still true.
  kSuspect,
  // Not established, or failed in at least one direction.
  kDown,
};

struct SessionHealth {
  HealthState state = HealthState::kDown;
  Duration smoothed_rtt{};
  // The minimum of the last 10 to 20 s.
  Duration min_rtt{};
  // The mean deviation from smoothed_rtt.
  Duration rtt_variation{};
  // The share of the last few hundred datagrams that was lost, before repair.
  double inbound_loss_ratio = 0;
  double outbound_loss_ratio = 0;
};

// Cumulative counters of one direction, as seen by its receiver. They restart with each epoch.
// expected_count - received_count shows loss at once, but a reordered datagram raises it briefly.
struct DirectionCounters {
  uint64_t expected_count = 0;  // The highest datagram counter received, plus one
  uint64_t received_count = 0;
  uint64_t received_bytes = 0;  // With IP and UDP headers
  // Datagrams still missing 0.5 to 1 s after a later one arrived, or longer after late arrivals.
  uint64_t lost_count = 0;
  // Residual loss: the records sent, and those that were still missing when repair had ended.
  uint64_t expected_record_count = 0;
  uint64_t lost_record_count = 0;
};

// What the host of a direction's sender has dropped itself, in this epoch (see SendDropLog).
struct SendDropCounts {
  uint64_t datagram_count = 0;
  // Each may have been one of this session's.
  uint64_t unidentified_batch_count = 0;

  friend bool operator==(const SendDropCounts&, const SendDropCounts&) = default;
};

struct SessionStatistics {
  // The number of completed handshakes of this session.
  uint32_t epoch = 0;
  // Reassembler::get_skipped_count, which wraps here.
  uint32_t skipped_record_count = 0;
  uint64_t sent_datagram_count = 0;  // In this epoch
  uint64_t sent_bytes = 0;           // In this epoch, with IP and UDP headers
  DirectionCounters inbound;         // Measured here
  DirectionCounters outbound;        // As last reported by the peer, so only as honest as it is
  // Records that send_record refused, or that waited too long behind the pacer.
  uint64_t dropped_record_count = 0;
  // Those of this epoch that expired while the session was down.
  uint64_t outage_drop_count = 0;
  // It begins with the handshake's estimate, which is too high after a repeated request.
  Duration smoothed_rtt{};
  // The latest measurement, which is 0 before the first, and when it ended.
  Duration latest_rtt{};
  TimePoint latest_rtt_time = TimePoint::min();
  // The newest inbound datagram's delay above the minimum of the last 10 to 20 s.
  Duration inbound_queue_delay{};
  // The same for the outbound datagram that `latest_rtt` measures.
  Duration outbound_queue_delay{};
  // The largest UDP payload that the path is known to carry.
  size_t max_datagram_size = 0;
  // Record bytes that were sent again, in this epoch.
  uint64_t repair_bytes = 0;
  // The peer's feedback frames that said that it had stalled, and that it did not hear this end.
  uint64_t peer_stall_report_count = 0;
  uint64_t peer_silence_report_count = 0;
  SendDropCounts own_send_drops;   // As last reported to the peer
  SendDropCounts peer_send_drops;  // As last reported by the peer
};

// What one feedback frame from the peer says. An active session gets about 30 per second.
struct FeedbackSample {
  // Missing if the peer has received no new datagram since its previous feedback.
  std::optional<Duration> rtt;
  // The outbound part of `rtt`, with the offset between the clocks.
  Duration outbound_delay{};
  // When this end sent the datagram that `rtt` measures.
  TimePoint outbound_send_time;
  // How far `rtt` is above its minimum.
  Duration queue_delay{};
  // With `rtt`: the lost share of both directions' datagrams since the previous one.
  float loss_ratio = 0;
  // The peer has been behind its socket, so delays may include its own queue.
  bool is_peer_backlogged = false;
};

}  // namespace listcast::link
