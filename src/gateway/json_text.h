// Reads and writes the JSON text of signaling messages with Boost.JSON. Most of their bytes are in
// SDP strings, which it scans five times as fast as nlohmann::json (journal/join-cost.md).
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace listcast::gateway {

// Returns a discarded value unless `text` is JSON. Throws std::length_error as soon as it has read
// more than `max_element_count` keys, values and brackets.
nlohmann::json parse_json(std::string_view text, size_t max_element_count);

// Returns the JSON string for `text`, which is valid UTF-8.
std::string quote_json_string(std::string_view text);

}  // namespace listcast::gateway
