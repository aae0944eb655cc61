// What a gateway needs of a client: resumption on another host, peer data and a downlink limit.
#include <gmock/gmock.h>

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class ResumptionTest : public CallFixture {
 protected:
  explicit ResumptionTest(size_t site_count = 3) : CallFixture(site_count) {}

  // Continues `state` on a new host in `site`, and sends audio from there.
  Participant& resume_member(const std::string& state, size_t site, uint32_t attempt = 1) {
    Participant& participant = add_participant(site);
    participant.core.resume(now(), state, attempt);
    for (int index = 0; index < 500; ++index) {
      participant.timers.emplace(now() + index * 20ms,
                                 [&] { participant.send_packet(kAudio, 80); });
    }
    return participant;
  }

  static Duration find_longest_gap(const Flow& flow) {
    Duration longest{};
    for (size_t index = 1; index < flow.deliveries.size(); ++index) {
      longest = std::max(
          longest, flow.deliveries[index].receive_time - flow.deliveries[index - 1].receive_time);
    }
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ResumptionTest, ::testing::Values(1, 2, 3));

// Participant checks that packets and gaps cover each track once and in order.
TEST_P(ResumptionTest, MemberContinuesOnAnotherHostWithoutDirectory) {
  add_participants(3, 2);
  start_call();
  directory_port_->is_stopped = true;
  Participant& original = participants_[0];
  Participant& peer = participants_[1];
  original.port.is_stopped = true;
  const TimePoint start_time = now();
  Participant& resumed = resume_member(original.core.export_state(), GetParam() % 3);
  run_for(3s);

  EXPECT_EQ(resumed.member_id, original.member_id);
  const Flow& sent_flow = peer.get_flow(resumed, kAudio);
  EXPECT_GT(sent_flow.deliveries.back().receive_time, now() - 100ms);
  EXPECT_LT(find_longest_gap(sent_flow), 300ms);
  EXPECT_THAT(sent_flow.gaps,
              ::testing::ElementsAre(::testing::Field(&Gap::reason, GapReason::kInterrupted)));
  for (const uint8_t track_id : {kAudio, kVideo}) {
    const Flow::Delivery& first = resumed.get_flow(peer, track_id).deliveries.at(0);
    EXPECT_LT(first.receive_time - start_time, 400ms);
    EXPECT_GE(first.sequence, original.get_flow(peer, track_id).next_sequence);
  }
  EXPECT_THAT(peer.track_events, ::testing::Each(::testing::Key(TrackEvent::kPublished)));
  EXPECT_EQ(resumed.track_events.size(), 4);
}

// Each has only the other's previous locators, whose primary relay no longer reaches it.
TEST_P(ResumptionTest, MembersOfOneFailedHostReachEachOtherWithoutDirectory) {
  site_delay_ = 1ms;
  add_participants(2, 1);
  start_call({});
  directory_port_->is_stopped = true;
  std::array members{&participants_[0], &participants_[1]};
  // Covers each ordered pair of sites.
  for (const size_t site : {1, 2, 0, 2, 1, 0}) {
    for (Participant* member : members) member->port.is_stopped = true;
    for (Participant*& member : members) {
      run_for((GetParam() - 1) * 200ms);
      member = &resume_member(member->core.export_state(), site);
    }
    const TimePoint resumption_time = now();
    run_for(3s);
    for (const size_t index : {0, 1}) {
      const Flow& flow = members[index]->get_flow(*members[1 - index], kAudio);
      ASSERT_FALSE(flow.deliveries.empty()) << "at site " << site;
      EXPECT_LT(to_milliseconds(flow.deliveries.front().receive_time - resumption_time), 300)
          << "at site " << site;
    }
  }
}

// With three sites, the relays of any two of them overlap.
class SixSiteResumptionTest : public ResumptionTest {
 protected:
  SixSiteResumptionTest() : ResumptionTest(6) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SixSiteResumptionTest, ::testing::Values(1, 2, 3));

TEST_P(SixSiteResumptionTest, MembersThatMoveTogetherMeetWithoutDirectory) {
  add_participants(2, 1);
  start_call({});
  directory_port_->is_stopped = true;
  std::array members{&participants_[0], &participants_[1]};
  // Each move leaves the region.
  for (const std::array<size_t, 2> sites : {std::array<size_t, 2>{3, 3}, {0, 1}, {4, 5}, {0, 0}}) {
    if (GetParam() == 1 && members[0]->site == 3) kill_site(3);
    for (const size_t index : {0, 1}) {
      members[index]->port.is_stopped = true;
      members[index] = &resume_member(members[index]->core.export_state(), sites[index]);
    }
    const TimePoint resumption_time = now();
    run_for(8s);
    for (const size_t index : {0, 1}) {
      const Flow& flow = members[index]->get_flow(*members[1 - index], kAudio);
      ASSERT_FALSE(flow.deliveries.empty()) << "at site " << sites[index];
      EXPECT_LT(to_milliseconds(flow.deliveries.front().receive_time - resumption_time), 600)
          << "at site " << sites[index];
    }
  }
}

// A gateway issues its first record after 3 s, so one member can have it and the other not yet.
TEST_P(SixSiteResumptionTest, MembersThatMoveTwiceMeetWithRecordsOfDifferentAges) {
  add_participants(2, 1);
  start_call({});
  directory_port_->is_stopped = true;
  const std::string old_state = participants_[0].core.export_state();
  for (Participant& member : participants_) member.port.is_stopped = true;
  Participant& first = resume_member(old_state, 3);
  Participant& second = resume_member(participants_[1].core.export_state(), 3);
  run_for(3s);
  first.port.is_stopped = second.port.is_stopped = true;
  std::array members{&resume_member(old_state, GetParam() - 1, 2),
                     &resume_member(second.core.export_state(), 2 + GetParam())};
  run_for(1s);
  for (const size_t index : {0, 1})
    EXPECT_FALSE(members[index]->get_flow(*members[1 - index], kAudio).deliveries.empty());
}

// A gateway issues the first record at the join, and keeps running when it loses its browsers.
TEST_P(ResumptionTest, MembersWithTheirFirstRecordsMeetBesideTheirPreviousCores) {
  std::vector<std::string> states;
  for (int index = 0; index < 3; ++index) {
    ClientCore& core = add_participant(0).core;
    core.publish_track(now(), {});
    core.join(now());
    for (int step = 0; step < 3000 && !core.get_member_id(); ++step) run_for(1ms);
    states.push_back(core.export_state());
  }
  run_for(500ms);
  directory_port_->is_stopped = true;
  const std::array members{&resume_member(states[0], 2), &resume_member(states[1], 1),
                           &resume_member(states[2], 2)};
  run_for(5s);
  for (Participant* receiver : members) {
    for (Participant* sender : members)
      EXPECT_EQ(receiver->get_flow(*sender, kAudio).deliveries.empty(), sender == receiver);
  }
}

TEST_P(SixSiteResumptionTest, ResumedMemberMeetsAJoinerThatOnlyItsPreviousCoreKnew) {
  add_participants(1, 1);
  start_call({});
  const std::string state = participants_[0].core.export_state();
  Participant& joiner = add_participant(1);
  joiner.core.join(now());
  run_for(1s);
  directory_port_->is_stopped = true;
  participants_[0].port.is_stopped = true;
  Participant& resumed = resume_member(state, 2 * GetParam() - 2);
  run_for(2s);
  EXPECT_EQ(resumed.core.get_roster().members.size(), 2);
  EXPECT_GT(joiner.get_flow(resumed, kAudio).next_sequence, UINT32_MAX);
}

// The relays replay what the silent core has not acknowledged, about when the next one attaches.
TEST_P(ResumptionTest, ReplaysRepeatNothingThatThePreviousCoreHasDelivered) {
  site_delay_ = 1ms;
  add_participants(2, 2);
  start_call();
  Participant& peer = participants_[1];
  Participant* previous = &participants_[0];
  for (Duration delay = 0ms; delay <= 100ms; delay += 10ms) {
    previous->port.is_stopped = true;
    const std::string state = previous->core.export_state();
    run_for(delay);
    Participant& resumed = resume_member(state, (1 + delay / 10ms) % 3);
    run_for(1703ms);
    EXPECT_GE(resumed.get_flow(peer, kAudio).deliveries.at(0).sequence,
              previous->get_flow(peer, kAudio).next_sequence)
        << "after " << to_milliseconds(delay) << " ms";
    previous = &resumed;
  }
}

TEST_P(ResumptionTest, NoVideoFromBeforeTheMoveIsDelivered) {
  site_delay_ = 1ms;
  add_participants(2, 2);
  start_call();
  Participant& original = participants_[0];
  Participant& peer = participants_[1];
  // The peer's packets are under way for longer than the move takes.
  peer.uplink.added_delay = 100ms;
  run_for(1s);
  original.port.is_stopped = true;
  const uint64_t sent_count = peer.send_times[kVideo].size();
  Participant& resumed = resume_member(original.core.export_state(), 0);
  run_for(2s);
  EXPECT_GE(resumed.get_flow(peer, kVideo).deliveries.at(0).sequence, sent_count);
}

TEST_P(ResumptionTest, SecondAttemptWithTheSameStateSupersedesTheFirst) {
  add_participants(2, 2);
  start_call({});
  const std::string state = participants_[0].core.export_state();
  participants_[0].core.suspend(now());
  Participant& first = resume_member(state, 0);
  run_for(2s);
  first.port.is_stopped = true;
  Participant& second = resume_member(state, 2, 2);
  run_for(1s);
  EXPECT_GT(participants_[1].get_flow(second, kAudio).deliveries.back().receive_time,
            now() - 100ms);
  EXPECT_GT(second.get_flow(participants_[1], kAudio).deliveries.size(), 25);
  EXPECT_FALSE(second.core.is_superseded());
}

TEST_P(ResumptionTest, PreviousCoreOnTheSameRelaysLearnsThatItIsSuperseded) {
  add_participants(2, 2);
  start_call({});
  resume_member(participants_[0].core.export_state(), 0);
  run_for(2s);
  EXPECT_TRUE(participants_[0].core.is_superseded());
}

TEST_P(ResumptionTest, UnsavedFilterHoldsAndTheResumedMemberFollowsTheDirectory) {
  add_participants(3, 2);
  start_call({});
  Participant& original = participants_[0];
  original.is_cut_off_from_directory = true;
  original.core.leave_source(now(), "member 1");
  run_for(100ms);
  original.port.is_stopped = true;
  Participant& resumed = resume_member(original.core.export_state(), 1);
  run_for(2s);
  EXPECT_THAT(resumed.get_flow(participants_[1], kAudio).deliveries, ::testing::IsEmpty());
  EXPECT_THAT(
      participants_[1].core.get_roster().members,
      ::testing::Contains(MemberInfo{resumed.member_id, "member 0", {.identities = {"member 1"}}}));

  add_participant(2).core.join(now());
  run_for(2s);
  EXPECT_EQ(resumed.core.get_roster().members.size(), 4);
  EXPECT_FALSE(participants_.back().get_flow(resumed, kAudio).deliveries.empty());
  resumed.core.leave(now());
  run_for(2s);
  EXPECT_EQ(participants_[1].core.get_roster().members.size(), 3);
}

TEST_P(ResumptionTest, RemovedMemberCannotResume) {
  add_participants(2, 2);
  start_call({});
  const std::string state = participants_[0].core.export_state();
  remove_member(participants_[0]);
  run_for(2s);
  Participant& resumed = resume_member(state, 0);
  run_for(2s);
  EXPECT_EQ(resumed.removal, RemovalReason::kRemoved);
  EXPECT_THAT(resumed.flows, ::testing::IsEmpty());
  EXPECT_THROW(resumed.core.resume(now(), "not a state", 1), std::invalid_argument);
  EXPECT_THROW(resumed.core.resume(now(), state, 0), std::invalid_argument);
}

TEST_P(ResumptionTest, NewestPeerDataArrivesDespiteLossAFilterARelayFailureAndAResumption) {
  add_participant(0);
  exchanges_peer_data_ = true;
  add_participants(2, 2);
  join_all();
  Participant& ignoring = participants_[0];
  Participant& sender = participants_[1];
  Participant& receiver = participants_[2];
  sender.uplink.loss_ratio = receiver.downlink.loss_ratio = 0.2;
  receiver.core.leave_source(now(), "member 1");
  std::string data;
  for (int index = 0; index < 20; ++index) {
    data.assign(kMaxPeerDataBytes, 'a' + index);
    ASSERT_EQ(sender.core.set_peer_data(now(), receiver.member_id, data), ErrorCode::kOk);
    if (index == 5) kill_relay(get_relay(receiver.core.get_relays().primary));
    run_for(30ms);
  }
  sender.core.set_peer_data(now(), ignoring.member_id, data);
  EXPECT_EQ(sender.core.set_peer_data(now(), receiver.member_id, data + 'a'),
            ErrorCode::kPayloadTooLarge);
  run_for(30s);
  const auto has_only = [](uint32_t member_id, const std::optional<std::string>& value) {
    return ::testing::ElementsAre(::testing::FieldsAre(member_id, value));
  };
  EXPECT_THAT(receiver.core.take_peer_data(), has_only(sender.member_id, data));
  EXPECT_THAT(sender.core.take_peer_data(), has_only(ignoring.member_id, std::nullopt));
  EXPECT_THAT(ignoring.core.take_peer_data(), ::testing::IsEmpty());

  receiver.port.is_stopped = true;
  Participant& resumed = resume_member(receiver.core.export_state(), 2);
  resumed.core.set_peer_data(now(), sender.member_id, "");
  run_for(5s);
  EXPECT_THAT(resumed.core.take_peer_data(), has_only(sender.member_id, data));
}

// Its own data does not reveal its move if the peer's previous core has acknowledged that data.
TEST_P(ResumptionTest, ResumedMemberGetsPeerDataWithoutSendingAny) {
  exchanges_peer_data_ = true;
  add_participants(2, 2);
  join_all();
  participants_[0].core.set_peer_data(now(), participants_[1].member_id, "text");
  run_for(1s);
  participants_[1].port.is_stopped = true;
  Participant& resumed = resume_member(participants_[1].core.export_state(), 2);
  run_for(2s);
  EXPECT_THAT(resumed.core.take_peer_data(),
              ::testing::ElementsAre(::testing::FieldsAre(participants_[0].member_id, "text")));
}

TEST_P(ResumptionTest, PacketsLostBeforeAResumptionAreNotReportedAsSkipped) {
  add_participants(2, 2);
  start_call({});
  Participant& original = participants_[0];
  original.uplink.loss_ratio = 1;
  run_for(100ms);
  original.port.is_stopped = true;
  Participant& resumed = resume_member(original.core.export_state(), 1);
  const uint64_t skipped_count = participants_[1].core.get_statistics().skipped_packet_count;
  run_for(2s);
  EXPECT_THAT(participants_[1].get_flow(resumed, kAudio).gaps,
              ::testing::ElementsAre(::testing::Field(&Gap::reason, GapReason::kInterrupted)));
  EXPECT_EQ(participants_[1].core.get_statistics().skipped_packet_count, skipped_count);
}

TEST_P(ResumptionTest, GapOfAResumptionCountsOnlyPacketsThatWereSent) {
  add_participants(2, 2);
  start_call({});
  participants_[0].port.is_stopped = true;
  Participant& resumed = resume_member(participants_[0].core.export_state(), 1);
  run_for(2s);
  const Flow& flow = participants_[1].get_flow(resumed, kAudio);
  ASSERT_EQ(flow.gaps.size(), 1);
  EXPECT_EQ(flow.gaps[0].count, kUnknownPacketCount);
  EXPECT_EQ(flow.gaps[0].next_sequence, uint64_t{1} << 32);
}

TEST_P(ResumptionTest, SequenceJumpIsInNoCounterOfAJoinerOrOfAFilteringReceiver) {
  add_participants(2, 2);
  start_call({});
  Participant& filtering = participants_[1];
  filtering.core.leave_source(now(), "member 0");
  participants_[0].port.is_stopped = true;
  Participant& resumed = resume_member(participants_[0].core.export_state(), 1);
  run_for(1s);
  filtering.core.join_source(now(), "member 0");
  Participant& joiner = add_participant(0);
  joiner.core.join(now());
  run_for(2s);
  for (Participant* receiver : {&filtering, &joiner}) {
    ASSERT_GT(receiver->get_flow(resumed, kAudio).next_sequence, UINT32_MAX);
    EXPECT_LT(receiver->core.get_statistics().skipped_packet_count, 10'000);
  }
}

TEST_P(ResumptionTest, DownlinkLimitSelectsALowerLayer) {
  add_participants(2, 2);
  start_call({200e3, 1.5e6});
  participants_[1].core.set_downlink_limit(now(), 600e3);
  run_for(2s);
  measure_for(2s);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo + 1).delivery_ratio, 0);
}

}  // namespace
}  // namespace listcast::client
