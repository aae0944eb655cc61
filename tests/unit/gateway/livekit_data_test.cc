// The data channels of a LiveKit client that changes its gateway.
#include <gmock/gmock.h>

#include "client/control/data_stream.h"
#include "gateway/livekit/data_bridge.h"
#include "livekit/identifiers.h"
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::gateway {
namespace {

using client::Participant;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// The client is the first member. No packet to or from it is lost, so usrsctp needs no timer.
class LiveKitDataTest : public client::CallFixture {
 protected:
  LiveKitDataTest() {
    add_participants(3, 2);
    join_all();
    client_.add_channel(100, kReliableLabel);
  }

  void start_bridge(LiveKitDataBridge::Options options = {}) {
    options.send_packet = [this](ConnectionRole, ByteView packet) {
      to_client_.emplace_back(packet.begin(), packet.end());
    };
    options.save_state = [this] { saved_state_ = bridge_.value().describe_state(); };
    bridge_.emplace(participants_[sender_index_].core, std::move(options));
    bridge_->start_association(now(), ConnectionRole::kMain);
    run_steps(100ms);
  }

  void run_steps(Duration duration) {
    LiveKitDataBridge& bridge = bridge_.value();
    for (const TimePoint end = now() + duration; now() < end; run_for(1ms)) {
      for (const DataResult& result : std::exchange(participants_[sender_index_].data_results, {}))
        bridge.handle_result(now(), result);
      for (const Bytes& packet : std::exchange(to_gateway_, {}))
        bridge.handle_packet(now(), ConnectionRole::kMain, packet);
      if (now() >= bridge.get_next_deadline()) bridge.handle_timeout(now());
      for (const Bytes& packet : std::exchange(to_client_, {}))
        client_.get_association().handle_packet(now(), packet);
      while (const auto message = client_.receive_message(now()))
        EXPECT_TRUE(received_packets_.emplace_back().ParseFromString(message->payload));
      client_.get_association().handle_timeout(now());
    }
  }

  void send_packet(uint32_t sequence, const std::string& recipient_sid = "") {
    lk::DataPacket packet;
    packet.set_sequence(sequence);
    packet.mutable_user()->set_payload("text");
    if (!recipient_sid.empty()) packet.mutable_user()->add_destination_sids(recipient_sid);
    ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, packet.SerializeAsString()}, true));
  }

  void send_reply(uint32_t sequence, const std::string& gateway_identity) {
    lk::DataPacket packet;
    packet.set_sequence(sequence);
    packet.add_destination_identities(gateway_identity);
    ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, packet.SerializeAsString()}, true));
  }

  // Returns a new member whose endpoint confirms only what the test does.
  Participant& add_remote_endpoint() {
    confirms_data_ = true;
    Participant& participant = add_participant(0);
    participant.core.join(now());
    run_for(1s);
    return participant;
  }

  // As a drain does.
  void request_move() {
    bridge_.value().prepare_migration();
    bridge_.value().stop_acknowledgements(now());
  }

  // Moves the client, and the second member, which then refuses repetitions.
  void move_members() {
    for (const size_t index : {0, 1}) {
      participants_[index].port.is_stopped = true;
      add_participant(index).core.resume(now(), participants_[index].core.export_state(), 1);
    }
    participants_[4].core.refuse_repeated_data();
    sender_index_ = 3;
    run_for(2s);
    received_packets_.clear();
    start_bridge({.state = saved_state_, .is_resumed = true, .session_id = 1});
  }

  // Returns what an SDK tells its next gateway about the packets that it has.
  lk::SyncState describe_receive_states() const {
    lk::SyncState state;
    for (const lk::DataPacket& packet : received_packets_) {
      lk::DataChannelReceiveState& entry = *state.add_datachannel_receive_states();
      entry.set_publisher_sid(packet.participant_sid());
      entry.set_last_seq(packet.sequence());
    }
    return state;
  }

  // Returns the `call_id` of the short form of a sid, and that of the long one.
  std::array<uint64_t, 2> list_sid_call_ids() {
    const uint64_t call_id = participants_[0].core.get_roster().call_id;
    EXPECT_NE(call_id, 0);
    return {0, call_id};
  }

  uint64_t get_acknowledged_count() const {
    return client_.get_association().get_acknowledged_count();
  }

  std::vector<std::string> take_failures() {
    std::vector<std::string> failures;
    for (const lk::DataPacket& packet : std::exchange(received_packets_, {})) {
      if (packet.user().topic() == "listcast.data_failure")
        failures.push_back(packet.user().payload());
    }
    return failures;
  }

  size_t sender_index_ = 0;
  std::vector<Bytes> to_client_;
  std::vector<Bytes> to_gateway_;
  sctp::DataChannels client_{
      [this](ByteView packet) { to_gateway_.emplace_back(packet.begin(), packet.end()); },
      sctp::kPort, kMaxDataBytes};
  std::optional<LiveKitDataBridge> bridge_;
  livekit::state::DataState saved_state_;
  std::vector<lk::DataPacket> received_packets_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LiveKitDataTest, ::testing::Values(1));

TEST_P(LiveKitDataTest, AcknowledgesAMessageOnlyOnceItsRecipientsHaveIt) {
  start_bridge();
  send_packet(1);
  for (int step = 0; step < 290 && get_acknowledged_count() == 0; ++step) run_steps(1ms);
  EXPECT_EQ(get_acknowledged_count(), 1);
  for (const size_t index : {1, 2}) EXPECT_THAT(participants_[index].data_messages, SizeIs(1));
  EXPECT_FALSE(saved_state_.may_lose_messages());
  start_bridge({.state = saved_state_, .is_resumed = true, .needs_first_packet = true});
  EXPECT_THAT(received_packets_, IsEmpty());
}

TEST_P(LiveKitDataTest, NextGatewayReportsAMessageThatASilentRecipientMayLack) {
  start_bridge();
  participants_[2].port.is_stopped = true;
  send_packet(1);
  run_steps(1950ms);
  EXPECT_EQ(get_acknowledged_count(), 0);
  run_steps(100ms);
  EXPECT_EQ(get_acknowledged_count(), 1);
  start_bridge({.state = saved_state_, .is_resumed = true});
  EXPECT_THAT(take_failures(), ElementsAre(R"({"reason":"interrupted"})"));
  run_steps(1100ms);
  EXPECT_FALSE(saved_state_.may_lose_messages());
}

TEST_P(LiveKitDataTest, NextGatewayReportsAReleaseWhoseTokenWasLost) {
  start_bridge();
  const livekit::state::DataState earlier_state = saved_state_;
  participants_[2].port.is_stopped = true;
  send_packet(1);
  run_steps(client::kDataSilenceTimeout + 100ms);
  ASSERT_EQ(get_acknowledged_count(), 1);
  const lk::SyncState state = describe_receive_states();
  start_bridge({.state = earlier_state, .is_resumed = true});
  bridge_.value().restore_channels(state);
  send_packet(2);
  run_steps(100ms);
  EXPECT_THAT(take_failures(), ElementsAre(R"({"reason":"interrupted"})"));
}

TEST_P(LiveKitDataTest, AcknowledgesNothingThatASlowRecipientLacks) {
  start_bridge();
  participants_[2].downlink.added_delay = 700ms;
  for (const uint32_t sequence : {1, 2, 3}) send_packet(sequence);
  run_steps(600ms);
  EXPECT_EQ(get_acknowledged_count(), 0);
  run_steps(1s);
  EXPECT_EQ(get_acknowledged_count(), 3);
  EXPECT_FALSE(saved_state_.may_lose_messages());
}

TEST_P(LiveKitDataTest, AcknowledgesNothingThatAConnectedRecipientLacks) {
  Participant& recipient = add_remote_endpoint();
  start_bridge();
  send_packet(1);
  for (int heartbeat = 0; heartbeat < 14; ++heartbeat) {
    recipient.core.set_endpoint_receive_time(now());
    run_steps(1s);
    ASSERT_EQ(get_acknowledged_count(), 0) << heartbeat;
  }
  recipient.core.confirm_data(participants_[0].member_id, 1);
  run_steps(200ms);
  EXPECT_EQ(get_acknowledged_count(), 1);
  EXPECT_FALSE(saved_state_.may_lose_messages());
}

TEST_P(LiveKitDataTest, RecipientWhoseGatewayAnswersIsSilentIfItsEndpointIs) {
  add_remote_endpoint().core.set_endpoint_receive_time(now());
  start_bridge();
  send_packet(1);
  run_steps(client::kDataSilenceTimeout + 200ms);
  EXPECT_EQ(get_acknowledged_count(), 1);
}

TEST_P(LiveKitDataTest, RecipientThatConfirmsNothingStallsTheSenderOnce) {
  add_remote_endpoint();
  start_bridge();
  send_packet(1);
  run_steps(client::kDataConfirmationTimeout + 200ms);
  EXPECT_THAT(take_failures(), ElementsAre(HasSubstr("unconfirmed")));
  for (const uint32_t sequence : {2, 3, 4}) {
    send_packet(sequence);
    run_steps(300ms);
    EXPECT_EQ(get_acknowledged_count(), sequence);
  }
}

// Rust's SDK does not move while a send waits for room in its buffer.
TEST_P(LiveKitDataTest, AcknowledgementsReturnForAClientThatDoesNotMove) {
  start_bridge();
  request_move();
  // It exceeds the congestion window, so it needs a SACK within the message.
  lk::DataPacket packet;
  packet.mutable_user()->set_payload(std::string(kMaxDataBytes, 'x'));
  ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, packet.SerializeAsString()}, true));
  run_steps(950ms);
  EXPECT_EQ(get_acknowledged_count(), 0);
  run_steps(1s);
  EXPECT_EQ(get_acknowledged_count(), 1);
  for (const size_t index : {1, 2}) EXPECT_THAT(participants_[index].data_messages, SizeIs(1));
  EXPECT_FALSE(saved_state_.may_lose_messages());
}

TEST_P(LiveKitDataTest, PausedRecipientDoesNotPreventAMoveAndTheLossIsReported) {
  add_remote_endpoint();
  start_bridge();
  send_packet(1);
  request_move();
  run_steps(2950ms);
  EXPECT_EQ(get_acknowledged_count(), 0);
  run_steps(100ms);
  EXPECT_EQ(get_acknowledged_count(), 1);
  send_packet(2);
  run_steps(350ms);
  EXPECT_EQ(get_acknowledged_count(), 2);
  EXPECT_THAT(participants_[1].data_messages, SizeIs(2));
  start_bridge({.state = saved_state_, .is_resumed = true});
  EXPECT_THAT(take_failures(), ElementsAre(R"({"reason":"interrupted"})"));
}

TEST_P(LiveKitDataTest, FullQueueDoesNotPreventAMove) {
  add_remote_endpoint().core.set_data_paused(now(), true);
  while (participants_[0].core.send_data(now(), {}, {"", {"member 3"}}).error == ErrorCode::kOk) {
  }
  start_bridge({.connection_index = 1});
  send_packet(1);
  request_move();
  run_steps(2950ms);
  EXPECT_EQ(get_acknowledged_count(), 0);
  run_steps(100ms);
  EXPECT_EQ(get_acknowledged_count(), 1);
  EXPECT_THAT(take_failures(), ElementsAre(HasSubstr("queue_full")));
}

TEST_P(LiveKitDataTest, KeepsOneWindowPerSenderForAClientWithoutDataChannels) {
  Participant& receiver = add_remote_endpoint();
  LiveKitDataBridge bridge(receiver.core, {.send_packet = [](ConnectionRole, ByteView) {}});
  size_t waiting_count = 0;
  // The senders give up the messages of each round.
  for (int round = 0; round < 4; ++round) {
    for (int index = 0; index < 250; ++index) {
      for (const size_t sender : {1, 2})
        participants_[sender].core.send_data(now(), {}, {"", {"member 3"}});
    }
    run_for(client::kDataConfirmationTimeout + 1s);
    for (const DataMessage& message : std::exchange(receiver.data_messages, {})) {
      bridge.deliver_message(now(), {message});
      ++waiting_count;
    }
  }
  EXPECT_EQ(waiting_count, 2 * client::kDataWindowSize);
}

TEST_P(LiveKitDataTest, RepeatedPacketDoesNotReachALaterMember) {
  start_bridge();
  send_packet(1);
  run_steps(200ms);
  Participant& later_member = add_participant(0);
  later_member.core.join(now());
  run_steps(500ms);
  bridge_.value().handle_timeout(now());
  participants_[0].port.is_stopped = true;
  add_participant(0).core.resume(now(), participants_[0].core.export_state(), 1);
  sender_index_ = 4;
  start_bridge({.state = saved_state_, .is_resumed = true});
  for (const uint32_t sequence : {1, 2}) send_packet(sequence);
  run_steps(1s);
  ASSERT_THAT(later_member.data_messages, SizeIs(1));
  EXPECT_EQ(later_member.data_messages[0].message_id, 2);
}

TEST_P(LiveKitDataTest, PassesOnThePacketsOfAClientThatNumbersOnlySome) {
  start_bridge();
  for (const uint32_t sequence : {0, 0, 0, 1, 2, 0, 3}) send_packet(sequence);
  run_steps(300ms);
  EXPECT_THAT(participants_[1].data_messages, SizeIs(7));
  EXPECT_THAT(take_failures(), IsEmpty());
}

TEST_P(LiveKitDataTest, PassesOnAPayloadOfTheMaximumSize) {
  start_bridge();
  lk::DataPacket packet;
  packet.mutable_user()->set_topic(std::string(kMaxDataTopicBytes, 't'));
  packet.mutable_user()->set_payload(std::string(kMaxDataBytes, 'x'));
  ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, packet.SerializeAsString()}, true));
  run_steps(1s);
  EXPECT_THAT(participants_[1].data_messages, SizeIs(1));
}

TEST_P(LiveKitDataTest, ReportsAPacketThatIsInvalidOrTooLong) {
  start_bridge();
  for (const size_t size : {10, 60'000}) {
    ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, std::string(size, '\xff')}, true));
    run_steps(1s);
    EXPECT_THAT(take_failures(), SizeIs(1)) << size;
  }
}

TEST_P(LiveKitDataTest, ConfirmsATextOnlyOnceTheClientHasIt) {
  uint32_t confirmed_sequence = 0;
  start_bridge(
      {.confirm_text = [&](uint32_t, uint32_t sequence) { confirmed_sequence = sequence; }});
  bridge_.value().deliver_text(now(), {}, {2, "member 1", 7, "text"});
  EXPECT_EQ(confirmed_sequence, 0);
  run_steps(10ms);
  EXPECT_EQ(confirmed_sequence, 7);
}

TEST_P(LiveKitDataTest, NextGatewayRepeatsNoTextAndNoMessageOfTheBackend) {
  client::ReceivedData message{{.message_id = 1}};
  message.backend_id = 99;
  for (const bool is_resumed : {false, true}) {
    const lk::SyncState state = describe_receive_states();
    start_bridge(
        {.state = saved_state_, .is_resumed = is_resumed, .confirm_text = [](auto, auto) {}});
    bridge_.value().restore_channels(state);
    message.message_id += uint64_t{1} << 32;
    bridge_.value().deliver_message(now(), message);
    bridge_.value().deliver_text(now(), {}, {2, "member 1", 7, "text"});
    run_steps(10ms);
    EXPECT_THAT(received_packets_, SizeIs(2));
  }
}

// A client that has rebuilt its connection, or an older SDK, names nothing in a SyncState.
TEST_P(LiveKitDataTest, KnownIssueTextIsRepeatedForAClientThatRemembersNoNumbers) {
  for (const bool is_resumed : {false, true}) {
    start_bridge(
        {.state = saved_state_, .is_resumed = is_resumed, .confirm_text = [](auto, auto) {}});
    bridge_.value().deliver_text(now(), {}, {2, "member 1", 7, "text"});
    run_steps(10ms);
    ASSERT_THAT(received_packets_, ::testing::Not(IsEmpty()));
  }
  testing::expect_known_issue([&] { EXPECT_THAT(received_packets_, SizeIs(1)); });
}

TEST_P(LiveKitDataTest, KnownIssueMessagesOfTheBackendAreRepeatedAboveTheirRate) {
  constexpr size_t kMessageCount = 600;
  for (const bool is_resumed : {false, true}) {
    const lk::SyncState state = describe_receive_states();
    start_bridge({.state = saved_state_, .is_resumed = is_resumed});
    bridge_.value().restore_channels(state);
    for (uint64_t id = 1; id <= kMessageCount; ++id) {
      client::ReceivedData message{{.message_id = id}};
      message.backend_id = id;
      bridge_.value().deliver_message(now(), message);
    }
    run_steps(500ms);
    ASSERT_GE(received_packets_.size(), kMessageCount);
  }
  testing::expect_known_issue([&] { EXPECT_EQ(received_packets_.size(), kMessageCount); });
}

TEST_P(LiveKitDataTest, KnownIssueSilentRecipientStallsTheSenderForTwoSeconds) {
  start_bridge();
  participants_[2].port.is_stopped = true;
  send_packet(1);
  run_steps(350ms);
  testing::expect_known_issue([&] { EXPECT_EQ(get_acknowledged_count(), 1); });
}

TEST_P(LiveKitDataTest, NextGatewayRefusesAMessageOfAGapWhoseTokenWasLost) {
  constexpr uint64_t kMissingId = (uint64_t{3} << 32) + 7;
  Participant& sender = participants_[1];
  Participant& receiver = add_remote_endpoint();
  start_bridge();
  client::ReceivedData message{{.sender_id = sender.member_id, .message_id = kMissingId + 1}};
  message.missing_id = kMissingId;
  bridge_.value().deliver_message(now(), message);
  run_steps(10ms);
  const lk::SyncState state = describe_receive_states();

  sender_index_ = 3;
  start_bridge({.state = saved_state_, .is_resumed = true});
  bridge_.value().restore_channels(state);
  for (const uint64_t id : {kMissingId, kMissingId + 1})
    sender.core.send_data(now(), {}, {"", {"member 3"}}, {id});
  run_steps(200ms);
  for (const DataMessage& repetition : receiver.data_messages)
    bridge_.value().deliver_message(now(), {repetition});
  run_steps(200ms);
  EXPECT_THAT(sender.data_results.at(0).unconfirmed_recipients, ElementsAre("member 3"));
  EXPECT_THAT(sender.data_results.at(1).unconfirmed_recipients, IsEmpty());
}

TEST_P(LiveKitDataTest, OnlyAnAgentTranscribesAndNobodyUpdatesTheSpeakers) {
  start_bridge();
  for (const bool is_from_agent : {false, true}) {
    // The fields `speaker` and `transcription` of a DataPacket.
    for (const uint8_t tag : {0x1a, 0x3a}) {
      client::ReceivedData message{
          {.sender_id = 2, .topic = std::string(kPacketTopic), .payload = {tag, 0}}};
      message.is_from_agent = is_from_agent;
      bridge_.value().deliver_message(now(), message);
      run_steps(10ms);
      EXPECT_FALSE(received_packets_.back().has_speaker());
      EXPECT_EQ(received_packets_.back().has_transcription(), is_from_agent && tag == 0x3a);
    }
  }
}

TEST_P(LiveKitDataTest, NamesNoHiddenSender) {
  Participant& sender = add_participant(0, {.is_hidden = true});
  sender.core.join(now());
  start_bridge();
  run_steps(1s);
  bridge_.value().deliver_message(
      now(), {{.sender_id = sender.member_id, .sender_identity = "supervisor", .message_id = 1}});
  run_steps(10ms);
  EXPECT_THAT(received_packets_.at(0).SerializeAsString(),
              ::testing::Not(::testing::AnyOf(HasSubstr("supervisor"), HasSubstr("PA_"))));
}

TEST_P(LiveKitDataTest, SavesThatAnAssociationHasGapBlocks) {
  start_bridge();
  for (int index = 0; index < 4; ++index)
    ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, std::string(1050, 'x')}, true));
  to_gateway_.erase(to_gateway_.begin());
  for (const Bytes& packet : std::exchange(to_gateway_, {}))
    bridge_.value().handle_packet(now(), ConnectionRole::kMain, packet);
  EXPECT_TRUE(saved_state_.has_gap_blocks());
}

// Otherwise the next gateway has the connection rebuilt.
TEST_P(LiveKitDataTest, SavesTheEndOfGapBlocksWhileAReleasedMessageHasNoResult) {
  add_remote_endpoint();
  start_bridge();
  send_packet(1);
  run_steps(1ms);
  lk::DataPacket packet;
  packet.mutable_user()->set_payload(std::string(1050, 'x'));
  for (int index = 0; index < 4; ++index)
    ASSERT_TRUE(client_.send_message(now(), {kReliableLabel, packet.SerializeAsString()}, true));
  std::ranges::reverse(to_gateway_);
  run_steps(100ms);
  ASSERT_TRUE(saved_state_.has_gap_blocks());
  run_steps(2s);
  EXPECT_FALSE(saved_state_.has_gap_blocks());
  EXPECT_TRUE(saved_state_.may_lose_messages());
}

TEST_P(LiveKitDataTest, ReportsAResumptionBeforeTheFirstPacketOfAnSdkThatWouldDropIt) {
  start_bridge({.needs_first_packet = true});
  EXPECT_TRUE(received_packets_.at(0).has_rpc_request());
  start_bridge({.state = saved_state_, .is_resumed = true, .needs_first_packet = true});
  EXPECT_THAT(take_failures(), ElementsAre(HasSubstr("interrupted")));
}

TEST_P(LiveKitDataTest, DropsARepeatedPacketAndReportsASkippedOne) {
  start_bridge();
  for (const uint32_t sequence : {1, 1, 3, 2}) send_packet(sequence);
  run_steps(200ms);
  EXPECT_THAT(participants_[1].data_messages, SizeIs(2));
  EXPECT_THAT(take_failures(), ElementsAre(R"({"reason":"skipped","sequence":2})"));
}

// livekit-client replays its last packet, and Swift's SDK megabytes, however old they are.
TEST_P(LiveKitDataTest, NextGatewayDropsAReplayOfCompletedPackets) {
  start_bridge();
  for (const uint32_t sequence : {1, 2}) send_packet(sequence);
  run_steps(2500ms);
  move_members();
  for (const uint32_t sequence : {1, 2, 3}) send_packet(sequence);
  run_steps(200ms);
  EXPECT_THAT(participants_[4].data_messages, SizeIs(1));
  EXPECT_THAT(take_failures(), IsEmpty());
}

TEST_P(LiveKitDataTest, MessagesMayBeRepetitionsUntilTheReplyToTheNextGateway) {
  start_bridge({.needs_first_packet = true});
  const std::string first_identity = received_packets_.at(0).participant_identity();
  send_reply(1, first_identity);
  run_steps(100ms);
  saved_state_ = bridge_.value().describe_state();
  move_members();
  const std::string second_identity = received_packets_.at(0).participant_identity();
  send_reply(2, first_identity);
  send_packet(3);
  send_reply(4, second_identity);
  send_packet(5);
  run_steps(300ms);
  EXPECT_THAT(participants_[2].data_messages, SizeIs(2));
  ASSERT_THAT(participants_[4].data_messages, SizeIs(1));
  EXPECT_EQ(participants_[4].data_messages[0].message_id, 5);
  EXPECT_THAT(take_failures(), ElementsAre(HasSubstr(R"("sequence":3)")));
}

TEST_P(LiveKitDataTest, ActiveSenderWithoutRpcsMayRepeatMessagesUntilATimeout) {
  start_bridge();
  send_packet(0);
  run_steps(200ms);
  EXPECT_TRUE(saved_state_.may_repeat_messages());
  saved_state_ = bridge_.value().describe_state();
  move_members();
  send_packet(0);
  run_steps(17s);
  EXPECT_THAT(participants_[4].data_messages, IsEmpty());
  EXPECT_THAT(take_failures(), ElementsAre(HasSubstr("unconfirmed")));
  EXPECT_FALSE(saved_state_.may_repeat_messages());
  send_packet(0);
  run_steps(200ms);
  EXPECT_THAT(participants_[4].data_messages, SizeIs(1));
}

TEST_P(LiveKitDataTest, RepeatsNothingThatTheSyncStateNames) {
  for (const uint64_t call_id : list_sid_call_ids()) {
    received_packets_.clear();
    start_bridge({.state = saved_state_, .call_id = call_id});
    lk::SyncState state;
    lk::DataChannelReceiveState& entry = *state.add_datachannel_receive_states();
    entry.set_publisher_sid(livekit::format_participant_sid(call_id, 2));
    entry.set_last_seq(5);
    bridge_.value().restore_channels(state);
    for (const uint64_t id : {5, 6})
      bridge_.value().deliver_message(now(), {{.sender_id = 2, .message_id = id}});
    run_steps(10ms);
    ASSERT_THAT(received_packets_, SizeIs(1)) << call_id;
    EXPECT_EQ(received_packets_[0].sequence(), 6);
    EXPECT_EQ(received_packets_[0].participant_sid(), entry.publisher_sid());
  }
}

TEST_P(LiveKitDataTest, OlderSdkSendsWithoutNumbersAndNamesRecipientsBySid) {
  start_bridge();
  const uint32_t member_id = participants_[2].core.get_member_id().value_or(0);
  for (const uint64_t call_id : list_sid_call_ids()) {
    for (const char* suffix : {"", "", "0"})
      send_packet(0, livekit::format_participant_sid(call_id, member_id) + suffix);
    run_steps(200ms);
    EXPECT_THAT(participants_[1].data_messages, IsEmpty());
    EXPECT_THAT(std::exchange(participants_[2].data_messages, {}), SizeIs(2)) << call_id;
    EXPECT_THAT(take_failures(), ElementsAre(HasSubstr("unconfirmed")));
    EXPECT_FALSE(saved_state_.has_numbered_packets());
  }
}

}  // namespace
}  // namespace listcast::gateway
