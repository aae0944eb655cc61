// Members with IPv4 and IPv6, in a cluster where only the first site's relays have IPv4.
#include "client/control/locator_publisher.h"
#include "membership/protocol.h"
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class DualStackTest : public CallFixture {
 protected:
  DualStackTest() : CallFixture(/*site_count=*/5, 2, /*first_ipv6_relay=*/2) {}

  // The first two participants have no gap meanwhile.
  void expect_joiner_to_connect() {
    run_for(5s);
    Participant& joiner = add_participant(0);
    joiner.core.join(now());
    joiner.start_media({});
    measure_for(4s);
    EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kAudio).delivery_ratio, 1);
    measure_for(5s);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DualStackTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(DualStackTest, MembersWhoseRelaysHaveDifferentIpVersionsFallBack) {
  for (const size_t site : {1, 0, 4, 0, 1}) add_participant(site);
  start_call({});
  run_for(40s);
  kill_all_relays();
  measure_for(5s);
  EXPECT_LT(summarize_worst(kAudio).longest_gap, 1s);
  for (Participant& participant : participants_) {
    rebind_nat(participant);
    measure_for(3s);
    EXPECT_LT(summarize_worst(kAudio).longest_gap, 1400ms);
  }
}

TEST_P(DualStackTest, UnreachableMemberChangesNoOtherPairsIpVersion) {
  for (const size_t site : {4, 4, 4}) add_participant(site);
  kill_site(0);
  start_call({});
  rebind_nat(participants_[1]);
  run_for(5s);
  Participant& stranded = participants_[0];
  stranded.is_cut_off_from_relays = true;
  run_for(3s);
  participants_[2].port.is_stopped = true;
  run_for(5s);
  for (const double loss_ratio : {1, 0}) {
    stranded.uplink.loss_ratio = stranded.downlink.loss_ratio = loss_ratio;
    run_for(500ms);
  }
  measure_for(3s);
  EXPECT_EQ(summarize_flow(participants_[1], stranded, kAudio).delivery_ratio, 1);
}

TEST_P(DualStackTest, JoinerReachesAMemberWithoutARelayWhoseAddressHasAnotherIpVersion) {
  for (const size_t site : {1, 0}) add_participant(site);
  start_call({});
  run_for(8s);
  participants_[0].is_cut_off_from_relays = true;
  expect_joiner_to_connect();
}

TEST_P(DualStackTest, JoinerReachesMembersOfAnotherIpVersionWhileAllRelaysAreDown) {
  for (const size_t site : {1, 2}) add_participant(site);
  start_call({});
  run_for(8s);
  kill_all_relays();
  expect_joiner_to_connect();
}

TEST_P(DualStackTest, JoinerWithoutARelayReachesAMemberWhoseAddressHasAnotherIpVersion) {
  add_participant(1);
  start_call({});
  run_for(200s);
  Participant& joiner = add_participant(0);
  joiner.is_cut_off_from_relays = true;
  joiner.core.join(now());
  joiner.start_media({});
  run_for(5s);
  measure_for(5s);
  ASSERT_NE(joiner.member_id, 0);
  testing::expect_known_issue([&] { EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1); });
}

TEST_P(DualStackTest, RebindingThatNoReplicaSawIsPublished) {
  for (const size_t site : {1, 0, 4}) add_participant(site);
  start_call({});
  kill_all_relays();
  for (Participant& participant : participants_) {
    directory_port_->is_stopped = true;
    run_for(membership::kSilenceTimeout + 30s);
    rebind_nat(participant);
    run_for(3s);
    directory_port_->is_stopped = false;
    run_for(5s);
    measure_for(2s);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  }
}

TEST_P(DualStackTest, PairReturnsToItsIpVersionIfTheAlternateAddressIsOutdated) {
  for (const size_t site : {4, 4}) add_participant(site);
  kill_site(0);
  start_call({});
  rebind_nat(participants_[1]);
  run_for(5s);
  Participant& stranded = participants_[0];
  stranded.is_cut_off_from_relays = true;
  run_for(3s);
  for (const Duration outage_duration : {5s, 40s, 1s, 40s}) {
    stranded.uplink.loss_ratio = stranded.downlink.loss_ratio = 1;
    run_for(outage_duration);
    stranded.uplink.loss_ratio = stranded.downlink.loss_ratio = 0;
    run_for(outage_duration > 1s ? 4s : 500ms);
    measure_for(5s);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  }
}

TEST(AddressRepublicationTest, PeerWithoutAnAlternateAddressKeepsThePairsIpVersion) {
  const SocketAddress ipv6_address{.ip = {0xfd}, .port = 1};
  cluster::ClusterConfig cluster;
  cluster.relays.emplace_back().client_address.advertised = ipv6_address;
  cluster.directories.emplace_back().client_address.advertised = SocketAddress::from_ipv4(1, 1);
  membership::Member member;
  member.locators.reflexive_address = ipv6_address;
  PeerTable peers;
  Peer& peer = *peers.add_peer(member);
  proto::ControlMessage message;
  message.set_state_version(1);
  message.set_state("");
  ASSERT_TRUE(peer.channel.handle_message({}, message));
  EXPECT_FALSE(can_republish_address(cluster, peers, member));
  peer.remote_state.mutable_alternate_address();
  EXPECT_TRUE(can_republish_address(cluster, peers, member));
}

}  // namespace
}  // namespace listcast::client
