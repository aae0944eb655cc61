#pragma once

#include <condition_variable>
#include <map>

#include "client/client_core.h"
#include "io/udp_socket.h"
#include "link/timer_heap.h"
#include "listcast/listener.h"

namespace listcast::sdk {

// One client core with its socket. It passes events to the application's listener until the
// application releases it, and retains request results for Client::wait_for_request.
class HostedClient final : public Listener {
 public:
  // `request_completed` is notified of each request result.
  HostedClient(client::ClientOptions options, const SocketAddress& local_address, Random& random,
               Listener& listener, std::condition_variable_any& request_completed);

  client::ClientCore& get_core() { return core_; }
  io::UdpSocket& get_socket() { return socket_; }
  // Unlike the core's strings, these can be read without the driver's lock.
  const std::string& get_call_name() const { return call_name_; }
  const std::string& get_identity() const { return identity_; }

  // Starts retaining the result of `request_id`, and forgets the oldest request past the limit.
  void track_request(RequestId request_id, RequestKind kind);
  // Returns the latest result of a tracked request. Its outcome is kUnknown while it is pending.
  std::optional<RequestResult> find_request_result(RequestId request_id) const;

  // Starts a leave unless the client is idle or leaving already.
  void ensure_leave(TimePoint now);
  // Disconnects the listener. The client finishes when it has left, or after a timeout.
  void release_listener(TimePoint now);
  bool is_finished(TimePoint now) const;
  TimePoint get_next_deadline() const;

 private:
  friend class link::TimerHeap<HostedClient>;

  void on_request_completed(const RequestResult& result) noexcept override;
  void on_roster_changed(const RosterInfo& roster) noexcept override;
  void on_removed(RemovalReason reason) noexcept override;
  void on_packet(const PacketView& packet) noexcept override;
  void on_gap(const Gap& gap) noexcept override;
  void on_track_event(TrackEvent event, const TrackInfo& track) noexcept override;
  void on_keyframe_request(uint8_t track_id) noexcept override;
  void on_target_bit_rate(uint64_t bits_per_second) noexcept override;
  void on_transport_changed(const TransportStatus& status) noexcept override;

  Listener* listener_;  // Null after release
  std::condition_variable_any& request_completed_;
  std::map<RequestId, RequestResult> request_results_;
  TimePoint release_deadline_ = kNever;
  uint32_t timer_index_ = link::kNotScheduled;
  io::UdpSocket socket_;
  client::ClientCore core_;
  const std::string call_name_ = core_.get_call_name();
  const std::string identity_ = core_.get_identity();
};

}  // namespace listcast::sdk
