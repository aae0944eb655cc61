#include "webrtc/srtp.h"

#include "rtp/byte_order.h"
#include "webrtc/srtp_backend.h"

namespace listcast::webrtc {
namespace {

size_t get_ssrc_end_offset(ByteView packet) {
  return is_rtcp(packet) ? 8 : rtp::kFixedHeaderSize;
}

}  // namespace

uint32_t read_ssrc(ByteView packet) {
  ByteReader reader(packet);
  reader.read_bytes(get_ssrc_end_offset(packet) - sizeof(uint32_t));
  return rtp::read_big_endian_32(reader);
}

SrtpSession::SrtpSession(const SrtpKeys& keys)
    : backend_(keys.profile == SrtpProfile::kAesGcm ? create_gcm_backend(keys)
                                                    : create_libsrtp_backend(keys)),
      tag_size_(keys.profile == SrtpProfile::kAesGcm ? 16 : 10) {}

SrtpSession::~SrtpSession() = default;

size_t SrtpSession::protect_packet(uint8_t* packet, size_t size) {
  return size < get_ssrc_end_offset({packet, size}) ? 0 : backend_->protect_packet(packet, size);
}

size_t SrtpSession::unprotect_packet(MutableBytes packet) {
  const uint32_t ssrc = read_ssrc(packet);
  const bool is_known = inbound_ssrcs_.contains(ssrc);
  if (packet.size() < get_ssrc_end_offset(packet) + tag_size_ ||
      (!is_known && inbound_ssrcs_.size() >= kMaxInboundSsrcCount)) {
    return 0;
  }
  const size_t size = backend_->unprotect_packet(packet);
  if (size > 0 && !is_known) inbound_ssrcs_.insert(ssrc);
  return size;
}

void SrtpSession::add_to_working_set(WorkingSet& set) const {
  set.add_elements(inbound_ssrcs_);
  backend_->add_to_working_set(set);
}

RolloverCounts SrtpSession::list_rollover_counts() const {
  return backend_->list_rollover_counts();
}

void SrtpSession::set_rollover_counts(RolloverCounts counts) {
  backend_->set_rollover_counts(std::move(counts));
}

void SrtpSession::remove_outbound_stream(uint32_t ssrc) {
  backend_->remove_outbound_stream(ssrc);
}

void SrtpSession::remove_inbound_streams(const std::function<bool(uint32_t ssrc)>& has_ended) {
  if (inbound_ssrcs_.size() <= kMaxInboundSsrcCount / 2) return;
  for (auto ssrc = inbound_ssrcs_.begin(); ssrc != inbound_ssrcs_.end();) {
    const bool is_removed = has_ended(*ssrc);
    if (is_removed) backend_->remove_inbound_stream(*ssrc);
    ssrc = is_removed ? inbound_ssrcs_.erase(ssrc) : ssrc + 1;
  }
}

}  // namespace listcast::webrtc
