#include "relay/load_table.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <numeric>

#include "base/random.h"

namespace listcast::relay {
namespace {

// Relays of capacity 1 with noisy measurements, reports every 500 ms and moves that take 200 ms.
class ClusterModel {
 public:
  // Relay indexes count in site order. Sites lie on a line, 20 ms apart.
  ClusterModel(size_t site_count, size_t relays_per_site, uint64_t seed)
      : tables_(site_count * relays_per_site), relays_per_site_(relays_per_site), random_(seed) {}

  // Adds calls of 3 to 12 members, mostly small. A relay carries about 60 of them.
  void add_calls(size_t relay, double load) {
    while (load > 0) {
      const double size = 3 + random_.draw_below(1 + random_.draw_below(10));
      calls_.push_back({std::min(load, size * (size - 1) / 1600), relay, relay, relay});
      load -= calls_.back().load;
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100ms) {
      for (size_t relay = 0; relay < tables_.size(); ++relay) run_relay(relay);
      for (Call& call : calls_) {
        if (now_ - 200ms >= call.move_time) call.relay = call.target;
      }
    }
  }

  double get_load(size_t relay) const {
    double load = 0;
    for (const Call& call : calls_) load += call.relay == relay ? call.load : 0;
    return load;
  }

  double get_max_load() const {
    double load = 0;
    for (size_t relay = 0; relay < tables_.size(); ++relay) load = std::max(load, get_load(relay));
    return load;
  }

  void end_most_calls() {
    for (size_t index = 0; index < calls_.size(); ++index) {
      if (index % 3 != 0) calls_[index].load = 0;
    }
  }

  // The relay gets almost no CPU time for `duration`, and then works off its backlog for a second.
  void stall_relay(size_t relay, Duration duration) {
    speeds[relay] = 0.01;
    for (const TimePoint end = now_ + duration; now_ < end; run_for(100ms)) {
      tables_[relay].note_stall(now_);
    }
    speeds[relay] = get_load(relay) / 2;
    run_for(1s);
    speeds[relay] = 1;
  }

  int move_count = 0;
  // By relay. Below 1 under a CPU quota.
  std::vector<double> speeds = std::vector(12, 1.0);

 private:
  struct Call {
    double load;
    size_t relay;
    size_t target;
    size_t home;
    TimePoint move_time = TimePoint::min();
  };

  topology::SiteIndex get_site(size_t relay) const { return relay / relays_per_site_; }

  void run_relay(size_t relay) {
    LoadTable& table = tables_[relay];
    const double noise = 0.85 + 0.003 * random_.draw_below(100);
    table.set_utilization(now_, std::min(1.0, get_load(relay) / speeds[relay] * noise),
                          static_cast<uint64_t>(1e4 * get_load(relay)));
    std::vector<LoadTable::Candidate> candidates;
    for (size_t other = 0; other < tables_.size(); ++other) {
      if (other == relay) continue;
      const int distance =
          std::abs(static_cast<int>(other / relays_per_site_ - relay / relays_per_site_));
      candidates.push_back({RelayId(other + 1), distance == 0, distance * 20ms, get_site(other)});
      if (now_.time_since_epoch() % 500ms == 0ms) {
        table.set_neighbor_load(RelayId(other + 1), tables_[other].get_advertised_load(now_));
      }
    }
    std::vector<LoadTable::CallWork> calls;
    for (size_t index = 0; index < calls_.size(); ++index) {
      const Call& call = calls_[index];
      if (call.relay != relay || call.target != relay) continue;
      calls.push_back({CallId(index), 1e5 * call.load, now_ - 60s < call.move_time});
      if (get_site(call.home) == get_site(relay)) continue;
      calls.back().home_relay = RelayId(call.home + 1);
      calls.back().home_site = get_site(call.home);
      calls.back().remote_site_work = calls.back().work;
    }
    const double demand = get_load(relay) / speeds[relay];
    if (demand <= 1) punctual_times_[relay] = now_;
    const bool is_congested = now_ > punctual_times_[relay] + 200ms;
    const LoadTable::CoreReport report{this, is_congested ? std::optional(demand) : std::nullopt};
    for (const auto& offer : table.select_offers(now_, report, calls, candidates)) {
      LoadTable& target = tables_[to_integer(offer.target) - 1];
      const bool is_accepted =
          target.accept_offer(now_, offer.call, offer.call_load, offer.is_urgent);
      table.set_neighbor_load(offer.target, target.get_advertised_load(now_));
      table.handle_answer(now_, offer.target, offer.call, is_accepted);
      if (!is_accepted) continue;
      Call& call = calls_[to_integer(offer.call)];
      EXPECT_LE(std::exchange(call.move_time, now_), now_ - 60s);
      call.target = to_integer(offer.target) - 1;
      ++move_count;
    }
  }

  std::deque<LoadTable> tables_;
  size_t relays_per_site_;
  SeededRandom random_;
  std::vector<Call> calls_;
  // When each relay last kept up.
  std::map<size_t, TimePoint> punctual_times_;
  TimePoint now_{100s};
};

class LoadTableTest : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LoadTableTest, ::testing::Range(1, 6));

TEST_P(LoadTableTest, NothingMovesBelowAThirdOfTheCapacity) {
  ClusterModel model(2, 3, GetParam());
  model.add_calls(0, 0.28);
  model.run_for(30s);
  EXPECT_EQ(model.move_count, 0);
}

TEST_P(LoadTableTest, BusiestRelayEndsNearItsSiteMean) {
  ClusterModel model(2, 6, GetParam());
  const std::array loads{0.68, 0.55, 0.4, 0.32, 0.25, 0.2};
  for (size_t relay = 0; relay < loads.size(); ++relay) model.add_calls(relay, loads[relay]);
  model.run_for(5s);
  for (int second = 0; second < 120; ++second) {
    ASSERT_LE(model.get_max_load(), 1.2 * 0.4);
    model.run_for(1s);
  }
  EXPECT_LE(model.move_count, 25) << "of about 140 calls";
  EXPECT_EQ(model.get_load(6), 0);
}

TEST_P(LoadTableTest, TwiceTheCapacityFitsIntoTheSiteWithinThreeSeconds) {
  ClusterModel model(2, 3, GetParam());
  model.run_for(1s);
  model.add_calls(0, 2);
  model.run_for(2500ms);
  EXPECT_LT(model.get_max_load(), 1);
  model.run_for(120s);
  EXPECT_LE(model.get_max_load(), 1.2 * 2 / 3);
  EXPECT_NEAR(model.get_load(0) + model.get_load(1) + model.get_load(2), 2, 1e-6);
}

TEST_P(LoadTableTest, FullSiteSpillsIntoTheNearestOneAndGetsItsCallsBack) {
  ClusterModel model(3, 2, GetParam());
  model.run_for(1s);
  model.add_calls(0, 1.4);
  model.add_calls(1, 1);
  model.run_for(4s);
  EXPECT_LT(model.get_max_load(), 1);
  model.run_for(120s);
  EXPECT_GT(model.get_load(0) + model.get_load(1), 1.4);
  EXPECT_EQ(model.get_load(4) + model.get_load(5), 0);
  EXPECT_GT(model.get_load(2) + model.get_load(3), 0.4);
  model.end_most_calls();
  model.run_for(10s);
  EXPECT_EQ(model.get_load(2) + model.get_load(3), 0);
}

TEST_P(LoadTableTest, NearlyFullSiteSharesTheCallsOfAFailedRelay) {
  ClusterModel model(1, 5, GetParam());
  for (size_t relay = 0; relay < 5; ++relay) model.add_calls(relay, 0.84);
  model.run_for(5s);
  model.add_calls(0, 0.3);
  model.run_for(1s);
  EXPECT_LT(model.get_max_load(), 1.03);
  model.run_for(60s);
  EXPECT_LT(model.get_max_load(), 1);
}

TEST_P(LoadTableTest, CappedRelayEvacuatesAtOnceAndGetsNoCallBack) {
  for (const double speed : {0.1, 0.003}) {
    ClusterModel model(2, 2, GetParam());
    model.add_calls(0, 2.8 * speed);
    model.add_calls(1, 0.28);
    model.run_for(5s);
    const int move_count = model.move_count;
    model.speeds[0] = speed;
    model.run_for(600ms);
    EXPECT_GT(model.move_count, move_count);
    for (int second = 0; second < 55; ++second) {
      ASSERT_EQ(model.get_load(0), 0) << speed;
      model.run_for(1s);
    }
  }
}

TEST_P(LoadTableTest, CappedRelayThatIsAloneInItsSiteEvacuatesAllCalls) {
  ClusterModel model(2, 1, GetParam());
  model.add_calls(0, 0.28);
  model.run_for(5s);
  model.speeds[0] = 0.1;
  model.run_for(800ms);
  EXPECT_EQ(model.get_load(0), 0);
}

TEST_P(LoadTableTest, StallMovesNothingButALaterOverloadDoes) {
  for (const double load : {0.1, 0.7}) {
    ClusterModel model(2, 1, GetParam());
    model.add_calls(0, load);
    model.run_for(5s);
    model.stall_relay(0, 2s);
    model.run_for(3s);
    EXPECT_EQ(model.move_count, 0) << load;
    model.speeds[0] = load / 2;
    model.run_for(600ms);
    EXPECT_GT(model.move_count, 0) << load;
  }
}

TEST(LoadTableEvacuationTest, DistantBackupIsPreferredAndItsAnswerIsNotAwaited) {
  for (const Duration rtt : {100ms, 300ms}) {
    LoadTable table;
    TimePoint now{100s};
    for (int index = 0; index < 23; ++index) {
      table.set_utilization(now += 100ms, index < 20 ? 0.1 : 1, 1000);
    }
    for (const int neighbor : {2, 3}) table.set_neighbor_load(RelayId(neighbor), 0);
    const auto offers =
        table.select_offers(now, {this, 2}, {{.call = CallId{1}, .work = 1, .backup = RelayId{3}}},
                            {{{RelayId{2}, false, rtt - 20ms, 1}, {RelayId{3}, false, rtt, 2}}});
    ASSERT_EQ(offers.size(), 1);
    EXPECT_EQ(offers[0].target, RelayId{3});
    EXPECT_EQ(table.find_move_target(now, CallId{1}), rtt == 300ms ? RelayId{3} : kNoRelay);
  }
}

TEST(LoadTableEvacuationTest, AnswerIsNotAwaitedBehindABacklog) {
  for (const Duration input_delay : {100ms, 30ms}) {
    for (const bool is_refused : {false, true}) {
      LoadTable table;
      TimePoint now{100s};
      for (int index = 0; index < 23; ++index) {
        table.set_utilization(now += 100ms, index < 20 ? 0.1 : 1, 1000);
      }
      table.set_neighbor_load(RelayId{2}, 0);
      const auto is_moved_by_round = [&] {
        table.select_offers(now, {.core = this, .demand_ratio = 2, .input_delay = input_delay},
                            {{CallId{1}, 1}}, {{{RelayId{2}, false, 60ms, 1}}});
        return table.find_move_target(now, CallId{1}) == RelayId{2};
      };
      EXPECT_EQ(is_moved_by_round(), input_delay == 100ms);
      if (is_refused) table.handle_answer(now, RelayId{2}, CallId{1}, /*is_accepted=*/false);
      table.set_utilization(now += 120ms, 1, 1000);
      EXPECT_EQ(is_moved_by_round(), input_delay == 100ms || !is_refused);
    }
  }
}

TEST(LoadTableEvacuationTest, RelayThatShedsKeepsOfferingButDoesNotEvacuate) {
  LoadTable table;
  TimePoint now{100s};
  for (int index = 0; index < 20; ++index) table.set_utilization(now += 100ms, 0.8, 800);
  for (int index = 0; index < 30; ++index) {
    table.set_utilization(now += 100ms, 0.5, 2000, /*is_shedding=*/true);
  }
  const std::vector<LoadTable::CallWork> calls{{CallId{1}, 1}};
  table.select_offers(now, {this, 3}, calls, {});
  EXPECT_EQ(table.get_load(now), 1);
  table.set_utilization(now += 100ms, 1, 1100);
  table.set_neighbor_load(RelayId{2}, 0);
  EXPECT_TRUE(table
                  .select_offers(now, {this, 1.1}, {{CallId{1}, 1, /*is_pinned=*/true}},
                                 {{{RelayId{2}, true}}})
                  .empty());
}

// A saturated relay with six calls of equal work, whose neighbors 2 and 3 are idle.
class LoadTableOverloadTest : public ::testing::Test {
 protected:
  LoadTableOverloadTest() {
    for (int index = 0; index < 20; ++index) table.set_utilization(now += 100ms, 0.8, 800);
    table.set_utilization(now += 100ms, 1, 1200);
    table.set_neighbor_load(RelayId{2}, 0);
    table.set_neighbor_load(RelayId{3}, 0.1);
    for (int index = 1; index <= 6; ++index) calls.push_back({CallId(index), 1});
  }

  LoadTable table;
  TimePoint now{100s};
  std::vector<LoadTable::CallWork> calls;
};

TEST_F(LoadTableOverloadTest, CallGoesToAnotherNeighborIfTheFirstDoesNotAnswer) {
  const std::vector<LoadTable::Candidate> candidates{{RelayId{2}, true}, {RelayId{3}, true}};
  const auto first = table.select_offers(now, {this, 1.05}, calls, {{candidates[0]}});
  ASSERT_FALSE(first.empty());
  const auto second = table.select_offers(now + 200ms, {this, 1.05}, calls, candidates);
  ASSERT_FALSE(second.empty());
  EXPECT_EQ(second[0].target, RelayId{3});
  EXPECT_EQ(second[0].call, first[0].call);
  table.handle_answer(now + 210ms, RelayId{2}, first[0].call, /*is_accepted=*/true);
  EXPECT_EQ(table.find_move_target(now + 210ms, first[0].call), kNoRelay);
}

TEST_F(LoadTableOverloadTest, EnoughCallsLeaveForADistantSiteAtOnce) {
  table.set_neighbor_load(RelayId{4}, 0);
  table.select_offers(now, {this, 4}, calls,
                      {{{RelayId{2}, false, 300ms, 1},
                        {RelayId{3}, false, 300ms, 1},
                        {RelayId{4}, false, 300ms, 1}}});
  EXPECT_EQ(table.list_recent_moves().size(), 5) << "one call of six fits";
}

TEST(LoadTableStallTest, RelayAcceptsNoCallUntilItHasRecovered) {
  LoadTable table;
  table.note_stall(TimePoint{100s});
  EXPECT_FALSE(table.accept_offer(TimePoint{102s}, CallId{1}, 0.1));
  EXPECT_TRUE(table.accept_offer(TimePoint{104s}, CallId{1}, 0.1));
}

TEST(LoadTableStallTest, IntermittentlyStarvedRelayAcceptsNoCall) {
  LoadTable table;
  TimePoint now{100s};
  for (int index = 0; index < 30; ++index) {
    table.set_utilization(now += 100ms, index == 25 ? 1 : 0.1, 1000);
  }
  EXPECT_FALSE(table.accept_offer(now, CallId{1}, 0.1));
  EXPECT_TRUE(table.accept_offer(now + 1s, CallId{1}, 0.1));
}

TEST_P(LoadTableTest, BurstOnARelayThatFitsIntoItsCapDoesNotEvacuateIt) {
  ClusterModel model(1, 2, GetParam());
  model.add_calls(0, 0.3);
  model.add_calls(1, 0.6);
  model.run_for(20s);
  model.speeds[0] = model.get_load(0) / 0.7;
  model.run_for(3s);
  const double load = model.get_load(0);
  const double speed = std::exchange(model.speeds[0], load / 1.02);
  model.run_for(600ms);
  model.speeds[0] = speed;
  model.run_for(1s);
  EXPECT_GT(model.get_load(0), load / 2);
}

TEST_P(LoadTableTest, OneThreadThatShedsMovesNothingFromALightlyLoadedRelay) {
  LoadTable table;
  table.set_neighbor_load(RelayId{2}, 0);
  for (TimePoint now{100s}; now < TimePoint{110s}; now += 100ms) {
    table.set_utilization(now, 0.12, 1000);
    const std::vector<LoadTable::CallWork> calls{{CallId{1}, 1}, {CallId{2}, 1}, {CallId{3}, 1}};
    ASSERT_TRUE(
        table.select_offers(now, {this, 1.02}, calls, {{{RelayId{2}, false, 92ms, 1}}}).empty());
  }
}

TEST_P(LoadTableTest, NothingMovesWhenEveryRelayIsOverloaded) {
  ClusterModel model(2, 2, GetParam());
  model.add_calls(0, 6);
  model.run_for(15s);
  const int move_count = model.move_count;
  model.run_for(180s);
  EXPECT_LE(model.move_count, move_count + 10) << "of about 350 calls";
}

}  // namespace
}  // namespace listcast::relay
