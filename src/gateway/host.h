// What a GatewayCore needs of its driver: a media thread, a test or a simulation.
#pragma once

#include <cstring>
#include <functional>
#include <memory>

#include "base/datagram_sink.h"
#include "gateway/job_queue.h"
#include "gateway/load_meter.h"

namespace listcast::link {
class SendDropLog;
}

namespace listcast::gateway {

// A browser's transport address.
struct IceRoute {
  SocketAddress address;
  bool is_tcp = false;

  // The comparison of two arrays would be a call into the C library.
  friend bool operator==(const IceRoute& left, const IceRoute& right) {
    return left.address.port == right.address.port && left.is_tcp == right.is_tcp &&
           std::memcmp(&left.address.ip, &right.address.ip, sizeof(left.address.ip)) == 0;
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const IceRoute& route) {
    return Hash::combine(std::move(hash), route.address, route.is_tcp);
  }
};

// A UDP socket with an address of its own, towards relays, directory nodes and other members.
class ClusterPort : public DatagramSink {
 public:
  // It may destroy the port.
  using Handler = std::function<void(TimePoint now, std::span<const ReceivedBatch> batches)>;

  virtual uint16_t get_local_port() const = 0;
  // The datagrams that its full receive buffer has dropped.
  virtual uint64_t get_drop_count() const { return 0; }
};

// No function calls back into the core.
class Host {
 public:
  virtual ~Host() = default;

  virtual WallTime get_wall_time() const = 0;
  // A dual-stack port also reaches IPv6 addresses. Throws std::system_error.
  virtual std::unique_ptr<ClusterPort> open_cluster_port(bool is_dual_stack,
                                                         ClusterPort::Handler handler) = 0;

  // Returns the log of the datagrams that the host has dropped after a port had taken them, if any.
  virtual link::SendDropLog* find_send_drop_log() { return nullptr; }

  // See list_alternative_addresses.
  virtual std::vector<SocketAddress> get_alternative_addresses() const { return {}; }
  // Sends from the gateway's media address.
  virtual DatagramSink& get_browser_sink(bool is_tcp) = 0;
  // A session of this core has authenticated `route`, whose datagrams belong to this core from now
  // on. Returns false if another core has it.
  virtual bool add_route(const IceRoute& /*route*/) { return true; }
  // Also closes the connection of a TCP route.
  virtual void remove_route(const IceRoute& /*route*/) {}
  // `datagram` belongs to no session of this core. Returns true if another core will get it.
  virtual bool transfer_datagram(TimePoint /*arrival_time*/, const IceRoute& /*route*/,
                                 ByteView /*datagram*/) {
    return false;
  }

  virtual std::unique_ptr<JobQueue> create_job_queue() = 0;
  // Returns how many waiting jobs have `request_class` or a more urgent one.
  virtual size_t count_waiting_jobs(RequestClass /*request_class*/) const { return 0; }

  virtual void handle_finished_session(uint64_t /*session_id*/) {}
  // Without them, the core measures no load.
  virtual ThreadTimes read_thread_times() const { return {}; }
};

}  // namespace listcast::gateway
