// What clients and directory replicas agree on, beside messages.proto.
#pragma once

#include "link/endpoint.h"

namespace listcast::membership {

inline constexpr uint32_t kProtocolVersion = 1;
inline constexpr uint8_t kMessageRecordType = link::kFirstRecordType;
inline constexpr uint8_t kChunkRecordType = kMessageRecordType + 1;
// See shared_record.h.
inline constexpr uint8_t kSharedRecordType = kMessageRecordType + 2;

// The mean time between polls of one watched replica. With jitter it stays below 20 s, inside the
// usual 30 s NAT mapping timeout.
inline constexpr Duration kPollInterval = 15s;
// A client that is connected polls at least this often, even if one poll is lost.
inline constexpr Duration kMaxPollGap = 40s;
// A poll names the members that were heard within this time, which covers one lost poll. A member
// without the directory makes its peers hear it more often.
inline constexpr Duration kHeardDuration = 30s;
// A client polls as soon as it has connected. If its join is saved within this time, it relies on
// that watch and does not poll again.
inline constexpr Duration kEarlyWatchLifetime = 2s;

// A client reports the outcome of a request, or that it is unknown, within this time. A join at a
// 340 ms round trip takes 1.4 s: handshake, request and two majority round trips.
inline constexpr Duration kOutcomeTimeout = 3s;

// A replica closes a session that is silent for this long. Reconnecting takes two round trips.
inline constexpr Duration kSilenceTimeout = 3min;
// How often a client retries a silent replica, and a replica a member that lacks a change. With the
// reset, the handshake and the poll, the member has the change within 2 s of being reachable.
inline constexpr Duration kRetryInterval = 600ms;

// An ended call is purged no sooner than this.
inline constexpr Duration kPurgeInterval = 10min;
// See JoinParameters::predecessor.
inline constexpr Duration kRejoinPeriod = 2min;

// A ticket outlasts a long directory outage. Clients renew it far earlier.
inline constexpr Duration kTicketLifetime = 24h;

// The number of replicas that form a majority, which is also the number that a client watches.
constexpr size_t get_quorum_size(size_t replica_count) {
  return replica_count / 2 + 1;
}

// The options of both ends' endpoints. The credential is the one-byte id of the directory key.
link::EndpointOptions make_endpoint_options();
// The same for an endpoint that accepts no session.
link::EndpointOptions make_initiator_options();

// A replica sends this datagram, outside any session, to ask a member to reconnect. Only the member
// and the directory can compute it.
Bytes make_reconnect_datagram(uint64_t incarnation);

// A replica's answer to a handshake that was made for a directory key that it does not hold. It is
// not authenticated, so it only selects the text of an error.
inline constexpr std::array<uint8_t, 4> kUnknownKeyDatagram = {0xff, 'k', 'e', 'y'};

// Whether `datagram` claims to be one of those two.
inline bool is_replica_notice(ByteView datagram) {
  return !datagram.empty() && datagram[0] == kUnknownKeyDatagram[0];
}

}  // namespace listcast::membership
