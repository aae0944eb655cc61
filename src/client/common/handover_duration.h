#pragma once

#include "base/time.h"

namespace listcast::client {

// How long a member's new host relies on its predecessor. It covers the wait for a sender's answer,
// and for its keyframe.
inline constexpr Duration kHandoverDuration = 2s;

}  // namespace listcast::client
