#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <atomic>
#include <deque>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "base/time.h"
#include "io/process_resources.h"
#include "member.h"

namespace listcast::sdk {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

size_t count_descriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

TEST(Client, NamesEachInvalidOption) {
  const auto throws_message = [](const char* text) {
    return ThrowsMessage<std::invalid_argument>(HasSubstr(text));
  };
  EXPECT_THAT([] { Context context({}); }, throws_message("exactly one"));
  EXPECT_THAT([] { Context context({.cluster_file = "/missing"}); }, throws_message("/missing"));
  EXPECT_THAT([] { Context context({.cluster_text = "="}); }, throws_message("cluster_text"));
  ContextOptions options = make_options();
  options.batch_interval = 11ms;
  EXPECT_THAT([&] { Context context(options); }, throws_message("batch_interval is 11000 us"));

  Context context(make_options());
  Listener listener;
  const std::string token = get_shared_cluster().create_token("ann");
  EXPECT_THAT([&] { Client(context, {.token = "abc"}, listener); }, throws_message("token"));
  EXPECT_THAT([&] { Client(context, {token, "mars"}, listener); }, throws_message("mars"));
  EXPECT_THAT([&] { Client(context, {token, "", "host"}, listener); }, throws_message("host"));
  EXPECT_THAT([&] { Client(context, {token}, listener).wait_for_request(7, 0ms); },
              throws_message("request_id 7"));
  EXPECT_THROW(context.process_events(), std::logic_error);
}

TEST(Client, RunsOnlyInApplicationLoop) {
  Context context(make_options(Threading::kApplicationLoop));
  Member ann(context, "ann");
  Member bob(context, "bob");
  std::set<std::thread::id> callback_threads;
  bob.handle_packet = [&](const PacketView&) {
    callback_threads.insert(std::this_thread::get_id());
    if (bob.packet_count < 20) ann.send_text("next");
  };
  ann.client->join();
  bob.client->join();
  // The descriptor is the only wakeup, so a timer that fails to signal it stalls the test.
  pollfd entry{.fd = context.get_descriptor(), .events = POLLIN};
  const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (bob.packet_count < 20 && std::chrono::steady_clock::now() < deadline) {
    ASSERT_EQ(poll(&entry, 1, kTestTimeout.count()), 1);
    context.process_events();
    if (bob.packet_count == 0) ann.send_text("first");
  }
  EXPECT_GE(bob.packet_count, 20U);
  EXPECT_THAT(callback_threads, testing::ElementsAre(std::this_thread::get_id()));
}

TEST(Client, CarriesLargestPayloadOverIpv6) {
  // It outlives the receiver, which can get a further copy.
  const std::string payload(kMaxPayloadBytes, 'x');
  const TestCluster cluster({"--ipv6", "--sites", "2", "--replicas", "1"});
  Context context({.cluster_file = cluster.get_cluster_file(), .batch_interval = 4ms});
  Member ann(context, "ann", 0, cluster);
  Member bob(context, "bob", 0, cluster);
  bob.handle_packet = [&](const PacketView& packet) {
    EXPECT_EQ(as_text(packet.payload), payload);
  };
  ASSERT_TRUE(join_call(*ann.client) && join_call(*bob.client));
  EXPECT_EQ(ann.send_text(payload + "x").error, ErrorCode::kPayloadTooLarge);
  EXPECT_TRUE(wait_until([&] {
    ann.send_text(payload);
    return bob.packet_count > 0;
  }));
}

TEST(Client, AllowsCallsFromManyThreads) {
  Context context(make_options());
  Member ann(context, "ann");
  Member bob(context, "bob");
  std::optional<uint64_t> last_sequence;
  bob.handle_packet = [&](const PacketView& packet) {
    EXPECT_GT(packet.sequence, last_sequence);
    last_sequence = packet.sequence;
  };
  ASSERT_TRUE(join_call(*ann.client) && join_call(*bob.client) && send_until_received(ann, bob));

  constexpr size_t kSendCount = 100;
  std::array<std::vector<uint64_t>, 4> sequences;
  {
    std::vector<std::jthread> threads;
    threads.reserve(sequences.size());
    for (size_t index = 0; index < sequences.size(); ++index) {
      threads.emplace_back([&, index] {
        const Member visitor(context, "visitor" + std::to_string(index));
        EXPECT_TRUE(join_call(*visitor.client));
        while (sequences[index].size() < kSendCount) {
          sequences[index].push_back(ann.send_text("concurrent").sequence);
          EXPECT_GE(bob.client->get_roster().members.size(), 2U);
          std::this_thread::sleep_for(1ms);
        }
      });
    }
  }
  std::set<uint64_t> distinct;
  for (const auto& list : sequences) distinct.insert(list.begin(), list.end());
  EXPECT_EQ(distinct.size(), sequences.size() * kSendCount);
  EXPECT_TRUE(wait_until([&] { return bob.packet_count > distinct.size(); }));
}

TEST(Client, AllowsReentrantCallsAndRefusesBlockingOnes) {
  Context context(make_options());
  Member ann(context, "ann");
  Member bob(context, "bob");
  std::unique_ptr<Member> created;
  bob.handle_packet = [&](const PacketView& packet) {
    EXPECT_EQ(bob.client->send(bob.track_id, packet.payload).error, ErrorCode::kOk);
    EXPECT_THROW(bob.client->wait_for_request(1, 1s), std::logic_error);
    if (created) return;
    created = std::make_unique<Member>(context, "cat");
    created->client->join();
  };
  ASSERT_TRUE(join_call(*ann.client) && join_call(*bob.client));
  EXPECT_TRUE(send_until_received(ann, ann));
  EXPECT_TRUE(wait_until([&] { return ann.client->get_roster().members.size() == 3; }));
  bob.client->leave();
}

TEST(Client, DeliversNothingAfterLeaveOrDestructionInCallback) {
  Context context(make_options());
  const size_t initial_descriptor_count = count_descriptors();
  Member ann(context, "ann");
  Member bob(context, "bob");
  Member cat(context, "cat");
  bob.handle_packet = [&](const PacketView&) { bob.client->leave(); };
  cat.handle_packet = [&](const PacketView&) { cat.client.reset(); };
  ASSERT_TRUE(join_call(*bob.client) && join_call(*cat.client) && join_call(*ann.client));
  EXPECT_TRUE(wait_until([&] {
    // A burst puts more packets behind the one whose callback ends the membership.
    for (int index = 0; index < 8; ++index) ann.send_text("burst");
    return ann.client->get_roster().members.size() == 1;
  }));
  EXPECT_EQ(bob.packet_count, 1U);
  EXPECT_EQ(cat.packet_count, 1U);
  EXPECT_TRUE(wait_until([&] { return count_descriptors() == initial_descriptor_count + 2; }));
}

TEST(Client, KeepsSenderIdentityValidAcrossARejoinInCallback) {
  const std::string identity = "a-name-that-needs-heap-memory";
  Context context(make_options());
  Member ann(context, identity);
  Member bob(context, "bob");
  bob.handle_packet = [&](const PacketView& packet) {
    if (bob.packet_count > 0) return;
    bob.client->leave();
    bob.client->join();
    EXPECT_EQ(packet.sender_identity, identity);
  };
  ASSERT_TRUE(join_call(*bob.client) && join_call(*ann.client));
  EXPECT_TRUE(send_until_received(ann, bob));
}

TEST(Client, LeavesWhenContextIsDestroyedFirst) {
  Context observer_context(make_options());
  const Member observer(observer_context, "observer");
  auto context = std::make_unique<Context>(make_options());
  const Member ann(*context, "ann");
  ASSERT_TRUE(join_call(*ann.client) && join_call(*observer.client));
  context.reset();
  EXPECT_EQ(ann.send_text("late").error, ErrorCode::kNotJoined);
  EXPECT_EQ(ann.client->wait_for_request(ann.client->join(), 1h).outcome, RequestOutcome::kUnknown);
  // Expiry takes far longer than this, so only a leave explains the roster.
  const TimePoint deadline = std::chrono::steady_clock::now() + 5s;
  EXPECT_TRUE(wait_until([&] { return observer.client->get_roster().members.size() == 1; }));
  EXPECT_LT(std::chrono::steady_clock::now(), deadline);
}

TEST(Client, SharesOneThreadWithThousandsOfOthers) {
  constexpr size_t kBatchSize = 50;
  const size_t batch_count = std::min<size_t>(40, io::raise_descriptor_limit() / 2 / kBatchSize);

  // Each batch joins in pairs and exchanges packets while all earlier ones stay joined.
  Context context(make_options());
  std::deque<Member> members;
  for (size_t batch = 0; batch < batch_count; ++batch) {
    const size_t first_index = members.size();
    for (size_t index = first_index; index < first_index + kBatchSize; ++index) {
      members.emplace_back(context, "member" + std::to_string(index), index / 2).client->join();
    }
    for (size_t index = first_index; index < members.size(); ++index) {
      const RequestResult result = members[index].client->wait_for_request(1, kTestTimeout);
      ASSERT_EQ(result.outcome, RequestOutcome::kSaved) << index << ": " << result.message;
    }
    ASSERT_TRUE(wait_until([&] {
      size_t waiting_count = 0;
      for (size_t index = first_index; index < members.size(); index += 2) {
        if (members[index + 1].packet_count > 0) continue;
        members[index].send_text("hello");
        ++waiting_count;
      }
      return waiting_count == 0;
    })) << "batch "
        << batch;
  }
  EXPECT_TRUE(send_until_received(members[1], members[0]));
  EXPECT_TRUE(std::ranges::all_of(members, [](const Member& member) {
    return member.client->get_state() == MembershipState::kJoined;
  }));
}

TEST(ClientTest, FrameLargerThanTheSessionQueueIsSentCompletely) {
  constexpr size_t kPacketCount = 500;
  Context context(make_options(Threading::kApplicationLoop));
  Member sender(context, "sender");
  Member receiver(context, "receiver");
  const uint8_t track_id = sender.client->publish_track({.kind = TrackKind::kVideo}).track_id;
  ASSERT_TRUE(join_call(*receiver.client) && join_call(*sender.client));
  ASSERT_TRUE(wait_until([&] {
    sender.send_text("hello");
    context.process_events();
    return receiver.packet_count > 0;
  }));
  size_t video_count = 0;
  receiver.handle_packet = [&](const PacketView& packet) {
    video_count += packet.track_id == track_id;
  };
  const Bytes payload(1200);
  for (size_t count = 1; count <= kPacketCount; ++count) {
    sender.client->send(track_id, payload,
                        {.is_keyframe = true, .is_end_of_frame = count == kPacketCount});
  }
  wait_until([&] {
    context.process_events();
    return video_count == kPacketCount;
  });
  EXPECT_EQ(video_count, kPacketCount);
}

TEST(ClientTest, StalledContextDiscardsStaleMediaAndResumes) {
  Context sender_context(make_options());
  Context receiver_context(make_options());
  Member sender(sender_context, "sender");
  std::atomic<bool> is_stalled = false;
  std::atomic<size_t> stale_count = 0;
  std::atomic<bool> has_resumed = false;
  Member receiver(receiver_context, "receiver");
  receiver.handle_packet = [&](const PacketView& packet) {
    const std::string_view text = as_text(packet.payload);
    if (text == "stale") ++stale_count;
    if (text == "resume") has_resumed = true;
    if (text != "stall") return;
    is_stalled = true;
    wait_until([&] { return !is_stalled; });
  };
  ASSERT_TRUE(join_call(*sender.client) && join_call(*receiver.client));
  ASSERT_TRUE(send_until_received(sender, receiver));
  sender.send_text("stall");
  ASSERT_TRUE(wait_until([&] { return is_stalled.load(); }));
  for (int index = 0; index < 100; ++index) sender.send_text("stale");
  std::this_thread::sleep_for(1s);
  is_stalled = false;
  EXPECT_TRUE(wait_until([&] {
    sender.send_text("resume");
    return has_resumed.load();
  }));
  EXPECT_EQ(stale_count, 0);
}

// The parameter is the payload size. Small packets share a datagram, and large ones share a read.
class SlowListenerTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(PayloadSizes, SlowListenerTest, testing::Values(1, 1200));

TEST_P(SlowListenerTest, BacklogIsReportedAsLostAndAKeyframeIsRequested) {
  constexpr size_t kPacketCount = 50;
  constexpr Duration kCallbackDuration = 100ms;
  Context sender_context(make_options());
  Context receiver_context(make_options(Threading::kApplicationLoop));
  Member sender(sender_context, "sender");
  Member receiver(receiver_context, "receiver");
  const uint8_t track_id = sender.client->publish_track({.kind = TrackKind::kVideo}).track_id;
  const auto process_until = [&](const auto& is_done) {
    return wait_until([&] {
      sender.send_text("hello");
      receiver_context.process_events();
      return is_done();
    });
  };
  ASSERT_TRUE(join_call(*sender.client) && join_call(*receiver.client));
  ASSERT_TRUE(process_until([&] { return receiver.packet_count > 0; }));
  size_t delivered_count = 0;
  uint64_t end_sequence = 0;
  receiver.handle_packet = [&](const PacketView& packet) {
    if (packet.track_id != track_id) return;
    end_sequence = packet.sequence + 1;
    if (packet.sequence >= kPacketCount) return;
    ++delivered_count;
    std::this_thread::sleep_for(kCallbackDuration);
  };
  const Bytes payload(GetParam());
  for (size_t count = 1; count <= kPacketCount; ++count) {
    sender.client->send(track_id, payload,
                        {.is_keyframe = true, .is_end_of_frame = count == kPacketCount});
  }
  std::this_thread::sleep_for(100ms);
  sender.keyframe_request_count = 0;
  ASSERT_TRUE(process_until([&] {
    sender.client->send(track_id, payload);
    return end_sequence > kPacketCount;
  }));
  // 400 ms in the context and 800 ms of repair, and 400 ms more after a timeout of that repair.
  ASSERT_LE(delivered_count, 1600ms / kCallbackDuration);
  EXPECT_GE(receiver.client->get_statistics().lost_packet_count, kPacketCount - delivered_count);
  EXPECT_TRUE(process_until([&] {
    sender.client->send(track_id, payload);
    return sender.keyframe_request_count > 0;
  }));
}

}  // namespace
}  // namespace listcast::sdk
