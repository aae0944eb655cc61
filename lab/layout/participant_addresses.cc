#include "lab/layout/participant_addresses.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace listcast::lab {
namespace {

// 9 bits of prefix, 3 bits that count address changes, and 20 bits of slot index.
constexpr uint32_t kLoopbackPrefix = 0x7f800000;
constexpr uint32_t kSlotBitCount = 20;
constexpr uint32_t kSlotMask = (1 << kSlotBitCount) - 1;
constexpr uint32_t kAddressesPerSlot = 8;
// A browser has a port for each connection.
constexpr uint32_t kPortsPerSdkSlot = 3;
constexpr uint32_t kPortsPerBrowserSlot = 6;

}  // namespace

ParticipantAddresses::ParticipantAddresses(const ClusterLayout& layout, size_t capacity)
    : layout_(layout),
      ports_per_slot_(layout.server_count > layout.relay_count ? kPortsPerBrowserSlot
                                                               : kPortsPerSdkSlot),
      machines_(layout.machines.get_count()) {
  if (capacity > kSlotMask && !layout.machines.is_distributed()) {
    throw std::invalid_argument(fmt::format(
        "the scenario needs up to {} participants; one machine holds {}", capacity, kSlotMask));
  }
  if (layout.machines.is_distributed()) {
    capacity = std::min<size_t>(capacity, (65536 - layout.machines.first_port) / ports_per_slot_);
  }
  for (size_t i = layout.first_participant_machine; i < machines_.size(); ++i) {
    machines_[i].locations.resize(capacity);
    if (layout.machines.is_distributed()) machine_by_host_[layout.machines.hosts[i]] = i;
  }
}

ParticipantSlot ParticipantAddresses::assign_slot(const ParticipantLocation& location,
                                                  uint32_t call) {
  const size_t first_machine = layout_.first_participant_machine;
  const size_t machine_index = first_machine + call % (machines_.size() - first_machine);
  Machine& machine = machines_[machine_index];
  const uint32_t index = machine.assigned_count;
  if (index == machine.locations.size()) {
    throw std::runtime_error(fmt::format("machine {} has no address for more than {} participants",
                                         machine_index, index));
  }
  machine.locations[index] = location;
  machine.assigned_count = index + 1;
  return {machine_index, index};
}

SocketAddress ParticipantAddresses::get_address(ParticipantSlot slot, uint32_t address_change_count,
                                                uint32_t port_change_count) const {
  const Machines& machines = layout_.machines;
  if (machines.is_distributed()) {
    return SocketAddress::from_ipv4(
        machines.hosts[slot.machine],
        machines.first_port + slot.index * ports_per_slot_ + port_change_count % ports_per_slot_);
  }
  return SocketAddress::from_ipv4(
      kLoopbackPrefix | (address_change_count % kAddressesPerSlot) << kSlotBitCount | slot.index,
      0);
}

std::optional<ParticipantSlot> ParticipantAddresses::find_slot(const SocketAddress& address) const {
  const Machines& machines = layout_.machines;
  const uint32_t ipv4 = address.get_ipv4();
  if (!machines.is_distributed()) {
    if (ipv4 >> 23 != kLoopbackPrefix >> 23) return {};
    return ParticipantSlot{0, ipv4 & kSlotMask};
  }
  const auto host = machine_by_host_.find(ipv4);
  if (host == machine_by_host_.end() || address.port < machines.first_port) return {};
  return ParticipantSlot{host->second, (address.port - machines.first_port) / ports_per_slot_};
}

std::optional<ParticipantLocation> ParticipantAddresses::find_participant(
    const SocketAddress& address) const {
  const std::optional<ParticipantSlot> slot = find_slot(address);
  if (!address.is_ipv4() || !slot || slot->index >= machines_[slot->machine].assigned_count) {
    return {};
  }
  return machines_[slot->machine].locations[slot->index];
}

}  // namespace listcast::lab
