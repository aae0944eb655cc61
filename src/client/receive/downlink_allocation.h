#pragma once

#include <map>
#include <string>

#include "client/rate/rate_controller.h"

namespace listcast::client {

// By sender identity.
using VideoPreferences = std::map<std::string, VideoPreference, std::less<>>;

// Sets Peer::declined_tracks so that all audio, and the video that `preferences` allow, fit
// `user_capacity`, and that of the peers on other hosts also fits `link_capacity`. Without a
// capacity, only the preferences decline anything. Also sets Peer::video_limit_kbps, which asks
// senders without layers to make their video fit. `receive_time` is when a datagram last arrived on
// any session.
Demand allocate_downlink(TimePoint now, TimePoint receive_time, const PeerTable& peers,
                         MemberId member, const VideoPreferences& preferences,
                         std::optional<double> link_capacity,
                         std::optional<double> user_capacity = {});

}  // namespace listcast::client
