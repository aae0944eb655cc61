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

void Packetizer::add_fragment(Fragment& fragment, RepairBuffer& repair_buffer) {
  constexpr size_t kRecordOverhead = kFrameHeaderSize + sizeof(RecordHeader);
  constexpr size_t kFragmentOverhead = kRecordOverhead + sizeof(FragmentHeader);
  const uint32_t record_id =
      fragment.loss_count == 0 ? state_->next_record_id++ : fragment.record_id;
  const TimePoint expiry_time = fragment.reliability == Reliability::kRetransmit
                                    ? std::min(fragment.expiry_time, now_ + kMaxRepairAge)
                                    : kNever;
  const Payload payload = std::move(fragment.record);
  const ByteView record = payload.get_bytes();
  size_t offset = fragment.offset;
  const size_t end = offset + fragment.size;
  Fragment* open_part = nullptr;
  do {
    if (get_free_size() <= kFragmentOverhead) open_datagram();
    const size_t free_size = get_free_size();
    const bool is_whole = end - offset == record.size() && kRecordOverhead + end <= free_size;
    const size_t size = is_whole ? end : std::min(end - offset, free_size - kFragmentOverhead);
    ByteWriter writer =
        append_frame(encode_record_frame_type(fragment.reliability, is_whole),
                     (is_whole ? kRecordOverhead : kFragmentOverhead) - kFrameHeaderSize + size);
    writer.write(RecordHeader{fragment.type, record_id % (1 << kCounterBits)});
    if (!is_whole)
      writer.write(
          FragmentHeader{static_cast<uint16_t>(record.size()), static_cast<uint16_t>(offset)});
    writer.write_bytes(record.subspan(offset, size));
    if (open_part != nullptr) {
      repair_buffer.extend_fragment(*std::exchange(open_part, nullptr), size);
    } else if (fragment.reliability != Reliability::kUnreliable) {
      Fragment& part = repair_buffer.add_fragment(now_, size, fragment.loss_count);
      open_part = &part;
      std::construct_at(&part.record, payload);
      part.expiry_time = expiry_time;
      part.counter = state_->next_counter;
      part.record_id = record_id;
      part.offset = offset;
      part.type = fragment.type;
      part.reliability = fragment.reliability;
      part.is_priority = fragment.is_priority;
    }
    offset += size;
  } while (offset < end);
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
  split_datagram_batch(batch, max_datagram_size_, [&](MutableBytes datagram) {
    state_->cipher.seal_datagram(state_->header, first_counter_++, datagram);
  });
  sink_->send_datagram_batch(*destination_, batch, std::min(batch.size(), max_datagram_size_));
}

}  // namespace listcast::link
