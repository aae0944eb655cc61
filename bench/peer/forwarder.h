#pragma once

#include <functional>
#include <memory>

#include "bench/peer/trial.h"
#include "lab/browser/network.h"
#include "lab/browser/peer_connection.h"

namespace listcast::bench {

inline constexpr uint32_t kLoopback = 0x7f000001;

// The consecutive packets of one frame that leave together.
using Packets = std::span<const browser::MediaPacket>;

// One participant's protocol stack, used by one thread.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual bool is_ready() const { return true; }
  virtual void send_packets(TimePoint now, Packets packets) = 0;
  virtual void handle_datagram(TimePoint now, uint16_t port_number, const ReceivedBatch& batch,
                               MutableBytes datagram) = 0;
  virtual uint64_t get_failover_count() const { return 0; }
  virtual void run_timers(TimePoint /*now*/) {}
  // Only for a gateway.
  virtual void leave_call(TimePoint /*now*/) {}
  virtual bool has_left() const { return false; }
};

struct TransportOptions {
  size_t call_index = 0;
  size_t member_index = 0;
  // The address of the first port of each member of the call.
  std::vector<SocketAddress> member_addresses;
  std::function<std::unique_ptr<browser::UdpPort>()> open_port;
  browser::MediaListener& listener;
};

// Passes an RTP packet that a Packetizer has made to `listener`, and ignores anything else.
inline void deliver_rtp_packet(ByteView datagram, browser::MediaListener& listener) {
  const std::optional<rtp::Packet> packet = rtp::parse_packet(datagram);
  if (!packet) return;
  const bool is_video = packet->payload_type == browser::get_codec(true).payload_type;
  listener.handle_packet(browser::depacketize_media(*packet, is_video));
}

// Polls `is_done` until it returns true. Throws an error that names `goal` after 30 s.
void wait_until(const std::string& goal, const std::function<bool()>& is_done);
using WaitFunction = std::function<decltype(wait_until)>;

// The running processes of a forwarder. Destroying it ends them.
class Forwarder {
 public:
  virtual ~Forwarder() = default;
  virtual std::vector<pid_t> list_pids() const = 0;
  // The relay behind a gateway.
  virtual std::optional<pid_t> get_relay_pid() const { return std::nullopt; }
  // Returns the gateways' dropped packets by reason.
  virtual std::map<std::string, uint64_t> read_drop_counts() const { return {}; }
  // Called for the members of each call in order.
  virtual std::unique_ptr<Transport> add_participant(TransportOptions options) = 0;
  // Called after the last add_participant. `wait_until` polls all participants while it waits.
  virtual void connect_participants(const WaitFunction& /*wait_until*/) {}
};

std::unique_ptr<Forwarder> start_janus(const TrialOptions& options);
std::unique_ptr<Forwarder> start_listcast(const TrialOptions& options);
std::unique_ptr<Forwarder> start_janus_webrtc(const TrialOptions& options);
std::unique_ptr<Forwarder> start_gateway(const TrialOptions& options);
std::unique_ptr<Forwarder> start_external_server(const TrialOptions& options);

}  // namespace listcast::bench
