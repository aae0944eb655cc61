#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "base/payload.h"
#include "rtp/header_extension.h"
#include "rtp/packet.h"

namespace listcast::webrtc {

class OutgoingPacket;
// All references to one packet are used by one thread at a time.
using SharedPacket = boost::intrusive_ptr<OutgoingPacket>;

// One packet to one browser. It owns its rewritten header, and shares the payload with the other
// receivers. Packets come from a pool.
class alignas(64) OutgoingPacket {
 public:
  enum class Status : uint8_t { kUnknown, kArrived, kLost };
  // kSrtp is a packet that has been protected before.
  enum class Form : uint8_t { kRtp, kRtcp, kSrtp };

  static constexpr size_t kMaxPrefixSize = 4;

  // The payload is `prefix` followed by `packet.payload`, which lies within `storage`, or is
  // copied if that is empty. `packet` has no contributing sources. With `has_transport_sequence`,
  // that is its first extension element.
  static SharedPacket create_rtp(const rtp::Packet& packet, ByteView prefix, const Payload& storage,
                                 bool has_transport_sequence);
  // Copies `datagram`.
  static SharedPacket create_copy(Form form, ByteView datagram);

  Form get_form() const { return form_; }
  // Without the trailer of SRTP, unless the form is kSrtp.
  size_t get_size() const { return head_size_ + body_.size(); }
  bool can_be_padded() const { return form_ == Form::kRtp && (head_[0] & rtp::kPaddingBit) == 0; }
  bool has_transport_sequence() const { return has_transport_sequence_; }
  // Whether another reference exists.
  bool is_shared() const { return reference_count_ > 1; }

  void set_transport_sequence(uint16_t transport_sequence);
  // Declares that the payload consists of RTP padding.
  void mark_as_padding() { head_[0] |= rtp::kPaddingBit; }
  // Writes get_size() + `padding_size` bytes. Padding requires can_be_padded.
  void write_datagram(uint8_t* output, uint8_t padding_size = 0) const;
  Bytes copy_datagram() const;
  // These start loading a part of the packet into the cache.
  void prefetch_header() const { prefetch_memory(this, sizeof(*this) - sizeof(head_)); }
  void prefetch_state() const { prefetch_memory(this, 1); }
  void prefetch_body() const { prefetch_memory(body_.data(), body_.size()); }
  void prefetch_reference_count() const { storage_.prefetch_bytes(0); }
  // Changes the form to kSrtp.
  void replace_by_ciphertext(ByteView datagram);
  // The packet is not sent again.
  void release_body();

  // kNever while it is queued.
  TimePoint send_time = kNever;
  // A packet with the same media, which follows shortly. It has its own sequence numbers, so that
  // the feedback still shows every loss.
  SharedPacket duplicate;
  // Of the media packet, also for its retransmission.
  uint32_t ssrc = 0;
  uint16_t sequence = 0;
  Status status = Status::kUnknown;
  // For a stream without RTX. SRTP allows only an exact copy under the same sequence number.
  bool needs_ciphertext = false;

 private:
  static constexpr size_t kUsualHeadSize = 32;

  friend void intrusive_ptr_add_ref(OutgoingPacket* packet) { ++packet->reference_count_; }
  friend void intrusive_ptr_release(OutgoingPacket* packet) {
    if (--packet->reference_count_ == 0) return_to_pool(packet);
  }

  static SharedPacket take_from_pool();
  static void return_to_pool(OutgoingPacket* packet);
  void copy_body(ByteView body);

  uint32_t reference_count_ = 0;
  Form form_ = Form::kRtp;
  bool has_transport_sequence_ = false;
  uint8_t head_size_ = 0;
  Payload storage_;
  // Within `storage_`.
  ByteView body_;
  // The header and the prefix.
  std::array<uint8_t, rtp::kFixedHeaderSize + rtp::ExtensionWriter::kMaxSize + kMaxPrefixSize>
      head_;
};

// A packet in its position in a batch.
struct PaddedPacket {
  OutgoingPacket* packet = nullptr;
  uint8_t padding_size = 0;
};

}  // namespace listcast::webrtc
