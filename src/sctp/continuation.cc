#include "sctp/continuation.h"

namespace listcast::sctp {
namespace {

// A peer ignores a stream sequence number that is half of their range ahead, or more. Steps over
// three quarters of the range overtake any number.
constexpr uint32_t kStepCount = 4;
constexpr uint32_t kMinSkippedCount = 3 << 14;
// Of the chunks of one endpoint. A SACK can omit the last gap blocks.
constexpr uint32_t kMaxOutstandingCount = 8192;

}  // namespace

void Continuation::append_request(Bytes& packet) const {
  // An outdated FORWARD-TSN only causes a SACK.
  if (!highest_tsn_)
    return append_chunk(packet, ChunkType::kForwardTsn, {checkpoint_.acknowledged_tsn});
  // The first step passes all messages that wait behind a gap, so the peer delivers none of them.
  const uint32_t first = checkpoint_.sent_count + (*highest_tsn_ - checkpoint_.acknowledged_tsn);
  const uint32_t distance = kMinSkippedCount + (~(first + kMinSkippedCount) & UINT16_MAX);
  for (uint32_t step = 0; step <= kStepCount; ++step) {
    std::vector<uint32_t> words{*highest_tsn_ + 1 + step};
    for (const uint32_t stream_id : stream_ids_)
      words.push_back(stream_id << 16 | ((first + distance * step / kStepCount) & UINT16_MAX));
    append_chunk(packet, ChunkType::kForwardTsn, words);
  }
}

bool Continuation::handle_sack(ByteView value) {
  const uint32_t tsn = read_word(value, 0);
  if (highest_tsn_) {
    if (tsn == *highest_tsn_ + 1 + kStepCount) next_tsn_ = tsn + 1;
    return next_tsn_.has_value();
  }
  const bool has_gap_blocks = read_word(value, 2) >> 16 != 0;
  highest_tsn_ = tsn + (has_gap_blocks ? kMaxOutstandingCount : 0);
  return true;
}

}  // namespace listcast::sctp
