#pragma once

#include "base/payload.h"
#include "listcast/types.h"
#include "rtp/packet.h"

namespace listcast::rtp {

// One packet of a track, parsed once for all of its receivers. A copy shares the immutable bytes.
class SourcePacket {
 public:
  // `view.payload` lies within `storage`.
  SourcePacket(const PacketView& view, Payload storage)
      : view_(view), storage_(std::move(storage)), media_(parse_packet(view.payload)) {
    view_.sender_identity = {};
  }
  // Copies `view.payload`.
  explicit SourcePacket(const PacketView& view) : view_(view), storage_(view.payload) {
    view_.sender_identity = {};
    view_.payload = storage_.get_bytes();
    media_ = parse_packet(view_.payload);
  }

  // Has no sender_identity. Its payload stays valid as long as this object.
  const PacketView& get_view() const { return view_; }
  const Payload& get_storage() const { return storage_; }
  // Null for RTCP and for a malformed packet.
  const Packet* get_media() const { return media_ ? &*media_ : nullptr; }

 private:
  PacketView view_;
  Payload storage_;
  std::optional<Packet> media_;
};

}  // namespace listcast::rtp
