#pragma once

#include <string>
#include <string_view>

#include "lab/history/events.h"

namespace listcast::lab::history {

// One JSON object, without a newline.
std::string encode_event(const Event& event);

// Throws std::runtime_error for anything but a complete event of a known type.
Event decode_event(std::string_view line);

// For people, such as "link frankfurt-1 -> virginia-0".
std::string format_hop(const Hop& hop);

}  // namespace listcast::lab::history
