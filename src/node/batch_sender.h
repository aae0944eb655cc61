#pragma once

#include <vector>

#include "io/udp_socket.h"
#include "node/zero_copy_ring.h"

namespace listcast::node {

// Collects the batches of one thread's sockets, and sends many per system call.
class BatchSender {
 public:
  // A socket that defers sends.
  class Client {
   public:
    virtual ~Client() = default;
    // Takes a batch that the kernel did not accept, in order to learn why.
    virtual void send_immediately(const SocketAddress& destination, ByteView batch,
                                  size_t datagram_size) = 0;
  };

  // Requires that no batch waits. A kernel that lacks zero-copy sends is logged once.
  void set_zero_copy(bool is_enabled);
  bool is_zero_copy() const { return is_zero_copy_ && ring_; }

  // Returns memory for the next batch of `socket`, of at most kMaxBatchSize. It may send earlier
  // batches.
  MutableBytes reserve_batch(io::UdpSocket& socket, Client& client, size_t size);
  bool is_reserved(ByteView batch) const {
    return !buffer_.empty() && batch.data() == buffer_.data() + used_size_;
  }
  // `batch` is reserved.
  void add_batch(const SocketAddress& destination, ByteView batch, size_t datagram_size);
  void send_batches();

 private:
  static constexpr size_t kMaxBatchCount = ZeroCopyRing::kMaxMessageCount;

  struct Batch {
    SocketAddress destination;
    ByteView bytes;
    size_t datagram_size = 0;
    io::SendArguments arguments;
  };

  io::UdpSocket* socket_ = nullptr;
  Client* client_ = nullptr;
  // `copied_buffer_` or a segment of the ring. Empty while no batch is reserved or waits.
  MutableBytes buffer_;
  size_t used_size_ = 0;
  size_t batch_count_ = 0;
  bool is_zero_copy_ = false;
  bool has_ring_failed_ = false;
  std::unique_ptr<ZeroCopyRing> ring_;
  std::array<Batch, kMaxBatchCount> batches_;
  std::array<mmsghdr, kMaxBatchCount> messages_;
  // Without a ring, or without a free segment. It holds most rounds, which then need one call.
  alignas(64) std::array<uint8_t, 3 * ZeroCopyRing::kSegmentSize> copied_buffer_;
};

}  // namespace listcast::node
