#include "sctp/receiver.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace listcast::sctp {
namespace {

constexpr size_t kDataHeaderBytes = 12;
// Less than the headers that a sender counts against the window.
constexpr size_t kFragmentOverhead = 16;
// After this silence within a message, the peer's congestion window is smaller than the message.
constexpr Duration kPartialAcknowledgementDelay = 20ms;
// With less data behind a missing chunk, the peer's timeout repairs it.
constexpr size_t kMinGapBlockBytes = 3000;
constexpr size_t kMaxGapBlockCount = 32;
// A peer's congestion window grows by a packet per SACK.
constexpr uint64_t kMaxSackCount = 16;
// Longer than a sender waits for a silent recipient.
constexpr Duration kMaxWaitDuration = 20s;

}  // namespace

void Receiver::continue_after(uint64_t position) {
  read_position_ = acknowledged_position_ = position;
  is_synchronized_ = false;
}

int64_t Receiver::get_position(uint32_t tsn) const {
  const auto read_tsn = static_cast<uint32_t>(initial_tsn_ + read_position_ - 1);
  return static_cast<int64_t>(read_position_) + static_cast<int32_t>(tsn - read_tsn);
}

void Receiver::handle_data(TimePoint now, const Chunk& chunk, bool is_first) {
  if (chunk.value.size() <= kDataHeaderBytes) return;
  activity_time_ = now;
  const uint64_t position = std::max<int64_t>(get_position(read_word(chunk.value, 0)), 0);
  if (!is_synchronized_) {
    // Without SACKs, a peer retransmits only after a timeout, and starts with its oldest chunk.
    const bool is_oldest = is_first && position <= highest_position_ &&
                           (fragments_.empty() || position <= fragments_.begin()->first);
    if (is_oldest || position <= read_position_ + 1)
      skip_fragments(std::max<uint64_t>(position, 1) - 1);
    highest_position_ = std::max(highest_position_, position);
  }
  needs_repetition_ |= position <= acknowledged_position_ || has_gap_blocks();
  const ByteView payload = chunk.value.subspan(kDataHeaderBytes);
  const size_t size = payload.size() + kFragmentOverhead;
  if (position <= read_position_ || fragments_.contains(position) ||
      (buffered_size_ + size > kBufferBytes && position != read_position_ + 1)) {
    return;
  }
  buffered_size_ += size;
  wait_time_ = std::min(wait_time_, now);
  fragments_[position] = {
      chunk.flags,
      {static_cast<uint16_t>(read_word(chunk.value, 1) >> 16), read_word(chunk.value, 2),
       (chunk.flags & kUnorderedFlag) == 0, std::string(as_text(payload)), position}};
  constexpr uint8_t kWholeUnorderedFlags = kBeginFlag | kEndFlag | kUnorderedFlag;
  if ((chunk.flags & kWholeUnorderedFlags) == kWholeUnorderedFlags)
    unordered_positions_.push_back(position);
}

void Receiver::handle_forward_tsn(uint32_t tsn) {
  needs_repetition_ = true;
  skip_fragments(std::max<int64_t>(get_position(tsn), 0));
}

void Receiver::skip_fragments(uint64_t position) {
  is_synchronized_ = true;
  if (position <= read_position_) return;
  read_position_ = acknowledged_position_ = position;
  partial_message_.reset();
  wait_time_ = kNever;
  for (; !fragments_.empty() && fragments_.begin()->first <= position;
       fragments_.erase(fragments_.begin())) {
    LISTCAST_ASSERT(buffered_size_ >=
                    fragments_.begin()->second.message.payload.size() + kFragmentOverhead);
    buffered_size_ -= fragments_.begin()->second.message.payload.size() + kFragmentOverhead;
  }
  std::erase_if(unordered_positions_, [&](uint64_t entry) { return entry <= position; });
}

std::optional<Message> Receiver::take_message() {
  while (auto entry = fragments_.extract(read_position_ + 1)) {
    auto& [flags, message, is_taken] = entry.mapped();
    std::erase(unordered_positions_, ++read_position_);
    wait_time_ = kNever;
    LISTCAST_ASSERT(buffered_size_ >= message.payload.size() + kFragmentOverhead);
    buffered_size_ -= message.payload.size() + kFragmentOverhead;
    if ((flags & kBeginFlag) != 0) {
      partial_message_ = std::move(message);
    } else if (partial_message_) {
      if (partial_message_->payload.size() <= max_message_size_)
        partial_message_->payload += message.payload;
    } else {
      has_loss_ |= message.is_reliable && (flags & kEndFlag) != 0;
    }
    if ((flags & kEndFlag) == 0) continue;
    std::optional<Message> result = std::exchange(partial_message_, std::nullopt);
    if (!result || is_taken) continue;
    if (result->payload.size() <= max_message_size_) return result;
    has_loss_ |= result->is_reliable;
  }
  while (!unordered_positions_.empty()) {
    Fragment& fragment = fragments_.at(unordered_positions_.front());
    unordered_positions_.erase(unordered_positions_.begin());
    fragment.is_taken = true;
    if (fragment.message.payload.size() <= max_message_size_) return fragment.message;
  }
  return std::nullopt;
}

bool Receiver::needs_gap_blocks() const {
  // Another endpoint could not complete a split message anyway.
  const size_t min_size = has_split_message() ? 1 : kMinGapBlockBytes;
  return is_synchronized_ && held_position_ != 0 && buffered_size_ >= min_size &&
         fragments_.begin()->first > read_position_ + 1;
}

bool Receiver::is_stuck() const {
  return wait_time_ != kNever && activity_time_ - wait_time_ > kMaxWaitDuration &&
         !fragments_.contains(read_position_ + 1);
}

uint64_t Receiver::get_released_position() const {
  if (needs_gap_blocks()) return read_position_;
  const bool holds_partial_message =
      partial_message_ && partial_message_->is_reliable &&
      partial_message_->position > std::max(acknowledged_position_, gap_end_);
  return std::min(held_position_ - 1,
                  holds_partial_message ? partial_message_->position - 1 : read_position_);
}

TimePoint Receiver::get_next_deadline() const {
  if (held_position_ == 0) return kNever;
  if (needs_repetition_ || get_released_position() > acknowledged_position_) return {};
  const bool is_within_message = read_position_ > acknowledged_position_ &&
                                 held_position_ > read_position_ &&
                                 (!holds_partial_messages_ || has_split_message());
  return is_within_message ? activity_time_ + kPartialAcknowledgementDelay : kNever;
}

// The peer counts all unacknowledged chunks against the window.
std::vector<uint32_t> Receiver::make_acknowledgement(uint64_t position) const {
  return {static_cast<uint32_t>(initial_tsn_ + position - 1), kBufferBytes, /*gap blocks*/ 0};
}

std::vector<std::vector<uint32_t>> Receiver::take_acknowledgements(TimePoint now) {
  const TimePoint deadline = get_next_deadline();
  if (now < deadline) return {};
  const uint64_t start = acknowledged_position_;
  acknowledged_position_ =
      deadline == TimePoint{} ? std::max(start, get_released_position()) : read_position_;
  needs_repetition_ = false;
  activity_time_ = now;
  const uint64_t distance = acknowledged_position_ - start;
  const uint64_t count = has_gap_blocks() ? 1 : std::clamp<uint64_t>(distance, 1, kMaxSackCount);
  std::vector<std::vector<uint32_t>> sacks;
  for (uint64_t index = 1; index <= count; ++index)
    sacks.push_back(make_acknowledgement(start + distance * index / count));
  if (!needs_gap_blocks()) return sacks;
  std::vector<uint32_t>& sack = sacks.back();
  size_t block_count = 0;
  for (const auto& [position, fragment] : fragments_) {
    const uint64_t offset = position - acknowledged_position_;
    const bool extends_block = block_count > 0 && (sack.back() & UINT16_MAX) + 1 == offset;
    if (offset > UINT16_MAX || (!extends_block && block_count == kMaxGapBlockCount)) break;
    extends_block ? ++sack.back() : sack.emplace_back(offset << 16 | offset);
    block_count += !extends_block;
    gap_end_ = std::max(gap_end_, position);
  }
  sack[2] = block_count << 16;
  return sacks;
}

}  // namespace listcast::sctp
