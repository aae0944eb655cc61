// The part of Attachments that answers the questions of the directory and of traces about members.
#include "auth/attachment_query.h"
#include "relay/attachments.h"

namespace listcast::relay {

Bytes Attachments::answer_foreign_datagram(TimePoint now, ByteView datagram) {
  const cluster::SecretKey* key = nullptr;
  std::optional<auth::AttachmentQuery> query =
      auth::decode_attachment_query(ticket_keys_, datagram, &key);
  if (!query || std::exchange(query->is_answer, true)) return {};
  for (auth::AttachmentQuery::Member& member : query->members) {
    if (const Downlink* downlink = find_downlink(query->call, member.id))
      member.silence = std::max<Duration>(now - downlink->session->get_last_receive_time(), 0s);
  }
  return auth::encode_attachment_query(*key, *query);
}

std::vector<telemetry::AttachmentState> Attachments::list_members(TimePoint now,
                                                                  CallId call) const {
  std::vector<telemetry::AttachmentState> members;
  for (const Attachment& attachment : attachments_) {
    if (attachment.hop.call != call) continue;
    const link::Session& session = *attachment.session;
    for (const Member& member : attachment.members) {
      members.push_back({member.id, session.is_responsive(),
                         std::max<Duration>(now - session.get_last_receive_time(), 0s)});
    }
  }
  return members;
}

}  // namespace listcast::relay
