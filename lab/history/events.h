// The low-rate part of a history, stored as JSON lines. See docs/history-format.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace listcast::lab::history {

// Every time_ns is in nanoseconds on the scenario clock, so it is negative during the warmup.
// `site`, `group`, `media_profile`, `home_link_class` and `fault` index the scenario's lists.

enum class NodeRole : uint8_t { kRelay, kGateway, kDirectory };

struct Node {
  std::string name;
  NodeRole role = NodeRole::kRelay;
  size_t site = 0;
};

struct Call {
  uint32_t call = 0;
  std::string name;
  size_t group = 0;
};

// An identity with its home link.
struct Participant {
  uint32_t participant = 0;
  size_t site = 0;
  size_t media_profile = 0;
  size_t home_link_class = 0;
  bool uses_webrtc = false;
};

// The participant uses the home link of `first_participant`.
struct SharedLink {
  uint32_t participant = 0;
  uint32_t first_participant = 0;
};

// One stay of a participant in a call, from its first join request, under at most one member ID.
// A rejoin, a move and a restart each begin a new one; a retry of a refused join does not. The
// number is unique across machines and need not be dense.
struct Incarnation {
  uint32_t incarnation = 0;
  uint32_t participant = 0;
  uint32_t call = 0;
};

enum class RequestKind : uint8_t { kJoin, kLeave, kSourceLeave, kSourceJoin, kRepeatJoin, kRead };

struct Request {
  int64_t time_ns = 0;
  uint64_t request = 0;  // Unique within the incarnation.
  uint32_t incarnation = 0;
  RequestKind kind = RequestKind::kJoin;
  uint32_t source = 0;  // kSourceLeave, kSourceJoin: the sending participant.
};

enum class Result : uint8_t { kSaved, kRefused, kUnknown };

// A request can have several outcomes, such as kUnknown and then kSaved. A successful read is
// kSaved. An application's retry of a read reuses the request number.
struct Outcome {
  int64_t time_ns = 0;
  uint64_t request = 0;
  uint32_t incarnation = 0;
  Result result = Result::kSaved;
  uint64_t call_id = 0;  // kSaved: the product's ID of the call instance.
  uint64_t version =
      0;  // kSaved: the first roster version known to hold the change, or 0 if it is not told.
  uint32_t member = 0;  // A saved join: the product's member ID.
};

struct RosterMember {
  uint32_t participant = 0;
  uint32_t member = 0;
  std::vector<uint32_t> excluded_sources;  // Participants. Needed in FinalCall only.
};

// The client began to use this roster.
struct Roster {
  int64_t time_ns = 0;
  uint32_t incarnation = 0;
  uint64_t call_id = 0;
  uint64_t version = 0;
  std::vector<RosterMember> members;
};

// The SDK reported that the member was removed without its own request.
struct Removal {
  int64_t time_ns = 0;
  uint32_t incarnation = 0;
};

// The SDK asked the sending application for a keyframe.
struct KeyframeRequest {
  int64_t time_ns = 0;
  uint32_t incarnation = 0;
};

// The application muted or unmuted all its tracks. Nothing is expected from it in between.
struct Mute {
  int64_t time_ns = 0;
  uint32_t incarnation = 0;
  bool is_muted = true;
};

// The directory's record of a call after the drain. A call that has ended has no members. Calls
// whose record could not be read have no FinalCall.
struct FinalCall {
  uint32_t call = 0;
  uint64_t call_id = 0;
  uint64_t version = 0;
  std::vector<RosterMember> members;
};

// A gateway counts as a relay here, so a link between a gateway and a relay is a kRelayLink.
enum class HopKind : uint8_t { kUplink, kDownlink, kRelay, kRelayLink };

struct Hop {
  HopKind kind = HopKind::kRelay;
  uint32_t participant = 0;  // kUplink, kDownlink.
  std::string from;          // kRelay: the relay. kRelayLink: the sending relay.
  std::string to;            // kRelayLink: the receiving relay.

  auto operator<=>(const Hop&) const = default;
};

struct Endpoints {
  std::vector<std::string> nodes;
  std::vector<uint32_t> participants;
};

// A step of the fault timeline was applied, with its resolved target. With several machines, each
// may record its own part of the step.
struct AppliedFault {
  int64_t time_ns = 0;
  size_t fault = 0;
  Endpoints target;       // The processes acted on, or side a of a partition.
  Endpoints side_b;       // kPartition. Disjoint from `target`.
  std::vector<Hop> hops;  // kLinkLoss, kLinkDelay, kLinkRate.
};

// From this time the participant sends its media to, or receives it from, this relay. Record each
// change. An empty name means none.
struct RelayUse {
  int64_t time_ns = 0;
  uint32_t participant = 0;
  bool is_uplink = false;
  std::string relay;
};

// From this time the participant's active connection is to this gateway. An empty name means none.
struct GatewayUse {
  int64_t time_ns = 0;
  uint32_t participant = 0;
  std::string gateway;
  // The relays that the gateway prefers for the call, the best first.
  std::vector<std::string> relays;
};

// Datagrams offered to a hop and dropped on it since from_ns, at most about 1 s before time_ns.
// For a link, the emulator's drops for any reason. For a relay, the kernel's drops at its sockets.
// Intervals with no drop may be omitted.
struct HopSample {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  Hop hop;
  uint64_t packet_count = 0;
  uint64_t dropped_count = 0;
};

// Cumulative CPU time of a relay or gateway, about every 250 ms. It may start from 0 again after a
// restart.
struct CpuSample {
  int64_t time_ns = 0;
  std::string node;
  double cpu_s = 0;
};

// The operator API listed this verdict. Record it at every poll that shows it.
struct Verdict {
  int64_t time_ns = 0;
  Hop hop;
  bool is_loss = true;  // False: unreachable.
};

// The same for a `slow` verdict on a relay, or a `congestion` verdict on a link.
struct CapacityVerdict {
  int64_t time_ns = 0;
  Hop hop;
};

// The operator API answered a poll. Without any, attribution metrics are `unsupported`.
struct VerdictPoll {
  int64_t time_ns = 0;
};

// One row of the monitor's history of a call, read after the drain. It ends at time_ns.
struct HistoryRow {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  uint32_t call = 0;
  std::string kind;  // As in docs/monitoring.md
  Hop hop;
  uint64_t lost_count = 0;
};

// The monitor answered for this call. Without any, the metrics of history rows are `unsupported`.
struct HistoryRead {
  uint32_t call = 0;
};

// Client requests to the directory in the at most 100 ms before time_ns. Samples add up.
struct DirectoryLoad {
  int64_t time_ns = 0;
  uint64_t request_count = 0;
};

// Datagrams that clients sent and received in the at most 100 ms before time_ns. Samples add up.
struct ClientLoad {
  int64_t time_ns = 0;
  uint64_t datagram_count = 0;
};

// The bytes offered to the FIFO of a link_rate fault on relay links since its previous sample, with
// IP and UDP headers, and the bytes that it could send in that time.
struct BottleneckSample {
  int64_t time_ns = 0;
  size_t fault = 0;
  uint64_t offered_bytes = 0;
  uint64_t capacity_bytes = 0;
};

// These hops lost datagrams that no emulator dropped. With several machines, the real network did.
struct ObservedLoss {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  std::vector<Hop> hops;
};

// By how much the `overload` and `expired` drop counters of a relay rose from from_ns to time_ns.
struct DiscardSample {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  std::string relay;
  uint64_t discarded_count = 0;
};

// The kernel kept the runnable threads of a relay waiting for a CPU for `wait_ns`, at least a tenth
// of the time from from_ns to time_ns.
struct Starvation {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  std::string relay;
  int64_t wait_ns = 0;
};

// The monitor listed a loss verdict on `relay` whose evidence has shed or expired packets.
struct DiscardVerdict {
  int64_t time_ns = 0;
  std::string relay;
};

// Over a tenth of the events of a machine's emulators were late from from_ns to time_ns.
struct Stall {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  size_t machine = 0;
};

// The participant's active connection to `gateway` has joined, and is ready for media.
struct GatewayConnection {
  int64_t time_ns = 0;
  uint32_t participant = 0;
  std::string gateway;
};

// The node's process started at from_ns, and first answered as ready at time_ns.
struct NodeStart {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  std::string node;
  size_t machine = 0;
};

// By how much the kernel's counters of a whole machine rose from from_ns to time_ns.
struct MachineLoad {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  size_t machine = 0;
  std::string role;
  int64_t cpu_count = 0;
  int64_t user_ns = 0;
  int64_t kernel_ns = 0;
  int64_t interrupt_ns = 0;
  int64_t disk_wait_ns = 0;
  int64_t steal_ns = 0;
  // Of the interface with the machine's address. The packets are those of both directions.
  int64_t sent_bytes = 0;
  int64_t packet_count = 0;
};

// The same for the processes of one role on a machine. `resident_bytes` is their size at time_ns.
struct ProcessLoad {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  size_t machine = 0;
  std::string role;
  int64_t user_ns = 0;
  int64_t kernel_ns = 0;
  // In the run queue.
  int64_t wait_ns = 0;
  int64_t resident_bytes = 0;
};

// What a machine's emulated links of one kind, such as "gateway to relay", were offered.
struct LinkLoad {
  int64_t time_ns = 0;
  int64_t from_ns = 0;
  size_t machine = 0;
  std::string role;
  int64_t packet_count = 0;
  int64_t byte_count = 0;
};

// How well one part of the lab kept up over the run.
struct Validity {
  std::string component;
  double lateness_p99_ms = 0;
  uint64_t packet_count = 0;
  uint64_t dropped_count = 0;  // Its own unintended drops.
};

// Anything else that makes the run invalid, such as a target that matched nothing.
struct RunError {
  std::string message;
};

using Event =
    std::variant<Node, Call, Participant, Incarnation, Request, Outcome, Roster, Removal, FinalCall,
                 AppliedFault, RelayUse, HopSample, CpuSample, Verdict, VerdictPoll, HistoryRow,
                 HistoryRead, DirectoryLoad, Validity, RunError, KeyframeRequest, Mute, SharedLink,
                 ClientLoad, BottleneckSample, ObservedLoss, Stall, DiscardSample, CapacityVerdict,
                 GatewayUse, Starvation, DiscardVerdict, GatewayConnection, NodeStart, MachineLoad,
                 ProcessLoad, LinkLoad>;

}  // namespace listcast::lab::history
