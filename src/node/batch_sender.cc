#include "node/batch_sender.h"

#include <spdlog/spdlog.h>

namespace listcast::node {

void BatchSender::set_zero_copy(bool is_enabled) {
  is_zero_copy_ = is_enabled;
  if (!is_enabled || ring_ || has_ring_failed_) return;
  try {
    ring_ = std::make_unique<ZeroCopyRing>();
  } catch (const std::system_error& error) {
    has_ring_failed_ = true;
    spdlog::info("a thread copies what it sends, because zero-copy sends are unavailable: {}",
                 error.what());
  }
}

MutableBytes BatchSender::reserve_batch(io::UdpSocket& socket, Client& client, size_t size) {
  if (&socket != socket_ || batch_count_ == kMaxBatchCount) send_batches();
  socket_ = &socket;
  client_ = &client;
  if (used_size_ + size > buffer_.size()) {
    if (buffer_.data() == copied_buffer_.data()) send_batches();
    MutableBytes segment = is_zero_copy() ? ring_->reserve_segment() : MutableBytes();
    if (segment.empty()) send_batches();
    buffer_ = segment.empty() ? copied_buffer_ : segment;
    used_size_ = 0;
  }
  return buffer_.subspan(used_size_, size);
}

void BatchSender::add_batch(const SocketAddress& destination, ByteView batch,
                            size_t datagram_size) {
  constexpr size_t kLineSize = 64;
  Batch& entry = batches_[batch_count_];
  entry.destination = destination;
  entry.bytes = batch;
  entry.datagram_size = datagram_size;
  socket_->describe_batch(destination, batch, datagram_size, entry.arguments,
                          messages_[batch_count_++].msg_hdr);
  used_size_ += (batch.size() + kLineSize - 1) / kLineSize * kLineSize;
}

void BatchSender::send_batches() {
  const std::span messages(messages_.data(), std::exchange(batch_count_, 0));
  const MutableBytes buffer = std::exchange(buffer_, {});
  used_size_ = 0;
  if (messages.empty()) return;
  const int descriptor = socket_->get_descriptor();
  ZeroCopyRing::MessageSet sent;
  if (buffer.data() != copied_buffer_.data()) {
    sent = ring_->send_messages(descriptor, messages);
  } else {
    const int count = sendmmsg(descriptor, messages.data(), messages.size(), 0);
    sent = ~(~sent << std::max(count, 0));
  }
  if (sent.count() < messages.size()) socket_->discard_icmp_errors();
  for (size_t index = 0; index < messages.size(); ++index) {
    const Batch& batch = batches_[index];
    if (sent[index]) {
      socket_->count_sent_batch(batch.bytes, batch.datagram_size);
    } else {
      client_->send_immediately(batch.destination, batch.bytes, batch.datagram_size);
    }
  }
}

}  // namespace listcast::node
