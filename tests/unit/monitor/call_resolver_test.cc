#include "monitor/call_resolver.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <nlohmann/json.hpp>

#include "admin/admin_server.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

ClusterAccess start_directory(admin::AdminServer& directory) {
  directory.start();
  const SocketAddress address = SocketAddress::from_ipv4(0x7f000001, directory.get_port());
  return {{.directories = {{.admin_address = {address}}}}, "token"};
}

TEST(CallResolverTest, UnknownMemberCausesOneImmediateLookup) {
  std::atomic<int> roster_member = 1;
  admin::AdminServer directory({.tokens = {"token"}});
  directory.add_route(admin::Method::kGet, "/v1/call-instances", [&](const admin::HttpRequest&) {
    const int id = roster_member;
    const json member = {{"id", id}, {"identity", "m" + std::to_string(id)}};
    const json call = {{"call_id", "07"},
                       {"name", "standup"},
                       {"members", json::array({member})},
                       {"departures", json::array()}};
    return admin::make_json_response({{"calls", json::array({call})}});
  });
  const ClusterAccess access = start_directory(directory);

  CallResolver resolver;
  TimePoint now;
  int lookup_count = 0;
  const auto resolve_identity = [&](int member) {
    const json event = {{"hop", {{"call_id", "07"}, {"member", member}}},
                        {"calls", json::array({json::object({{"call_id", "07"}})})}};
    json events = json::array({event});
    now += CallResolver::kInterval;
    resolver.request_event_calls(now, events);
    resolver.resolve_batch(now, access, [&](const json&) { ++lookup_count; });
    resolver.add_names(events);
    return events[0]["hop"].value("identity", "");
  };

  EXPECT_EQ(resolve_identity(1), "m1");
  roster_member = 2;
  EXPECT_EQ(resolve_identity(2), "m2");
  EXPECT_EQ(resolve_identity(1), "m1");
  EXPECT_EQ(resolve_identity(3), "");
  EXPECT_EQ(resolve_identity(3), "");
  EXPECT_EQ(lookup_count, 3);
}

TEST(CallResolverTest, FormerMembersWithoutEventsDisplaceNoIdentity) {
  json call = {{"call_id", "07"}, {"name", "standup"}, {"departures", json::array()}};
  for (size_t id = 1; id <= 2 * kMaxMembersPerCall; ++id) {
    call[id == 1 ? "members" : "former_members"].push_back({{"id", id}, {"identity", "name"}});
  }
  admin::AdminServer directory({});
  directory.add_public_route("/v1/call-instances", [&](const admin::HttpRequest&) {
    return admin::make_json_response({{"calls", json::array({call})}});
  });
  directory.start();
  const cluster::DirectoryNode node{
      .admin_address = {SocketAddress::from_ipv4(0x7f000001, directory.get_port())}};
  json events = json::array();
  for (const int member : {1, 2}) {
    events.push_back({{"hop", {{"call_id", "07"}, {"member", member}}},
                      {"calls", json::array({json::object({{"call_id", "07"}})})}});
  }
  CallResolver resolver;
  resolver.request_event_calls({}, events);
  resolver.resolve_batch({}, {{.directories = {node, node}}, "token"}, [](const json&) {});
  resolver.add_names(events);
  for (const json& event : events) EXPECT_TRUE(event["hop"].contains("identity")) << event;
}

TEST(CallResolverTest, CallIsUnknownOnlyIfTheDirectoryHasAnswered) {
  std::atomic<bool> is_available = false;
  admin::AdminServer directory({});
  directory.add_public_route("/v1/call-instances", [&](const admin::HttpRequest&) {
    if (!is_available) throw admin::HttpError(503, "unavailable");
    const json call = {{"call_id", "07"},
                       {"name", "standup"},
                       {"members", json::array()},
                       {"departures", json::array()}};
    return admin::make_json_response({{"calls", json::array({call})}});
  });
  const ClusterAccess access = start_directory(directory);
  CallResolver resolver;
  TimePoint now;
  const auto resolve_event = [&](const char* call_id) {
    now += 1min;
    resolver.request_event_calls(
        now, json::array({{{"hop", json::object()},
                           {"calls", json::array({json::object({{"call_id", call_id}})})}}}));
    return resolver.resolve_batch(now, access, [](const json&) {});
  };
  EXPECT_TRUE(resolve_event("07").empty());
  is_available = true;
  EXPECT_EQ(resolve_event("08"), std::vector<std::string>{"08"});
}

TEST(CallNamesTest, LimitEvictsNoCurrentMember) {
  CallNames former;
  for (uint32_t id = 2; id < kMaxMembersPerCall + 2; ++id) former.identities[id] = "guest";
  CallNames names{.identities = {{1, "host"}}};
  add_former_members(former, names);
  EXPECT_EQ(names.identities.size(), kMaxMembersPerCall);
  EXPECT_TRUE(names.identities.contains(1));
  EXPECT_FALSE(names.identities.contains(2));
}

TEST(CallResolverTest, ResolvesWithoutAFreeThread) {
  admin::AdminServer directory({});
  directory.add_public_route("/v1/call-instances", [](const admin::HttpRequest&) {
    return admin::make_json_response({{"calls", json::array()}});
  });
  const ClusterAccess access = start_directory(directory);
  CallResolver resolver;
  resolver.request_calls({}, {CallId{7}});

  pthread_attr_t attributes;
  size_t stack_size = 0;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  pthread_attr_getstacksize(&attributes, &stack_size);
  const auto set_default_stack_size = [&](size_t size) {
    pthread_attr_setstacksize(&attributes, size);
    pthread_setattr_default_np(&attributes);
  };
  // No address space holds such a stack, so pthread_create fails with EAGAIN.
  set_default_stack_size(size_t{1} << 60);
  int lookup_count = 0;
  EXPECT_NO_THROW(resolver.resolve_batch({}, access, [&](const json&) { ++lookup_count; }));
  set_default_stack_size(stack_size);
  pthread_attr_destroy(&attributes);
  EXPECT_EQ(lookup_count, 1);
}

}  // namespace
}  // namespace listcast::monitor
