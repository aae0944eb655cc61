#include "webrtc/srtp_transport.h"

#include "base/assert.h"
#include "base/datagram_sink.h"

namespace listcast::webrtc {

ByteView SrtpTransport::unprotect_datagram(ByteView datagram, InboundBuffer& buffer) {
  size_t size = 0;
  if (srtp_ && datagram.size() <= buffer.size()) {
    ByteWriter(buffer).write_bytes(datagram);
    size = srtp_->unprotect_packet(MutableBytes(buffer).first(datagram.size()));
  }
  ++(size > 0 ? counters_.received_packet_count : counters_.invalid_srtp_count);
  return ByteView(buffer).first(size);
}

void SrtpTransport::send_packets(std::span<const PaddedPacket> packets) {
  using enum OutgoingPacket::Form;
  if (!srtp_) return;
  if (!packets.empty()) packets.front().packet->prefetch_body();
  alignas(64) std::array<uint8_t, kMaxBatchSize> batch;
  size_t batch_size = 0;
  size_t datagram_size = 0;
  const auto flush_batch = [&] {
    if (batch_size > 0) sink_({batch.data(), std::exchange(batch_size, 0)}, datagram_size);
  };
  for (size_t index = 0; index < packets.size(); ++index) {
    const auto [packet, padding_size] = packets[index];
    const bool is_protected = packet->get_form() == kSrtp;
    const size_t plaintext_size = packet->get_size() + padding_size;
    const size_t size =
        plaintext_size + (is_protected ? 0 : srtp_->get_trailer_size(packet->get_form() == kRtcp));
    LISTCAST_ASSERT(size <= batch.size());
    if (size > datagram_size ||
        batch_size + size > std::min(batch.size(), kMaxBatchDatagramCount * datagram_size)) {
      flush_batch();
    }
    uint8_t* datagram = batch.data() + batch_size;
    packet->write_datagram(datagram, padding_size);
    if (index + 1 < packets.size()) packets[index + 1].packet->prefetch_body();
    // The cipher, like the peer, tells RTCP by its second byte, and adds the trailer of that kind.
    if (!is_protected && (is_rtcp({datagram, plaintext_size}) != (packet->get_form() == kRtcp) ||
                          srtp_->protect_packet(datagram, plaintext_size) != size)) {
      ++counters_.invalid_rtp_count;
      continue;
    }
    if (packet->needs_ciphertext) packet->replace_by_ciphertext({datagram, size});
    ++counters_.sent_packet_count;
    if (batch_size == 0) datagram_size = size;
    batch_size += size;
    if (size < datagram_size) flush_batch();
  }
  flush_batch();
}

void SrtpTransport::send_packet(ByteView packet) {
  using enum OutgoingPacket::Form;
  const SharedPacket copy = OutgoingPacket::create_copy(is_rtcp(packet) ? kRtcp : kRtp, packet);
  send_packets(std::array{PaddedPacket{copy.get()}});
}

void SrtpTransport::remove_outbound_stream(uint32_t ssrc) {
  if (srtp_) srtp_->remove_outbound_stream(ssrc);
}

void SrtpTransport::remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended) {
  if (srtp_) srtp_->remove_inbound_streams(has_ended);
}

}  // namespace listcast::webrtc
