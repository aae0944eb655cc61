#include "relay/media_transport.h"

namespace listcast::relay {

void send_drop_notice(TimePoint now, link::Session& session, uint8_t type, ByteView record) {
  // The records of a failing session have been replayed on another path, and may still arrive.
  if (!session.is_responsive() || session.is_suspect()) return;
  const std::optional<wire::MediaRecord> media = wire::parse_media_record(type, record);
  if (!media || media->is_drop_notice() || media->header.is_probe ||
      media->header.media_class == wire::MediaClass::kControl) {
    return;
  }
  // A stall can expire all copies of an audio flood at once, and a notice takes more memory than
  // the copy did.
  if (media->header.media_class == wire::MediaClass::kAudio && session.has_many_priority_records())
    return;
  wire::MediaHeaderBuffer buffer;
  session.send_record(
      now, type, {}, Payload(wire::encode_media_header(type, media->header, buffer)),
      make_send_options(media->header.media_class, /*is_drop_notice=*/true, now, now));
}

}  // namespace listcast::relay
