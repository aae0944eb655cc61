// The identifiers and counters that all parts of telemetry share.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"

namespace listcast::telemetry {

// The period of the relay's sampling round: count_dropped for its sockets, then sample_link for
// every neighbor and every client that has sent or had media, then handle_timeout.
inline constexpr Duration kSampleInterval = 500ms;
// The unit of the ages in probes and in loss reports.
inline constexpr Duration kAgeUnit = 100ms;

struct Period {
  TimePoint start;
  TimePoint end;

  void include_period(const Period& other) {
    start = std::min(start, other.start);
    end = std::max(end, other.end);
  }
};

// The other end of one of a relay's sessions: a neighbor relay or a client attachment.
struct Hop {
  CallId call{};
  MemberId member{};
  RelayId relay = kNoRelay;

  static Hop for_relay(RelayId relay) { return {.relay = relay}; }
  static Hop for_client(CallId call, MemberId member) { return {.call = call, .member = member}; }
  bool is_client() const { return relay == kNoRelay; }

  friend auto operator<=>(const Hop&, const Hop&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Hop& hop) {
    return Hash::combine(std::move(hash), hop.call, hop.member, hop.relay);
  }
};

struct StreamId {
  CallId call{};
  MemberId sender{};
  TrackId track{};

  friend auto operator<=>(const StreamId&, const StreamId&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const StreamId& stream) {
    return Hash::combine(std::move(hash), stream.call, stream.sender, stream.track);
  }
};

enum class DropReason : uint8_t {
  // The relay's own fault.
  kClientSocketOverflow,  // Counted in batches by the kernel
  kPeerSocketOverflow,
  kInterfaceReceiveOverflow,  // sample_link counts it, as far as sessions miss datagrams.
  kInterfaceSendOverflow,     // The same, unless the send has reported the drop.
  kSendFailure,               // The kernel refused a datagram.
  kQueueOverflow,  // Of the queue to a responsive neighbor, or an overloaded relay's to a client
  kExpired,        // The record waited too long in the relay, for example during a pause.
  kOverload,       // Shed on purpose because the relay is behind.
  // A client, a link or a failed node can cause the rest, so they are never evidence against the
  // relay.
  kDownlinkCongestion,  // The queue to a client dropped a record. sample_link counts these.
  kLinkCongestion,      // Shed on purpose because a relay link has too little capacity.
  kNoRoute,
  kNoAttachment,
  kHopLimit,
  kRateLimited,
  kDeniedSender,
  kMalformed,
  kUnsupportedVersion,
  kUnauthenticated,
  kReplayed,
};

inline constexpr std::array<std::string_view, 19> kDropReasonNames = {"client_socket_overflow",
                                                                      "peer_socket_overflow",
                                                                      "interface_receive_overflow",
                                                                      "interface_send_overflow",
                                                                      "send_failure",
                                                                      "queue_overflow",
                                                                      "expired",
                                                                      "overload",
                                                                      "downlink_congestion",
                                                                      "link_congestion",
                                                                      "no_route",
                                                                      "no_attachment",
                                                                      "hop_limit",
                                                                      "rate_limited",
                                                                      "denied_sender",
                                                                      "malformed",
                                                                      "unsupported_version",
                                                                      "unauthenticated",
                                                                      "replayed"};
inline constexpr size_t kDropReasonCount = kDropReasonNames.size();
inline constexpr size_t kRelayFaultCount = to_integer(DropReason::kDownlinkCongestion);
static_assert(to_integer(DropReason::kReplayed) + 1 == kDropReasonCount);

constexpr bool is_kernel_drop(DropReason reason) {
  return reason <= DropReason::kSendFailure;
}

constexpr bool is_relay_fault(DropReason reason) {
  return to_integer(reason) < kRelayFaultCount;
}

// Packets that entered a hop, and those among them that did not leave it.
struct LossCount {
  uint64_t sent = 0;
  uint64_t lost = 0;

  double get_ratio() const { return lost == 0 ? 0 : double(lost) / double(std::max(sent, lost)); }
  LossCount& operator+=(const LossCount& other) {
    sent += other.sent;
    lost += other.lost;
    return *this;
  }
  friend LossCount operator+(LossCount left, const LossCount& right) { return left += right; }
  friend bool operator==(const LossCount&, const LossCount&) = default;
};

enum class HopType : uint8_t {
  kUplink,
  kRelay,
  kRelayLink,
  kDownlink,
  // Only verdicts name these: a relay's queue to one client, all its relay links together, and all
  // home links of a gateway.
  kClientQueue,
  kAllRelayLinks,
  kAllHomeLinks,
};
inline constexpr std::array<std::string_view, 7> kHopTypeNames = {
    "uplink",       "relay",           "relay_link",    "downlink",
    "client_queue", "all_relay_links", "all_home_links"};

constexpr bool is_client_hop(HopType type) {
  return type == HopType::kUplink || type == HopType::kDownlink || type == HopType::kClientQueue;
}

// One directed hop of a path. `relay` receives from `peer` on an uplink or a relay link, and sends
// to it on a downlink or from a queue. For the other types, `peer` is empty.
struct PathHop {
  HopType type = HopType::kRelay;
  RelayId relay = kNoRelay;
  Hop peer;

  friend auto operator<=>(const PathHop&, const PathHop&) = default;
};

enum class VerdictKind : uint8_t {
  // The hop's own counters show drops, whether or not they were repaired.
  kLoss,
  // The relay drops video that does not fit a relay link, or that expires in its queue to a client.
  // Not blame.
  kCongestion,
  // The link or relay does not answer. Not blame.
  kUnreachable,
  // The relay delays packets, or the round trips of all its links have risen. Not blame.
  kSlow,
};
inline constexpr std::array<std::string_view, 4> kVerdictKindNames = {"loss", "congestion",
                                                                      "unreachable", "slow"};

}  // namespace listcast::telemetry
