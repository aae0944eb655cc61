// Every process of one simulation, and the backend that administers its calls.
#pragma once

#include <deque>

#include "tests/sim/client_process.h"
#include "tests/sim/faulty_network.h"
#include "tests/sim/linearizability.h"
#include "tests/sim/relay_process.h"
#include "tests/sim/replica_process.h"

namespace listcast::sim {

// Returns nothing unless the result says what the roster is.
std::optional<history::Roster> convert_roster(const directory::AdminResult& result);

struct Cluster {
  // Schedules the start of every process.
  Cluster(World& shared_world, const Plan& plan, DiskDefect defect);

  // `participant` matters only to a kick.
  void submit_admin_request(ReplicaProcess& replica, directory::AdminRequest::Action action,
                            uint32_t call, uint32_t participant = 0);

  World& world;
  FaultyNetwork network;
  std::deque<RelayProcess> relays;
  std::deque<ReplicaProcess> replicas;
  std::deque<ClientProcess> clients;
  std::vector<AdminOperation> admin_operations;
};

}  // namespace listcast::sim
