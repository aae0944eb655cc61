// Several members on one CallTransport, as on a gateway.
#include <gmock/gmock.h>

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class SharedTransportTest : public CallFixture {
 protected:
  // Returns the members of a new port in `site`. The first one has its links.
  std::vector<Participant*> add_gateway(size_t site, size_t member_count) {
    std::vector<Participant*> members{&add_port_owner(site)};
    members[0]->has_filtering_nat = false;
    while (members.size() < member_count) members.push_back(&add_port_user(*members[0]));
    return members;
  }

  static link::Endpoint& get_endpoint(Relay& relay) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    return const_cast<relay::Attachments&>(relay.core->get_attachments()).get_endpoint();
  }

  // Makes `relay` answer handshakes like release 0.5.0.
  static void refuse_sharing(Relay& relay) {
    get_endpoint(relay).set_accepts_shared_sessions(false);
  }

  uint64_t count_handshakes() {
    uint64_t count = 0;
    for (Relay& relay : relays_)
      count += get_endpoint(relay).get_statistics().accepted_handshake_count;
    return count;
  }

  // In bits per second, over the last `duration`.
  double measure_rate(const LinkDirection& link, Duration duration) {
    double size = 0;
    for (const auto& [time, datagram_size] : link.offered)
      size += time >= now() - duration ? static_cast<double>(datagram_size) : 0;
    return 8 * size / to_seconds(duration);
  }

  // Expects every flow between `members` to be complete in the next `duration`.
  void expect_complete_flows(const std::vector<Participant*>& members, Duration duration = 2s) {
    measure_for(duration);
    for (Participant* sender : members) {
      for (Participant* receiver : members) {
        for (const uint8_t track_id : {kAudio, kVideo}) {
          if (sender == receiver || sender->send_times[track_id].empty()) continue;
          EXPECT_EQ(summarize_flow(*sender, *receiver, track_id).delivery_ratio, 1)
              << sender->member_id << " to " << receiver->member_id << ", track " << +track_id;
        }
      }
    }
  }

  std::vector<Participant*> list_members() {
    std::vector<Participant*> members;
    for (Participant& participant : participants_) {
      if (participant.core.get_state() == MembershipState::kJoined) members.push_back(&participant);
    }
    return members;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SharedTransportTest, ::testing::Range(1, 1 + get_seed_count()));

TEST_P(SharedTransportTest, RelaySendsOneCopyForAllMembersOfAPort) {
  const std::vector<Participant*> members = add_gateway(0, 4);
  Participant& sender = add_participant(1);
  join_all();
  sender.start_media({1.5e6});
  run_for(2s);
  expect_complete_flows(list_members(), 4s);
  EXPECT_LT(measure_rate(members[0]->downlink, 4s), 1.2 * measure_rate(sender.uplink, 4s));
  Relay& primary = get_relay(members[3]->core.get_relays().primary);
  EXPECT_GE(primary.core->get_attachment_count(), 4);
  EXPECT_LE(get_endpoint(primary).get_session_count(), 2);
}

TEST_P(SharedTransportTest, RelaysDeductTheTimeThatTheSendersGatewayHasHeldAPacket) {
  Participant& sender = *add_gateway(0, 1)[0];
  Participant& receiver = *add_gateway(1, 1)[0];
  join_all();
  const uint8_t track_id = sender.core.publish_track(now(), {TrackKind::kAudio, "opus"}).track_id;
  run_for(2s);
  // The median excludes the packets that leave early with feedback.
  const auto measure_delay = [&](Duration held_time) {
    std::vector<Duration> delays;
    for (int index = 0; index < 21; ++index) {
      Bytes payload(100);
      ByteWriter(payload).write(now());
      sender.send_times[track_id].push_back(now());
      sender.core.send(now(), track_id, payload, {}, held_time);
      run_for(20ms);
    }
    run_for(200ms);
    for (const auto& delivery : receiver.get_flow(sender, track_id).deliveries)
      delays.push_back(delivery.receive_time - delivery.send_time);
    std::sort(delays.end() - 21, delays.end());
    return std::chrono::round<std::chrono::microseconds>(delays.end()[-11]);
  };
  const Duration delay = measure_delay(0ms);
  // The relays assume one round of the gateway in any case.
  EXPECT_EQ(measure_delay(500us), delay);
  EXPECT_EQ(measure_delay(4ms), delay - 3ms);
  EXPECT_EQ(measure_delay(1s), delay - 6ms);
}

TEST_P(SharedTransportTest, LaterMemberNeedsNoHandshake) {
  Participant& owner = *add_gateway(0, 1)[0];
  add_participant(1);
  start_call();
  const uint64_t handshake_count = count_handshakes();
  Participant& joiner = add_port_user(owner);
  joiner.core.join(now());
  joiner.start_media({5e5});
  run_for(2s);
  expect_complete_flows(list_members());
  EXPECT_EQ(count_handshakes(), handshake_count);
  EXPECT_EQ(joiner.core.get_relays(), owner.core.get_relays());
}

TEST_P(SharedTransportTest, SessionOutlivesItsFirstMemberAndARelayRestart) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  add_participant(1);
  start_call({5e5});
  const uint64_t handshake_count = count_handshakes();
  Relay& primary = get_relay(members[1]->core.get_relays().primary);
  const size_t attachment_count = primary.core->get_attachment_count();
  members[0]->core.leave(now());
  expect_complete_flows(list_members());
  EXPECT_EQ(count_handshakes(), handshake_count);
  EXPECT_EQ(primary.core->get_attachment_count(), attachment_count - 1);

  start_relay(primary);
  run_for(3s);
  expect_complete_flows(list_members());
  EXPECT_EQ(primary.core->get_attachment_count(), attachment_count - 1);
}

TEST_P(SharedTransportTest, LastLeaveClosesTheSessionsAndTheNextJoinOpensNewOnes) {
  const std::vector<Participant*> members = add_gateway(0, 2);
  add_participant(1);
  start_call({});
  Relay& backup = get_relay(members[0]->core.get_relays().backup);
  const size_t session_count = get_endpoint(backup).get_session_count();
  for (Participant* member : members) member->core.leave(now());
  run_for(500ms);
  EXPECT_EQ(get_endpoint(backup).get_session_count(), session_count - 1);
  for (Participant* member : members) member->core.join(now());
  run_for(2s);
  expect_complete_flows(list_members());
}

TEST_P(SharedTransportTest, RelayLearnsOfALeaveAfterAPartition) {
  Participant& member = add_participant(0);
  add_participant(1);
  start_call({});
  Relay& primary = get_relay(member.core.get_relays().primary);
  const size_t attachment_count = primary.core->get_attachment_count();
  member.is_cut_off_from_relays = true;
  member.core.leave(now());
  run_for(5s);
  ASSERT_EQ(primary.core->get_attachment_count(), attachment_count);
  member.is_cut_off_from_relays = false;
  run_for(2s);
  EXPECT_EQ(primary.core->get_attachment_count(), attachment_count - 1);
}

TEST_P(SharedTransportTest, RelayFailureCostsNoMemberAnyAudio) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  add_gateway(1, 2);
  start_call({5e5});
  kill_relay(get_relay(members[0]->core.get_relays().primary));
  measure_for(2s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  EXPECT_LT(summarize_worst(kAudio).longest_gap, 300ms + 2 * site_delay_);
  EXPECT_LT(summarize_worst(kVideo).longest_gap, 500ms);
  for (Participant* member : members) EXPECT_EQ(member->core.get_statistics().failover_count, 1);
}

TEST_P(SharedTransportTest, MembersContinueOnARelayOfAnotherSite) {
  add_gateway(0, 3);
  add_participant(1);
  start_call();
  kill_site(0);
  measure_for(2s);
  EXPECT_LT(summarize_worst(kAudio).longest_gap, 1s);
  expect_complete_flows(list_members());
}

TEST_P(SharedTransportTest, LossOnTheSharedLinkIsRepairedAndNamed) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  add_participant(1);
  start_call({5e5});
  members[0]->uplink.loss_ratio = members[0]->downlink.loss_ratio = 0.015;
  Relay& primary = get_relay(members[0]->core.get_relays().primary);
  measure_for(3s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  // The measurement passes to another member.
  members[0]->core.leave(now());
  run_for(2s);
  std::vector<telemetry::HopType> types;
  for (const telemetry::Verdict& verdict : primary.core->get_telemetry().list_verdicts(now())) {
    EXPECT_EQ(verdict.key.kind, telemetry::VerdictKind::kLoss);
    EXPECT_EQ(verdict.detail.client_address, members[0]->port.address);
    types.push_back(verdict.key.hop.type);
  }
  EXPECT_THAT(types, ::testing::UnorderedElementsAre(telemetry::HopType::kUplink,
                                                     telemetry::HopType::kDownlink));
}

TEST_P(SharedTransportTest, VideoIsCompleteTwoSecondsAfterHeavyLoss) {
  const std::vector<Participant*> members = add_gateway(0, 1 + GetParam() % 3);
  add_participant(1);
  add_participant(0);
  for (Participant& participant : participants_) participant.follows_target = true;
  start_call();
  members[0]->uplink.loss_ratio = members[0]->downlink.loss_ratio = 0.2;
  run_for((1 + GetParam() % 5) * 1s);
  members[0]->uplink.loss_ratio = members[0]->downlink.loss_ratio = 0;
  run_for(2s);
  measure_for(2s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  EXPECT_GT(measure_rate(members[0]->uplink, 2s), 1.4e6 * members.size());
}

// The parameter's parity selects a queue or a policer.
TEST_P(SharedTransportTest, ThrottledUplinkKeepsAudioAndMostOfTheVideoThatFits) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  Participant& receiver = add_participant(1);
  for (Participant* member : members) member->follows_target = true;
  start_call();
  LinkDirection& uplink = members[0]->uplink;
  uplink.bits_per_second = 3e6;
  uplink.queue_limit = GetParam() % 2 == 0 ? 0ms : 200ms;
  uplink.bucket_duration = GetParam() % 2 == 0 ? 100ms : 0ms;
  run_for(5s);
  measure_for(5s);
  for (Participant* member : members) {
    EXPECT_GT(summarize_flow(*member, receiver, kAudio).delivery_ratio, 0.995);
    EXPECT_GT(summarize_flow(*member, receiver, kVideo).delivery_ratio, 0.95);
  }
  EXPECT_THAT(measure_rate(uplink, 5s),
              ::testing::AllOf(::testing::Gt(1.8e6), ::testing::Lt(3.1e6)));

  uplink.bits_per_second = 500e6;
  run_for(20s);
  EXPECT_GT(measure_rate(uplink, 4s), 4.2e6);
}

TEST_P(SharedTransportTest, ThrottledDownlinkKeepsAudioAndALayerOfEachVideo) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  const std::array senders{&add_participant(0), &add_participant(1), &add_participant(1)};
  join_all();
  for (Participant* sender : senders) {
    sender->start_media({2e5, 6e5, 1.5e6});
    run_for(100ms);
  }
  run_for(3s);
  LinkDirection& downlink = members[0]->downlink;
  downlink.bits_per_second = 3e6;
  downlink.queue_limit = GetParam() % 2 == 0 ? 0ms : 200ms;
  downlink.bucket_duration = GetParam() % 2 == 0 ? 100ms : 0ms;
  run_for(5s);
  measure_for(5s);
  for (Participant* sender : senders) {
    for (Participant* member : members) {
      EXPECT_GT(summarize_flow(*sender, *member, kAudio).delivery_ratio, 0.995);
      double video_ratio = 0;
      for (uint8_t layer = 0; layer < 3; ++layer)
        video_ratio += summarize_flow(*sender, *member, kVideo + layer).delivery_ratio;
      EXPECT_GT(video_ratio, 0.9);
    }
  }
  EXPECT_THAT(measure_rate(downlink, 5s),
              ::testing::AllOf(::testing::Gt(6e5), ::testing::Lt(3.1e6)));

  downlink.bits_per_second = 500e6;
  run_for(20s);
  EXPECT_GT(measure_rate(downlink, 4s), 4.2e6);
}

TEST_P(SharedTransportTest, MembersSendDirectlyWithoutRelays) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  add_participant(1);
  start_call({3e5});
  kill_all_relays();
  run_for(6s);
  expect_complete_flows(list_members());
  members[0]->core.leave(now());
  expect_complete_flows(list_members());
}

TEST_P(SharedTransportTest, DirectCopiesForOnePeerDoNotDisturbTheRelayedVideo) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  Participant& receiver = add_participant(1);
  Participant& direct_receiver = add_participant(1);
  start_call({1e6});
  direct_receiver.is_cut_off_from_relays = true;
  measure_for(5s);
  for (Participant* member : members) {
    EXPECT_EQ(summarize_flow(*member, receiver, kVideo).delivery_ratio, 1);
    EXPECT_LT(summarize_flow(*member, receiver, kVideo).delay_p99, 100ms);
    EXPECT_LT(summarize_flow(*member, direct_receiver, kAudio).longest_gap, 1s);
  }
}

TEST_P(SharedTransportTest, ResumedMemberStaysAttachedWhileItsOldPortRuns) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  Participant& peer = add_participant(1);
  start_call({});
  directory_port_->is_stopped = true;
  Participant& resumed = add_port_owner(0);
  resumed.core.resume(now(), members[0]->core.export_state(), 1);
  run_for(100ms);
  EXPECT_TRUE(members[0]->core.is_superseded());
  run_for(400ms);
  measure_for(2s);
  for (Participant* sender : {&peer, members[1], members[2]})
    EXPECT_EQ(summarize_flow(*sender, resumed, kAudio).delivery_ratio, 1);
  EXPECT_LT(summarize_flow(peer, resumed, kAudio).longest_gap, 50ms);
  expect_complete_flows({members[1], members[2], &peer});
  EXPECT_FALSE(resumed.core.is_superseded() || members[1]->core.is_superseded());
}

TEST_P(SharedTransportTest, RelayKnowsEachMemberBeforeItsFirstRecord) {
  const std::vector<Participant*> old_members = add_gateway(0, 2);
  Participant& owner = *add_gateway(0, 1)[0];
  add_participant(1);
  start_call({});
  const telemetry::RelayTelemetry& telemetry =
      get_relay(owner.core.get_relays().primary).core->get_telemetry();
  const uint64_t drop_count = telemetry.get_drop_count(telemetry::DropReason::kNoAttachment);
  // Both resume in one round of their new gateway.
  for (Participant* member : old_members) {
    member->timers.clear();
    Participant& resumed = add_port_user(owner);
    resumed.core.resume(now(), member->core.export_state(), 1);
    resumed.core.handle_timeout(now());
  }
  run_for(2 * kHomeDelay);
  EXPECT_EQ(telemetry.get_drop_count(telemetry::DropReason::kNoAttachment), drop_count);
}

TEST_P(SharedTransportTest, EndedCallSharesNoSessionWithItsSuccessor) {
  const std::vector<Participant*> members = add_gateway(0, 3);
  members[0]->core.join(now());
  run_for(1s);
  const std::string old_state = members[0]->core.export_state();
  const uint64_t old_call_id = members[0]->core.get_roster().call_id;
  remove_member(*members[0], directory::AdminRequest::Action::kEnd);
  // The directory forgets the call.
  run_for(5s);
  members[1]->core.join(now());
  Participant& peer = add_participant(1);
  peer.core.join(now());
  run_for(1s);
  for (Participant* member : {members[1], &peer}) member->start_media({});
  ASSERT_NE(members[1]->core.get_roster().call_id, old_call_id);
  members[2]->core.resume(now(), old_state, 1);
  run_for(500ms);
  expect_complete_flows({members[1], &peer});
  EXPECT_TRUE(members[2]->flows.empty());
}

TEST_P(SharedTransportTest, EachMemberHasItsOwnSessionWithAnOldRelay) {
  for (Relay& relay : relays_) refuse_sharing(relay);
  const std::vector<Participant*> members = add_gateway(0, 4);
  add_participant(1);
  start_call({3e5});
  expect_complete_flows(list_members());
  Relay& primary = get_relay(members[0]->core.get_relays().primary);
  EXPECT_EQ(get_endpoint(primary).get_session_count(), primary.core->get_attachment_count());

  members[0]->core.leave(now());
  expect_complete_flows(list_members());
  kill_relay(primary);
  measure_for(2s);
  for (Participant* member : {members[1], members[3]}) {
    EXPECT_LT(summarize_flow(*member, participants_.back(), kAudio).longest_gap, 400ms);
    EXPECT_LT(summarize_flow(participants_.back(), *member, kAudio).longest_gap, 400ms);
  }
}

TEST_P(SharedTransportTest, RelaysAreUpgradedAndDowngradedOneAtATime) {
  for (Relay& relay : relays_) refuse_sharing(relay);
  const std::vector<Participant*> members = add_gateway(0, 3);
  add_participant(1);
  start_call({});
  for (const bool is_upgrade : {true, false}) {
    for (const size_t index : {0, 1}) {
      start_relay(relays_[index]);
      if (!is_upgrade) refuse_sharing(relays_[index]);
      measure_for(2s);
      EXPECT_LT(summarize_worst(kAudio).longest_gap, 500ms);
    }
    expect_complete_flows(list_members());
    Relay& primary = get_relay(members[0]->core.get_relays().primary);
    EXPECT_EQ(primary.core->get_attachment_count() - get_endpoint(primary).get_session_count(),
              is_upgrade ? 2 : 0);
  }
}

}  // namespace
}  // namespace listcast::client
