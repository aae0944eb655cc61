// Reaches a call's members through the replicas that they watch, without a write.
#pragma once

#include <set>

#include "backend/call_request.h"

namespace listcast::backend {

using CallTracks = std::map<MemberId, directory::MemberTracks>;

// Asks the members of `roster` for their tracks. One that does not answer within a second has those
// of its previous answer, if any.
CallTracks read_tracks(const DirectoryAdmin& directory, const membership::Roster& roster);

struct DataRequest {
  std::string call_name;
  std::string topic;
  std::string payload;
  // Identities. Empty means all members.
  std::set<std::string> recipients;
  // If false, the message is sent once, and no confirmation is awaited.
  bool is_reliable = true;
};

struct DataOutcome {
  // The recipients whose endpoints have not confirmed the message within 2 s, also non-members.
  std::set<std::string> unconfirmed;
  // Whether any of them is a member.
  bool has_silent_member = false;
};

// Throws http::HttpError as fetch_roster does, or 400 beyond the limits of a data message.
DataOutcome send_data(const DirectoryAdmin& directory, const DataRequest& request);

}  // namespace listcast::backend
