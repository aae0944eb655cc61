#include "link/packetizer.h"

#include "link/path_mtu.h"
#include "link/timing.h"

namespace listcast::link {

static_assert(kMaxBatchSize / (PathMtu::kBaseMtu - 48) < kMaxBatchDatagramCount);

void Packetizer::begin(TimePoint now, SendState& state, size_t max_datagram_size,
                       DatagramSink& sink, const SocketAddress& destination) {
  now_ = now;
  state_ = &state;
  sink_ = &sink;
  destination_ = &destination;
  max_datagram_size_ = max_datagram_size;
  header_overhead_ = get_header_overhead(destination);
  closed_wire_size_ = size_ = 0;
  first_counter_ = state.next_counter;
  is_open_ = false;
}

inline ByteWriter Packetizer::append_frame(FrameType type, size_t body_size) {
  ByteWriter writer({&batch_[size_], kFrameHeaderSize + body_size});
  size_ += kFrameHeaderSize + body_size;
  writer.write(static_cast<uint8_t>(type));
  writer.write(static_cast<uint16_t>(body_size));
  return writer;
}

void Packetizer::add_frame(FrameType type, ByteView body) {
  if (get_free_size() < kFrameHeaderSize + body.size()) open_datagram();
  append_frame(type, body.size()).write_bytes(body);
}

inline void Packetizer::add_record_frames(RecordHeader header, Reliability reliability,
                                          ByteView record, size_t offset, size_t end,
                                          const auto& handle_part) {
  do {
    if (is_datagram_full(get_free_size())) open_datagram();
    const RecordPart part = cut_record(record.size(), offset, end, get_free_size());
    ByteWriter writer = append_frame(encode_record_frame_type(reliability, part.is_whole),
                                     part.get_frame_size() - kFrameHeaderSize);
    writer.write(header);
    if (!part.is_whole) {
      writer.write(
          FragmentHeader{static_cast<uint16_t>(record.size()), static_cast<uint16_t>(offset)});
    }
    writer.write_bytes(record.subspan(offset, part.size));
    handle_part(part);
    offset += part.size;
  } while (offset < end);
}

void Packetizer::add_fragment(Fragment& fragment, RepairBuffer& repair_buffer) {
  if (fragment.loss_count == 0) fragment.record_id = state_->next_record_id++;
  Fragment* open_part = nullptr;
  add_record_frames({fragment.type, fragment.record_id}, fragment.reliability,
                    fragment.record.get_bytes(), fragment.offset, fragment.offset + fragment.size,
                    [&](const RecordPart& part) {
                      if (fragment.reliability == Reliability::kUnreliable) return;
                      repair_buffer.add_part(now_, fragment, part, state_->next_counter, open_part);
                    });
  fragment.record = {};
}

void Packetizer::add_log_records(const LogReader& reader, RepairBuffer& repair_buffer) {
  if (is_datagram_full(get_free_size())) open_datagram();
  LogBatch batch{.time = now_,
                 .range = reader.take_unsent_range(),
                 .first_counter = static_cast<uint32_t>(state_->next_counter),
                 .first_record_id = state_->next_record_id,
                 .first_free_size = static_cast<uint16_t>(get_free_size()),
                 .empty_free_size = static_cast<uint16_t>(max_datagram_size_ - kDatagramOverhead)};
  reader.visit_entries(batch.range, [&](const PacketLog::Entry& entry) {
    add_record_frames({entry.type, state_->next_record_id++ % (1 << kCounterBits)},
                      Reliability::kRetransmit,
                      ByteView(entry.record.get_bytes().data(), entry.size), 0, entry.size,
                      [](const RecordPart&) {});
    batch.record_byte_count += entry.size;
  });
  batch.last_counter = state_->next_counter;
  batch.record_count = state_->next_record_id - batch.first_record_id;
  repair_buffer.add_batch(reader, batch);
}

void Packetizer::add_padding(size_t wire_size) {
  while (get_wire_size() <= wire_size) {
    if (get_free_size() == 0) {
      open_datagram();
      is_padding_ = true;
    }
    fill_datagram();
  }
}

void Packetizer::finish(bool has_successor) {
  if (!is_open_) return;
  close_datagram(has_successor);
  send_batch();
}

void Packetizer::fill_datagram() {
  const size_t free_size = get_free_size();
  if (free_size > 0) std::memset(&batch_[size_], 0, free_size);
  size_ += free_size;
}

void Packetizer::open_datagram() {
  if (is_open_) {
    fill_datagram();
    close_datagram(/*has_successor=*/true);
    if (size_ + max_datagram_size_ > batch_.size()) send_batch();
  }
  datagram_offset_ = size_;
  size_ += kDataHeaderSize + sizeof(DataPrefix);
  is_open_ = true;
  is_padding_ = false;
}

void Packetizer::close_datagram(bool has_successor) {
  ByteWriter({&batch_[datagram_offset_ + kDataHeaderSize], sizeof(DataPrefix)})
      .write(DataPrefix{to_wire_time(now_), has_successor, is_padding_});
  size_ += crypto::kTagSize;
  const size_t wire_size = size_ - datagram_offset_ + header_overhead_;
  closed_wire_size_ += wire_size;
  if (state_->log) state_->log->add_datagram(now_, wire_size, is_padding_);
  ++state_->next_counter;
  is_open_ = false;
}

// Encrypting after all copies lets their stores complete before the cipher reads them.
void Packetizer::send_batch() {
  const MutableBytes batch(batch_.data(), std::exchange(size_, 0));
  const MutableBytes reserved = sink_->reserve_batch(batch.size());
  const MutableBytes output = reserved.empty() ? batch : reserved;
  state_->cipher.seal_batch(state_->header, std::exchange(first_counter_, state_->next_counter),
                            batch, max_datagram_size_, output);
  sink_->send_datagram_batch(*destination_, output, std::min(batch.size(), max_datagram_size_));
}

}  // namespace listcast::link
