// The state that participants share: within the machine, and within one generator thread.
#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <vector>

#include "base/random.h"
#include "cluster/cluster_keys.h"
#include "lab/layout/participant_addresses.h"
#include "lab/load/event_recorder.h"
#include "lab/network/counter.h"
#include "lab/network/emulator_thread.h"
#include "lab/network/loss_detector.h"
#include "topology/topology.h"

namespace listcast::lab {

inline constexpr EndpointIndex kNoEndpoint = std::numeric_limits<EndpointIndex>::max();

struct MachineContext {
  bool uses_webrtc(uint32_t participant) const {
    return participant < webrtc_flags.size() && webrtc_flags[participant];
  }

  Platform& platform;
  const Scenario& scenario;
  const ClusterLayout& layout;
  const ParticipantAddresses& addresses;
  std::shared_ptr<const topology::Topology> topology;
  cluster::TokenKey token_key;
  bool duplicates_audio = false;
  bool records_uplink_bytes = false;
  bool records_downlink_bytes = false;
  // By participant: 1 + the index of its primary relay or its active gateway, or 0.
  std::vector<std::atomic<uint16_t>> attachments;
  // By participant.
  std::vector<std::atomic<bool>> webrtc_flags;
  // By node: whether it was killed silently, so that the end of its TCP connections goes unnoticed.
  std::vector<std::atomic<bool>> silent_nodes;
  std::atomic<uint32_t> incarnation_count{0};
};

struct ThreadContext {
  // Media records, unlike events, are written with their time on the scenario clock.
  int64_t to_record_time(TimePoint time) const { return (time - origin).count(); }

  MachineContext& machine;
  EmulatorThread& thread;
  EventRecorder events;
  history::MediaWriter media;
  SeededRandom random;
  // By node: a relay's or gateway's media packets, or a directory node's acknowledged changes.
  std::vector<Counter> node_loads;
  // Empty when each participant has its own socket.
  std::vector<OpenSocket> shared_sockets;
  std::unique_ptr<SignalingClient> signaling = machine.platform.create_signaling_client();
  Bytes payload_buffer;
  Counter saved_join_count;
  uint64_t directory_request_count = 0;  // Since its last sample.
  uint64_t sent_datagram_count = 0;
  uint64_t received_datagram_count = 0;
  // With several machines.
  LossDetector loss_detector;
  // The participants whose downlinks have lost datagrams on the real network since the last sample.
  std::set<uint32_t> lossy_participants;
  bool is_media_running = false;
  TimePoint origin;
  // The time of the call into a client core that is in progress, and the source of its datagram.
  TimePoint now;
  EndpointIndex current_source = kNoEndpoint;
};

}  // namespace listcast::lab
