// The events in a call's value. They are saved in the same round as the change that they report.
#pragma once

#include "directory/call_value.h"
#include "directory/replica.h"

namespace listcast::directory {

// Gives `event` the parts of its id, and its time.
void stamp_event(proto::CallValue& value, WallTime now, proto::CallEvent& event);
// Returns `value` with the events from `first_version` on, which nobody has seen, dated `now`.
ValuePointer redate_events(proto::CallValue value, uint64_t first_version, WallTime now);
// For events from `first_version` on that may have been saved and delivered, or may only be saved
// `now`. They keep their times, and the starts that they report get both bounds.
ValuePointer bound_start_times(proto::CallValue value, uint64_t first_version, WallTime now);

size_t get_events_size(const proto::CallValue& value);
void erase_events(proto::CallValue& value, uint64_t last_version);
CallEvent decode_event(std::string_view register_name, const proto::CallEvent& event);

// An overflow register holds the events that no longer fit their call's, in the same shard. No
// client or backend can name one.
std::string make_overflow_name(std::string_view call_name, uint64_t last_version);
// The same holds for the archive register of one identity's revocation.
std::string make_archive_name(std::string_view call_name, uint64_t identity_hash);
// And for a register that holds opaque bytes.
std::string make_blob_name(std::string_view call_name, std::string_view key);
// Returns the call of such a register, and any other name unchanged.
std::string_view get_call_name(std::string_view register_name);

}  // namespace listcast::directory
