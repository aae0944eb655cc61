// The backend's requests for the call "call", on the in-memory cluster.
#pragma once

#include "tests/unit/directory/restore_fixture.h"

namespace listcast::directory {

using membership::Member;
using membership::Roster;
using Action = AdminRequest::Action;
using Status = AdminResult::Status;

inline constexpr SourceMask kMicrophone = to_mask(TrackSource::kMicrophone);
inline constexpr Grants kHidden{.can_publish = false, .is_hidden = true};

class RoomStateFixture : public RestoreFixture {
 protected:
  std::string make_profile_token(const std::string& identity, const Grants& grants,
                                 const Profile& profile = {}, Duration lifetime = 1h) const {
    return auth::create_token(
        keys.token.front(),
        {"call", identity, grants, get_wall_time() + lifetime, get_wall_time(), profile});
  }

  RefusalReason try_join(const std::string& token) {
    TestClient& client = start_join(token);
    const RefusalReason reason = wait_for_result(client, client.join_id, true).reason;
    run_for(100ms);
    return reason;
  }

  AdminResult update_member(const std::string& identity, const MemberUpdate& update) {
    return run_admin_request(0, {Action::kUpdateMember, "call", identity, {update}});
  }

  AdminResult update_call(Action action, const CallUpdate& update) {
    return run_admin_request(0, {action, "call", "", {.call = update}});
  }

  AdminResult show_call(size_t node = 0) {
    return run_admin_request(node, {Action::kShow, "call"});
  }

  Member read_member(const std::string& identity) {
    const Roster roster = show_call().roster;
    const Member* member = roster.find_identity(identity);
    EXPECT_NE(member, nullptr) << identity;
    return member != nullptr ? *member : Member{};
  }
};

}  // namespace listcast::directory
