#include "webrtc/secure_transport.h"

#include "base/datagram_sink.h"

namespace listcast::webrtc {

SecureTransport::SecureTransport(const DtlsContext& context, BatchSink sink, Counters& counters,
                                 DtlsRole role)
    : sink_(std::move(sink)),
      counters_(counters),
      dtls_(
          context, [this](ByteView datagram) { sink_(datagram, datagram.size()); }, role) {}

ByteView SecureTransport::handle_datagram(ByteView datagram,
                                          std::string_view expected_fingerprint) {
  if (!datagram.empty() && is_dtls(datagram)) {
    if (const auto keys = dtls_.handle_datagram(datagram, expected_fingerprint))
      srtp_.emplace(*keys);
    return {};
  }
  size_t size = 0;
  if (srtp_ && datagram.size() <= kMaxInboundDatagramSize) {
    inbound_packet_.assign(datagram.begin(), datagram.end());
    size = srtp_->unprotect_packet(inbound_packet_);
  }
  ++(size > 0 ? counters_.received_packet_count : counters_.invalid_srtp_count);
  return ByteView(inbound_packet_).first(size);
}

void SecureTransport::send_packet(ByteView packet) {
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

void SecureTransport::flush_batch() {
  if (!batch_.empty()) sink_(batch_, datagram_size_);
  batch_.clear();
}

void SecureTransport::remove_outbound_stream(uint32_t ssrc) {
  if (srtp_) srtp_->remove_outbound_stream(ssrc);
}

void SecureTransport::remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended) {
  if (srtp_) srtp_->remove_inbound_streams(has_ended);
}

}  // namespace listcast::webrtc
