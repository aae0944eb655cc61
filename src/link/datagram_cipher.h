// The keys of one direction of a session, which change after a fixed number of datagrams.
#pragma once

#include <memory>

#include "crypto/aead.h"
#include "link/format.h"

namespace listcast::link {

// Half of the AES-GCM confidentiality limit of RFC 9001, section 6.6.
inline constexpr uint64_t kDatagramsPerKey = uint64_t{1} << 22;

// Datagram `counter` uses the key of generation counter / kDatagramsPerKey, so a key change needs
// no message. Each generation's secret derives from the previous one, which it then replaces.
class DatagramCipher {
 public:
  // `secret` is one of the handshake's two results.
  explicit DatagramCipher(const Key& secret) : current_(secret, 0) {}

  // Writes `header` with `counter` and encrypts the rest of `datagram`. `counter` never decreases.
  // The counter of an MTU probe includes kMtuProbeNonceBase, and selects the current key.
  void seal_datagram(DataHeader header, uint64_t counter, MutableBytes datagram) {
    seal_batch(header, counter, datagram, datagram.size(), datagram);
  }
  // The same for each datagram of `batch`, with the result in `output`, which may be `batch`.
  void seal_batch(DataHeader header, uint64_t first_counter, MutableBytes batch,
                  size_t datagram_size, MutableBytes output);
  // Accepts the current generation and its two neighbors.
  [[nodiscard]] bool open_datagram(uint64_t counter, MutableBytes datagram);

  void prefetch_key() const { current_.aead.prefetch_key(); }
  void add_to_working_set(WorkingSet& set) const { current_.aead.add_to_working_set(set); }

 private:
  struct Generation {
    Generation(const Key& secret, uint64_t generation_index);

    crypto::Aead aead;
    uint64_t index;
    Key next_secret;
  };

  uint64_t get_generation_index(uint64_t counter) const {
    return counter >= kMtuProbeNonceBase ? current_.index : counter / kDatagramsPerKey;
  }

  Generation current_;
  // For reordered datagrams.
  std::unique_ptr<Generation> previous_;
  // Kept after a failed trial, so that forged datagrams cause only one derivation.
  std::unique_ptr<Generation> next_;
};

}  // namespace listcast::link
