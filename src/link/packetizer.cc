#include "link/packetizer.h"

namespace listcast::link {
namespace {

constexpr size_t kFragmentOverhead = kFrameHeaderSize + sizeof(FragmentHeader);
// Less free space than this is padded rather than filled with a fragment.
constexpr size_t kMinFragmentFrameSize = 32;
// A batch may hold this much padding per byte. It keeps a home downlink within 10% of its payload.
constexpr double kMaxPaddingRatio = 0.07;

}  // namespace

void seal_datagram(const crypto::Aead& cipher, DataHeader header, uint64_t nonce,
                   MutableBytes datagram) {
  header.counter = nonce % (1 << kCounterBits);
  ByteWriter(datagram).write(header);
  cipher.seal(nonce, datagram.first(kDataHeaderSize), datagram.subspan(kDataHeaderSize));
}

void Packetizer::begin(SendState& state, size_t max_datagram_size, bool allows_fragmentation) {
  state_ = &state;
  max_datagram_size_ = max_datagram_size;
  allows_fragmentation_ = allows_fragmentation;
  current_size_ = kDatagramOverhead;
  pieces_.clear();
  datagrams_.clear();
}

void Packetizer::add_frame(uint8_t type, ByteView body) {
  const size_t frame_size = kFrameHeaderSize + body.size();
  const size_t free_size = max_datagram_size_ - current_size_;
  if (frame_size > free_size &&
      (!allows_fragmentation_ || free_size < kMinFragmentFrameSize || type < kFirstRecordType)) {
    finish_datagram();
  }
  if (current_size_ + frame_size <= max_datagram_size_) {
    add_piece(type, body, frame_size);
    return;
  }
  FragmentHeader fragment{state_->next_record_id++, static_cast<uint16_t>(body.size()), 0, type};
  while (true) {
    const size_t size =
        std::min(body.size(), max_datagram_size_ - current_size_ - kFragmentOverhead);
    add_piece(kFragmentFrame, body.first(size), kFragmentOverhead + size).fragment = fragment;
    body = body.subspan(size);
    if (body.empty()) return;
    fragment.offset += size;
    finish_datagram();
  }
}

void Packetizer::add_padding(size_t size) {
  for (size_t added_size = 0; added_size < size; added_size += max_datagram_size_) {
    current_size_ = max_datagram_size_;
    finish_datagram();
  }
}

inline Packetizer::Piece& Packetizer::add_piece(uint8_t frame_type, ByteView data,
                                                size_t frame_size) {
  current_size_ += frame_size;
  Piece& piece = pieces_.emplace_back();
  piece.data = data;
  piece.frame_type = frame_type;
  return piece;
}

void Packetizer::finish_datagram() {
  if (current_size_ == kDatagramOverhead) return;
  datagrams_.push_back({pieces_.size(), current_size_});
  current_size_ = kDatagramOverhead;
}

// Returns the end of the longest batch from `begin` that is within the padding limit, and sets
// `datagram_size`. The last datagram of a batch needs no padding.
size_t Packetizer::find_batch_end(size_t begin, size_t& datagram_size) const {
  const size_t limit =
      std::min(datagrams_.size(),
               begin + std::min(kMaxBatchDatagramCount, kMaxBatchSize / max_datagram_size_));
  size_t end = begin;
  size_t largest_size = 0;
  size_t preceding_size = 0;
  for (size_t index = begin; index < limit; ++index) {
    const size_t size = datagrams_[index].size;
    largest_size = std::max(largest_size, size);
    const size_t padding_size = (index - begin) * largest_size - preceding_size;
    preceding_size += size;
    if (static_cast<double>(padding_size) <=
        kMaxPaddingRatio * static_cast<double>(preceding_size)) {
      end = index + 1;
      datagram_size = largest_size;
    }
  }
  return end;
}

void Packetizer::write_datagram(size_t index, MutableBytes output) {
  ByteWriter writer(output.subspan(kDataHeaderSize));
  for (size_t piece_index = index == 0 ? 0 : datagrams_[index - 1].piece_end;
       piece_index < datagrams_[index].piece_end; ++piece_index) {
    const Piece& piece = pieces_[piece_index];
    if (piece.frame_type == kFragmentFrame) {
      writer.write(encode_frame_header(kFragmentFrame, sizeof(FragmentHeader) + piece.data.size()));
      writer.write(piece.fragment);
    } else {
      writer.write(encode_frame_header(piece.frame_type, piece.data.size()));
    }
    writer.write_bytes(piece.data);
  }
  std::fill(output.begin() + kDataHeaderSize + writer.get_written().size(),
            output.end() - crypto::kTagSize, kPaddingFrame);
}

Packetizer::Totals Packetizer::send(DatagramSink& sink, const SocketAddress& destination) {
  finish_datagram();
  Totals totals{.datagram_count = datagrams_.size()};
  for (size_t index = 0; index < datagrams_.size();) {
    size_t datagram_size = 0;
    const size_t end = find_batch_end(index, datagram_size);
    size_t batch_size = 0;
    for (; index < end; ++index) {
      const size_t size = index + 1 < end ? datagram_size : datagrams_[index].size;
      write_datagram(index, {&batch_[batch_size], size});
      batch_size += size;
    }
    const MutableBytes batch(batch_.data(), batch_size);
    split_datagram_batch(batch, datagram_size, [&](MutableBytes datagram) {
      seal_datagram(state_->cipher, state_->header, state_->next_counter++, datagram);
    });
    sink.send_datagram_batch(destination, batch, datagram_size);
    totals.size += batch_size;
  }
  return totals;
}

}  // namespace listcast::link
