#pragma once

#include "base/datagram_sink.h"
#include "link/datagram_cipher.h"
#include "link/repair_buffer.h"
#include "link/sent_datagram_log.h"

namespace listcast::link {

// The sending half of an epoch's keys and counters.
struct SendState {
  // Has the first byte and the peer's session id.
  DataHeader header{};
  uint64_t next_counter = 0;
  uint32_t next_record_id = 0;
  // Null unless the endpoint reports packet results.
  std::unique_ptr<SentDatagramLog> log;
  DatagramCipher cipher;
};

// Packs frames into datagrams and sends them. Records are cut so that every datagram but the last
// is full, which makes them one batch: a trip through the kernel costs several times as much as one
// more datagram in a batch.
class Packetizer {
 public:
  // The arguments stay valid until finish().
  void begin(TimePoint now, SendState& state, size_t max_datagram_size, DatagramSink& sink,
             const SocketAddress& destination);
  // `body` fits in one datagram.
  void add_frame(FrameType type, ByteView body);
  // Writes `fragment` and takes its record. Adds its parts to `repair_buffer` unless it is
  // unreliable.
  void add_fragment(Fragment& fragment, RepairBuffer& repair_buffer);
  // Writes the unsent records of `reader`, which has some, and adds their batch to `repair_buffer`.
  void add_log_records(const LogReader& reader, RepairBuffer& repair_buffer);
  // Fills datagrams until get_wire_size() exceeds `wire_size`.
  void add_padding(size_t wire_size);
  // Sends the rest. `has_successor` announces that the pacer releases another datagram soon.
  void finish(bool has_successor);

  // The bytes since begin(), with IP and UDP headers.
  size_t get_wire_size() const {
    return closed_wire_size_ +
           (is_open_ ? size_ - datagram_offset_ + crypto::kTagSize + header_overhead_ : 0);
  }

 private:
  size_t get_free_size() const {
    return is_open_ ? datagram_offset_ + max_datagram_size_ - crypto::kTagSize - size_ : 0;
  }
  // Returns a writer for the body of a new frame, which fits in the open datagram.
  ByteWriter append_frame(FrameType type, size_t body_size);
  // Writes bytes [offset, end) of `record`, and calls `handle_part` after each frame.
  void add_record_frames(RecordHeader header, Reliability reliability, ByteView record,
                         size_t offset, size_t end, const auto& handle_part);
  void fill_datagram();
  void open_datagram();
  void close_datagram(bool has_successor);
  void send_batch();

  TimePoint now_;
  SendState* state_ = nullptr;
  DatagramSink* sink_ = nullptr;
  const SocketAddress* destination_ = nullptr;
  size_t max_datagram_size_ = 0;
  size_t header_overhead_ = 0;
  size_t closed_wire_size_ = 0;
  size_t datagram_offset_ = 0;
  size_t size_ = 0;
  uint64_t first_counter_ = 0;
  bool is_open_ = false;
  bool is_padding_ = false;
  alignas(64) std::array<uint8_t, kMaxBatchSize> batch_;
};

}  // namespace listcast::link
