// One member's part of the relay attachments of its transport.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "auth/ticket.h"
#include "link/session.h"
#include "wire/records.h"

namespace listcast::client {

// The lower half of a link::Session's tag is its kind. The upper half is the
// AttachedMember::serial_number of its member, or 0 for a session of the whole transport.
inline constexpr int kSerialNumberShift = 32;
// The kind of every session to a relay.
inline constexpr uint32_t kRelaySessionTag = 1;

inline uint32_t get_session_kind(const link::Session& session) {
  return static_cast<uint32_t>(session.get_tag());
}

// Asks for the packets sent since these times to be sent again. kNever asks for none.
struct ReplayRequest {
  TimePoint audio_start_time = kNever;
  TimePoint video_start_time = kNever;
};

struct AttachedMember {
  // A relay of release 0.5.0 shares no session. The transport's is then its first member's, and
  // each other member has one of its own.
  struct OwnSession {
    link::Session* transport_session = nullptr;
    link::Session* session = nullptr;
  };

  uint64_t make_session_tag(uint32_t kind) const {
    return uint64_t{serial_number} << kSerialNumberShift | kind;
  }

  // Returns the session that carries this member's records to the relay of `transport_session`.
  link::Session& select_session(link::Session& transport_session) const {
    for (const OwnSession& own : own_sessions) {
      if (own.transport_session == &transport_session) return *own.session;
    }
    return transport_session;
  }

  bool is_receiver(const wire::ReceiverList& receivers) const {
    return std::ranges::any_of(receivers, [&](const wire::Receiver& receiver) {
      return receiver.member == id || (has_alias && receiver.member == wire::get_alias(id));
    });
  }

  // On a shared session, the record starts with the member's id.
  void send_loss_report(TimePoint now, link::Session& transport_session, ByteView report,
                        TimePoint deadline) const {
    link::Session& session = select_session(transport_session);
    session.send_record(now, wire::kLossReportRecord,
                        session.is_shared() ? link::as_frame_bytes(id) : ByteView(),
                        Payload(report), {.deadline = deadline});
  }

  // From 1, and unique in the transport, unlike `id`.
  uint32_t serial_number = 0;
  uint32_t epoch = 0;
  MemberId id{};
  auth::Ticket ticket;
  std::vector<MemberId> denied_senders;
  std::vector<OwnSession> own_sessions;
  // The first relay in its roster entry that works, unless the plan has one of those. All of them
  // while none works.
  std::array<RelayId, 3> retained_relays{};
  // Whether it knows of a track in the call, muted or not.
  bool has_tracks = false;
  // Whether a relay holds, or a peer has acknowledged, a later epoch of it.
  bool is_superseded = false;
  // Whether it is also attached as wire::get_alias(id), for a Handover.
  bool has_alias = false;
  // Present from a change of the attachments until the member's next update.
  std::optional<ReplayRequest> pending_update;
};

}  // namespace listcast::client
