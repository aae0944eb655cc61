#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/time.h"
#include "sctp/chunks.h"

namespace listcast::sctp {

// Of each direction.
inline constexpr size_t kBufferBytes = 128 * 1024;

struct Message {
  uint16_t stream_id = 0;
  uint32_t protocol_id = 0;
  // A reliable message is ordered. Any other is unordered, and is never retransmitted.
  bool is_reliable = true;
  std::string payload;
  // Of a received message's first chunk. The peer's initial TSN has the position 1.
  uint64_t position = 0;
};

// Reassembles the peer's DATA chunks. Unlike usrsctp, it can leave a message unacknowledged, so
// that the peer retransmits it to a later endpoint. libwebrtc never retransmits a chunk of a gap
// block, so only bulk data gets those (journal/data-messages.md). Sans-I/O.
class Receiver {
 public:
  // Longer messages than `max_message_size` are dropped. See take_loss.
  Receiver(uint32_t initial_tsn, size_t max_message_size)
      : initial_tsn_(initial_tsn), max_message_size_(max_message_size) {}

  // Earlier endpoints have acknowledged the chunks up to `position`, and possibly more.
  void continue_after(uint64_t position);
  // Takes a DATA chunk. `is_first` is whether it starts its packet.
  void handle_data(TimePoint now, const Chunk& chunk, bool is_first);
  void handle_forward_tsn(uint32_t tsn);
  std::optional<Message> take_message();
  // Messages from `position` on stay unacknowledged. UINT64_MAX holds none, and 0 ends all SACKs.
  void hold_messages(uint64_t position) { held_position_ = position; }
  // While `is_held`, the beginning of a message above the peer's congestion window stays
  // unacknowledged too, so that the rest of it goes to the next endpoint.
  void hold_partial_messages(bool is_held) { holds_partial_messages_ = is_held; }
  // Whether the peer has forgotten the beginning of a reliable message that is still arriving.
  bool has_split_message() const {
    return partial_message_ && partial_message_->is_reliable &&
           partial_message_->position <= acknowledged_position_;
  }
  // Returns the values of the SACKs that are due.
  std::vector<std::vector<uint32_t>> take_acknowledgements(TimePoint now);
  // Of take_acknowledgements.
  TimePoint get_next_deadline() const;
  // Returns whether a reliable message was dropped because it is too long, or because an earlier
  // endpoint has its beginning.
  bool take_loss() { return std::exchange(has_loss_, false); }

  // While this holds, or is about to, no other endpoint can continue the association.
  bool has_gap_blocks() const { return needs_gap_blocks() || gap_end_ > acknowledged_position_; }
  // Whether the peer keeps sending, but not the missing chunk.
  bool is_stuck() const;

  uint64_t get_acknowledged_position() const { return acknowledged_position_; }

 private:
  struct Fragment {
    uint8_t flags = 0;
    Message message;
    // It is a whole unordered message, which take_message has returned early.
    bool is_taken = false;
  };

  int64_t get_position(uint32_t tsn) const;
  void skip_fragments(uint64_t position);
  bool needs_gap_blocks() const;
  std::vector<uint32_t> make_acknowledgement(uint64_t position) const;
  // Returns the end of the whole messages that are taken and not held.
  uint64_t get_released_position() const;

  const uint32_t initial_tsn_;
  const size_t max_message_size_;
  // Those after read_position_, by position.
  std::map<uint64_t, Fragment> fragments_;
  size_t buffered_size_ = 0;
  // Of the whole unordered messages in fragments_ that are not taken.
  std::vector<uint64_t> unordered_positions_;
  // Its payload stops growing once it exceeds max_message_size_.
  std::optional<Message> partial_message_;
  uint64_t read_position_ = 0;
  uint64_t acknowledged_position_ = 0;
  uint64_t held_position_ = UINT64_MAX;
  uint64_t highest_position_ = 0;
  // The highest position in a gap block.
  uint64_t gap_end_ = 0;
  // Whether the peer still has every chunk after read_position_.
  bool is_synchronized_ = true;
  bool needs_repetition_ = false;
  bool has_loss_ = false;
  bool holds_partial_messages_ = false;
  // Of the last chunk or SACK.
  TimePoint activity_time_;
  // Of the first chunk that has arrived since the last one was read.
  TimePoint wait_time_ = kNever;
};

}  // namespace listcast::sctp
