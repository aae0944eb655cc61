#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstddef>

#include "listcast/listcast.h"
#include "test_cluster.h"

namespace listcast::sdk {
namespace {

using testing::HasSubstr;

// The layout that compiled applications depend on. Only a structure's size may change, by growing.
#if __SIZEOF_POINTER__ == 8
static_assert(offsetof(ListcastContextOptions, batch_interval_us) == 28);
static_assert(offsetof(ListcastClientOptions, local_address) == 24);
static_assert(offsetof(ListcastTrackConfig, layer) == 29);
static_assert(offsetof(ListcastRequestResult, error) == 44);
static_assert(offsetof(ListcastRoster, member_count) == 24);
static_assert(offsetof(ListcastPacket, track_id) == 44);
static_assert(offsetof(ListcastGap, track_id) == 32);
static_assert(offsetof(ListcastTrack, is_muted) == 13);
static_assert(offsetof(ListcastTransport, mode) == 16);
static_assert(offsetof(ListcastStatistics, remote_relay) == 140);
static_assert(offsetof(ListcastCallbacks, on_transport_changed) == 80);
#endif

TEST(CApiVersion, HasMajorMinorAndPatchNumbers) {
  EXPECT_THAT(listcast_get_version(), testing::MatchesRegex("[0-9]+[.][0-9]+[.][0-9]+"));
}

class CApi : public testing::Test {
 protected:
  void SetUp() override {
    const ListcastContextOptions options{
        .struct_size = sizeof(options),
        .cluster_file = get_shared_cluster().get_cluster_file().c_str(),
        .threading = LISTCAST_THREADING_APPLICATION_LOOP};
    ASSERT_EQ(listcast_create_context(&options, &context), LISTCAST_OK);
  }

  void TearDown() override {
    listcast_destroy_client(client);
    EXPECT_EQ(listcast_destroy_context(context), LISTCAST_OK);
  }

  ListcastStatus create_client(const ListcastCallbacks* callbacks = nullptr) {
    const std::string token = get_shared_cluster().create_token("ann");
    const ListcastClientOptions options{.struct_size = sizeof(options), .token = token.c_str()};
    return listcast_create_client(context, &options, callbacks, &client);
  }

  ListcastContext* context = nullptr;
  ListcastClient* client = nullptr;
};

TEST_F(CApi, NamesEachInvalidArgument) {
  EXPECT_EQ(listcast_join(nullptr, nullptr), LISTCAST_INVALID_ARGUMENT);
  EXPECT_STREQ(listcast_get_error_message(), "client is NULL");
  const ListcastClientOptions unsized_options{};
  EXPECT_EQ(listcast_create_client(context, &unsized_options, nullptr, &client),
            LISTCAST_INVALID_ARGUMENT);
  EXPECT_THAT(listcast_get_error_message(), HasSubstr("options->struct_size is 0"));

  ASSERT_EQ(create_client(), LISTCAST_OK);
  const ListcastTrackConfig config{.struct_size = sizeof(config), .kind = 256};
  uint8_t track_id = 0;
  EXPECT_EQ(listcast_publish_track(client, &config, &track_id), LISTCAST_INVALID_ARGUMENT);
  EXPECT_THAT(listcast_get_error_message(), HasSubstr("kind 256"));
  EXPECT_EQ(listcast_send(client, 0, "x", 1, 4, nullptr), LISTCAST_INVALID_ARGUMENT);
  EXPECT_EQ(listcast_unpublish_track(client, 9), LISTCAST_UNKNOWN_TRACK);
  EXPECT_STREQ(listcast_get_error_message(), "unknown_track: track_id 9");
  EXPECT_STREQ(listcast_get_status_name(LISTCAST_CALL_FULL), "call_full");
  EXPECT_STREQ(listcast_get_status_name(-1), "unknown");
}

TEST_F(CApi, RespectsStructSizeOfOlderApplication) {
  const ListcastCallbacks callbacks{
      .struct_size = offsetof(ListcastCallbacks, on_roster_changed),
      .on_roster_changed = [](void*, const ListcastRoster*) { FAIL() << "read past struct_size"; }};
  ASSERT_EQ(create_client(&callbacks), LISTCAST_OK);
  uint64_t request_id = 0;
  ASSERT_EQ(listcast_join(client, &request_id), LISTCAST_OK);
  EXPECT_EQ(listcast_wait_for_request(client, request_id, 0), LISTCAST_TIMEOUT);
  EXPECT_EQ(listcast_wait_for_request(client, request_id, kTestTimeout.count()), LISTCAST_OK);

  ListcastStatistics statistics{.struct_size = offsetof(ListcastStatistics, sent_payload_bytes),
                                .sent_packet_count = 7,
                                .sent_payload_bytes = 7};
  ASSERT_EQ(listcast_get_statistics(client, &statistics), LISTCAST_OK);
  EXPECT_EQ(statistics.sent_packet_count, 0U);
  EXPECT_EQ(statistics.sent_payload_bytes, 7U);
}

TEST_F(CApi, AllowsCallbackToDestroyClientButNotContext) {
  struct Handles {
    ListcastContext* context;
    ListcastClient** client;
  } handles{context, &client};
  const ListcastCallbacks callbacks{
      .struct_size = sizeof(callbacks),
      .user_data = &handles,
      .on_request_completed = [](void* user_data, const ListcastRequestResult*) {
        const auto [own_context, own_client] = *static_cast<Handles*>(user_data);
        EXPECT_EQ(listcast_process_events(own_context, 0), LISTCAST_INVALID_STATE);
        EXPECT_EQ(listcast_destroy_context(own_context), LISTCAST_INVALID_STATE);
        listcast_destroy_client(std::exchange(*own_client, nullptr));
      }};
  ASSERT_EQ(create_client(&callbacks), LISTCAST_OK);
  ASSERT_EQ(listcast_join(client, nullptr), LISTCAST_OK);
  EXPECT_TRUE(wait_until([&] {
    listcast_process_events(context, 100);
    return client == nullptr;
  }));
}

}  // namespace
}  // namespace listcast::sdk
