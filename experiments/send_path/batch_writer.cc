#include "experiments/send_path/batch_writer.h"

#include <utility>

#include "wire/records.h"

namespace listcast::send_path {

void BatchWriter::begin_batch(TimePoint now, SendState& state) {
  now_ = now;
  state_ = &state;
  cursor_ = {state.next_counter};
  open_datagram();
}

void BatchWriter::add_frame(link::FrameType type, ByteView body) {
  cursor_.free_size -= link::kFrameHeaderSize + body.size();
  append_frame(type, body.size()).write_bytes(body);
}

void BatchWriter::finish_batch() {
  close_datagram(/*has_successor=*/false);
  send_datagrams();
}

inline ByteWriter BatchWriter::append_frame(link::FrameType type, size_t body_size) {
  buffer_[size_] = static_cast<uint8_t>(type);
  ByteWriter writer({&buffer_[size_ + 1], sizeof(uint16_t) + body_size});
  writer.write<uint16_t>(body_size);
  size_ += link::kFrameHeaderSize + body_size;
  return writer;
}

void BatchWriter::write_piece(const RecordPart& piece, ByteView record) {
  if (cursor_.counter != state_->next_counter) {
    const size_t end = datagram_offset_ + kMaxDatagramSize - crypto::kTagSize;
    while (size_ < end) buffer_[size_++] = static_cast<uint8_t>(link::FrameType::kPadding);
    close_datagram(/*has_successor=*/true);
    if (size_ + kMaxDatagramSize > buffer_.size()) send_datagrams();
    open_datagram();
  }
  const bool is_whole = piece.size == record.size();
  ByteWriter writer = append_frame(
      link::encode_record_frame_type(link::Reliability::kRetransmit, is_whole),
      sizeof(link::RecordHeader) + (is_whole ? 0 : sizeof(link::FragmentHeader)) + piece.size);
  writer.write(
      link::RecordHeader{wire::kDownlinkMediaRecord, piece.record_id % (1 << link::kCounterBits)});
  if (!is_whole) {
    writer.write(link::FragmentHeader{static_cast<uint16_t>(record.size()), piece.offset});
  }
  writer.write_bytes(record.subspan(piece.offset, piece.size));
}

void BatchWriter::open_datagram() {
  datagram_offset_ = size_;
  size_ += link::kDataHeaderSize + sizeof(link::DataPrefix);
}

void BatchWriter::close_datagram(bool has_successor) {
  link::DataHeader header = state_->header;
  header.counter = state_->next_counter++ % (1 << link::kCounterBits);
  ByteWriter writer(MutableBytes(buffer_).subspan(datagram_offset_));
  writer.write(header);
  writer.write(link::DataPrefix{link::to_wire_time(now_), has_successor, false});
  size_ += crypto::kTagSize;
}

void BatchWriter::send_datagrams() {
  const MutableBytes batch(buffer_.data(), std::exchange(size_, 0));
  uint64_t counter = state_->next_counter - count_datagrams(batch, kMaxDatagramSize);
  split_datagram_batch(batch, kMaxDatagramSize, [&](MutableBytes datagram) {
    state_->cipher.seal_datagram(counter++, datagram);
  });
  sink_.send_datagram_batch(state_->destination, batch, std::min(batch.size(), kMaxDatagramSize));
}

}  // namespace listcast::send_path
