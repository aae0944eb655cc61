#include "client/receive/handover.h"

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class HandoverTest : public CallFixture, protected link::EndpointHandler {
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t /*type*/,
                     ByteView /*record*/) override {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, HandoverTest, ::testing::Values(1));

// The new host has no relay, so its predecessor still gets the packets of the sender's next host.
TEST_P(HandoverTest, PacketsThatWaitedWithoutAnEchoAreDiscarded) {
  link::Endpoint endpoint({}, *this, add_participant(0).port, random_);
  const AttachmentSet attachments(*topology_, {}, endpoint, random_);
  const ForwardingSigner signer(Key{});
  PeerTable peers;
  const AttachedMember member;
  const Router router(peers, attachments, member, signer);
  for (const auto media_class : {wire::MediaClass::kAudio, wire::MediaClass::kVideo}) {
    Handover handover(router, member, attachments);
    handover.start(now(), {});
    const auto is_withheld = [&](uint64_t sequence) {
      wire::MediaHeader header;
      header.media_class = media_class;
      header.sequence = sequence;
      return handover.try_defer(now(), MemberId{7}, header, [](TimePoint /*now*/) {});
    };
    ASSERT_TRUE(is_withheld(10));
    run_for(500ms);
    handover.handle_timeout(now());
    EXPECT_TRUE(is_withheld(10));
    EXPECT_FALSE(is_withheld(11));
  }
}

}  // namespace
}  // namespace listcast::client
