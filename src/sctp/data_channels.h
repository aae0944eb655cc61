// WebRTC's data channels (RFC 8831), which the peer opens with DCEP (RFC 8832) or negotiates.
#pragma once

#include <map>

#include "sctp/association.h"

namespace listcast::sctp {

struct ChannelMessage {
  std::string label;
  std::string payload;
  // See Message.
  uint64_t position = 0;
};

// Of the channels with one label, the newest is used for sending.
class DataChannels {
 public:
  DataChannels(Association::Sink sink, uint16_t remote_port, size_t max_message_size)
      : association_(std::move(sink), remote_port, max_message_size) {}

  Association& get_association() { return association_; }
  const Association& get_association() const { return association_; }
  // For a channel that was negotiated in signaling, or opened with an earlier endpoint.
  void add_channel(uint16_t stream_id, const std::string& label);
  // Opens a channel with DCEP. Returns false, as send_message does.
  bool open_channel(TimePoint now, uint16_t stream_id, const std::string& label, bool is_reliable);
  bool has_channel(const std::string& label) const { return stream_ids_.contains(label); }
  // See Association. It follows add_channel.
  void continue_association(const Checkpoint& checkpoint);
  // Sends a binary message. Returns false if the channel is not open, or the buffer is full.
  bool send_message(TimePoint now, ChannelMessage message, bool is_reliable);
  // Returns the next binary message that is not empty. It also answers DCEP.
  std::optional<ChannelMessage> receive_message(TimePoint now);

 private:
  void handle_control_message(TimePoint now, const Message& message);

  Association association_;
  std::map<uint16_t, std::string> labels_;  // By stream id
  std::map<std::string, uint16_t> stream_ids_;
};

}  // namespace listcast::sctp
