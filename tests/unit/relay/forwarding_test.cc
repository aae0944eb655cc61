#include <gmock/gmock.h>
#include <malloc.h>

#include <set>

#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

using telemetry::DropReason;

TEST_F(OverlayTest, OneCopyCrossesEachBranchFromTheFirstPacketOn) {
  start_overlay(3, 2);
  TestClient& sender = add_client(1);
  const std::initializer_list<const TestClient*> receivers{&add_client(1), &add_client(3),
                                                           &add_client(3), &add_client(3),
                                                           &add_client(5), &add_client(5)};
  sender.send(receivers);
  network.run_for(100ms);

  for (const TestClient* receiver : receivers) {
    ASSERT_EQ(receiver->deliveries.size(), 1);
    EXPECT_EQ(receiver->deliveries[0].sender, sender.entry.member);
  }
  EXPECT_EQ(get_relay(1).get_counters().received_record_count, 1);
  EXPECT_EQ(get_relay(1).get_counters().forwarded_record_count, 2);
  EXPECT_EQ(get_relay(3).get_counters().received_record_count, 1);
  EXPECT_EQ(get_relay(5).get_counters().received_record_count, 1);
}

TEST_F(OverlayTest, TransitRelayForwardsCallsItHasNeverSeenInConstantMemory) {
  start_overlay(2, 8);
  // The test takes the place of relay 1, so that it can send packets of any number of calls.
  class Origin final : public MediaHandler {
    void handle_media(TimePoint /*now*/, TimePoint /*arrival_time*/, const telemetry::Hop& /*from*/,
                      const wire::MediaRecord& /*record*/) override {}
  } origin;
  telemetry::RelayTelemetry origin_telemetry({RelayId{1}});
  SeededRandom random(99);
  MemoryNetwork::Port& port = get_relay(1).peer_port;
  CoreGroup group(RelayId{1});
  Neighbors neighbors(network.now, RelayId{1}, group, group.add_core(), config, origin,
                      origin_telemetry, port, random);
  network.connect(port, neighbors.get_endpoint());
  network.run_for(1s);
  constexpr RelayId kDestination{13};
  const RelayId transit = neighbors.find_route(kDestination).next_hop;
  ASSERT_NE(transit, kDestination);

  const auto send_calls = [&](int call_count) {
    for (int index = 0; index < call_count; ++index) {
      wire::MediaHeader header{.call = CallId(random()), .hop_limit = 4};
      header.receivers.push_back({MemberId{1}, kDestination, kNoRelay});
      wire::MediaHeaderBuffer buffer;
      const Payload record(wire::encode_media_header(wire::kTransitMediaRecord, header, buffer),
                           Bytes(1));
      neighbors.send_record(network.now, transit, wire::kTransitMediaRecord, record, {});
      if (index % 100 == 0) network.run_for(1ms);
    }
    network.run_for(100ms);
    return mallinfo2().uordblks + mallinfo2().hblkhd;
  };
  const size_t initial_size = send_calls(50'000);
  EXPECT_LT(send_calls(200'000), initial_size + 100'000);
  EXPECT_EQ(get_relay(to_integer(transit)).core->get_attachment_count(), 0);
  EXPECT_EQ(get_relay(13).get_counters().received_record_count, 250'000);
}

TEST_F(OverlayTest, EveryPairOfRelaysIsConnected) {
  start_overlay(3, 6);
  for (int relay = 1; relay <= 18; ++relay) add_client(relay);
  for (TestClient& sender : clients) {
    for (const TestClient& receiver : clients) sender.send({&receiver});
  }
  network.run_for(100ms);
  for (const TestClient& receiver : clients) EXPECT_EQ(receiver.deliveries.size(), clients.size());
}

TEST_F(OverlayTest, AListCannotAddressAnotherCall) {
  start_overlay(1, 1);
  TestClient& outsider = add_client(1, 0, CallId{78});
  TestClient& member = add_client(1);
  outsider.send({&member});
  network.run_for(100ms);
  EXPECT_TRUE(member.deliveries.empty());
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kNoAttachment), 1);
}

TEST_F(OverlayTest, CountsBadInputAndKeepsServingOthers) {
  start_overlay(1, 1);
  TestClient& sender = add_client(1);
  TestClient& receiver = add_client(1);
  EXPECT_FALSE(add_client(1, 0, kCall, kWallTime - 1s).primary_session->is_established());
  sender.send({&receiver, &receiver});
  sender.primary_session->send_record(network.now, wire::kTransitMediaRecord, Bytes(50));
  network.deliver_after(0ms, {sender.port.address, get_relay(1).client_port.address, Bytes(200)});
  EXPECT_LE(measure_stream_gap(sender, receiver, 1s), 20ms);
  EXPECT_EQ(receiver.deliveries.size(), 50);
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kMalformed), 2);
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kUnsupportedVersion), 1);
  EXPECT_GT(get_relay(1).get_drop_count(DropReason::kUnauthenticated), 0);
}

TEST_F(OverlayTest, LimitsTheFanOutRateOfOneAttachment) {
  start_overlay(1, 1);
  TestClient& sender = add_client(1);
  TestClient& receiver = add_client(1);
  for (int index = 0; index < 30'000; ++index) {
    sender.send({&receiver}, wire::MediaClass::kVideo);
    if (index % 200 == 0) network.run_for(1ms);
  }
  EXPECT_GT(get_relay(1).get_drop_count(DropReason::kRateLimited), 4000);
}

TEST_F(OverlayTest, AudioOvertakesABurstOfVideoAndNothingIsLost) {
  start_overlay(1, 1);
  TestClient& speaker = add_client(1);
  std::vector<TestClient*> senders(10);
  for (TestClient*& client : senders) client = &add_client(1);
  constexpr size_t kBurstSize = 400;
  for (size_t index = 0; index < senders.size() * kBurstSize; ++index) {
    TestClient& client = *senders[index / kBurstSize];
    client.send({&client}, wire::MediaClass::kVideo);
  }
  speaker.send({&speaker});
  bool was_video_waiting = false;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.destination == speaker.port.address && datagram.bytes.size() > 1000) {
      was_video_waiting = was_video_waiting || get_relay(1).core->has_waiting_video();
    }
    return true;
  };
  network.run_for(50ms);
  EXPECT_TRUE(was_video_waiting);
  EXPECT_EQ(speaker.deliveries.size(), 1);
  for (const TestClient* client : senders) EXPECT_EQ(client->deliveries.size(), kBurstSize);
}

TEST_F(OverlayTest, OverloadShedsVideoWithNoticesAndAPauseDiscardsEverything) {
  start_overlay(1, 2);
  TestClient& sender = add_client(1);
  TestClient& receiver = add_client(2);
  size_t notice_count = 0;
  std::set<uint64_t> noticed_sequences;
  const auto count_deliveries = [&](const Backlog& backlog) {
    get_relay(1).core->set_backlog(network.now, backlog);
    receiver.deliveries.clear();
    receiver.dropped_sequences.clear();
    for (int index = 0; index < 2; ++index) sender.send({&receiver}, wire::MediaClass::kAudio);
    for (int index = 0; index < 3; ++index) sender.send({&receiver}, wire::MediaClass::kVideo);
    network.run_for(50ms);
    notice_count += receiver.dropped_sequences.size();
    noticed_sequences.insert(receiver.dropped_sequences.begin(), receiver.dropped_sequences.end());
    return receiver.deliveries.size();
  };
  EXPECT_EQ(count_deliveries({.age = 600ms}), 0);
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kExpired), 5);
  for (int round = 0; round < 6; ++round) {
    EXPECT_EQ(count_deliveries({.age = 200ms}), 5) << "simultaneous keyframes are no overload";
  }
  // The first video packet behind the blocked interface.
  const uint64_t shed_sequence = sender.next_sequence + 2;
  const Backlog blocked_interface{.age = 60ms, .send_delay = 60ms};
  for (int round = 0; round < 20; ++round) EXPECT_EQ(count_deliveries(blocked_interface), 2);
  EXPECT_GT(get_relay(1).get_drop_count(DropReason::kOverload), 0);
  for (int round = 0; round < 18; ++round) count_deliveries({});
  EXPECT_EQ(count_deliveries({}), 5);
  EXPECT_GE(notice_count, get_relay(1).get_drop_count(DropReason::kOverload));
  EXPECT_TRUE(noticed_sequences.contains(shed_sequence));
}

// A round takes 10 ms, in which 2 audio and 24 video packets arrive.
TEST_F(OverlayTest, FullReceiveBufferShedsVideoWithNoticesAndNoAudio) {
  start_overlay(1, 1);
  std::vector<TestClient*> senders(12);
  for (TestClient*& sender : senders) sender = &add_client(1);
  TestClient& receiver = add_client(1);
  TestClient& speaker = add_client(1);
  TestRelay& relay = get_relay(1);
  relay.peer_port.get_next_deadline = [] { return kNever; };
  relay.peer_port.handle_timeout = [] {};
  const auto run_rounds = [&](int round_count, double buffer_fill) {
    for (int round = 0; round < round_count; ++round) {
      relay.core->set_backlog(network.now, {.buffer_fill = buffer_fill});
      for (int index = 0; index < 2; ++index) {
        for (TestClient* sender : senders) sender->send({&receiver}, wire::MediaClass::kVideo);
        speaker.send({&receiver});
      }
      network.run_for(10ms);
      relay.core->handle_timeout(network.now);
    }
    return relay.get_drop_count(DropReason::kOverload);
  };
  EXPECT_EQ(run_rounds(100, 0), 0);
  EXPECT_GT(run_rounds(100, 0.9), 0);
  const uint64_t shed_count = run_rounds(150, 0);
  EXPECT_EQ(run_rounds(50, 0), shed_count);
  EXPECT_EQ(receiver.dropped_sequences.size(), shed_count);
  network.run_for(10ms);
  relay.core->handle_timeout(network.now);
  network.run_for(10ms);
  EXPECT_EQ(
      std::ranges::count(receiver.deliveries, speaker.entry.member, &TestClient::Delivery::sender),
      speaker.next_sequence);
}

TEST(RoundBudgetTest, FullReceiveBufferShortensTheNextRound) {
  for (const double buffer_fill : {0.0, 0.9}) {
    RoundBudget budget;
    budget.count_copies(1000);
    budget.begin_round(/*is_behind=*/false);
    budget.set_backlog({.buffer_fill = buffer_fill});
    budget.count_copies(600);
    EXPECT_EQ(budget.has_room(), buffer_fill == 0);
  }
}

}  // namespace
}  // namespace listcast::relay
