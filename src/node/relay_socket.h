#pragma once

#include <deque>

#include "base/payload.h"
#include "cluster/cluster_config.h"
#include "io/udp_socket.h"
#include "link/send_drop_log.h"
#include "node/batch_sender.h"
#include "node/send_buffer_sizer.h"

namespace listcast::node {

// Drops at one socket.
struct SocketDropCounts {
  io::ReceiveDropCounts receive;
  // Datagrams of established sessions that the interface's queue refused.
  uint64_t queue_drop_count = 0;
  // Those that could not be sent for any other reason.
  uint64_t send_failure_count = 0;
  // See UdpSocket::take_unconfirmed_batch_count.
  uint64_t unconfirmed_batch_count = 0;
};

// One thread's socket on a relay's client or peer port. What the kernel cannot take yet waits in a
// bounded queue. Its drop counts separate the host's faults from what a stranger can cause.
class RelaySocket final : public DatagramSink, private BatchSender::Client {
 public:
  // Holds simultaneous keyframes of every sender, or 100 ms of a saturated thread's input.
  static constexpr int kReceiveBufferSize = 16 * 1024 * 1024;
  // Work in units of one datagram, indexed by slot.
  using SlotCounts = std::array<uint32_t, 256>;

  // `send_drops` outlives the socket. Throws std::system_error.
  RelaySocket(const cluster::NodeAddress& address, io::PortSharing sharing,
              link::SendDropLog& send_drops);

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  MutableBytes reserve_batch(size_t size) override;
  // Unless `sender` is null, reserved batches wait in it. The caller makes it send them.
  void set_batch_sender(BatchSender* sender) { batch_sender_ = sender; }
  // Sends waiting datagrams. Call it when the socket is writable.
  void flush_send_queue(TimePoint now);
  bool has_waiting_datagrams() const { return !send_queue_.empty(); }
  Duration get_send_queue_delay(TimePoint now) const {
    return send_queue_.empty() ? 0ns : std::max(now - send_queue_.front().time, 0ns);
  }
  // Limits the bytes in the interface's queue. Call it about every 20 ms.
  void set_send_buffer_size(TimePoint now, int size);
  void set_queue_drop_reporting(size_t max_batch_size) {
    socket_.set_queue_drop_reporting(max_batch_size);
  }
  void set_transmit_confirmation(size_t max_batch_size) {
    socket_.set_transmit_confirmation(max_batch_size);
  }

  // As UdpSocket::receive_batch.
  std::span<const ReceivedBatch> receive_batch();

  // Returns the drops since the previous call.
  SocketDropCounts take_drop_counts();
  // The caller may reset these.
  SlotCounts& get_sent_counts() { return sent_counts_; }
  SlotCounts& get_received_counts() { return received_counts_; }
  const io::UdpSocket& get_socket() const { return socket_; }

 private:
  struct WaitingBatch {
    TimePoint time;
    SocketAddress destination;
    Payload datagrams;
    size_t datagram_size;
  };

  void send_immediately(const SocketAddress& destination, ByteView batch,
                        size_t datagram_size) override;
  // Returns false if the send buffer is full.
  bool try_send(const SocketAddress& destination, ByteView batch, size_t datagram_size);
  // Adds the datagrams of `batch` to `count`, which is in `drop_counts_`.
  void count_send_drop(const SocketAddress& destination, ByteView batch, size_t datagram_size,
                       uint64_t& count);

  io::UdpSocket socket_;
  link::SendDropLog& send_drops_;
  BatchSender* batch_sender_ = nullptr;
  int send_buffer_size_ = SendBufferSizer::kMaxSize;
  // Added to it for datagrams that wait outside the interface's queue, until the given time.
  int stalled_size_ = 0;
  TimePoint stall_expiry_time_;
  // At the last set_send_buffer_size, if the buffer was full then and has taken nothing since.
  std::optional<int> blocked_charge_;
  std::deque<WaitingBatch> send_queue_;
  size_t send_queue_size_ = 0;
  // At the last take_drop_counts, and since then.
  io::ReceiveDropCounts receive_drop_counts_;
  SocketDropCounts drop_counts_;
  SlotCounts sent_counts_{};
  SlotCounts received_counts_{};
};

}  // namespace listcast::node
