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
  needs_repetition_ |= position <= acknowledged_position_;
  const ByteView payload = chunk.value.subspan(kDataHeaderBytes);
  const size_t size = payload.size() + kFragmentOverhead;
  if (position <= read_position_ || fragments_.contains(position) ||
      (buffered_size_ + size > kBufferBytes && position != read_position_ + 1)) {
    return;
  }
  buffered_size_ += size;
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
    if (result && !is_taken && result->payload.size() <= max_message_size_) return result;
  }
  while (!unordered_positions_.empty()) {
    Fragment& fragment = fragments_.at(unordered_positions_.front());
    unordered_positions_.erase(unordered_positions_.begin());
    fragment.is_taken = true;
    if (fragment.message.payload.size() <= max_message_size_) return fragment.message;
  }
  return std::nullopt;
}

uint64_t Receiver::get_released_position() const {
  const bool holds_partial_message = partial_message_ && partial_message_->is_reliable &&
                                     partial_message_->position > acknowledged_position_;
  return std::min(held_position_ - 1,
                  holds_partial_message ? partial_message_->position - 1 : read_position_);
}

TimePoint Receiver::get_next_deadline() const {
  if (needs_repetition_ || get_released_position() > acknowledged_position_) return {};
  const bool is_within_message =
      read_position_ > acknowledged_position_ && held_position_ > read_position_;
  return is_within_message ? activity_time_ + kPartialAcknowledgementDelay : kNever;
}

std::optional<uint32_t> Receiver::take_acknowledgement(TimePoint now) {
  const TimePoint deadline = get_next_deadline();
  if (now < deadline) return std::nullopt;
  acknowledged_position_ = deadline == TimePoint{}
                               ? std::max(acknowledged_position_, get_released_position())
                               : read_position_;
  needs_repetition_ = false;
  activity_time_ = now;
  return initial_tsn_ + acknowledged_position_ - 1;
}

}  // namespace listcast::sctp
