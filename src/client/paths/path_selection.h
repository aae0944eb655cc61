// Chooses among a client's relays. It has no state and reads no clock.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "client/paths/reachability.h"
#include "topology/topology.h"

namespace listcast::client {

// The primary, a backup in its site, and one in another site.
using PublishedRelays = std::array<RelayId, 3>;

// How well a reachable relay forwards, best first.
enum class Service : uint8_t { kNormal, kUnreported, kSlow, kDraining, kIsolated };

struct PathSummary {
  RelayId relay = kNoRelay;
  topology::SiteIndex site = 0;
  Reachability reachability = Reachability::kDetached;
  Service service = Service::kNormal;
  // It has recovered too recently to take over from a relay that has not failed as recently.
  bool is_held_down = false;
  // Some of its links may not be up yet, so it does not take over even from one that has.
  bool has_just_recovered = false;
  // It has been busy lately, or the call was moved away from it, so it takes over from no working
  // relay.
  bool is_avoided = false;
  bool is_busy = false;
  bool has_recent_answer = false;
  // Its datagrams arrive, whether or not they answer this client's.
  bool has_recent_datagram = false;
  // Its isolation may only mean that its links are not up yet.
  bool is_starting = false;
  bool is_closing = false;
  // Its round trip exceeds the answer margin.
  bool is_distant = false;
  // Absent if the relay is no longer listed.
  std::optional<topology::MachineId> machine;

  bool is_degraded() const { return service > Service::kUnreported; }
};

struct PathPolicy {
  // What the other members currently use to reach this client.
  PublishedRelays published_relays{};
  // Audio takes two paths even while the primary is responsive.
  bool duplicates_audio = false;
  // The primary has replaced a failed one, and has not answered since.
  bool is_primary_unconfirmed = false;
  // This process has just resumed, so a relay's silence is probably its own.
  bool has_host_stalled = false;
  // All paths share a full queue, so neither a move nor a copy would help.
  bool is_overloaded = false;
};

struct PathPlan {
  PublishedRelays relays{};
  // Gets all media. It is the primary unless that has stalled.
  RelayId media_relay = kNoRelay;
  // Also gets audio and control messages, unless it is kNoRelay.
  RelayId duplicate_relay = kNoRelay;
  // Replaces the working primary once it has answered a liveness probe, unless it is kNoRelay.
  RelayId candidate_relay = kNoRelay;

  bool operator==(const PathPlan&) const = default;
};

// In both functions, `paths` is in order of preference.

// Returns the relays that should have a session: three to rely on, and the failed or degraded ones
// that outrank them, whose sessions detect their recovery.
std::vector<RelayId> list_required_relays(std::span<const PathSummary> paths);

// `paths` includes the primary of `policy`. If no relay is usable, the published relays stay.
PathPlan select_paths(std::span<const PathSummary> paths, const PathPolicy& policy);

}  // namespace listcast::client
