// Admission and the load meter in a closed loop with a model of the members' cost, in simulated
// time.
#include "gateway/admission.h"

#include <gmock/gmock.h>

#include "gateway/drain_pacer.h"
#include "gateway/gateway_status.h"
#include "tests/support/known_issue.h"

namespace listcast::gateway {
namespace {

constexpr Duration kStep = 100ms;
// Audio is lost above this multiple of a core (journal/gateway-admission.md).
constexpr double kMaxAudioLoad = 1.65;

class AdmissionTest : public ::testing::Test {
 protected:
  struct Member {
    LoadReservation reservation;
    TimePoint media_time;
  };

  // Returns how many of the offered joins were refused.
  size_t offer_joins(Duration duration, size_t joins_per_second) {
    size_t refusal_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      measure_load();
      for (size_t index = 0; index < joins_per_second * to_seconds(kStep); ++index) {
        if (admission_.check_request(RequestClass::kJoin, 0)) {
          ++refusal_count;
          continue;
        }
        members_.emplace_back(Member{.media_time = now_ + connection_delay_})
            .reservation.start(now_);
        admission_.add_member();
      }
    }
    return refusal_count;
  }

  void measure_load() {
    Admission::State state{.member_count = members_.size(), .peer_count = peer_count_};
    double load = 0;
    for (Member& member : members_) {
      if (now_ >= member.media_time) {
        member.reservation.note_connection(now_);
        load += member_load_;
      }
      state.reserve_load(member.reservation.get_weight(now_), call_size_, /*sends_video=*/false);
    }
    const Duration cpu_time = from_seconds(std::min(load, 1.0) * to_seconds(kStep));
    sample_.cpu_time += cpu_time;
    sample_.idle_time += kStep - cpu_time;
    sample_.round_count += 50;
    meter_.add_sample(sample_);
    state.load = meter_.get_load();
    admission_.set_state(state);
  }

  double get_load() const { return members_.size() * member_load_; }

  Admission admission_;
  LoadMeter meter_;
  LoadMeter::Sample sample_;
  std::vector<Member> members_;
  size_t peer_count_ = 0;
  size_t call_size_ = 3;
  double member_load_ = 0.005;
  Duration connection_delay_ = 200ms;
  TimePoint now_{1h};
};

TEST_F(AdmissionTest, BurstOfJoinsAdmitsNoMoreThanAudioAllows) {
  // From a processor that is twice as fast as the assumed one to one that is 1.5 times as slow.
  for (const double cost_ratio : {0.5, 1.0, 1.5}) {
    for (const size_t call_size : {1, 3, 12}) {
      for (const Duration delay : {200ms, 2000ms}) {
        members_.clear();
        offer_joins(10s, 0);
        call_size_ = call_size;
        member_load_ = cost_ratio * (0.002 + 0.001 * call_size);
        connection_delay_ = delay;
        EXPECT_GT(offer_joins(30s, 300), 0);
        SCOPED_TRACE(::testing::Message()
                     << cost_ratio << " " << call_size << " " << delay.count());
        EXPECT_LT(get_load(), kMaxAudioLoad);
        EXPECT_GT(get_load(), 0.8);
      }
    }
  }
}

TEST_F(AdmissionTest, LeavesRoomForTheStandbysOfOneOtherGateway) {
  for (const size_t peer_count : {1, 2, 30}) {
    members_.clear();
    offer_joins(10s, 0);
    peer_count_ = peer_count;
    offer_joins(30s, 300);
    EXPECT_LT(get_load() * (1 + 1.0 / peer_count), 1.4) << peer_count;
    EXPECT_GT(get_load(), peer_count == 1 ? 0.65 : 0.8) << peer_count;
    // The other gateways are as full.
    for (size_t index = 0; index < members_.size(); ++index, admission_.add_standby())
      ASSERT_FALSE(admission_.check_request(RequestClass::kStandby, 0)) << peer_count;
  }
}

TEST_F(AdmissionTest, KnownIssueMutedMembersThatBeginToSpeakKeepTheirAudio) {
  const double speaking_load = member_load_;
  member_load_ = speaking_load / 10;
  offer_joins(60s, 20);
  ASSERT_LT(get_load(), 1);
  member_load_ = speaking_load;
  testing::expect_known_issue([&] { EXPECT_LT(get_load(), kMaxAudioLoad); });
}

TEST_F(AdmissionTest, RefusesStandbysWithoutRoomButNoResumption) {
  peer_count_ = 1;
  offer_joins(5s, 20);
  offer_joins(10s, 0);
  size_t standby_count = 0;
  for (; !admission_.check_request(RequestClass::kStandby, 0); admission_.add_standby())
    ASSERT_LT(get_load() + ++standby_count * member_load_, kMaxAudioLoad);
  EXPECT_GT(standby_count, members_.size());
  EXPECT_FALSE(admission_.check_request(RequestClass::kResumption, 0));
}

TEST_F(AdmissionTest, LeavesRoomForAllStandbysOfAnyOneOtherSite) {
  peer_count_ = 30;
  offer_joins(5s, 20);
  offer_joins(10s, 0);
  for (const uint16_t site : {1, 2}) {
    size_t standby_count = 0;
    for (; !admission_.check_request(RequestClass::kStandby, 0, site); admission_.add_standby(site))
      ASSERT_LT(get_load() + ++standby_count * member_load_, kMaxAudioLoad);
    EXPECT_GT(standby_count, members_.size()) << site;
  }
  EXPECT_TRUE(admission_.check_request(RequestClass::kJoin, 0));
  EXPECT_FALSE(admission_.check_request(RequestClass::kStandby, 0));
}

TEST_F(AdmissionTest, AdmitsAgainOnceMembersHaveLeft) {
  offer_joins(30s, 300);
  members_.resize(members_.size() / 2);
  offer_joins(1s, 0);
  EXPECT_EQ(offer_joins(1s, 20), 0);
}

TEST_F(AdmissionTest, RefusalIsTransientOnlyIfTheMeasuredLoadFits) {
  admission_.set_state({.load = {{0.5, 0.5}}, .reservation = {0.5, 0.5}});
  EXPECT_TRUE(admission_.check_request(RequestClass::kJoin, 0).value().is_transient);
  admission_.set_state({.load = {{0.9, 0.5}}});
  EXPECT_FALSE(admission_.check_request(RequestClass::kJoin, 0).value().is_transient);
}

TEST_F(AdmissionTest, UndescribedMembersAreAssumedToCostAsMuchAsTheOthers) {
  admission_.set_state({.load = {{0.7, 0.3}}, .member_count = 40});
  size_t admitted_count = 0;
  for (; !admission_.check_request(RequestClass::kJoin, 0); admission_.add_member())
    ++admitted_count;
  EXPECT_THAT(admitted_count, ::testing::AllOf(::testing::Ge(8), ::testing::Le(14)));
}

TEST_F(AdmissionTest, JoinsWaitForARoundWithTime) {
  admission_.start_round(/*is_behind=*/true);
  EXPECT_FALSE(admission_.has_time_for_join());
  admission_.start_round(/*is_behind=*/false);
  size_t started_count = 0;
  for (; admission_.has_time_for_join(); admission_.add_member()) ++started_count;
  EXPECT_EQ(started_count, 2);
}

TEST_F(AdmissionTest, ShedVideoRefusesJoinsAndLateAudioRefusesAll) {
  admission_.set_state({.limited_member_count = 1, .member_count = 2});
  EXPECT_THAT(admission_.check_request(RequestClass::kJoin, 0).value().reason,
              ::testing::HasSubstr("1 of 2 browsers"));
  EXPECT_FALSE(admission_.check_request(RequestClass::kStandby, 0));
  EXPECT_FALSE(admission_.check_request(RequestClass::kResumption, 0));
  admission_.set_state({.load = {.round_duration = 100ms}});
  EXPECT_TRUE(admission_.check_request(RequestClass::kStandby, 0));
  EXPECT_TRUE(admission_.check_request(RequestClass::kResumption, 0));
}

TEST(DrainPacerTest, SendsFiftyNoticesPerSecondUnlessTheTimeoutNeedsMore) {
  for (const auto& [count, expected_seconds] : {std::pair(110, 2.0), std::pair(5000, 4.8)}) {
    DrainPacer pacer(count, 10s);
    TimePoint now{1h};
    for (int index = 0; index < count; ++index) {
      while (!pacer.try_take_notice(now)) now += kStep;
    }
    EXPECT_NEAR(to_seconds(now - TimePoint{1h}), expected_seconds, 0.15);
  }
}

TEST(GatewayStatusTest, UtilizationIsTheMeanOfTheThreadsAndExactAtTheLimit) {
  std::vector<GatewayStatus> statuses;
  while (statuses.size() < 64) {
    statuses.push_back({.limit_utilization = 0.85});
    EXPECT_EQ(combine_statuses(statuses).limit_utilization, 0.85) << statuses.size();
  }
  statuses.resize(128);
  EXPECT_NEAR(combine_statuses(statuses).limit_utilization, 0.425, 1e-9);
}

}  // namespace
}  // namespace listcast::gateway
