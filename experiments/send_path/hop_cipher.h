#pragma once

#include <variant>

#include "link/datagram_cipher.h"

namespace listcast::send_path {

// What a hop encrypts and authenticates.
enum class Protection : uint8_t {
  kWholeDatagram,  // Protocol 2
  // The same layout, for payloads that their sender has encrypted with a key of the call. Frame
  // headers are only authenticated. Of a record frame, only the part that can hold the record's
  // and the media's header is protected.
  kUplinkHeaders,
  kDownlinkHeaders,
};

// One direction of a hop.
class HopCipher {
 public:
  HopCipher(const Key& key, Protection protection);

  // The nonce follows from the header that `datagram` starts with, and `counter`.
  void seal_datagram(uint64_t counter, MutableBytes datagram);
  [[nodiscard]] bool open_datagram(uint64_t counter, MutableBytes datagram);

  void prefetch_key() const {
    std::visit([](const auto& cipher) { cipher.prefetch_key(); }, cipher_);
  }

 private:
  std::variant<link::DatagramCipher, crypto::Aead> cipher_;
  Protection protection_;
};

}  // namespace listcast::send_path
