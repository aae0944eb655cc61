#include <gmock/gmock.h>

#include "io/clock.h"
#include "io/temporary_directory.h"
#include "io/udp_socket.h"
#include "lab/history/history.h"
#include "lab/layout/loopback_block.h"
#include "lab/load/labeled_media.h"
#include "lab/network/node_proxy.h"
#include "lab/network/system_platform.h"
#include "lab/timeline/target_resolver.h"
#include "reference_scenario.h"

namespace listcast::lab {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

// Site 0 has the relays 0 and 1, the gateways 6 to 10 and the directory node 12. Its machines are
// {0, 6, 7}, {1, 8, 9} and {10}. Site 1 has the gateway 11, on a machine of its own.
Scenario create_scenario() {
  Scenario scenario = load_reference_scenario();
  scenario.sites[0].gateway_count = 5;
  scenario.sites[0].gateways_per_machine = 2;
  scenario.sites[1].gateway_count = 1;
  scenario.calls[0].webrtc_share = 0.25;
  return scenario;
}

class GatewayTest : public ::testing::Test, public TrafficView {
 public:
  RecentTraffic get_recent_traffic() const override {
    return {{30, 20, 1, 1, 0, 0, 1, 2, 5, 9, 99, 99}, {{{6, 1}, 7}, {{7, 0}, 3}, {{1, 9}, 9}}};
  }
  std::optional<EndpointIndex> find_attachment(uint32_t /*participant*/) const override {
    return {};
  }

  const Scenario scenario = create_scenario();
  const LoopbackBlock block;
  const ClusterLayout layout = create_cluster_layout(scenario, {}, block.get_first_address(), 1000);
  Population population{scenario};
  TargetResolver resolver{scenario, layout, population, *this};
};

TEST_F(GatewayTest, SelectsGatewaysAndMachines) {
  const auto select_nodes = [&](TargetType type, size_t site) {
    return resolver.resolve_target({.type = type, .site = site, .select = Selection::kBusiest})
        .nodes;
  };
  EXPECT_THAT(select_nodes(TargetType::kGateway, 0), ElementsAre(10));
  EXPECT_THAT(select_nodes(TargetType::kRelay, 0), ElementsAre(0));
  EXPECT_THAT(select_nodes(TargetType::kRelayMachine, 0), ElementsAre(1, 8, 9));
  EXPECT_THAT(select_nodes(TargetType::kRelayMachine, 1), ElementsAre(2));
  EXPECT_THAT(select_nodes(TargetType::kSite, 1), ElementsAre(2, 3, 11, 13));
  EXPECT_THAT(select_nodes(TargetType::kAllRelays, 0), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(GatewayTest, SelectsOneDirectionOfAGatewayLink) {
  Target target{.type = TargetType::kGatewayLink, .select = Selection::kBusiest};
  EXPECT_THAT(resolver.resolve_target(target).links, ElementsAre(Link(6, 1)));
  target.direction = Direction::kDown;
  EXPECT_THAT(resolver.resolve_target(target).links, ElementsAre(Link(1, 9)));
}

TEST_F(GatewayTest, DrawsWebRtcParticipantsWithoutChangingTheWorkload) {
  const Scenario sdk_scenario = load_reference_scenario();
  const Workload sdk_workload(sdk_scenario);
  const std::vector<PlannedParticipant>& plans = population.get_workload().get_participants();
  EXPECT_TRUE(std::ranges::equal(plans, sdk_workload.get_participants(), {},
                                 &PlannedParticipant::seed, &PlannedParticipant::seed));
  EXPECT_NEAR(std::ranges::count_if(plans, &PlannedParticipant::uses_webrtc), 0.25 * plans.size(),
              0.05 * plans.size());
  // Site 2 has no gateway, and is nearest to site 0.
  for (const PlannedParticipant& plan : plans) {
    EXPECT_EQ(layout.nodes[layout.rank_gateways(plan).front()].site, plan.site % 2);
  }
}

// Returns the source of the next datagram.
SocketAddress receive_datagram(io::UdpSocket& socket) {
  for (const TimePoint deadline = io::read_clock() + 10s; io::read_clock() < deadline;) {
    for (const ReceivedBatch& batch : socket.receive_batch()) return batch.source;
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

TEST_F(GatewayTest, ProxyDelaysAndCountsBothDirectionsOfEachClientSocket) {
  constexpr EndpointIndex kGateway = 7;
  constexpr EndpointIndex kRelay = 4;
  SystemPlatform platform;
  NodeProxy proxy(platform, layout, 2, 1);
  io::UdpSocket relay(layout.nodes[kRelay].client_address);
  const SocketAddress alias = layout.get_alias_address(kGateway, kRelay);
  io::UdpSocket first_client(SocketAddress::from_ipv4(0, 0));
  io::UdpSocket second_client(SocketAddress::from_ipv4(0, 0));
  for (io::UdpSocket* client : {&first_client, &second_client}) {
    const TimePoint send_time = io::read_clock();
    client->send_datagram(alias, Bytes(100));
    const SocketAddress mapping = receive_datagram(relay);
    EXPECT_EQ(layout.find_node(mapping), kGateway);
    relay.send_datagram(mapping, Bytes(100));
    EXPECT_EQ(receive_datagram(*client), alias);
    EXPECT_GE(io::read_clock() - send_time, 2 * 46ms);
  }
  EXPECT_EQ(proxy.get_counters(kGateway, kRelay).packet_count.get_value(), 2);
  EXPECT_EQ(proxy.get_counters(kRelay, kGateway).packet_count.get_value(), 2);
}

TEST(LossDetectorTest, FindsSkippedTransportSequenceNumbersOfEachConnection) {
  LossDetector detector;
  const auto detect_loss = [&](uint32_t connection_id, uint8_t sequence) {
    rtp::ExtensionWriter extension;
    extension.add_element(3, Bytes{0, sequence});
    const Bytes ciphertext(100, 0xff);
    Bytes datagram = rtp::encode_packet(
        {.payload_type = 96, .extension = extension.get_extension(), .payload = ciphertext});
    datagram[0] |= 0x20;  // Padding
    return detector.detect_srtp_loss(/*path=*/1, connection_id, 3, datagram);
  };
  EXPECT_FALSE(detect_loss(1, 5));
  EXPECT_FALSE(detect_loss(2, 9));
  EXPECT_FALSE(detect_loss(1, 6));
  EXPECT_TRUE(detect_loss(1, 8));
}

TEST(LabeledDeliveriesTest, ReportsOnlyTheGapsThatAReceiverCanSee) {
  const io::TemporaryDirectory directory;
  history::MediaWriter writer(directory.get_path(), "test");
  LabeledDeliveries deliveries(writer, /*call=*/3, /*incarnation=*/0);
  Bytes buffer;
  const auto deliver_packet = [&](MediaLabel label, browser::ReceivedPacket packet,
                                  uint32_t call = 3) {
    packet.data = create_labeled_packet(call, label, {.size = 50}, buffer).data;
    deliveries.record_packet(0, packet);
  };
  deliver_packet({.sequence = 5}, {.sequence = 100});
  deliver_packet({.sequence = 7}, {.sequence = 102});
  deliver_packet({.sequence = 9}, {.sequence = 103});  // The only hidden gap
  deliver_packet({.sequence = 11}, {.is_start_of_keyframe = true, .sequence = 104});
  deliver_packet({.sequence = 13}, {.ssrc = 1, .sequence = 105});
  deliver_packet({.sequence = 15, .connection_count = 1}, {.ssrc = 1, .sequence = 106});
  deliver_packet({.sequence = 16}, {.sender_member_id = 1});
  deliver_packet({.sequence = 16}, {}, /*call=*/4);
  writer.flush();
  history::EventWriter(directory.get_path(), "test").flush();

  const history::History history = history::History::read_directory(directory.get_path(), 1);
  std::map<history::RecordKind, std::vector<uint32_t>> sequences;
  for (const history::MediaRecord& record : history.get_media_records().at(0)) {
    sequences[record.kind].push_back(record.sequence);
  }
  EXPECT_THAT(sequences,
              ElementsAre(Pair(history::RecordKind::kDelivery, ElementsAre(5, 7, 9, 11, 13, 15)),
                          Pair(history::RecordKind::kInvalidDelivery, testing::SizeIs(2)),
                          Pair(history::RecordKind::kGap, ElementsAre(0, 6, 10, 12, 14))));
}

}  // namespace
}  // namespace listcast::lab
