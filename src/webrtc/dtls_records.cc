#include "webrtc/dtls_records.h"

#include <endian.h>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"

namespace listcast::webrtc {
namespace {

constexpr uint8_t kAlertType = 21;
constexpr uint8_t kDataType = 23;
// In network byte order.
constexpr uint16_t kVersion = 0xfdfe;
// Without renegotiation, all data has the epoch 1.
constexpr uint64_t kEpochBits = uint64_t{1} << 48;
constexpr size_t kHeaderSize = 13;
constexpr size_t kOverhead = sizeof(uint64_t) + crypto::kTagSize;

crypto::AeadBackend::Nonce make_nonce(const RecordKey& key, uint64_t explicit_nonce) {
  crypto::AeadBackend::Nonce nonce;
  ByteWriter writer(nonce);
  writer.write(key.salt);
  writer.write(explicit_nonce);
  return nonce;
}

// RFC 5246, section 6.2.3.3.
std::array<uint8_t, kHeaderSize> make_associated_data(uint8_t type, uint64_t number,
                                                      size_t data_size) {
  std::array<uint8_t, kHeaderSize> data;
  ByteWriter writer(data);
  writer.write(htobe64(number));
  writer.write(type);
  writer.write(kVersion);
  writer.write(htobe16(data_size));
  return data;
}

}  // namespace

DtlsRecordLayer::DtlsRecordLayer(const RecordKeys& keys, uint64_t first_nonce,
                                 uint64_t next_sequence)
    : keys_(keys),
      inbound_cipher_(crypto::create_fastest_backend(keys.inbound.key)),
      outbound_cipher_(crypto::create_fastest_backend(keys.outbound.key)),
      next_nonce_(first_nonce),
      next_sequence_(next_sequence) {}

DtlsRecordLayer::~DtlsRecordLayer() = default;

bool DtlsRecordLayer::has_data(ByteView datagram) {
  return datagram[0] == kDataType;
}

bool DtlsRecordLayer::has_alert(ByteView datagram) {
  return datagram[0] == kAlertType;
}

Bytes DtlsRecordLayer::seal_record(ByteView data) {
  return seal_content(kDataType, data);
}

Bytes DtlsRecordLayer::seal_close_notice() {
  constexpr std::array<uint8_t, 2> kAlert{/*warning*/ 1, /*close_notify*/ 0};
  return seal_content(kAlertType, kAlert);
}

Bytes DtlsRecordLayer::seal_content(uint8_t type, ByteView data) {
  const uint64_t number = kEpochBits + next_sequence_++;
  Bytes record(kHeaderSize + kOverhead + data.size());
  ByteWriter writer(record);
  writer.write(type);
  writer.write(kVersion);
  writer.write(htobe64(number));
  writer.write(htobe16(kOverhead + data.size()));
  writer.write(++next_nonce_);
  writer.write_bytes(data);
  outbound_cipher_->seal(make_nonce(keys_.outbound, next_nonce_),
                         make_associated_data(type, number, data.size()),
                         MutableBytes(record).last(data.size() + crypto::kTagSize));
  return record;
}

std::vector<Bytes> DtlsRecordLayer::open_records(ByteView datagram) {
  std::vector<Bytes> records;
  for (ByteReader reader(datagram); reader.get_remaining_size() > 0;) {
    const auto type = reader.read<uint8_t>();
    reader.read<uint16_t>();
    const uint64_t number = be64toh(reader.read<uint64_t>());
    ByteReader fragment(reader.read_bytes(be16toh(reader.read<uint16_t>())));
    const uint64_t sequence = number - kEpochBits;
    if ((type != kDataType && type != kAlertType) || sequence >= kEpochBits ||
        !window_.is_unused(sequence) || fragment.get_remaining_size() < kOverhead) {
      continue;
    }
    const auto nonce = make_nonce(keys_.inbound, fragment.read<uint64_t>());
    const ByteView ciphertext = fragment.read_remainder();
    Bytes data(ciphertext.begin(), ciphertext.end());
    const size_t size = data.size() - crypto::kTagSize;
    if (!inbound_cipher_->open(nonce, make_associated_data(type, number, size), data)) continue;
    window_.add_index(sequence);
    data.resize(size);
    has_peer_closed_ |= type == kAlertType;
    if (type == kDataType) records.push_back(std::move(data));
  }
  return records;
}

}  // namespace listcast::webrtc
