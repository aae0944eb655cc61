// AEAD_AES_128_GCM for SRTP and SRTCP (RFC 7714).
#include <openssl/evp.h>

#include <boost/container/flat_map.hpp>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"
#include "rtp/byte_order.h"
#include "webrtc/replay_window.h"
#include "webrtc/srtp_backend.h"

namespace listcast::webrtc {
namespace {

using crypto::kTagSize;
using Block = std::array<uint8_t, 16>;

// RFC 3711, section 4.3.2.
enum Label : uint8_t { kRtpKey = 0, kRtpSalt = 2, kRtcpKey = 3, kRtcpSalt = 5 };

constexpr size_t kSaltSize = get_salt_size(SrtpProfile::kAesGcm);
constexpr size_t kRtcpHeaderSize = 8;
constexpr uint32_t kEncryptionFlag = 0x8000'0000;
constexpr size_t kRtcpTrailerSize = kTagSize + sizeof(uint32_t);
static_assert(kRtcpTrailerSize <= kMaxSrtpTrailerSize);

// Probes and the copies of retransmissions can overtake queued packets of their SSRC.
constexpr size_t kOutboundWordCount = 4;
// Allows for 2,000 packets per second during the lifetime of a resumption record.
constexpr uint64_t kMaxUnlistedRolloverCount = 4;

// RFC 3711, section 4.3.3, for a key derivation rate of 0 and at most one block.
Block derive_block(const SrtpKey& master, Label label) {
  static const std::shared_ptr<EVP_CIPHER> kCipher(
      EVP_CIPHER_fetch(nullptr, "AES-128-ECB", nullptr), EVP_CIPHER_free);
  Block block{};
  std::copy_n(master.begin() + kSrtpKeySize, kSaltSize, block.begin());
  block[7] ^= label;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  if (!context ||
      EVP_EncryptInit_ex2(context.get(), kCipher.get(), master.data(), nullptr, nullptr) != 1 ||
      EVP_EncryptUpdate(context.get(), block.data(), &size, block.data(), block.size()) != 1) {
    throw std::runtime_error("OpenSSL has failed to derive an SRTP session key");
  }
  return block;
}

// The session key and salt of RTP or RTCP in one direction.
class SessionKey {
 public:
  SessionKey(const SrtpKey& master, Label key_label, Label salt_label)
      : cipher_(crypto::create_fastest_backend(derive_block(master, key_label))) {
    const Block salt = derive_block(master, salt_label);
    ByteReader reader(salt);
    salt_head_ = reader.read<uint32_t>();
    salt_tail_ = reader.read<uint64_t>();
  }

  void seal(uint32_t ssrc, uint64_t index, ByteView header, MutableBytes message) const {
    cipher_->seal(make_nonce(ssrc, index), header, message);
  }
  bool open(uint32_t ssrc, uint64_t index, ByteView header, MutableBytes message) const {
    return cipher_->open(make_nonce(ssrc, index), header, message);
  }
  void add_to_working_set(WorkingSet& set) const {
    set.add_memory(cipher_.get(), crypto::kIpsecMbBackendSize);
  }

 private:
  // Sections 8.1 and 9.1: 16 zero bits, the SSRC and 48 bits of the index.
  crypto::AeadBackend::Nonce make_nonce(uint32_t ssrc, uint64_t index) const {
    crypto::AeadBackend::Nonce nonce;
    ByteWriter writer(nonce);
    writer.write<uint32_t>(salt_head_ ^ htobe32(ssrc >> 16));
    writer.write<uint64_t>(salt_tail_ ^ htobe64(uint64_t{ssrc} << 48 | index));
    return nonce;
  }

  std::unique_ptr<crypto::AeadBackend> cipher_;
  uint32_t salt_head_ = 0;
  uint64_t salt_tail_ = 0;
};

// Returns 0 unless `packet` has a whole RTP header.
size_t measure_rtp_header(ByteView packet) {
  ByteReader reader(packet);
  const auto flags = reader.read<uint8_t>();
  reader.read_bytes(rtp::kFixedHeaderSize - 1 + 4 * (flags & rtp::kSourceCountMask));
  if (flags & rtp::kExtensionBit) reader.read_bytes(4 * (rtp::read_big_endian_32(reader) & 0xffff));
  return reader.is_valid() ? packet.size() - reader.get_remaining_size() : 0;
}

uint16_t read_sequence(ByteView packet) {
  return packet[2] << 8 | packet[3];
}

// Section 9.2: the header and the word with the index.
std::array<uint8_t, 12> make_rtcp_associated_data(ByteView packet, uint32_t index_word) {
  std::array<uint8_t, 12> data;
  ByteWriter writer(data);
  writer.write_bytes(packet.first(kRtcpHeaderSize));
  writer.write(htobe32(index_word));
  return data;
}

class GcmBackend final : public SrtpBackend {
 public:
  explicit GcmBackend(const SrtpKeys& keys)
      : outbound_rtp_key_(keys.outbound, kRtpKey, kRtpSalt),
        inbound_rtp_key_(keys.inbound, kRtpKey, kRtpSalt),
        outbound_rtcp_key_(keys.outbound, kRtcpKey, kRtcpSalt),
        inbound_rtcp_key_(keys.inbound, kRtcpKey, kRtcpSalt) {}

  size_t protect_packet(uint8_t* packet, size_t size) override {
    return is_rtcp({packet, size}) ? protect_rtcp({packet, size + kRtcpTrailerSize})
                                   : protect_rtp({packet, size + kTagSize});
  }

  size_t unprotect_packet(MutableBytes packet) override {
    return is_rtcp(packet) ? unprotect_rtcp(packet) : unprotect_rtp(packet);
  }

  void add_to_working_set(WorkingSet& set) const override {
    set.add_object(*this);
    set.add_for_direction(WorkingSet::Direction::kUplink, [&] {
      set.add_elements(inbound_windows_);
      inbound_rtp_key_.add_to_working_set(set);
    });
    set.add_for_direction(WorkingSet::Direction::kDownlink, [&] {
      set.add_elements(outbound_windows_);
      outbound_rtp_key_.add_to_working_set(set);
    });
  }

  void remove_outbound_stream(uint32_t ssrc) override { outbound_windows_.erase(ssrc); }

  RolloverCounts list_rollover_counts() const override {
    RolloverCounts counts = inherited_counts_ ? *inherited_counts_ : RolloverCounts{};
    for (const auto& [ssrc, window] : inbound_windows_) {
      if (const uint32_t count = window.get_highest_index() >> 16) counts[ssrc] = count;
    }
    return counts;
  }

  void set_rollover_counts(RolloverCounts counts) override {
    inherited_counts_ = std::make_unique<RolloverCounts>(std::move(counts));
  }

  void remove_inbound_stream(uint32_t ssrc) override {
    inbound_windows_.erase(ssrc);
    inbound_rtcp_windows_.erase(ssrc);
  }

 private:
  // Both take the packet with the room for its trailer.
  size_t protect_rtp(MutableBytes packet) {
    const size_t header_size = measure_rtp_header(packet.first(packet.size() - kTagSize));
    if (header_size == 0) return 0;
    const uint32_t ssrc = read_ssrc(packet);
    auto& window = outbound_windows_[ssrc];
    const uint64_t index = window.estimate_index(read_sequence(packet));
    // A repeated index would repeat a nonce, which reveals the authentication key.
    if (!window.is_unused(index)) return 0;
    window.add_index(index);
    outbound_rtp_key_.seal(ssrc, index, packet.first(header_size), packet.subspan(header_size));
    return packet.size();
  }

  size_t protect_rtcp(MutableBytes packet) {
    if (rtcp_index_ + 1 == kEncryptionFlag) return 0;
    const uint32_t index_word = kEncryptionFlag | ++rtcp_index_;
    outbound_rtcp_key_.seal(
        read_ssrc(packet), rtcp_index_, make_rtcp_associated_data(packet, index_word),
        packet.first(packet.size() - sizeof(uint32_t)).subspan(kRtcpHeaderSize));
    ByteWriter(packet.last(sizeof(uint32_t))).write(htobe32(index_word));
    return packet.size();
  }

  size_t unprotect_rtp(MutableBytes packet) {
    const size_t header_size = measure_rtp_header(packet);
    if (header_size == 0 || packet.size() < header_size + kTagSize) return 0;
    const uint32_t ssrc = read_ssrc(packet);
    const auto entry = inbound_windows_.find(ssrc);
    const bool is_known = entry != inbound_windows_.end();
    if (!is_known && inherited_counts_) return unprotect_inherited_rtp(packet, header_size);
    const uint16_t sequence = read_sequence(packet);
    const uint64_t index = is_known ? entry->second.estimate_index(sequence) : sequence;
    if ((is_known && !entry->second.is_unused(index)) ||
        !inbound_rtp_key_.open(ssrc, index, packet.first(header_size),
                               packet.subspan(header_size))) {
      return 0;
    }
    (is_known ? entry->second : inbound_windows_[ssrc]).add_index(index);
    return packet.size() - kTagSize;
  }

  // The stream may have wrapped around since its rollover count was listed.
  size_t unprotect_inherited_rtp(MutableBytes packet, size_t header_size) {
    const uint32_t ssrc = read_ssrc(packet);
    const uint64_t first_count =
        inherited_counts_->contains(ssrc) ? inherited_counts_->at(ssrc) : 0;
    const Bytes ciphertext(packet.begin(), packet.end());
    for (uint64_t count = first_count; count <= first_count + kMaxUnlistedRolloverCount; ++count) {
      const uint64_t index = count << 16 | read_sequence(packet);
      if (inbound_rtp_key_.open(ssrc, index, packet.first(header_size),
                                packet.subspan(header_size))) {
        inbound_windows_[ssrc].add_index(index);
        return packet.size() - kTagSize;
      }
      std::ranges::copy(ciphertext, packet.begin());
    }
    return 0;
  }

  // WebRTC forbids unencrypted SRTCP (RFC 8827, section 6.5).
  size_t unprotect_rtcp(MutableBytes packet) {
    if (packet.size() < kRtcpHeaderSize + kRtcpTrailerSize) return 0;
    ByteReader trailer(packet.last(sizeof(uint32_t)));
    const uint32_t index_word = rtp::read_big_endian_32(trailer);
    const uint32_t index = index_word & ~kEncryptionFlag;
    const uint32_t ssrc = read_ssrc(packet);
    if (index_word == index ||
        !inbound_rtcp_key_.open(
            ssrc, index, make_rtcp_associated_data(packet, index_word),
            packet.first(packet.size() - sizeof(uint32_t)).subspan(kRtcpHeaderSize))) {
      return 0;
    }
    auto& window = inbound_rtcp_windows_[ssrc];
    if (!window.is_unused(index)) return 0;
    window.add_index(index);
    return packet.size() - kRtcpTrailerSize;
  }

  // All three are by SSRC. The inbound RTP window spans the reordering within a large keyframe.
  boost::container::flat_map<uint32_t, ReplayWindow<kOutboundWordCount>> outbound_windows_;
  boost::container::flat_map<uint32_t, ReplayWindow<17>> inbound_windows_;
  boost::container::flat_map<uint32_t, ReplayWindow<3>> inbound_rtcp_windows_;
  SessionKey outbound_rtp_key_;
  SessionKey inbound_rtp_key_;
  SessionKey outbound_rtcp_key_;
  SessionKey inbound_rtcp_key_;
  // All SSRCs share it. A receiver takes the resulting gaps for loss, which RTCP ignores.
  uint32_t rtcp_index_ = 0;
  // Null unless the session continues that of another endpoint.
  std::unique_ptr<const RolloverCounts> inherited_counts_;
};

}  // namespace

std::unique_ptr<SrtpBackend> create_gcm_backend(const SrtpKeys& keys) {
  return std::make_unique<GcmBackend>(keys);
}

}  // namespace listcast::webrtc
