#pragma once

#include "webrtc/sdp.h"

namespace listcast::gateway {

// With two peer connections, the gateway offers what the client receives. Returns the offer that a
// client with one connection would make instead: data channels with the mid 0, and then a section
// that receives video or audio for each element of `are_videos`.
webrtc::Offer create_subscriber_offer(const std::vector<bool>& are_videos);

}  // namespace listcast::gateway
