#include "client/paths/router.h"

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class RouterTest : public CallFixture, protected link::EndpointHandler {
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t /*type*/,
                     ByteView /*record*/) override {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, RouterTest, ::testing::Values(1));

// A roster change can send video before the next update_routes.
TEST_P(RouterTest, VideoForARemovedForwarderIsDropped) {
  Participant& host = add_participant(0);
  link::Endpoint endpoint({}, *this, host.port, random_);
  const AttachmentSet attachments(*topology_, {}, endpoint, random_);
  const ForwardingSigner signer(Key{});
  PeerTable peers;
  const Peer* forwarder = peers.add_peer({.id = MemberId{1}});
  const PeerMask receivers = to_bit(peers.add_peer({.id = MemberId{2}})->slot);
  const AttachedMember member;
  Router router(peers, attachments, member, signer);
  router.set_forwarder(forwarder, receivers);
  peers.remove_peer(forwarder->slot);

  const Bytes payload(100);
  router.send_packet(
      now(), {wire::MediaClass::kVideo, false, TrackId{kVideo}, receivers, Payload(payload)});
  run_for(100ms);
  EXPECT_TRUE(host.uplink.offered.empty());
}

}  // namespace
}  // namespace listcast::client
