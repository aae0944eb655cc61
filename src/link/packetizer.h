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

// Packs frames into datagrams, and datagrams into as few equal-sized trains as it can. A trip
// through the kernel costs several times as much as one more datagram in a train.
class Packetizer {
 public:
  struct Totals {
    size_t datagram_count = 0;
    size_t size = 0;
  };

  // Starts a batch. With `cuts_records`, records are cut to fill every datagram, which gives one
  // train without padding but lets one lost datagram damage two more records. Otherwise only a
  // record that exceeds a datagram is cut.
  void begin(SendState& state, size_t max_datagram_size, bool cuts_records);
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
  size_t find_train_end(size_t begin, size_t& datagram_size) const;
  void write_datagram(size_t index, MutableBytes output);

  SendState* state_ = nullptr;
  size_t max_datagram_size_ = 0;
  bool cuts_records_ = false;
  size_t current_size_ = 0;
  std::vector<Piece> pieces_;
  std::vector<Datagram> datagrams_;
  alignas(64) std::array<uint8_t, kMaxTrainSize> train_;
};

}  // namespace listcast::link
