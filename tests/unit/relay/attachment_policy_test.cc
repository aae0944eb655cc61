// What limits the effect of one member on others: denial, rate limits and ticket expiry.
#include "relay/media_transport.h"
#include "tests/support/known_issue.h"
#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

using telemetry::DropReason;

class AttachmentPolicyTest : public OverlayTest {
 protected:
  void SetUp() override { start_overlay(1, 2); }

  void send_record(TestClient& client, uint8_t type, const Bytes& record) {
    client.primary_session->send_record(network.now, type, record);
    network.run_for(50ms);
  }

  void renew_ticket(TestClient& client, const auth::TicketClaims& claims, bool has_secret = true) {
    const auth::Ticket ticket = auth::issue_ticket(config.keys.ticket[0], claims);
    send_record(
        client, wire::kTicketRenewalRecord,
        wire::encode_ticket_renewal({ticket.credential, has_secret ? ticket.secret : Key{}}));
  }

  bool can_deliver(TestClient& sender, TestClient& receiver) {
    measure_stream_gap(sender, receiver, 100ms);
    network.run_for(100ms);
    return !receiver.deliveries.empty();
  }
};

TEST_F(AttachmentPolicyTest, DeniedSenderReachesOnlyTheReceiversThatDoNotDenyIt) {
  TestClient& local_sender = add_client(1);
  TestClient& remote_sender = add_client(2);
  TestClient& receiver = add_client(1);
  TestClient& other = add_client(1);
  send_record(
      receiver, wire::kDeniedSendersRecord,
      wire::encode_denied_senders({{remote_sender.entry.member, local_sender.entry.member}}));
  EXPECT_FALSE(can_deliver(local_sender, receiver));
  EXPECT_FALSE(can_deliver(remote_sender, receiver));
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kDeniedSender), 10);
  EXPECT_TRUE(receiver.dropped_sequences.empty());
  EXPECT_TRUE(can_deliver(other, receiver));
  EXPECT_TRUE(can_deliver(remote_sender, other));
  send_record(receiver, wire::kDeniedSendersRecord, wire::encode_denied_senders({}));
  EXPECT_TRUE(can_deliver(local_sender, receiver));
}

TEST_F(AttachmentPolicyTest, OneControlRecordPerSecondOfADeniedSenderPasses) {
  TestClient& sender = add_client(2);
  TestClient& receiver = add_client(1);
  send_record(receiver, wire::kDeniedSendersRecord,
              wire::encode_denied_senders({{sender.entry.member}}));
  for (int index = 0; index < 250; ++index) {
    sender.send({&receiver}, wire::MediaClass::kControl);
    network.run_for(10ms);
  }
  EXPECT_EQ(receiver.deliveries.size(), 3);
}

TEST_F(AttachmentPolicyTest, AudioAndControlAreLimitedWhateverTheFanOut) {
  for (const auto media_class :
       {wire::MediaClass::kAudio, wire::MediaClass::kControl, wire::MediaClass::kVideo}) {
    SCOPED_TRACE(to_integer(media_class));
    TestClient& sender = add_client(1);
    TestClient& receiver = add_client(1);
    // 24 Mbit/s for 2 s, of which the second is counted.
    for (int index = 0; index < 6000; ++index) {
      if (index == 3000) receiver.deliveries.clear();
      sender.send({&receiver}, media_class);
      if (index % 3 == 0) network.run_for(1ms);
    }
    EXPECT_NEAR(receiver.deliveries.size(), media_class == wire::MediaClass::kVideo ? 3000 : 500,
                10);
    EXPECT_NEAR(receiver.dropped_sequences.size(),
                media_class == wire::MediaClass::kAudio ? 900 : 0, 50);
  }
}

TEST_F(AttachmentPolicyTest, NoticesOfExpiredAudioAreBoundedAndThoseOfVideoAreNot) {
  for (const auto media_class : {wire::MediaClass::kAudio, wire::MediaClass::kVideo}) {
    link::Session& session = *add_client(1).primary_session;
    wire::MediaHeaderBuffer buffer;
    const ByteView header =
        wire::encode_media_header(wire::kDownlinkMediaRecord, {media_class}, buffer);
    const Payload record(header, Bytes(160));
    for (int index = 0; index < 1000; ++index)
      send_drop_notice(network.now, session, wire::kDownlinkMediaRecord, record.get_bytes());
    EXPECT_EQ(session.get_queue_size() / header.size(),
              media_class == wire::MediaClass::kAudio ? 64 : 1000);
  }
}

TEST_F(AttachmentPolicyTest, RunningAttachmentEndsWithItsTicketUnlessThatIsRenewed) {
  TestClient& renewed = add_client(1);
  TestClient& expired = add_client(1);
  renew_ticket(renewed, {kCall, renewed.entry.member, kWallTime + 25h});
  renew_ticket(expired, {kCall, expired.entry.member, kWallTime + 25h}, /*has_secret=*/false);
  renew_ticket(expired, {CallId{78}, expired.entry.member, kWallTime + 25h});
  EXPECT_TRUE(can_deliver(expired, renewed));
  get_relay(1).wall_time += 61min;
  network.run_for(1s);
  EXPECT_FALSE(can_deliver(expired, renewed));
  EXPECT_TRUE(can_deliver(renewed, renewed));
}

TEST_F(AttachmentPolicyTest, CallOutlivesItsTicketsWhileTheDirectoryIssuesNone) {
  TestClient& sender = add_client(1, 0, kCall, kWallTime + 22h);
  TestClient& receiver = add_client(1, 0, kCall, kWallTime + 24h);
  for (int hour = 0; hour < 30; ++hour) {
    get_relay(1).wall_time += 1h;
    network.run_for(1s);
    ASSERT_TRUE(can_deliver(sender, receiver)) << "hour " << hour;
  }
}

TEST_F(AttachmentPolicyTest, MemberAttachesAgainAfterADayWithoutDirectory) {
  TestClient& sender = add_client(1, 0, kCall, kWallTime + 24h);
  get_relay(1).wall_time += 23h;
  ASSERT_TRUE(can_deliver(sender, add_client(1, 0, kCall, kWallTime + 24h)));
  get_relay(1).wall_time += 2h;
  testing::expect_known_issue(
      [&] { EXPECT_TRUE(can_deliver(sender, add_client(1, 0, kCall, kWallTime + 24h))); });
}

}  // namespace
}  // namespace listcast::relay
