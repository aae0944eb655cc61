// The part of Attachments that answers the questions of the directory and of traces about members.
#include "auth/attachment_query.h"
#include "auth/member_notice.h"
#include "relay/attachments.h"

namespace listcast::relay {

std::optional<Bytes> Attachments::answer_foreign_datagram(TimePoint now, ByteView datagram) {
  if (forward_member_notice(now, datagram)) return Bytes();
  const cluster::SecretKey* key = nullptr;
  std::optional<auth::AttachmentQuery> query =
      auth::decode_attachment_query(ticket_keys_, datagram, &key);
  if (!query || std::exchange(query->is_answer, true)) return std::nullopt;
  for (auth::AttachmentQuery::Member& member : query->members) {
    if (const Downlink* downlink = find_downlink(query->call, member.id))
      member.silence = std::max<Duration>(now - downlink->session->get_last_receive_time(), 0s);
  }
  return auth::encode_attachment_query(*key, *query);
}

bool Attachments::forward_member_notice(TimePoint now, ByteView datagram) {
  const auto notice = auth::decode_member_notice(ticket_keys_, datagram);
  if (!notice || notice->expiry < read_wall_clock_()) return notice.has_value();
  std::vector<const link::Session*> served_sessions;
  for (const MemberId member : notice->members) {
    const Downlink* downlink = find_downlink(notice->call, member);
    if (downlink == nullptr || std::ranges::count(served_sessions, downlink->session) > 0 ||
        (notice->is_only_for_gateways && !downlink->session->is_shared())) {
      continue;
    }
    served_sessions.push_back(downlink->session);
    downlink->session->send_record(now, wire::kDirectoryNoticeRecord, notice->payload);
  }
  return true;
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
