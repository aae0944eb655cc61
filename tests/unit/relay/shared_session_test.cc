// A gateway's session, which carries several members of one call.
#include <gmock/gmock.h>

#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

using telemetry::DropReason;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr RelayId kRelay{1};

class TestGateway final : private link::EndpointHandler {
 public:
  struct Delivery {
    TimePoint time;
    MemberId sender;
    std::vector<uint32_t> receivers;
  };

  TestGateway(MemoryNetwork& network, const RelayConfig& config, uint32_t host)
      : port(network.bind(host)),
        network_(network),
        config_(config),
        random_(host),
        endpoint_({.reports_packet_results = true}, *this, port, random_) {
    network.connect(port, endpoint_);
    const wire::TicketRenewal ticket = make_entry(10).ticket;
    session = &endpoint_.connect(network.now, *config.topology->find_client_address(kRelay),
                                 ticket.credential, ticket.secret, topology::get_call_slot(kCall),
                                 0, /*requests_sharing=*/true);
    network.run_for(4 * network.delay);
  }

  wire::ListedMember make_entry(uint32_t member, uint32_t epoch = 0, CallId call = kCall,
                                WallTime expiry = kWallTime + 1h) const {
    const auth::Ticket ticket =
        auth::issue_ticket(config_.keys.ticket[0], {call, MemberId{member}, expiry});
    return {MemberId{member}, epoch, {ticket.credential, ticket.secret}};
  }

  void send_value(uint8_t type, ByteView record) {
    session->send_record(network_.now, type, {}, Payload(record),
                         {.reliability = link::Reliability::kLatestValue});
    network_.run_for(3 * network_.delay);
  }
  void list_members(const wire::MemberList& members) {
    send_value(wire::kMemberListRecord, wire::encode_member_list(members));
  }

  void send_audio(uint32_t sender, const TestClient& receiver, size_t size = 100) const {
    send_audio(sender, receiver.entry, size);
  }
  void send_audio(uint32_t sender, const wire::Receiver& receiver, size_t size = 100) const {
    wire::MediaHeader header{.media_class = wire::MediaClass::kAudio, .sender = MemberId{sender}};
    header.receivers.push_back(receiver);
    wire::MediaHeaderBuffer buffer;
    session->send_record(network_.now, wire::kSharedMediaRecord,
                         wire::encode_media_header(wire::kSharedMediaRecord, header, buffer),
                         Payload(Bytes(size)), {.is_media = true});
  }

  MemoryNetwork::Port& port;
  link::Session* session = nullptr;
  std::vector<Delivery> deliveries;
  wire::AttachmentStatus status;
  size_t timed_result_count = 0;

 private:
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint now, link::Session& /*session*/, uint8_t type,
                     ByteView record) override {
    if (type == wire::kAttachmentStatusRecord) {
      status = wire::parse_attachment_status(record).value();
      return;
    }
    ASSERT_EQ(type, wire::kSharedMediaRecord);
    const wire::MediaHeader header = wire::parse_media_record(type, record).value().header;
    Delivery& delivery = deliveries.emplace_back(Delivery{now, header.sender});
    for (const wire::Receiver& receiver : header.receivers)
      delivery.receivers.push_back(to_integer(receiver.member));
  }
  void handle_acknowledgements(TimePoint /*now*/, link::Session& /*session*/,
                               std::span<const link::PacketResult> results) override {
    timed_result_count +=
        std::ranges::count(results, false, &link::PacketResult::is_arrival_time_estimated);
  }

  MemoryNetwork& network_;
  const RelayConfig& config_;
  SeededRandom random_;
  link::Endpoint endpoint_;
};

class SharedSessionTest : public OverlayTest {
 protected:
  SharedSessionTest() { start_overlay(1, 1); }

  TestGateway& add_gateway(std::initializer_list<uint32_t> members, uint32_t epoch = 0) {
    TestGateway& gateway = gateways_.emplace_back(network, config, 2000 + gateways_.size());
    wire::MemberList list;
    for (const uint32_t member : members) list.push_back(gateway.make_entry(member, epoch));
    gateway.list_members(list);
    return gateway;
  }

  void send_to_members(TestClient& sender, std::initializer_list<uint32_t> members) {
    wire::MediaHeader header{.media_class = wire::MediaClass::kAudio};
    for (const uint32_t member : members)
      header.receivers.push_back({MemberId{member}, kRelay, kNoRelay});
    sender.send_media(header, 100);
    network.run_for(5 * network.delay);
  }

  static std::vector<std::vector<uint32_t>> take_lists(TestGateway& gateway) {
    std::vector<std::vector<uint32_t>> lists;
    for (const TestGateway::Delivery& delivery : std::exchange(gateway.deliveries, {}))
      lists.push_back(delivery.receivers);
    return lists;
  }

 private:
  std::deque<TestGateway> gateways_;
};

TEST_F(SharedSessionTest, EachSessionGetsOneCopyWithOnlyItsListedMembers) {
  TestClient& sender = add_client(1);
  TestGateway& first = add_gateway({10, 11, 12});
  TestGateway& second = add_gateway({13});
  send_to_members(sender, {12, 13, 10});
  EXPECT_THAT(take_lists(first), ElementsAre(ElementsAre(12, 10)));
  EXPECT_THAT(take_lists(second), ElementsAre(ElementsAre(13)));

  first.list_members({first.make_entry(12)});
  send_to_members(sender, {10, 12});
  EXPECT_THAT(take_lists(first), ElementsAre(ElementsAre(12)));
}

TEST_F(SharedSessionTest, MemberWithoutItsOwnValidTicketNeitherSendsNorReceives) {
  TestClient& client = add_client(1);
  TestGateway& gateway = add_gateway({});
  wire::MemberList list{gateway.make_entry(10), gateway.make_entry(11), gateway.make_entry(10),
                        gateway.make_entry(13, 0, CallId{to_integer(kCall) + 256}),
                        gateway.make_entry(14, 0, kCall, kWallTime - 1s)};
  list[1].ticket.secret[0] ^= 1;
  list[2].member = MemberId{12};
  gateway.list_members(list);
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kUnauthenticated), 4);
  EXPECT_EQ(gateway.status.displaced_members.size(), 4);
  send_to_members(client, {10, 11, 12, 13, 14});
  EXPECT_THAT(take_lists(gateway), ElementsAre(ElementsAre(10)));
  for (uint32_t sender = 10; sender <= 14; ++sender) gateway.send_audio(sender, client);
  network.run_for(100ms);
  ASSERT_EQ(client.deliveries.size(), 1);
  EXPECT_EQ(client.deliveries[0].sender, MemberId{10});
}

TEST_F(SharedSessionTest, UnsharedSessionCannotNameASenderOrAddAMember) {
  TestClient& client = add_client(1);
  TestClient& receiver = add_client(1);
  TestGateway& gateway = add_gateway({10});
  wire::MediaHeader header{.media_class = wire::MediaClass::kAudio, .sender = MemberId{10}};
  header.receivers.push_back(receiver.entry);
  wire::MediaHeaderBuffer buffer;
  client.primary_session->send_record(
      network.now, wire::kSharedMediaRecord,
      wire::encode_media_header(wire::kSharedMediaRecord, header, buffer), Payload(Bytes(9)), {});
  client.primary_session->send_record(network.now, wire::kMemberListRecord,
                                      wire::encode_member_list({gateway.make_entry(11)}));
  network.run_for(100ms);
  EXPECT_THAT(receiver.deliveries, IsEmpty());
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kMalformed), 2);
}

TEST_F(SharedSessionTest, EachMemberHasItsOwnRateLimit) {
  TestClient& receiver = add_client(1);
  TestGateway& gateway = add_gateway({10, 11});
  for (int round = 0; round < 100; ++round) {
    for (int index = 0; index < 20; ++index) gateway.send_audio(10, receiver, 1000);
    gateway.send_audio(11, receiver);
    network.run_for(1ms);
  }
  network.run_for(500ms);
  EXPECT_GT(get_relay(1).get_drop_count(DropReason::kRateLimited), 0);
  EXPECT_EQ(std::ranges::count(receiver.deliveries, MemberId{11}, &TestClient::Delivery::sender),
            100);
}

TEST_F(SharedSessionTest, DeniedSenderReachesNoMemberNorALaterOne) {
  TestClient& sender = add_client(1);
  TestGateway& gateway = add_gateway({10});
  gateway.send_value(wire::kDeniedSendersRecord, wire::encode_denied_senders({{MemberId{1}}}));
  gateway.list_members({gateway.make_entry(10), gateway.make_entry(11)});
  send_to_members(sender, {10, 11});
  EXPECT_THAT(gateway.deliveries, IsEmpty());
  EXPECT_EQ(get_relay(1).get_drop_count(DropReason::kDeniedSender), 2);
}

TEST_F(SharedSessionTest, HigherEpochKeepsTheMemberWhileItsSessionWorks) {
  TestClient& sender = add_client(1);
  TestGateway& old_gateway = add_gateway({10, 11});
  TestGateway& new_gateway = add_gateway({10}, /*epoch=*/1);
  const wire::MemberList old_list{old_gateway.make_entry(10), old_gateway.make_entry(11)};
  for (int claim = 0; claim < 2; ++claim) {
    EXPECT_THAT(old_gateway.status.displaced_members,
                ElementsAre(wire::DisplacedMember{MemberId{10}, 1}));
    send_to_members(sender, {10, 11});
    EXPECT_THAT(take_lists(old_gateway), ElementsAre(ElementsAre(11)));
    EXPECT_THAT(take_lists(new_gateway), ElementsAre(ElementsAre(10)));
    old_gateway.list_members(old_list);
  }
  new_gateway.list_members({});
  old_gateway.list_members(old_list);
  EXPECT_THAT(old_gateway.status.displaced_members, IsEmpty());
  send_to_members(sender, {10});
  EXPECT_THAT(take_lists(old_gateway), ElementsAre(ElementsAre(10)));
}

TEST_F(SharedSessionTest, UnsharedSessionTakesOnlyItsOwnMember) {
  TestClient& sender = add_client(1);
  TestGateway& gateway = add_gateway({2, 10});
  TestClient& resumed = add_client(1);
  send_to_members(sender, {2, 10});
  EXPECT_EQ(resumed.deliveries.size(), 1);
  EXPECT_THAT(take_lists(gateway), ElementsAre(ElementsAre(10)));
}

TEST_F(SharedSessionTest, SessionWithoutMembersIsClosed) {
  TestGateway& gateway = add_gateway({});
  network.run_for(6500ms);
  EXPECT_EQ(gateway.session->get_statistics().epoch, 2);
}

TEST_F(SharedSessionTest, ExpiredTicketRemovesOnlyItsMember) {
  TestClient& sender = add_client(1, 0, kCall, kWallTime + 24h);
  TestGateway& gateway = add_gateway({10, 11});
  gateway.list_members({gateway.make_entry(10), gateway.make_entry(11, 0, kCall, kWallTime + 24h)});
  get_relay(1).wall_time += 2h;
  network.run_for(1s);
  send_to_members(sender, {10, 11});
  EXPECT_THAT(take_lists(gateway), ElementsAre(ElementsAre(11)));
}

TEST_F(SharedSessionTest, MembersMoveToAnotherThreadWithTheirSession) {
  TestClient& sender = add_client(1);
  TestGateway& gateway = add_gateway({10, 11});
  get_relay(1).assign_slots([](uint8_t /*slot*/) { return 1; });
  send_to_members(sender, {10, 11});
  EXPECT_THAT(take_lists(gateway), ElementsAre(ElementsAre(10, 11)));
  EXPECT_EQ(get_relay(1).get_core(0).get_attachment_count(), 0);
  EXPECT_EQ(get_relay(1).get_core(1).get_attachment_count(), 3);
}

TEST_F(SharedSessionTest, RelayHoldsForAGatewayOnlyWhatNoGatewayHasHeld) {
  const TestGateway& single_sender = add_gateway({10});
  const TestGateway& holding_sender = add_gateway({11, 12});
  TestGateway& receiver = add_gateway({13});
  const auto measure_hold = [&](const TestGateway& gateway, uint32_t sender) {
    const TimePoint send_time = network.now;
    gateway.send_audio(sender, {MemberId{13}, kRelay, kNoRelay});
    network.run_for(2 * network.delay + 10ms);
    return std::exchange(receiver.deliveries, {}).at(0).time - send_time - 2 * network.delay;
  };
  // A session's first packet does not wait.
  measure_hold(single_sender, 10);
  const Duration budget = config.topology->get_config().relay.max_hold_time;
  EXPECT_EQ(measure_hold(single_sender, 10), budget - 2 * kGatewayRoundTime);
  EXPECT_EQ(measure_hold(holding_sender, 11), 0ns);
  for (int index = 0; index < 20; ++index)
    get_relay(1).core->set_load(network.now, {.thread_utilization = 0.5});
  EXPECT_LE(measure_hold(single_sender, 10), budget - 2 * kGatewayRoundTime);
  EXPECT_EQ(measure_hold(holding_sender, 11), 0ns);
}

TEST_F(SharedSessionTest, LoadedRelayHoldsLessForAGatewayThanForAClient) {
  TestClient& sender = add_client(1);
  TestClient& receiver = add_client(1);
  TestGateway& gateway = add_gateway({10});
  for (int index = 0; index < 20; ++index)
    get_relay(1).core->set_load(network.now, {.thread_utilization = 0.5});
  send_to_members(sender, {2, 10});
  const TimePoint send_time = network.now;
  send_to_members(sender, {2, 10});
  EXPECT_GT(gateway.deliveries.at(1).time, send_time + 2 * network.delay);
  EXPECT_EQ(gateway.deliveries.at(1).time + kGatewayRoundTime, receiver.deliveries.at(1).time);
}

TEST_F(SharedSessionTest, ArrivalTimesAreSentOnlyOnRequest) {
  TestClient& receiver = add_client(1);
  TestGateway& gateway = add_gateway({10});
  // Returns the bytes that the relay sends in 1 s, of which those for `receiver` are constant.
  const auto measure_size = [&] {
    const size_t size = get_relay(1).client_port.sent_size;
    for (int index = 0; index < 500; ++index) {
      gateway.send_audio(10, receiver);
      network.run_for(2ms);
    }
    return get_relay(1).client_port.sent_size - size;
  };
  measure_size();
  const size_t light_size = measure_size();
  EXPECT_EQ(gateway.timed_result_count, 0);
  gateway.session->set_reports_packet_results(true);
  EXPECT_GT(measure_size(), light_size + 500);
  EXPECT_GT(gateway.timed_result_count, 450);
  gateway.session->set_reports_packet_results(false);
  for (int second = 0; second < 4; ++second) measure_size();
  EXPECT_LT(measure_size(), light_size + 250);
}

}  // namespace
}  // namespace listcast::relay
