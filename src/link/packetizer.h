#pragma once

#include <vector>

#include "base/datagram_sink.h"
#include "link/format.h"

namespace listcast::link {

// The sending half of a session's keys and counters.
struct SendState {
  crypto::Aead cipher;
  // Has the first byte and the peer's session id.
  DataHeader header{};
  uint64_t next_counter = 0;
  uint16_t next_record_id = 0;
};

// Seals `datagram`, whose frames are in place, and writes its header.
void seal_datagram(const crypto::Aead& cipher, DataHeader header, uint64_t nonce,
                   MutableBytes datagram);

// Packs frames into datagrams, and datagrams into as few equal-sized batches as it can. A trip
// through the kernel costs several times as much as one more datagram in a batch.
class Packetizer {
 public:
  struct Totals {
    size_t datagram_count = 0;
    size_t size = 0;
  };

  // Starts a batch. With `allows_fragmentation`, records are cut to fill every datagram, which
  // gives one batch without padding but lets one lost datagram damage two more records. Otherwise
  // only a record that exceeds a datagram is cut.
  void begin(SendState& state, size_t max_datagram_size, bool allows_fragmentation);
  // `body` stays valid until send().
  void add_frame(uint8_t type, ByteView body);
  // Adds full datagrams of padding, at least `size` bytes in all.
  void add_padding(size_t size);
  Totals send(DatagramSink& sink, const SocketAddress& destination);

 private:
  struct Piece {
    ByteView data;
    uint8_t frame_type;
    FragmentHeader fragment;  // Only for kFragmentFrame
  };

  struct Datagram {
    size_t piece_end;
    size_t size;
  };

  Piece& add_piece(uint8_t frame_type, ByteView data, size_t frame_size);
  void finish_datagram();
  size_t find_batch_end(size_t begin, size_t& datagram_size) const;
  void write_datagram(size_t index, MutableBytes output);

  SendState* state_ = nullptr;
  size_t max_datagram_size_ = 0;
  bool allows_fragmentation_ = false;
  size_t current_size_ = 0;
  std::vector<Piece> pieces_;
  std::vector<Datagram> datagrams_;
  alignas(64) std::array<uint8_t, kMaxBatchSize> batch_;
};

}  // namespace listcast::link
