#pragma once

#include <absl/container/inlined_vector.h>

#include "base/datagram_sink.h"
#include "lab/load/home_link.h"
#include "lab/load/load_context.h"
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
              uint32_t owner_index, bool has_media, HomeLink& link);

  bool has_media() const { return has_media_; }

  // Sends from the local port 0, which an SDK participant has from the start.
  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    send_from_port(0, destination, batch, datagram_size);
  }

  // Returns a new local port with a NAT mapping of its own. A datagram for the participant has its
  // local port in Datagram::destination.
  uint16_t open_port();
  // Datagrams to the port still cross the home link, until another port takes its mapping.
  void close_port(uint16_t local_port);
  void send_from_port(uint16_t local_port, const SocketAddress& destination, ByteView batch,
                      size_t datagram_size);

  void handle_received_datagram(const ReceivedDatagram& received);
  // Takes a datagram of the stage kBeforeHomeLink.
  void handle_arrived_datagram(Datagram& datagram);

  // The client is not told, and datagrams to the old address are dropped.
  void rebind_nat(bool changes_address);

  HomeLink& get_home_link() { return home_link_; }
  void set_rate_fault(Direction direction, size_t fault_index, bool is_active) {
    home_link_.set_rate_fault(context_.now, direction, fault_index, is_active);
  }

  // The participant's receive buffer is the end of its downlink.
  void count_socket_overflow(Datagram& datagram) {
    count_drop(downlink_, context_.now, datagram.get_bytes().size());
  }

  void add_to_working_set(WorkingSet& set) const {
    set.add_object(home_link_);
    for (const Mapping& mapping : mappings_) mapping.nat.add_to_working_set(set);
  }

  // Serves fair queues, and records drop counts and offered bytes in the history.
  void handle_timeout();
  TimePoint get_next_deadline() const {
    return std::min({drop_sample_time_, byte_sample_time_, uplink_.link.get_next_deadline(),
                     downlink_.link.get_next_deadline()});
  }

 private:
  struct DirectionState {
    emulation::Link& link;
    uint32_t offered_byte_count = 0;
    uint32_t packet_count = 0;
    uint32_t dropped_count = 0;
    TimePoint last_drop_time;
  };
  struct Mapping {
    Nat nat;
    SocketAddress public_address;
    int descriptor = -1;
    uint16_t local_port = 0;
    bool is_open = true;
  };

  struct Remote {
    EndpointIndex endpoint = kNoEndpoint;
    size_t site = 0;
  };

  std::optional<Remote> find_remote(const SocketAddress& address) const;
  Duration get_site_delay(size_t source_site, size_t destination_site) const;
  bool detect_network_loss(EndpointIndex source, const ReceivedDatagram& received);
  void add_mapping(uint16_t local_port);
  Mapping* find_mapping(uint16_t local_port);
  void bind_address(Mapping& mapping);
  void enter_downlink(TimePoint time, const SocketAddress& source, EndpointIndex source_endpoint,
                      const SocketAddress& destination, ByteView bytes);
  // These two pass the packet on for the user of the link that it belongs to.
  void leave_uplink(const emulation::Packet& packet, std::optional<TimePoint> exit_time);
  void leave_downlink(TimePoint now, const emulation::Packet& packet,
                      std::optional<TimePoint> exit_time);
  void count_offered_bytes(DirectionState& direction, TimePoint time, size_t size);
  void record_byte_samples();
  void count_drop(DirectionState& direction, TimePoint time, size_t size);
  void record_drop_samples();

  ThreadContext& context_;
  uint32_t participant_;
  size_t site_;
  HomeLink& home_link_;
  // Into HomeLink::users.
  uint32_t user_index_;
  ParticipantSlot slot_;
  uint32_t owner_index_;
  bool has_media_;
  DirectionState uplink_;
  DirectionState downlink_;
  size_t link_class_;
  absl::InlinedVector<Mapping, 1> mappings_;
  uint16_t last_local_port_ = 0;
  uint32_t address_change_count_ = 0;
  uint32_t port_change_count_ = 0;
  std::vector<OpenSocket> own_sockets_;

  TimePoint drop_sample_start_time_;
  TimePoint drop_sample_time_ = kNever;
  TimePoint byte_sample_time_ = kNever;
};

}  // namespace listcast::lab
