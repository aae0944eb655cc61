// What a fault, churn event or NAT rebinding applies to. The runner resolves it when the step runs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace listcast::lab {

enum class TargetType : uint8_t {
  kReference,
  kRelay,
  kRelayMachine,
  kRelayLink,
  kSiteLink,
  kHomeLink,
  kSite,
  kAllRelays,
  kDirectoryReplicas,
  kParticipants,
  kGateway,
  kGatewayLink,
};

enum class Selection : uint8_t { kBusiest, kLeastBusyActive, kAll, kLeader };
enum class Direction : uint8_t { kUp, kDown };

// The parser guarantees that every alias that a target uses is defined by some target.
// A gateway has the fields of a relay, and a gateway link those of a relay link and a direction.
struct Target {
  TargetType type = TargetType::kReference;
  std::string alias;      // Names the result. Empty: none.
  std::string reference;  // kReference: the alias to reuse.

  std::optional<size_t> site;          // kRelay, kRelayMachine, kParticipants (absent: any), kSite.
  Selection select = Selection::kAll;  // kRelay, kRelayMachine, kRelayLink, kDirectoryReplicas.
  std::vector<std::string> excluding;  // kRelay, kRelayMachine: aliases.
  size_t from_site = 0;                // kRelayLink, kSiteLink.
  size_t to_site = 0;
  Direction direction = Direction::kUp;  // kHomeLink.
  std::vector<Target> of;                // kHomeLink: one participants target or reference.
  std::vector<size_t> sites;             // kDirectoryReplicas. Empty with kLeader, else complete.

  // kParticipants. With neither `count` nor `share`, every match is selected.
  std::optional<size_t> count;
  std::optional<double> share;
  std::optional<size_t> group;
  std::optional<size_t> home_link_class;
  std::optional<size_t> with_peer_in_site;
  std::string attached_to;  // An alias of relays or gateways. Empty: any.
  std::string peers_of;     // A participants alias. Empty: any.
};

}  // namespace listcast::lab
