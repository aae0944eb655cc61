// The value types of the link layer's interface.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::link {

// Record types 0 to 3 belong to the link layer. Each channel defines the meaning of the rest.
inline constexpr uint8_t kFirstRecordType = 4;
inline constexpr uint8_t kLastRecordType = 15;
inline constexpr size_t kMaxRecordSize = 32 * 1024;
inline constexpr size_t kMaxCredentialSize = 64;

// Lets two endpoints share one socket.
enum class Channel : uint8_t { kMedia, kDirectory };

// Returns the channel that `datagram` claims to belong to.
Channel get_channel(ByteView datagram);

// Selects the handshake and its key. Both ends must agree.
enum class HandshakePattern : uint8_t {
  // Noise NNpsk0: both ends hold a key that the credential names.
  kPreSharedKey,
  // Noise NK: the initiator knows the responder's X25519 public key, and stays anonymous.
  kServerKey,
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
};

// Cumulative counters of one direction, as seen by its receiver. They restart with each epoch.
// expected_count - received_count shows loss at once, but a reordered datagram raises it briefly.
struct DirectionCounters {
  uint64_t expected_count = 0;  // The highest datagram counter received, plus one
  uint64_t received_count = 0;
  uint64_t received_bytes = 0;  // With IP and UDP headers
  // Datagrams still missing 0.5 to 1 s after a later one arrived. Reordering does not raise it.
  uint64_t lost_count = 0;
};

struct SessionStatistics {
  // The number of completed handshakes of this session.
  uint32_t epoch = 0;
  uint64_t sent_datagram_count = 0;  // In this epoch
  uint64_t sent_bytes = 0;           // In this epoch, with IP and UDP headers
  DirectionCounters inbound;         // Measured here
  DirectionCounters outbound;        // As last reported by the peer, so only as honest as it is
  // Records that send_record refused, or that waited too long behind the pacer.
  uint64_t dropped_record_count = 0;
  Duration smoothed_rtt{};
  // The largest UDP payload that the path is known to carry.
  size_t max_datagram_size = 0;
};

// What one feedback frame from the peer says. An active session gets about 30 per second.
struct FeedbackSample {
  // One-way delays. Each includes the unknown constant offset between the two clocks, so only
  // differences within an epoch are meaningful. The outbound delay and the round-trip time are
  // missing if the peer has received no new feedback frame since its previous one.
  Duration inbound_delay{};
  std::optional<Duration> outbound_delay;
  std::optional<Duration> rtt;
  // When this end sent the frame that outbound_delay measures.
  TimePoint outbound_send_time;
  // When the peer sent the frame, on its clock.
  Duration peer_time{};
  DirectionCounters outbound;
  // The peer has been behind its socket, so outbound_delay may include its own queue.
  bool is_peer_backlogged = false;
  // The peer may hold packets for batching. A peer of version 0.1 never denies it.
  bool may_peer_hold = true;
};

}  // namespace listcast::link
