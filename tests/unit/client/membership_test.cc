#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::SizeIs;

class MembershipTest : public CallFixture {};
INSTANTIATE_TEST_SUITE_P(Seeds, MembershipTest, ::testing::Values(1));

TEST_P(MembershipTest, DeliversEveryPacketWithoutAddedDelay) {
  add_participants(4, 3);
  start_call();
  measure_for(3s);
  for (const uint8_t track_id : {kAudio, kVideo}) {
    EXPECT_EQ(summarize_worst(track_id).delivery_ratio, 1);
    EXPECT_LT(summarize_worst(track_id).delay_p99, 4ms);
  }
  EXPECT_THAT(participants_[0].get_flow(participants_[1], kVideo).gaps, IsEmpty());
  EXPECT_EQ(participants_[0].transport, TransportStatus{TransportMode::kRelay});
  EXPECT_EQ(participants_[0].target_bit_rate, kUnlimitedBitRate);
}

TEST_P(MembershipTest, RepeatedJoinAndReadChangeNothing) {
  add_participants(2, 1);
  join_all();
  Participant& participant = participants_[0];
  const uint64_t version = participant.roster_version;
  const RequestId join_id = participant.core.join(now());
  const RequestId read_id = participant.core.read_membership(now());
  run_for(1s);
  ASSERT_THAT(participant.results, SizeIs(3));
  EXPECT_THAT(participant.results,
              Each(AllOf(Field(&RequestResult::outcome, RequestOutcome::kSaved),
                         Field(&RequestResult::member_id, participant.member_id))));
  EXPECT_THAT(participant.results, ::testing::Contains(Field(&RequestResult::request_id, join_id)));
  EXPECT_THAT(participant.results, ::testing::Contains(Field(&RequestResult::request_id, read_id)));
  EXPECT_EQ(participant.roster_version, version);
}

TEST_P(MembershipTest, RefusesJoinWithoutDirectory) {
  Participant& participant = add_participant(0);
  participant.is_cut_off_from_directory = true;
  participant.core.join(now());
  EXPECT_EQ(participant.core.get_state(), MembershipState::kJoining);
  run_for(4s);
  ASSERT_THAT(participant.results, SizeIs(1));
  EXPECT_EQ(participant.results[0].outcome, RequestOutcome::kRefused);
  EXPECT_EQ(participant.results[0].error, ErrorCode::kDirectoryUnavailable);
  EXPECT_EQ(participant.core.get_state(), MembershipState::kIdle);
  EXPECT_EQ(participant.core.get_next_deadline(), kNever);
}

TEST_P(MembershipTest, ReportsPacketsBeforeTheJoinAsSkipped) {
  add_participants(2, 1);
  start_call({});
  Participant& joiner = add_participant(2);
  joiner.core.join(now());
  run_for(2s);
  const Flow& flow = joiner.get_flow(participants_[0], kAudio);
  ASSERT_THAT(flow.gaps, SizeIs(1));
  EXPECT_EQ(flow.gaps[0].reason, GapReason::kSkipped);
  EXPECT_GT(flow.gaps[0].count, 100);
}

TEST_P(MembershipTest, LeaveOfACancelledJoinWaitsForThePreviousLeave) {
  add_participants(3, 2);
  start_call();
  Participant& leaver = participants_[0];
  const RequestId first_leave = leaver.core.leave(now());
  leaver.core.join(now());
  const RequestId second_leave = leaver.core.leave(now());
  run_for(2s);
  std::vector<RequestId> saved_ids;
  for (const RequestResult& result : leaver.results) {
    if (result.kind == RequestKind::kLeave && result.outcome == RequestOutcome::kSaved)
      saved_ids.push_back(result.request_id);
  }
  EXPECT_THAT(saved_ids, ::testing::ElementsAre(first_leave, second_leave));
}

TEST_P(MembershipTest, EveryLeaveOfALongDirectoryOutageIsSaved) {
  add_participants(2, 1);
  join_all();
  Participant& leaver = participants_[0];
  leaver.is_cut_off_from_directory = true;
  const RequestId read_id = leaver.core.read_membership(now());
  leaver.core.leave(now());
  for (int index = 0; index < 11; ++index) {
    leaver.core.join(now());
    leaver.core.leave(now());
    run_for(100ms);
  }
  const auto count_saved_leaves = [&] {
    return std::ranges::count_if(leaver.results, [](const RequestResult& result) {
      return result.kind == RequestKind::kLeave && result.outcome == RequestOutcome::kSaved;
    });
  };
  EXPECT_EQ(count_saved_leaves(), 0);
  leaver.is_cut_off_from_directory = false;
  run_for(3s);
  EXPECT_EQ(count_saved_leaves(), 12);
  EXPECT_THAT(leaver.results,
              ::testing::Contains(AllOf(Field(&RequestResult::request_id, read_id),
                                        Field(&RequestResult::outcome, RequestOutcome::kRefused))));
  EXPECT_THAT(participants_[1].core.get_roster().members, SizeIs(1));
}

TEST_P(MembershipTest, SavedLeaveEndsEveryEarlierJoinAlthoughTheTokenHasExpired) {
  for (int trial = 0; trial < 20; ++trial) {
    Participant& leaver = add_participant(0, {}, true, "call");
    const auth::TokenClaims claims{
        "call", "member " + std::to_string(trial), {}, get_wall_time() + 4s};
    leaver.core.refresh_token(now(), auth::create_token(cluster_.keys.token.front(), claims));
    leaver.core.join(now());
    run_for(1s);
    // The next join is saved, and neither its answer nor that of the first leave arrives.
    leaver.is_cut_off_from_directory = true;
    leaver.core.leave(now());
    run_for(10ms);
    leaver.is_cut_off_from_directory = false;
    leaver.core.join(now());
    const uint64_t change_count = replica_->get_status().counters.acknowledged_change_count;
    while (replica_->get_status().counters.acknowledged_change_count == change_count) run_for(1ms);
    leaver.uplink.loss_ratio = 1;
    leaver.core.leave(now());
    run_for(10ms);
    // Of the last join, only the handshake arrives.
    leaver.uplink.loss_ratio = 0;
    leaver.core.join(now());
    run_for(10ms);
    leaver.uplink.loss_ratio = 1;
    run_for(300ms);
    const RequestId last_leave = leaver.core.leave(now());
    run_for(5s);
    leaver.uplink.loss_ratio = 0.5;
    const auto is_saved = [&](const RequestResult& result) {
      return result.request_id == last_leave && result.outcome == RequestOutcome::kSaved;
    };
    const TimePoint deadline = now() + 2min;
    while (std::ranges::none_of(leaver.results, is_saved) && now() < deadline) run_for(10ms);
    ASSERT_LT(now(), deadline);
    EXPECT_EQ(replica_->get_status().call_count, 0) << trial;
    leaver.uplink.loss_ratio = 0;
    run_for(5s);
  }
}

TEST_P(MembershipTest, MemberWithoutMediaAndDirectoryDoesNotExpire) {
  add_participants(3, 2);
  join_all();
  participants_[0].is_cut_off_from_directory = true;
  run_for(5min);
  EXPECT_THAT(participants_[1].core.get_roster().members, SizeIs(3));
}

TEST_P(MembershipTest, LeaveFromCallbackStopsDeliveryAndRejoinStartsNewIncarnation) {
  add_participants(3, 2);
  start_call();
  Participant& leaver = participants_[0];
  const uint32_t first_id = leaver.member_id;
  size_t packet_count = 0;
  leaver.handle_packet = [&](const PacketView&) {
    if (++packet_count == 1) leaver.core.leave(now());
  };
  run_for(1s);
  EXPECT_EQ(packet_count, 1);
  EXPECT_EQ(leaver.core.get_state(), MembershipState::kIdle);
  EXPECT_THAT(participants_[1].core.get_roster().members, SizeIs(2));

  leaver.core.join(now());
  leaver.core.leave(now());
  leaver.core.join(now());
  run_for(2s);
  EXPECT_NE(leaver.member_id, first_id);
  measure_for(1s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

TEST_P(MembershipTest, RelayLearnsOfALeaveWhoseFirstDatagramsAreLost) {
  add_participants(2, 1);
  start_call();
  Participant& leaver = participants_[0];
  const Relay& relay = get_relay(leaver.core.get_statistics().relays.primary);
  const size_t attachment_count = relay.core->get_attachment_count();
  leaver.uplink.loss_ratio = 1;
  leaver.core.leave(now());
  run_for(100ms);
  leaver.uplink.loss_ratio = 0;
  run_for(500ms);
  EXPECT_EQ(relay.core->get_attachment_count(), attachment_count - 1);
}

TEST_P(MembershipTest, SourceLeaveAppliesAtOnceWithoutDirectory) {
  add_participants(3, 2);
  start_call();
  Participant& receiver = participants_[0];
  Participant& sender = participants_[1];
  receiver.is_cut_off_from_directory = true;
  receiver.core.leave_source(now(), sender.core.get_identity());
  const Flow& flow = receiver.get_flow(sender, kAudio);
  const size_t delivery_count = flow.deliveries.size();
  run_for(1s);
  receiver.is_cut_off_from_directory = false;
  run_for(3s);
  EXPECT_THAT(flow.deliveries, SizeIs(delivery_count));
  const uint64_t filtered_count = receiver.core.get_statistics().filtered_packet_count;
  run_for(1s);
  // The sender has stopped listing the receiver.
  EXPECT_EQ(receiver.core.get_statistics().filtered_packet_count, filtered_count);

  receiver.core.join_source(now(), sender.core.get_identity());
  run_for(500ms);
  measure_for(1s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  EXPECT_THAT(flow.gaps, Each(Field(&Gap::reason, GapReason::kSkipped)));
}

TEST_P(MembershipTest, SourceLeaveOutlastsRejoinAndRefusedJoin) {
  add_participants(2, 1);
  start_call({});
  Participant& receiver = participants_[0];
  Participant& sender = participants_[1];
  const auto expect_delivery_ratio = [&](double expected_ratio) {
    run_for(2s);
    ASSERT_EQ(receiver.core.get_state(), MembershipState::kJoined);
    measure_for(1s);
    EXPECT_EQ(summarize_flow(sender, receiver, kAudio).delivery_ratio, expected_ratio);
  };
  receiver.core.leave_source(now(), sender.core.get_identity());
  receiver.core.leave(now());
  receiver.core.join(now());
  expect_delivery_ratio(0);

  receiver.core.leave(now());
  run_for(2s);
  receiver.is_cut_off_from_directory = true;
  receiver.core.join(now());
  run_for(4s);
  ASSERT_EQ(receiver.core.get_state(), MembershipState::kIdle);
  receiver.is_cut_off_from_directory = false;
  receiver.core.join(now());
  expect_delivery_ratio(0);

  receiver.core.join_source(now(), sender.core.get_identity());
  expect_delivery_ratio(1);
}

TEST_P(MembershipTest, SourceLeaveBetweenMembershipsIsRefusedAndHasNoEffect) {
  add_participants(2, 1);
  start_call({});
  Participant& receiver = participants_[0];
  receiver.core.leave(now());
  run_for(2s);
  receiver.core.leave_source(now(), participants_[1].core.get_identity());
  run_for(1ms);
  EXPECT_EQ(receiver.results.back().error, ErrorCode::kNotJoined);
  receiver.core.join(now());
  run_for(2s);
  measure_for(1s);
  EXPECT_EQ(summarize_flow(participants_[1], receiver, kAudio).delivery_ratio, 1);
}

TEST_P(MembershipTest, IncludeFilterAdmitsOnlyListedSenders) {
  add_participants(3, 1);
  start_call({});
  participants_[0].core.set_source_filter(
      now(), {SourceFilter::Mode::kInclude, {participants_[2].core.get_identity()}});
  measure_for(1s);
  EXPECT_EQ(summarize_flow(participants_[1], participants_[0], kAudio).delivery_ratio, 0);
  EXPECT_EQ(summarize_flow(participants_[2], participants_[0], kAudio).delivery_ratio, 1);
}

TEST_P(MembershipTest, GossipCarriesLargeRosterToMemberWithoutDirectory) {
  add_participants(3, 3);
  start_call({});
  participants_[0].is_cut_off_from_directory = true;
  SourceFilter filter;
  for (char letter = 'a'; letter < 'm'; ++letter) filter.identities.emplace_back(120, letter);
  participants_[1].core.set_source_filter(now(), filter);
  participants_[2].core.set_source_filter(now(), filter);
  add_participant(1).core.join(now());
  run_for(2s);
  EXPECT_THAT(participants_[0].core.get_roster().members, SizeIs(4));
  EXPECT_EQ(participants_[0].roster_version, participants_[3].roster_version);
}

TEST_P(MembershipTest, RemovedMemberWithoutDirectoryLearnsFromPeers) {
  add_participants(3, 2);
  start_call({});
  participants_[0].is_cut_off_from_directory = true;
  remove_member(participants_[0]);
  run_for(200ms);
  measure_for(500ms);
  EXPECT_EQ(count_complete_flows(nullptr, nullptr, kAudio), 2);
  EXPECT_EQ(participants_[0].removal, RemovalReason::kRemoved);
}

TEST_P(MembershipTest, ReportsTrackEventsAndMergesKeyframeRequests) {
  add_participants(3, 2);
  join_all();
  Participant& sender = participants_[0];
  const TrackConfig config{TrackKind::kVideo, "h264", "screen"};
  const uint8_t track_id = sender.core.publish_track(now(), config).track_id;
  sender.send_packet(track_id, kMaxPayloadBytes);
  run_for(200ms);
  for (size_t index : {1, 2, 1, 2}) {
    participants_[index].core.request_keyframe(now(), sender.member_id, track_id);
    run_for(10ms);
  }
  run_for(200ms);
  EXPECT_EQ(sender.keyframe_request_count, 1);

  sender.core.set_track_muted(now(), track_id, true);
  EXPECT_EQ(sender.send_packet(track_id, 100).error, ErrorCode::kTrackMuted);
  run_for(200ms);
  sender.core.unpublish_track(now(), track_id);
  run_for(200ms);
  EXPECT_THAT(participants_[1].track_events,
              ElementsAre(Key(TrackEvent::kPublished), Key(TrackEvent::kMuteChanged),
                          Key(TrackEvent::kUnpublished)));
  EXPECT_EQ(participants_[1].track_events[0].second,
            (TrackInfo{sender.member_id, track_id, config}));
  EXPECT_THAT(participants_[1].get_flow(sender, track_id).deliveries, SizeIs(1));
}

TEST_P(MembershipTest, RejectsInvalidCalls) {
  Participant& participant = add_participant(0, {.can_publish = false});
  ClientCore& core = participant.core;
  EXPECT_EQ(participant.send_packet(0, 100).error, ErrorCode::kUnknownTrack);
  const uint8_t track_id = core.publish_track(now(), {}).track_id;
  EXPECT_EQ(participant.send_packet(track_id, 100).error, ErrorCode::kNotJoined);
  EXPECT_EQ(participant.send_packet(track_id, kMaxPayloadBytes + 1).error,
            ErrorCode::kPayloadTooLarge);
  EXPECT_EQ(core.refresh_token(now(), create_token("another identity")), ErrorCode::kInvalidToken);
  EXPECT_THROW(ClientCore({topology_, "not a token"}, participant.port, random_),
               std::invalid_argument);
  EXPECT_THROW(ClientCore({topology_, create_token("x"), "z"}, participant.port, random_),
               std::invalid_argument);
  join_all();
  EXPECT_EQ(participant.send_packet(track_id, 100).error, ErrorCode::kPermissionDenied);
  EXPECT_EQ(core.refresh_token(now(), create_token(core.get_identity())), ErrorCode::kOk);
  run_for(1s);
  EXPECT_EQ(participant.send_packet(track_id, 100).error, ErrorCode::kOk);
}

TEST_P(MembershipTest, ReportsRejectedTokenAndKeepsThePreviousOne) {
  Participant& participant = add_participant(0);
  join_all();
  const cluster::TokenKey& key = cluster_.keys.token.front();
  const std::string expired_token = auth::create_token(
      key, {participant.core.get_call_name(), participant.core.get_identity(), {}, WallTime(1s)});
  std::string forged_token = create_token(participant.core.get_identity());
  forged_token.replace(forged_token.size() - 10, 5, "AAAAA");
  for (const auto& [token, expected_error] : {std::pair(expired_token, ErrorCode::kTokenExpired),
                                              std::pair(forged_token, ErrorCode::kInvalidToken)}) {
    participant.core.refresh_token(now(), token);
    run_for(1s);
    EXPECT_EQ(participant.results.back().error, expected_error);
    participant.core.leave(now());
    participant.core.join(now());
    run_for(2s);
    EXPECT_EQ(participant.core.get_state(), MembershipState::kJoined);
  }
}

TEST_P(MembershipTest, IdleClientAppliesChangeWithinTwoSecondsOfNatRebinding) {
  site_delay_ = 170ms;
  Participant& idle = add_participant(0);
  Participant& other = add_participant(2);
  join_all();
  for (int iteration = 0; iteration < 10; ++iteration) {
    run_for(random_.draw_duration(5s, 15s));
    rebind_nat(idle);
    const std::string& identity = idle.core.get_identity();
    iteration % 2 == 0 ? other.core.leave_source(now(), identity)
                       : other.core.join_source(now(), identity);
    run_for(2s);
    ASSERT_THAT(other.results, SizeIs(iteration + 2));
    EXPECT_GE(idle.roster_version, other.results.back().roster_version);
  }
}

TEST_P(MembershipTest, FirstSenderHasTheCurrentRosterAfterNatRebinding) {
  site_delay_ = 170ms;
  add_participants(3, 1);
  join_all();
  Participant& sender = participants_[0];
  Participant& removed = participants_[2];
  run_for(22s);
  rebind_nat(sender);
  // It would otherwise learn of its removal, and filter the packets itself.
  removed.is_cut_off_from_directory = true;
  remove_member(removed);
  run_for(2s);
  ASSERT_THAT(sender.core.get_roster().members, SizeIs(2));
  sender.start_media({});
  measure_for(2s);
  EXPECT_THAT(removed.get_flow(sender, kAudio).deliveries, SizeIs(0));
  EXPECT_EQ(summarize_flow(sender, participants_[1], kAudio).delivery_ratio, 1);
}

TEST_P(MembershipTest, IdleClientSendsLessThanOneDatagramPerSecond) {
  add_participants(5, 3);
  join_all();
  run_for(10s);
  const size_t datagram_count = participants_[0].port.datagram_count;
  const TimePoint start_time = now();
  run_for(100s);
  // One byte, with IP and UDP headers, refreshes the NAT pinhole to each of the four peers.
  const auto punch_count = std::ranges::count_if(
      participants_[0].uplink.offered,
      [&](const auto& datagram) { return datagram.first > start_time && datagram.second == 29; });
  EXPECT_EQ(punch_count, 4 * 4);
  const size_t total_count = participants_[0].port.datagram_count - datagram_count;
  EXPECT_LT(total_count - punch_count, 90);
  EXPECT_LT(total_count, 100);
  EXPECT_THAT(participants_[0].core.get_roster().members, SizeIs(5));
}

// The relays report the silence of a client that is late with its checks.
TEST_P(MembershipTest, StalledIdleClientSendsNoHandshakeToItsPeers) {
  add_participants(3, 1);
  join_all();
  run_for(10s);
  Participant& participant = participants_[0];
  participant.stall_end_time = now() + 13s;
  size_t handshake_count = 0;
  network_.filter = [&, route = network_.filter](const testing::MemoryNetwork::Datagram& datagram) {
    handshake_count +=
        datagram.source == participant.port.address && datagram.bytes.size() > 1 &&
        link::get_datagram_type(datagram.bytes[0]) == link::DatagramType::kHandshakeRequest;
    return route(datagram);
  };
  run_for(20s);
  network_.filter = nullptr;
  EXPECT_EQ(handshake_count, 0);
  EXPECT_EQ(participant.transport.mode, TransportMode::kRelay);
}

TEST_P(MembershipTest, RejoinEndsTheTargetBitRateOfThePreviousIncarnation) {
  add_participants(6, 1);
  Participant& sender = participants_[0];
  sender.uplink = {.bits_per_second = 1e6};
  join_all();
  sender.start_media({1.5e6});
  run_for(5s);
  ASSERT_NE(sender.target_bit_rate, kUnlimitedBitRate);
  sender.core.leave(now());
  sender.uplink = {.bits_per_second = 100e6};
  run_for(2s);
  sender.core.join(now());
  run_for(5s);
  EXPECT_EQ(sender.target_bit_rate, kUnlimitedBitRate);
}

}  // namespace
}  // namespace listcast::client
