#include "webrtc/srtp_transport.h"

#include "base/datagram_sink.h"

namespace listcast::webrtc {

ByteView SrtpTransport::unprotect_datagram(ByteView datagram) {
  size_t size = 0;
  if (srtp_ && datagram.size() <= kMaxInboundDatagramSize) {
    inbound_packet_.assign(datagram.begin(), datagram.end());
    size = srtp_->unprotect_packet(inbound_packet_);
  }
  ++(size > 0 ? counters_.received_packet_count : counters_.invalid_srtp_count);
  return ByteView(inbound_packet_).first(size);
}

void SrtpTransport::send_packet(ByteView packet) {
  if (!srtp_) return;
  outbound_packet_.assign(packet.begin(), packet.end());
  outbound_packet_.resize(packet.size() + kMaxSrtpTrailerSize);
  const size_t size = srtp_->protect_packet(outbound_packet_.data(), packet.size());
  if (size == 0) {
    ++counters_.invalid_rtp_count;
    return;
  }
  ++counters_.sent_packet_count;
  if (size > datagram_size_ ||
      batch_.size() + size > std::min(kMaxBatchSize, kMaxBatchDatagramCount * datagram_size_)) {
    flush_batch();
  }
  if (batch_.empty()) datagram_size_ = size;
  batch_.insert(batch_.end(), outbound_packet_.data(), outbound_packet_.data() + size);
  if (size < datagram_size_) flush_batch();
}

void SrtpTransport::flush_batch() {
  if (!batch_.empty()) sink_(batch_, datagram_size_);
  batch_.clear();
}

void SrtpTransport::remove_outbound_stream(uint32_t ssrc) {
  if (srtp_) srtp_->remove_outbound_stream(ssrc);
}

void SrtpTransport::remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended) {
  if (srtp_) srtp_->remove_inbound_streams(has_ended);
}

}  // namespace listcast::webrtc
