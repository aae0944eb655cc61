// The application data of a DTLS 1.2 connection with AES-128-GCM (RFC 6347, RFC 5288). OpenSSL
// cannot continue a connection whose handshake another process has made.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "webrtc/replay_window.h"

namespace listcast::crypto {
class AeadBackend;
}

namespace listcast::webrtc {

struct RecordKey {
  std::array<uint8_t, 16> key{};
  std::array<uint8_t, 4> salt{};
};

struct RecordKeys {
  RecordKey inbound;
  RecordKey outbound;
};

class DtlsRecordLayer {
 public:
  // Leaves room for the handshake's repeated last flights, within the peer's replay window.
  static constexpr uint64_t kFirstSequence = 32;

  // `first_nonce` is random, and `next_sequence` exceeds all that have been used with `keys`.
  DtlsRecordLayer(const RecordKeys& keys, uint64_t first_nonce, uint64_t next_sequence);
  ~DtlsRecordLayer();

  // Whether `datagram`, which is not empty, starts with application data.
  static bool has_data(ByteView datagram);
  static bool has_alert(ByteView datagram);
  Bytes seal_record(ByteView data);
  // Returns the alert close_notify.
  Bytes seal_close_notice();
  // Returns the data of the authentic records that are no repetitions.
  std::vector<Bytes> open_records(ByteView datagram);
  // Whether open_records has found an authentic alert. The peer sends one only at its end.
  bool has_peer_closed() const { return has_peer_closed_; }
  uint64_t get_next_sequence() const { return next_sequence_; }

 private:
  Bytes seal_content(uint8_t type, ByteView data);

  const RecordKeys keys_;
  const std::unique_ptr<crypto::AeadBackend> inbound_cipher_;
  const std::unique_ptr<crypto::AeadBackend> outbound_cipher_;
  uint64_t next_nonce_;
  uint64_t next_sequence_;
  ReplayWindow<5> window_;
  bool has_peer_closed_ = false;
};

}  // namespace listcast::webrtc
