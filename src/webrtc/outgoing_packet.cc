#include "webrtc/outgoing_packet.h"

#include "base/thread_instance.h"

namespace listcast::webrtc {
namespace {

// Several times what a core's feedback releases at once.
constexpr size_t kMaxPoolSize = 4096;
// One packet's receivers in a usual call.
constexpr size_t kPrefetchDistance = 5;

using Pool = std::vector<std::unique_ptr<OutgoingPacket>>;

}  // namespace

SharedPacket OutgoingPacket::take_from_pool() {
  Pool& pool = get_thread_instance<Pool>();
  if (pool.empty()) return new OutgoingPacket;
  OutgoingPacket* packet = pool.back().release();
  pool.pop_back();
  if (pool.size() >= kPrefetchDistance) prefetch_object(*pool[pool.size() - kPrefetchDistance]);
  return new (packet) OutgoingPacket;
}

void OutgoingPacket::return_to_pool(OutgoingPacket* packet) {
  std::unique_ptr<OutgoingPacket> owner(packet);
  packet->duplicate.reset();
  packet->release_body();
  Pool& pool = get_thread_instance<Pool>();
  if (pool.size() < kMaxPoolSize) pool.push_back(std::move(owner));
}

SharedPacket OutgoingPacket::create_rtp(const rtp::Packet& packet, ByteView prefix,
                                        const Payload& storage, bool has_transport_sequence) {
  SharedPacket result = take_from_pool();
  result->ssrc = packet.ssrc;
  result->sequence = packet.sequence;
  result->has_transport_sequence_ = has_transport_sequence;
  ByteWriter writer(result->head_);
  rtp::write_header(packet, writer);
  for (const uint8_t byte : prefix) writer.write(byte);
  result->head_size_ = writer.get_written().size();
  if (storage) {
    result->storage_ = storage;
    result->body_ = packet.payload;
  } else {
    result->copy_body(packet.payload);
  }
  return result;
}

SharedPacket OutgoingPacket::create_copy(Form form, ByteView datagram) {
  SharedPacket result = take_from_pool();
  result->form_ = form;
  result->copy_body(datagram);
  return result;
}

void OutgoingPacket::set_transport_sequence(uint16_t transport_sequence) {
  const bool is_one_byte_form = head_[rtp::kFixedHeaderSize] == rtp::kOneByteProfile >> 8;
  ByteWriter(MutableBytes(head_).subspan(rtp::kFixedHeaderSize + (is_one_byte_form ? 5 : 6)))
      .write(htobe16(transport_sequence));
}

void OutgoingPacket::write_datagram(uint8_t* output, uint8_t padding_size) const {
  const size_t size = get_size();
  // For a variable size, the compiler chooses a string instruction, which is slow for few bytes.
  if (head_size_ <= kUsualHeadSize && size >= kUsualHeadSize) {
    std::memcpy(output, head_.data(), kUsualHeadSize);
  } else {
    std::memcpy(output, head_.data(), head_size_);
  }
  ByteWriter({output + head_size_, body_.size()}).write_bytes(body_);
  if (padding_size == 0) return;
  output[0] |= rtp::kPaddingBit;
  *std::fill_n(output + size, padding_size - 1, 0) = padding_size;
}

Bytes OutgoingPacket::copy_datagram() const {
  Bytes datagram(get_size());
  write_datagram(datagram.data());
  return datagram;
}

void OutgoingPacket::replace_by_ciphertext(ByteView datagram) {
  form_ = Form::kSrtp;
  head_size_ = 0;
  copy_body(datagram);
}

void OutgoingPacket::release_body() {
  storage_ = {};
  body_ = {};
}

void OutgoingPacket::copy_body(ByteView body) {
  storage_ = Payload(body);
  body_ = storage_.get_bytes();
}

}  // namespace listcast::webrtc
