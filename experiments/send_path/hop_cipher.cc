#include "experiments/send_path/hop_cipher.h"

#include "experiments/send_path/trial.h"

namespace listcast::send_path {
namespace {

// The record and fragment headers, and the largest media header of the direction.
constexpr size_t kProtectedDownlinkSize = 8 + 16;
constexpr size_t kProtectedUplinkSize = 8 + 13 + 8 * 11;

// The protected bytes of one datagram, gathered into one message.
class GatheredHeaders {
 public:
  // `datagram` has between kDatagramOverhead and kMaxDatagramSize bytes.
  GatheredHeaders(MutableBytes datagram, Protection protection)
      : tag_(datagram.last(crypto::kTagSize).data()) {
    const size_t record_limit =
        protection == Protection::kUplinkHeaders ? kProtectedUplinkSize : kProtectedDownlinkSize;
    std::memcpy(associated_data_.data(), datagram.data(), link::kDataHeaderSize);
    add_range(&datagram[link::kDataHeaderSize], sizeof(link::DataPrefix));
    uint8_t* frame = &datagram[link::kDataHeaderSize + sizeof(link::DataPrefix)];
    while (frame + link::kFrameHeaderSize <= tag_ &&
           link::FrameType(*frame) != link::FrameType::kPadding) {
      std::memcpy(&associated_data_[associated_size_], frame, link::kFrameHeaderSize);
      associated_size_ += link::kFrameHeaderSize;
      uint8_t* body = frame + link::kFrameHeaderSize;
      const size_t size = std::min<size_t>(frame[1] | frame[2] << 8, tag_ - body);
      add_range(body, link::is_record_frame(*frame) ? std::min(size, record_limit) : size);
      frame = body + size;
    }
    std::memcpy(&message_[message_size_], tag_, crypto::kTagSize);
  }

  ByteView get_associated_data() const { return {associated_data_.data(), associated_size_}; }
  MutableBytes get_message() { return {message_.data(), message_size_ + crypto::kTagSize}; }

  // Copies the message and its tag back into the datagram.
  void scatter_message() {
    const uint8_t* source = message_.data();
    for (const Range& range : std::span(ranges_).first(range_count_)) {
      copy_range(range.bytes, source, range.size);
      source += range.size;
    }
    std::memcpy(tag_, source, crypto::kTagSize);
  }

 private:
  struct Range {
    uint8_t* bytes;
    size_t size;
  };

  // The most frequent size needs no library call.
  static void copy_range(uint8_t* target, const uint8_t* source, size_t size) {
    if (size == kProtectedDownlinkSize) {
      std::memcpy(target, source, kProtectedDownlinkSize);
    } else {
      std::memcpy(target, source, size);
    }
  }

  void add_range(uint8_t* bytes, size_t size) {
    ranges_[range_count_++] = {bytes, size};
    copy_range(&message_[message_size_], bytes, size);
    message_size_ += size;
  }

  uint8_t* tag_;
  size_t associated_size_ = link::kDataHeaderSize;
  size_t message_size_ = 0;
  size_t range_count_ = 0;
  std::array<uint8_t, kMaxDatagramSize> associated_data_;
  std::array<uint8_t, kMaxDatagramSize> message_;
  std::array<Range, kMaxDatagramSize / link::kFrameHeaderSize> ranges_;
};

uint64_t get_nonce(uint64_t counter, ByteView datagram) {
  const bool is_probe = link::get_datagram_type(datagram[0]) == link::DatagramType::kMtuProbe;
  return counter + (is_probe ? link::kMtuProbeNonceBase : 0);
}

}  // namespace

HopCipher::HopCipher(const Key& key, Protection protection)
    : cipher_(link::DatagramCipher(key)), protection_(protection) {
  if (protection != Protection::kWholeDatagram) cipher_ = crypto::Aead(ByteView(key).first(16));
}

void HopCipher::seal_datagram(uint64_t counter, MutableBytes datagram) {
  const uint64_t nonce = get_nonce(counter, datagram);
  if (auto* cipher = std::get_if<link::DatagramCipher>(&cipher_)) {
    return cipher->seal_datagram(ByteReader(datagram).read<link::DataHeader>(), nonce, datagram);
  }
  GatheredHeaders headers(datagram, protection_);
  std::get<crypto::Aead>(cipher_).seal(nonce, headers.get_associated_data(), headers.get_message());
  headers.scatter_message();
}

bool HopCipher::open_datagram(uint64_t counter, MutableBytes datagram) {
  if (datagram.size() < link::kDatagramOverhead || datagram.size() > kMaxDatagramSize) return false;
  const uint64_t nonce = get_nonce(counter, datagram);
  if (auto* cipher = std::get_if<link::DatagramCipher>(&cipher_)) {
    return cipher->open_datagram(nonce, datagram);
  }
  GatheredHeaders headers(datagram, protection_);
  if (!std::get<crypto::Aead>(cipher_).open(nonce, headers.get_associated_data(),
                                            headers.get_message())) {
    return false;
  }
  headers.scatter_message();
  return true;
}

}  // namespace listcast::send_path
