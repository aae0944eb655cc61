// The first bytes of the datagrams that share a client port with the link layer, outside any
// session. To the link layer they have version 15, and from 0xf8 on the directory channel.
#pragma once

#include <cstdint>

namespace listcast {

// Only the first of each channel has an explicit value, so that no two types share one.
enum class SessionlessDatagram : uint8_t {
  kAttachmentQuery = 0xf0,
  kMemberNotice,

  kListRequest = 0xf8,
  kListResponse,
  kAttachmentAnswer,

  // A replica's reconnect request, or its answer to an unknown key. Their sizes differ.
  kReplicaNotice = 0xff,
};

}  // namespace listcast
