#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "lab/layout/cluster_layout.h"

namespace listcast::lab {

// The machine of a participant, and its index among that machine's participants.
struct ParticipantSlot {
  size_t machine = 0;
  uint32_t index = 0;
};

struct ParticipantLocation {
  uint32_t participant = 0;
  uint32_t site = 0;
};

// Gives each participant its own transport address and maps addresses back.
//
// On one machine the IP address, in 127.128.0.0/9, encodes the slot, and many participants share a
// socket and its port. With several machines the port encodes the slot. A call's participants
// share a machine, so their delays are measured on one clock.
class ParticipantAddresses {
 public:
  // Throws std::invalid_argument if `capacity` participants cannot all have an address.
  ParticipantAddresses(const ClusterLayout& layout, size_t capacity);

  // Called by one thread, in the same order on every machine.
  ParticipantSlot assign_slot(const ParticipantLocation& location, uint32_t call);

  // Returns the address after the given numbers of NAT rebindings. Port 0 means that of a shared
  // socket. With several machines only the port changes.
  SocketAddress get_address(ParticipantSlot slot, uint32_t address_change_count,
                            uint32_t port_change_count) const;

  std::optional<ParticipantSlot> find_slot(const SocketAddress& address) const;
  // Returns nothing unless `address` is one of an assigned slot. Thread-safe.
  std::optional<ParticipantLocation> find_participant(const SocketAddress& address) const;

 private:
  struct Machine {
    std::vector<ParticipantLocation> locations;
    std::atomic<uint32_t> assigned_count{0};
  };

  const ClusterLayout& layout_;
  // With several machines.
  uint32_t ports_per_slot_;
  std::vector<Machine> machines_;
  absl::flat_hash_map<uint32_t, size_t> machine_by_host_;
};

}  // namespace listcast::lab
