#pragma once

#include "experiments/send_path/hop_cipher.h"
#include "experiments/send_path/trial.h"

namespace listcast::send_path {

// A part of a record that is in one datagram.
struct RecordPart {
  uint32_t log_index = 0;
  uint32_t record_id = 0;
  uint16_t offset = 0;
  uint16_t size = 0;
};

// Where the next frame of a batch goes. Writing a batch, and recomputing after a loss what a
// datagram held, both call place_part, so they cannot disagree.
struct LayoutCursor {
  static constexpr size_t kCapacity = kMaxDatagramSize - link::kDatagramOverhead;
  static constexpr size_t kRecordOverhead = link::kFrameHeaderSize + sizeof(link::RecordHeader);
  static constexpr size_t kFragmentOverhead = kRecordOverhead + sizeof(link::FragmentHeader);

  // Of the open datagram.
  uint32_t counter = 0;
  uint32_t free_size = kCapacity;

  // Cuts `part` of a record of `record_size` bytes as link::Packetizer does. Calls `visit` with
  // each piece while `counter` is that of the piece's datagram.
  template <typename Visitor>
  void place_part(RecordPart part, size_t record_size, const Visitor& visit) {
    for (size_t remaining_size = part.size; remaining_size > 0; remaining_size -= part.size) {
      if (free_size <= kFragmentOverhead) *this = {counter + 1};
      const bool is_whole =
          remaining_size == record_size && kRecordOverhead + record_size <= free_size;
      part.size = is_whole ? record_size : std::min(remaining_size, free_size - kFragmentOverhead);
      free_size -= (is_whole ? kRecordOverhead : kFragmentOverhead) + part.size;
      visit(part);
      part.offset += part.size;
    }
  }
};

// The sending half of a session.
struct SendState {
  link::DataHeader header;
  uint32_t next_counter = 0;
  uint32_t next_record_id = 0;
  SocketAddress destination;
  HopCipher cipher;
};

// Packs, encrypts and sends the batches of one thread, in the format of protocol 2.
class BatchWriter {
 public:
  explicit BatchWriter(DatagramSink& sink) : sink_(sink) {}

  void begin_batch(TimePoint now, SendState& state);
  // Precedes all records, and fits in the first datagram.
  void add_frame(link::FrameType type, ByteView body);
  // Calls `visit` as LayoutCursor::place_part does.
  template <typename Visitor>
  void add_part(const RecordPart& part, ByteView record, const Visitor& visit) {
    cursor_.place_part(part, record.size(), [&](const RecordPart& piece) {
      write_piece(piece, record);
      visit(piece);
    });
  }
  void finish_batch();

  const LayoutCursor& get_cursor() const { return cursor_; }

 private:
  ByteWriter append_frame(link::FrameType type, size_t body_size);
  void write_piece(const RecordPart& piece, ByteView record);
  void open_datagram();
  void close_datagram(bool has_successor);
  void send_datagrams();

  DatagramSink& sink_;
  TimePoint now_;
  SendState* state_ = nullptr;
  LayoutCursor cursor_;
  size_t datagram_offset_ = 0;
  size_t size_ = 0;
  alignas(64) std::array<uint8_t, kMaxBatchSize> buffer_{};
};

}  // namespace listcast::send_path
