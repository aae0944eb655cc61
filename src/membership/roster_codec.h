// Converts rosters and their parts to and from protobuf. Decoders validate untrusted input.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <optional>
#include <string>

#include "membership/roster.h"

namespace listcast::membership {

namespace proto {
class Locators;
class Profile;
class SourceFilter;
class TrackSummary;
}  // namespace proto

// Returns 4 or 16 address bytes, followed by the port.
std::string encode_address(const SocketAddress& address);
std::optional<SocketAddress> decode_address(std::string_view bytes);

std::optional<Key> decode_key(std::string_view bytes);

void encode_locators(const Locators& locators, proto::Locators& message);
std::optional<Locators> decode_locators(const proto::Locators& message);

void encode_filter(const SourceFilter& filter, proto::SourceFilter& message);
std::optional<SourceFilter> decode_filter(const proto::SourceFilter& message);

void encode_profile_update(const ProfileUpdate& update, proto::Profile& message);
std::optional<ProfileUpdate> decode_profile_update(const proto::Profile& message);

using TrackSummaries = google::protobuf::RepeatedPtrField<proto::TrackSummary>;
void encode_tracks(const std::vector<TrackSummary>& tracks, TrackSummaries& messages);
// Omits what no member can publish.
std::vector<TrackSummary> decode_tracks(const TrackSummaries& messages);

std::string encode_grants(const Grants& grants);
std::optional<Grants> decode_grants(const std::string& bytes);

// Returns kUnknown for a value that this version does not define.
RemovalReason decode_removal_reason(uint32_t value);

// Returns the members that release 0.5.0 reads: all but the hidden ones beyond 12 in total.
std::vector<const Member*> list_leading_members(const Roster& roster);
// Returns the size that kMaxVariableRosterSize limits.
size_t compute_variable_size(const Roster& roster);

std::string encode_roster(const Roster& roster);
std::optional<Roster> decode_roster(std::string_view bytes);

}  // namespace listcast::membership
