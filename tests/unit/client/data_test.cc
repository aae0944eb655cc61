// Data messages between the members of a call (docs/data.md).
#include <gmock/gmock.h>

#include "client/control/data_stream.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

Bytes make_payload(size_t index) {
  Bytes payload(index % 4 == 0 ? index * 4099 % (kMaxDataBytes + 1) : index % 50);
  for (size_t offset = 0; offset < payload.size(); ++offset) payload[offset] = index + offset * 7;
  return payload;
}

class DataTest : public CallFixture {
 protected:
  void start_members(size_t count) {
    add_participants(count, 2);
    join_all();
  }

  DataSendResult send_text(Participant& sender, std::string_view text,
                           const DataOptions& options = {}) {
    return sender.core.send_data(now(), as_bytes(text), options);
  }

  void send_series(Participant& sender, size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index) {
      ASSERT_EQ(sender.core.send_data(now(), make_payload(index), {}).error, ErrorCode::kOk);
      run_for(20ms);
    }
  }

  static void expect_series(const Participant& receiver, size_t count) {
    ASSERT_EQ(receiver.data_messages.size(), count);
    for (size_t index = 0; index < count; ++index)
      ASSERT_EQ(receiver.data_messages[index].payload, make_payload(index));
  }

  static void expect_confirmations(const Participant& sender, size_t count) {
    EXPECT_THAT(sender.data_results, SizeIs(count));
    for (const DataResult& result : sender.data_results)
      EXPECT_THAT(result.unconfirmed_recipients, IsEmpty());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DataTest, ::testing::Range(1, 1 + get_seed_count()));

TEST_P(DataTest, ReachesOnlyItsRecipientsWithItsTopic) {
  start_members(3);
  const uint64_t id =
      send_text(participants_[0], "hi", {"greeting", {"member 2", "nobody"}}).message_id;
  run_for(200ms);
  EXPECT_THAT(participants_[1].data_messages, IsEmpty());
  const DataMessage& message = participants_[2].data_messages.at(0);
  EXPECT_EQ(message.sender_identity, "member 0");
  EXPECT_EQ(message.topic, "greeting");
  EXPECT_EQ(as_text(message.payload), "hi");
  EXPECT_EQ(participants_[0].data_results.at(0).message_id, id);
  EXPECT_THAT(participants_[0].data_results.at(0).unconfirmed_recipients, ElementsAre("nobody"));
}

TEST_P(DataTest, ReliableMessagesSurviveLossAndARelayFailureWithoutDirectory) {
  start_members(3);
  directory_port_->is_stopped = true;
  for (Participant& participant : participants_)
    participant.uplink.loss_ratio = participant.downlink.loss_ratio = 0.15;
  send_series(participants_[0], 0, 50);
  kill_relay(get_relay(participants_[0].core.get_relays().primary));
  kill_relay(get_relay(participants_[1].core.get_relays().primary));
  send_series(participants_[0], 50, 150);
  run_for(10s);
  expect_series(participants_[1], 150);
  expect_series(participants_[2], 150);
  expect_confirmations(participants_[0], 150);
}

TEST_P(DataTest, MessageFollowsAJoinAtOnce) {
  start_members(1);
  Participant& sender = add_participant(1);
  sender.core.join(now());
  while (sender.core.get_state() != MembershipState::kJoined) run_for(1ms);
  send_series(sender, 0, 5);
  run_for(1500ms);
  expect_series(participants_[0], 5);
}

TEST_P(DataTest, ResumedReceiverGetsWhatItsPredecessorHasNotConfirmed) {
  start_members(2);
  Participant& original = participants_[1];
  send_series(participants_[0], 0, 20);
  original.port.is_stopped = true;
  send_series(participants_[0], 20, 40);
  Participant& resumed = add_participant(0);
  resumed.core.resume(now(), original.core.export_state(), 1);
  send_series(participants_[0], 40, 60);
  run_for(3s);
  for (const DataMessage& message : resumed.data_messages) {
    if (message.message_id > original.data_messages.back().message_id)
      original.data_messages.push_back(message);
  }
  expect_series(original, 60);
  expect_confirmations(participants_[0], 60);
}

TEST_P(DataTest, ResumedReceiverDoesNotWaitForTheSendersBackoff) {
  start_members(2);
  // The resumptions fall into different parts of the timeout.
  for (size_t index = 1; index <= 4; ++index) {
    participants_[index].port.is_stopped = true;
    send_text(participants_[0], "text");
    run_for(2s + index * 170ms);
    Participant& resumed = add_participant(0);
    resumed.core.resume(now(), participants_[index].core.export_state(), 1);
    run_for(100ms);
    EXPECT_THAT(resumed.data_messages, SizeIs(1));
    run_for(500ms);
  }
}

TEST_P(DataTest, ReceiverThatRefusesRepetitionsHasThemReported) {
  start_members(3);
  send_series(participants_[0], 0, 1);
  participants_[1].port.is_stopped = true;
  Participant& resumed = add_participant(0);
  resumed.core.resume(now(), participants_[1].core.export_state(), 1);
  resumed.core.refuse_repeated_data();
  run_for(2s);
  EXPECT_THAT(resumed.data_messages, IsEmpty());
  EXPECT_THAT(participants_[0].data_results.at(0).unconfirmed_recipients, ElementsAre("member 1"));
  for (const size_t index : {0, 2}) send_text(participants_[index], "later");
  run_for(1s);
  EXPECT_THAT(resumed.data_messages, SizeIs(2));
}

// A failed relay can have delivered it to the earlier epoch, and then cause a replay.
TEST_P(DataTest, LossyMessageForAnEarlierEpochDoesNotReachAResumedReceiver) {
  start_members(2);
  participants_[1].port.is_stopped = true;
  Participant& resumed = add_participant(1);
  resumed.core.resume(now(), participants_[1].core.export_state(), 1);
  // It has yet to learn of the resumption.
  participants_[0].port.is_stopped = true;
  run_for(100ms);
  participants_[0].port.is_stopped = false;
  send_text(participants_[0], "early", {.is_reliable = false});
  participants_[0].core.handle_timeout(now());
  run_for(2s);
  send_text(participants_[0], "late", {.is_reliable = false});
  run_for(1s);
  ASSERT_THAT(resumed.data_messages, SizeIs(1));
  EXPECT_EQ(as_text(resumed.data_messages[0].payload), "late");
}

TEST_P(DataTest, ResumedSenderContinuesWithHigherIds) {
  start_members(2);
  send_series(participants_[0], 0, 5);
  run_for(500ms);
  participants_[0].port.is_stopped = true;
  Participant& resumed = add_participant(1);
  resumed.core.resume(now(), participants_[0].core.export_state(), 1);
  send_series(resumed, 5, 10);
  run_for(2s);
  expect_series(participants_[1], 10);
  EXPECT_TRUE(std::ranges::is_sorted(participants_[1].data_messages, {}, &DataMessage::message_id));
}

TEST_P(DataTest, MessageThatASuccessorRepeatsArrivesOnce) {
  start_members(2);
  for (const size_t index : {0, 1})
    participants_[0].core.send_data(now(), make_payload(index), {}, {index + 1});
  run_for(500ms);
  participants_[0].port.is_stopped = true;
  Participant& resumed = add_participant(1);
  resumed.core.resume(now(), participants_[0].core.export_state(), 1);
  for (const size_t index : {1, 2}) {
    resumed.core.send_data(now(), make_payload(index), {}, {index + 1});
    run_for(1s);
    expect_series(participants_[1], index + 1);
    expect_confirmations(resumed, index);
  }
}

TEST_P(DataTest, SuccessorRepeatsNoMessageToAReceiverThatRefusesRepetitions) {
  start_members(2);
  participants_[0].core.send_data(now(), make_payload(1), {}, {1});
  run_for(500ms);
  ASSERT_THAT(participants_[1].data_messages, SizeIs(1));
  for (const size_t index : {0, 1}) {
    participants_[index].port.is_stopped = true;
    add_participant(index).core.resume(now(), participants_[index].core.export_state(), 1);
  }
  participants_[3].core.refuse_repeated_data();
  run_for(2s);
  participants_[2].core.send_data(now(), make_payload(1), {}, {1});
  run_for(1s);
  EXPECT_THAT(participants_[3].data_messages, IsEmpty());
  participants_[2].core.end_data_repetitions();
  participants_[2].core.send_data(now(), make_payload(2), {}, {2});
  run_for(1s);
  EXPECT_THAT(participants_[3].data_messages, SizeIs(1));
  EXPECT_THAT(participants_[2].data_results.at(0).unconfirmed_recipients, ElementsAre("member 1"));
  EXPECT_THAT(participants_[2].data_results.at(1).unconfirmed_recipients, IsEmpty());
}

TEST_P(DataTest, SilentRecipientIsReportedAndDelaysNoOther) {
  start_members(3);
  participants_[1].port.is_stopped = true;
  send_series(participants_[0], 0, 10);
  run_for(500ms);
  expect_series(participants_[2], 10);
  EXPECT_THAT(participants_[0].data_results, IsEmpty());
  run_for(kDataConfirmationTimeout);
  ASSERT_THAT(participants_[0].data_results, SizeIs(10));
  EXPECT_THAT(participants_[0].data_results[9].unconfirmed_recipients, ElementsAre("member 1"));

  participants_[1].port.is_stopped = false;
  send_text(participants_[0], "later");
  run_for(10s);
  EXPECT_EQ(as_text(participants_[1].data_messages.back().payload), "later");
}

TEST_P(DataTest, ExcludedSenderIsNotDeliveredAndLearnsIt) {
  start_members(2);
  participants_[1].core.leave_source(now(), "member 0");
  send_text(participants_[0], "reliable");
  send_text(participants_[0], "lossy", {.is_reliable = false});
  run_for(1s);
  EXPECT_THAT(participants_[1].data_messages, IsEmpty());
  EXPECT_THAT(participants_[0].data_results.at(0).unconfirmed_recipients, ElementsAre("member 1"));
}

TEST_P(DataTest, LeaveSendsTheLastMessageAndReportsItAsUnconfirmed) {
  start_members(2);
  send_text(participants_[0], "bye");
  participants_[0].core.leave(now());
  run_for(1s);
  EXPECT_THAT(participants_[1].data_messages, SizeIs(1));
  EXPECT_THAT(participants_[0].data_results.at(0).unconfirmed_recipients, ElementsAre("member 1"));
}

TEST_P(DataTest, LossyMessageArrivesWholeAndOnceWithoutAResult) {
  start_members(2);
  const Bytes payload(kMaxDataBytes, 7);
  participants_[0].core.send_data(now(), payload, {.is_reliable = false});
  run_for(1s);
  ASSERT_THAT(participants_[1].data_messages, SizeIs(1));
  EXPECT_EQ(participants_[1].data_messages[0].payload, payload);
  EXPECT_FALSE(participants_[1].data_messages[0].is_reliable);
  EXPECT_THAT(participants_[0].data_results, IsEmpty());
}

TEST_P(DataTest, FullQueueRefusesMessagesAndMediaKeepsFlowing) {
  add_participants(3, 2);
  start_call();
  Participant& sender = participants_[0];
  EXPECT_EQ(send_text(sender, std::string(kMaxDataBytes + 1, 'x')).error,
            ErrorCode::kPayloadTooLarge);
  size_t count = 0;
  while (send_text(sender, std::string(kMaxDataBytes, 'x')).error == ErrorCode::kOk) ++count;
  EXPECT_EQ(count, 64);
  EXPECT_EQ(send_text(sender, "x").error, ErrorCode::kQueueFull);
  measure_for(10s);
  expect_confirmations(sender, count);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

TEST_P(DataTest, RepetitionDoesNotReachALaterMemberAndNamesOneThatHasLeft) {
  start_members(3);
  Participant& sender = participants_[0];
  const auto get_id = [&](size_t index) { return participants_[index].member_id; };
  const size_t later_index = get_id(1) > get_id(2) ? 1 : 2;
  sender.core.send_data(
      now(), make_payload(1), {},
      {.id = 1, .last_member_id = get_id(3 - later_index), .expected_identities = {"former"}});
  run_for(1s);
  EXPECT_THAT(participants_[3 - later_index].data_messages, SizeIs(1));
  EXPECT_THAT(participants_[later_index].data_messages, IsEmpty());
  EXPECT_THAT(sender.data_results.at(0).unconfirmed_recipients, ElementsAre("former"));
}

TEST_P(DataTest, RepetitionIsUnconfirmedForARecipientThatHasJoinedAfterIt) {
  start_members(1);
  participants_[0].core.send_data(now(), make_payload(1), {"", {"member 1"}}, {1});
  add_participant(1).core.join(now());
  run_for(2s);
  participants_[0].core.send_data(now(), make_payload(2), {}, {2});
  run_for(1s);
  participants_[0].port.is_stopped = true;
  Participant& resumed = add_participant(1);
  resumed.core.resume(now(), participants_[0].core.export_state(), 1);
  resumed.core.send_data(now(), make_payload(1), {"", {"member 1"}}, {1});
  run_for(2s);
  EXPECT_THAT(participants_[1].data_messages, SizeIs(1));
  EXPECT_THAT(resumed.data_results.at(0).unconfirmed_recipients, ElementsAre("member 1"));
}

// A handover's state can precede the gap, while the browser still gets the message after it.
TEST_P(DataTest, EndpointRefusesARepetitionThatItsStateDoesNotName) {
  confirms_data_ = true;
  start_members(2);
  for (const uint64_t id : {1, 2}) participants_[0].core.send_data(now(), Bytes(1), {}, {id});
  run_for(1s);
  participants_[1].core.confirm_data(participants_[0].member_id, 2, /*missing_id=*/1);
  run_for(1s);
  EXPECT_THAT(participants_[0].data_results.at(0).unconfirmed_recipients, ElementsAre("member 1"));
  EXPECT_THAT(participants_[0].data_results.at(1).unconfirmed_recipients, IsEmpty());
}

TEST_P(DataTest, SlowEndpointSlowsItsSendersAndLosesNothing) {
  constexpr size_t kSenderCount = 10;
  confirms_data_ = true;
  start_members(kSenderCount + 1);
  Participant& receiver = participants_[kSenderCount];
  for (size_t index = 0; index < 2 * kSenderCount; ++index)
    send_text(participants_[index / 2], std::string(kMaxDataBytes, 'x'), {"", {"member 10"}});
  // A sender's turn comes after more than kDataConfirmationTimeout.
  for (size_t index = 0; index < 2 * kSenderCount; ++index) {
    run_for(2s);
    ASSERT_LE(receiver.data_messages.size(), index + 8);
    const DataMessage& message = receiver.data_messages.at(index);
    receiver.core.confirm_data(message.sender_id, message.message_id);
  }
  run_for(1s);
  for (size_t index = 0; index < kSenderCount; ++index)
    expect_confirmations(participants_[index], 2);
}

// A page that has moved confirms the highest id that it has, with each repetition that it reads.
TEST_P(DataTest, EndpointThatReadsRepetitionsIsNotGivenUp) {
  confirms_data_ = true;
  start_members(2);
  for (int index = 0; index < 21; ++index) send_text(participants_[0], "text");
  for (int index = 0; index <= 20; ++index) {
    run_for(1s);
    participants_[1].core.confirm_data(participants_[0].member_id, index < 20 ? 20 : 21);
  }
  run_for(1s);
  expect_confirmations(participants_[0], 21);
}

TEST_P(DataTest, EndpointThatConfirmsNothingGetsABoundedAmount) {
  confirms_data_ = true;
  start_members(2);
  for (int round = 0; round < 5; ++round) {
    for (int index = 0; index < 1000; ++index) send_text(participants_[0], "");
    run_for(kDataConfirmationTimeout + 1s);
  }
  EXPECT_LE(participants_[1].data_messages.size(), 3 * kDataWindowSize);
  EXPECT_THAT(participants_[0].data_results, SizeIs(5000));
}

TEST_P(DataTest, UnconfirmedMessagesOfADepartedSenderStillFillTheWindow) {
  confirms_data_ = true;
  start_members(3);
  Participant& receiver = participants_[2];
  const auto send_full_window = [&](Participant& sender) {
    for (int index = 0; index < 6; ++index)
      send_text(sender, std::string(kMaxDataBytes, 'x'), {"", {"member 2"}});
    run_for(2s);
  };
  send_full_window(participants_[0]);
  participants_[0].core.leave(now());
  send_full_window(participants_[1]);
  ASSERT_THAT(receiver.data_messages, SizeIs(6));
  const DataMessage last_message = receiver.data_messages.back();
  receiver.core.confirm_data(last_message.sender_id, last_message.message_id);
  run_for(1s);
  EXPECT_THAT(receiver.data_messages, SizeIs(12));
}

TEST_P(DataTest, SourceJoinWithoutDirectoryAdmitsMessages) {
  start_members(2);
  participants_[1].core.leave_source(now(), "member 0");
  run_for(1s);
  directory_port_->is_stopped = true;
  participants_[1].core.join_source(now(), "member 0");
  run_for(1s);
  send_series(participants_[0], 0, 3);
  run_for(1s);
  expect_series(participants_[1], 3);
  expect_confirmations(participants_[0], 3);
}

TEST_P(DataTest, RelayFailureStopsACallWithoutMediaForLessThanASecond) {
  start_members(2);
  run_for(12s);
  // The failure hits the sender's relay, or the receiver's.
  const size_t failed_index = GetParam() % 2;
  for (const bool is_reliable : {false, true}) {
    participants_[1].data_messages.clear();
    Duration gap{};
    for (int step = 0; step < 80; ++step) {
      if (step == 30 && !is_reliable)
        kill_relay(get_relay(participants_[failed_index].core.get_relays().primary));
      if (step == 30 && is_reliable)
        kill_relay(get_relay(participants_[1 - failed_index].core.get_relays().primary));
      send_text(participants_[0], "text", {.is_reliable = is_reliable});
      run_for(100ms);
      gap = std::exchange(participants_[1].data_messages, {}).empty() ? gap + 100ms : 0ms;
      ASSERT_LT(gap, 1s) << is_reliable;
    }
  }
}

TEST_P(DataTest, ReliableMessagesFollowASlowUplink) {
  start_members(12);
  LinkDirection& uplink = participants_[0].uplink;
  uplink.bits_per_second = 400e3;
  uplink.queue_limit = GetParam() % 2 == 0 ? 2s : 50ms;
  run_for(3s);
  const TimePoint start_time = now();
  for (int index = 0; index < 5; ++index)
    send_text(participants_[0], std::string(kMaxDataBytes, 'x'));
  // The payload alone takes 18 s.
  run_for(30s);
  expect_confirmations(participants_[0], 5);
  EXPECT_LT(uplink.find_peak_load(start_time), 1.5);
}

TEST_P(DataTest, LossyMessagesFollowASlowUplink) {
  start_members(2);
  LinkDirection& uplink = participants_[0].uplink;
  uplink.bits_per_second = 400e3;
  uplink.queue_limit = GetParam() % 2 == 0 ? 2s : 50ms;
  const TimePoint start_time = now();
  for (int index = 0; index < 1000; ++index) {
    if (index == 500) participants_[1].data_messages.clear();
    send_text(participants_[0], std::string(4000, 'x'), {.is_reliable = false});
    run_for(20ms);
  }
  EXPECT_LT(uplink.find_peak_load(start_time + 5s), 1.5);
  // The link has room for 125.
  EXPECT_GT(participants_[1].data_messages.size(), 70);
}

TEST_P(DataTest, LossyMessagesAboveTheRateLimitMostlyArrive) {
  start_members(4);
  for (int index = 0; index < 400; ++index) {
    if (index == 300) participants_[1].data_messages.clear();
    send_text(participants_[0], std::string(8000, 'x'), {.is_reliable = false});
    run_for(100ms);
  }
  EXPECT_GT(participants_[1].data_messages.size(), 85);
}

TEST(DataStreamTest, SteadyMessagesDoNotPostponeARetransmission) {
  DataSender sender(0);
  size_t repeated_count = 0;
  for (uint64_t id = 1; id <= 25; ++id) {
    const TimePoint now{id * 20ms};
    sender.push_message(now, std::make_shared<OutgoingData>(OutgoingData{id, "text"}), true);
    while (const auto frame = sender.poll_frame(now, 10ms))
      repeated_count += frame->reliable().is_repeated() && frame->reliable().number() == 0;
  }
  EXPECT_GT(repeated_count, 0);
}

TEST(DataStreamTest, SmallMessagesShareFramesUnlessTheReceiverIsOfAnEarlierRelease) {
  for (const bool reads_batches : {false, true}) {
    DataSender sender(0);
    DataReceiver receiver;
    proto::DataAcknowledgement acknowledgement = receiver.make_acknowledgement(0);
    if (!reads_batches) acknowledgement.clear_reads_batches();
    sender.handle_acknowledgement({}, acknowledgement);
    proto::DataContent content;
    for (uint64_t id = 1; id <= 100; ++id) {
      content.set_message_id(id);
      content.set_payload(std::string(id == 50 ? 1500 : 30, 'x'));
      sender.push_message(
          {}, std::make_shared<OutgoingData>(OutgoingData{id, content.SerializeAsString()}), true);
    }
    size_t frame_count = 0;
    for (; const auto frame = sender.poll_frame({}, 10ms); ++frame_count) {
      EXPECT_LE(frame->ByteSizeLong(), kDataFragmentBytes + 16);
      receiver.handle_fragment(frame->reliable());
    }
    EXPECT_EQ(frame_count, reads_batches ? 6 : 101);
    for (uint64_t id = 1; id <= 100; ++id) {
      ASSERT_TRUE(receiver.has_message());
      EXPECT_EQ(receiver.take_message().message_id, id);
    }
  }
}

TEST(DataStreamTest, ReceiverConfirmsOnlyWhatItsApplicationConfirms) {
  proto::DataContent content;
  content.set_message_id(1);
  DataSender sender(0);
  DataReceiver receiver;
  sender.push_message(
      {}, std::make_shared<OutgoingData>(OutgoingData{1, content.SerializeAsString()}), true);
  receiver.handle_fragment(sender.poll_frame({}, 10ms).value_or(proto::DataFrame{}).reliable());
  EXPECT_EQ(receiver.take_message().message_id, 1);
  EXPECT_THAT(sender.handle_acknowledgement({}, receiver.make_acknowledgement(0)).confirmed_ids,
              IsEmpty());

  // Its successor has nothing, and says so when the sender asks for the confirmation.
  DataReceiver successor;
  const TimePoint now = sender.get_next_deadline();
  for (int round = 0; round < 2; ++round) {
    successor.handle_fragment(sender.poll_frame(now, 10ms).value_or(proto::DataFrame{}).reliable());
    EXPECT_THAT(sender.handle_acknowledgement(now, successor.make_acknowledgement(1)).confirmed_ids,
                IsEmpty());
  }
  ASSERT_TRUE(successor.has_message());
  successor.confirm_message(successor.take_message().message_id);
  EXPECT_THAT(sender.handle_acknowledgement(now, successor.make_acknowledgement(1)).confirmed_ids,
              ElementsAre(1));
}

}  // namespace
}  // namespace listcast::client
