#pragma once

#include "base/datagram_sink.h"
#include "lab/load/load_context.h"
#include "lab/network/home_link.h"
#include "lab/network/nat.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

// Everything between one participant's client cores and the real socket: its home link in both
// directions, its NAT, the delay to other sites, and link faults. The sender's side emulates the
// path between two participants' home links.
class HomeNetwork final : public DatagramSink {
 public:
  // `owner_index` marks this participant's datagrams in the thread's delay line.
  HomeNetwork(ThreadContext& context, const PlannedParticipant& plan, ParticipantSlot slot,
              uint32_t owner_index, bool has_media);

  bool has_media() const { return has_media_; }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;

  void handle_received_datagram(const ReceivedDatagram& received);
  // Takes a datagram of the stage kBeforeHomeLink.
  void handle_arrived_datagram(Datagram& datagram);

  // The client is not told, and datagrams to the old address are dropped.
  void rebind_nat(bool changes_address);

  // Records drop counts and offered bytes in the history.
  void record_samples();
  TimePoint get_sample_time() const { return std::min(drop_sample_time_, byte_sample_time_); }

 private:
  struct DirectionState {
    HomeLink link;
    uint32_t packet_count = 0;
    uint32_t dropped_count = 0;
    TimePoint last_drop_time;
  };
  struct Remote {
    EndpointIndex endpoint = kNoEndpoint;
    size_t site = 0;
  };

  std::optional<Remote> find_remote(const SocketAddress& address) const;
  Duration get_site_delay(size_t source_site, size_t destination_site) const;
  void bind_address();
  void enter_downlink(TimePoint time, const SocketAddress& source, EndpointIndex source_endpoint,
                      const SocketAddress& destination, ByteView bytes);
  void count_drop(DirectionState& direction, TimePoint time, size_t size);
  void record_drop_samples();

  ThreadContext& context_;
  uint32_t participant_;
  size_t site_;
  ParticipantSlot slot_;
  uint32_t owner_index_;
  bool has_media_;
  DirectionState uplink_;
  DirectionState downlink_;
  Nat nat_;
  uint32_t address_change_count_ = 0;
  uint32_t port_change_count_ = 0;
  SocketAddress public_address_;
  int descriptor_ = -1;
  std::vector<OpenSocket> own_sockets_;

  TimePoint drop_sample_start_time_;
  TimePoint drop_sample_time_ = kNever;
  TimePoint byte_sample_time_ = kNever;
  uint32_t offered_byte_count_ = 0;
};

}  // namespace listcast::lab
