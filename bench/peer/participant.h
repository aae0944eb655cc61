#pragma once

#include "base/random.h"
#include "bench/peer/forwarder.h"
#include "bench/peer/histogram.h"
#include "io/udp_socket.h"

namespace listcast::bench {

// What one generator thread measured, of the packets sent in its window.
struct Measurements {
  WallTime window_start;
  WallTime window_end;
  // Indexed by is_video.
  std::array<uint64_t, 2> expected_counts{};
  std::array<uint64_t, 2> delivered_counts{};
  std::array<Histogram, 2> latencies;
  uint64_t final_expected_count = 0;
  uint64_t final_delivered_count = 0;
  uint64_t payload_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t received_datagram_count = 0;
  uint64_t invalid_count = 0;
  Histogram send_lag;

  bool contains(WallTime time) const { return time >= window_start && time < window_end; }
  void merge(const Measurements& other);
};

// Sends verifiable payloads from its own socket, and checks and times what it receives.
class Participant final : private DatagramSink {
 public:
  Participant(const TrialOptions& options, size_t call_index, size_t member_index,
              Measurements& measurements);

  void connect(Forwarder& forwarder, const std::vector<SocketAddress>& member_addresses);
  void send_frame(bool is_video, bool is_keyframe, size_t frame_size);
  void poll();

  bool is_ready() const { return transport_->is_ready(); }
  uint64_t get_failover_count() const { return transport_->get_failover_count(); }
  const io::UdpSocket& get_socket() const { return socket_; }

 private:
  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  bool draw_loss();
  void check_packet(ByteView payload);

  const TrialOptions& options_;
  uint32_t call_index_;
  uint8_t member_index_;
  Measurements& measurements_;
  io::UdpSocket socket_;
  std::unique_ptr<Transport> transport_;
  std::array<uint32_t, 2> next_sequences_{};
  // Indexed by 2 * sender + is_video, then by sequence.
  std::vector<std::vector<bool>> is_received_;
  // When the kernel received the datagram that is being handled. Empty while timers run.
  std::optional<WallTime> arrival_time_;
  SeededRandom loss_random_;
};

}  // namespace listcast::bench
