#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

// Relay 1 has eight calls of two members.
class PlacementTest : public OverlayTest {
 protected:
  void SetUp() override {
    start_overlay(2, 2);
    for (int index = 0; index < 16; ++index) add_client(1, 0, CallId(index / 2));
    run_with_loads({0, 0, 0, 0}, 1s);
  }

  void run_with_loads(const std::array<double, 4>& loads, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      for (size_t index = 0; index < 16; ++index) clients[index].send({&clients[index ^ 1]});
      for (size_t index = 0; index < loads.size(); ++index) {
        relays[index].core->set_load(network.now, {loads[index], loads[index]});
      }
      network.run_for(20ms);
    }
  }

  // Returns the calls whose members were told to move to `relay`.
  std::vector<CallId> list_moved_calls(int relay) const {
    std::vector<CallId> calls;
    for (size_t index = 0; index < 16; index += 2) {
      EXPECT_EQ(clients[index].primary_status.move_to, clients[index + 1].primary_status.move_to);
      if (clients[index].primary_status.move_to == RelayId(relay))
        calls.push_back(CallId(index / 2));
    }
    return calls;
  }
};

TEST_F(PlacementTest, WholeCallsMoveToASiblingAndTheRelayForgetsThem) {
  run_with_loads({0.7, 0.1, 0, 0}, 2s);
  const std::vector<CallId> moved_calls = list_moved_calls(2);
  ASSERT_GE(moved_calls.size(), 2);
  EXPECT_LE(moved_calls.size(), 3);
  const std::vector<CallId> other_calls = list_moved_calls(0);
  ASSERT_EQ(moved_calls.size() + other_calls.size(), 8);

  EXPECT_EQ(add_client(1, 0, moved_calls[0]).primary_status.move_to, RelayId{2});

  run_with_loads({0.3, 0.3, 0, 0}, 10s);
  EXPECT_EQ(add_client(1, 0, moved_calls[0]).primary_status.move_to, kNoRelay);
  EXPECT_EQ(clients.back().primary_status.load_percent, 30);
}

TEST_F(PlacementTest, RemoteMembersReturnToTheirSiteOnceItHasRoomAndTheirPinHasEnded) {
  // Client 1 is in the same call, and in its own site.
  clients[0].primary_session->send_record(network.now, wire::kAssignmentRecord,
                                          wire::encode_assignment({RelayId{3}, 15'000}));
  run_with_loads({0.2, 0, 0.2, 0.8}, 14s);
  EXPECT_EQ(clients[0].primary_status.move_to, kNoRelay);
  run_with_loads({0.2, 0, 0.2, 0.8}, 3s);
  EXPECT_EQ(clients[0].primary_status.move_to, RelayId{3});
  EXPECT_EQ(clients[1].primary_status.move_to, kNoRelay);
}

TEST_F(PlacementTest, IdleMemberKeepsItsCallPinned) {
  for (int call = 0; call < 8; ++call) {
    add_client(1, 0, CallId(call))
        .primary_session->send_record(network.now, wire::kAssignmentRecord,
                                      wire::encode_assignment({kNoRelay, 60'000}));
  }
  run_with_loads({0.7, 0.1, 0, 0}, 5s);
  EXPECT_EQ(list_moved_calls(0).size(), 8);
}

TEST_F(PlacementTest, BacklogMovesCallsUnlessAStallHasCausedIt) {
  for (const Duration read_interval : {300ms, 100ms}) {
    EXPECT_EQ(list_moved_calls(0).size(), 8);
    for (Duration elapsed{}; elapsed < 4s; elapsed += read_interval) {
      get_relay(1).core->set_backlog(network.now, {.age = 300ms});
      run_with_loads({1, 0, 0, 0}, read_interval);
    }
  }
  EXPECT_GT(list_moved_calls(2).size(), 0);
}

TEST_F(PlacementTest, DrainingSiblingGetsNoCallAndAnotherSiteOnlyFromAFullRelay) {
  get_relay(2).core->start_drain(network.now);
  run_with_loads({0.8, 0, 0.2, 0.9}, 3s);
  EXPECT_EQ(list_moved_calls(0).size(), 8);
  run_with_loads({1, 0, 0.2, 0.9}, 1s);
  EXPECT_EQ(list_moved_calls(3).size(), 1);
  EXPECT_EQ(list_moved_calls(0).size(), 7);
}

TEST_F(PlacementTest, OverloadedRelayKeepsItsClientsIfNoNeighborHasRoom) {
  run_with_loads({0, 1, 1, 1}, 2s);
  for (int round = 0; round < 200; ++round) {
    get_relay(1).core->set_backlog(network.now, {.age = 200ms, .buffer_fill = 1});
    run_with_loads({1, 1, 1, 1}, 100ms);
    ASSERT_EQ(list_moved_calls(0).size(), 8);
    ASSERT_FALSE(clients[0].primary_status.is_draining);
  }
  network.run_for(100ms);
  EXPECT_EQ(clients[0].deliveries.size(), clients[1].next_sequence);
}

}  // namespace
}  // namespace listcast::relay
