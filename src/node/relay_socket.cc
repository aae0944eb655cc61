#include "node/relay_socket.h"

#include "base/assert.h"
#include "io/clock.h"
#include "link/format.h"
#include "node/node_socket.h"

namespace listcast::node {
namespace {

// Load shedding keeps the send queue far below these.
constexpr size_t kMaxSendQueueSize = 16 * 1024 * 1024;
constexpr Duration kMaxSendQueueDelay = 400ms;
// Far longer than the kernel's cycle of attempts to resolve a dead neighbor's address.
constexpr Duration kStallTimeout = 60s;

void count_by_slot(ByteView batch, size_t datagram_size, RelaySocket::SlotCounts& counts) {
  // A system call costs about as much as four more datagrams in it.
  constexpr size_t kBatchCost = 4;
  if (batch.size() <= link::kSlotOffset) return;
  counts[batch[link::kSlotOffset]] += kBatchCost + count_datagrams(batch, datagram_size);
}

}  // namespace

RelaySocket::RelaySocket(const cluster::NodeAddress& address, io::PortSharing sharing,
                         link::SendDropLog& send_drops)
    : socket_(bind_node_socket(address, {.buffer_size = kReceiveBufferSize,
                                         .receives_batches = true,
                                         .records_arrival_time = true,
                                         .sharing = sharing})),
      send_drops_(send_drops) {
  socket_.set_send_buffer_size(send_buffer_size_);
}

// The kernel also charges the socket for datagrams that wait for a dead host's ARP reply, for 3 s.
// They need room of their own, and show as a full buffer that does not drain.
void RelaySocket::set_send_buffer_size(TimePoint now, int size) {
  const int previous_size = std::exchange(send_buffer_size_, size) + stalled_size_;
  const std::optional<int> previous_charge =
      std::exchange(blocked_charge_,
                    send_queue_.empty() ? std::nullopt : std::optional(socket_.read_send_charge()));
  if (previous_charge && blocked_charge_ >= previous_charge) {
    // The kernel doubles this, which leaves room for as many again.
    stalled_size_ = std::clamp(*previous_charge, stalled_size_, SendBufferSizer::kMaxSize);
    stall_expiry_time_ = now + kStallTimeout;
  } else if (now >= stall_expiry_time_) {
    stalled_size_ = 0;
  }
  if (size + stalled_size_ != previous_size) socket_.set_send_buffer_size(size + stalled_size_);
}

// A socket whose interface is full needs the result of each send before the next.
MutableBytes RelaySocket::reserve_batch(size_t size) {
  if (batch_sender_ == nullptr || !send_queue_.empty() ||
      send_buffer_size_ < SendBufferSizer::kMaxSize || size > socket_.get_max_batch_size()) {
    return {};
  }
  return batch_sender_->reserve_batch(socket_, *this, size);
}

void RelaySocket::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                      size_t datagram_size) {
  count_by_slot(batch, datagram_size, sent_counts_);
  if (batch_sender_ != nullptr) {
    if (batch_sender_->is_reserved(batch))
      return batch_sender_->add_batch(destination, batch, datagram_size);
    batch_sender_->send_batches();
  }
  send_immediately(destination, batch, datagram_size);
}

void RelaySocket::send_immediately(const SocketAddress& destination, ByteView batch,
                                   size_t datagram_size) {
  // The kernel accepts a batch of any size while one byte of the buffer is free.
  socket_.split_batch(batch, datagram_size, send_buffer_size_, [&](ByteView part) {
    if (send_queue_.empty() && try_send(destination, part, datagram_size)) return;
    if (send_queue_size_ + part.size() > kMaxSendQueueSize) {
      return count_send_drop(destination, part, datagram_size, drop_counts_.send_failure_count);
    }
    const TimePoint now = io::read_clock();
    send_queue_.push_back({now, destination, Payload(part), datagram_size});
    send_queue_size_ += part.size();
    // The interface would otherwise be idle until the end of a long round.
    flush_send_queue(now);
  });
}

void RelaySocket::flush_send_queue(TimePoint now) {
  while (!send_queue_.empty()) {
    const WaitingBatch& batch = send_queue_.front();
    const ByteView bytes = batch.datagrams.get_bytes();
    if (now > batch.time + kMaxSendQueueDelay) {
      count_send_drop(batch.destination, bytes, batch.datagram_size,
                      drop_counts_.send_failure_count);
    } else if (!try_send(batch.destination, bytes, batch.datagram_size)) {
      return;
    }
    LISTCAST_ASSERT(send_queue_size_ >= bytes.size());
    send_queue_size_ -= bytes.size();
    send_queue_.pop_front();
  }
}

bool RelaySocket::try_send(const SocketAddress& destination, ByteView batch, size_t datagram_size) {
  const io::SendResult result = socket_.try_send_batch(destination, batch, datagram_size);
  if (result == io::SendResult::kFailed || result == io::SendResult::kOversized) {
    count_send_drop(destination, batch, datagram_size, drop_counts_.send_failure_count);
  } else if (result == io::SendResult::kQueueFull) {
    count_send_drop(destination, batch, datagram_size, drop_counts_.queue_drop_count);
  }
  if (result == io::SendResult::kBufferFull) return false;
  blocked_charge_.reset();
  return true;
}

// A stranger can make a reset or a handshake response fail, by forging an unroutable source. An MTU
// probe is expected to fail.
void RelaySocket::count_send_drop(const SocketAddress& destination, ByteView batch,
                                  size_t datagram_size, uint64_t& count) {
  if (!link::is_session_datagram(batch)) return;
  count += count_datagrams(batch, datagram_size);
  send_drops_.add_batch(io::read_clock(), destination, batch, datagram_size);
}

std::span<const ReceivedBatch> RelaySocket::receive_batch() {
  const std::span<const ReceivedBatch> batches = socket_.receive_batch();
  for (const ReceivedBatch& batch : batches) {
    count_by_slot(batch.bytes, batch.datagram_size, received_counts_);
  }
  return batches;
}

SocketDropCounts RelaySocket::take_drop_counts() {
  drop_counts_.unconfirmed_batch_count = socket_.take_unconfirmed_batch_count(io::read_clock());
  const io::ReceiveDropCounts counts = socket_.read_drop_counts();
  const io::ReceiveDropCounts previous = std::exchange(receive_drop_counts_, counts);
  drop_counts_.receive = {counts.overflow_count - previous.overflow_count,
                          counts.corrupt_count - previous.corrupt_count};
  return std::exchange(drop_counts_, {});
}

}  // namespace listcast::node
