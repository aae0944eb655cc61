// A member that holds valid keys sends malformed and expensive input to its gateway.
#include <gmock/gmock.h>

#include <regex>

#include "tests/support/webrtc_offer.h"
#include "tests/unit/gateway/gateway_fixture.h"
#include "webrtc/secure_transport.h"
#include "webrtc/stun.h"

namespace listcast::gateway {
namespace {

using nlohmann::json;
using ::testing::Contains;
using ::testing::Key;
using ::testing::Not;

constexpr uint32_t kSsrc = 7;

class HostileInputTest : public GatewayFixture {
 protected:
  HostileInputTest()
      : other_call_{&add_browser(0, "other"), &add_browser(0, "other")}, peer_(add_browser(0)) {
    send_message(json{{"type", "join"}, {"token", create_token("hostile")}}.dump());
    run_for(1s);
    send_message(create_offer().dump());
    run_for(100ms);
    connect_media(take_messages("answer").at(0)["sdp"]);
    run_for(3s);
  }

  json create_offer() const {
    const std::string sdp =
        std::regex_replace(testing::kWebRtcOffer, std::regex("0a:0b"), dtls_.get_fingerprint());
    return {{"type", "offer"},
            {"sdp", std::regex_replace(sdp, std::regex("a=rid:.*\r\n"), "")},
            {"publications", {{{"mid", "0"}, {"label", "camera"}}}},
            {"subscriptions", {{{"mid", "1"}, {"member_id", peer_.member_id}, {"track_id", 1}}}}};
  }

  void connect_media(const std::string& answer) {
    const auto find_attribute = [&](const std::string& name) {
      std::smatch match;
      std::regex_search(answer, match, std::regex("a=" + name + "(\\S+)"));
      return match.str(1);
    };
    port_.handle_datagram = [this, fingerprint = find_attribute("fingerprint:sha-256 ")](
                                const SocketAddress& /*source*/, MutableBytes datagram) {
      webrtc::SrtpTransport::InboundBuffer buffer;
      transport_.handle_datagram(datagram, fingerprint, buffer);
    };
    send_datagram(webrtc::encode_binding_request(find_attribute("ice-ufrag:") + ":a",
                                                 find_attribute("ice-pwd:"), random_));
    transport_.handle_timeout();
    send_message(R"({"type": "answer_applied"})");
  }

  void send_message(const std::string& message) { websocket_->to_gateway.push_back(message); }
  void send_datagram(ByteView datagram) {
    port_.send_datagram(SocketAddress::from_ipv4(kFirstGatewayHost, 1), datagram);
  }

  // Discards the messages of other types.
  std::vector<json> take_messages(const std::string& type) {
    std::vector<json> messages;
    for (const std::string& text : std::exchange(websocket_->to_browser, {})) {
      if (json message = json::parse(text); message["type"] == type) messages.push_back(message);
    }
    return messages;
  }

  // Replaces up to three bytes, and sometimes cuts the end off.
  template <typename Sequence>
  Sequence mutate(Sequence input, uint64_t value_count = 256) {
    for (uint64_t count = random_.draw_below(4); count > 0; --count)
      input[random_.draw_below(input.size())] = random_.draw_below(value_count);
    if (random_.draw_below(8) == 0) input.resize(1 + random_.draw_below(input.size()));
    return input;
  }

  // Calls `send_input` every `interval` for 1.2 s.
  void expect_no_effect_on_other_call(Duration interval, const std::function<void()>& send_input) {
    TimePoint send_time;
    port_.get_next_deadline = [&] { return send_time; };
    port_.handle_timeout = [&] {
      send_time = now() + interval;
      send_input();
    };
    ASSERT_TRUE(transport_.is_connected());
    expect_complete_media(other_call_);
    port_.get_next_deadline = nullptr;
    run_for(100ms);
    EXPECT_THAT(get_status().error_counts, Not(Contains(Key("internal_error"))));
  }

  GatewayStatus get_status() { return gateways_[0].get_core().get_status(); }

  const std::vector<testing::MemoryBrowser*> other_call_;
  // In the hostile member's call.
  testing::MemoryBrowser& peer_;
  const std::shared_ptr<testing::MemoryWebSocket> websocket_ = gateways_[0].open_websocket();
  testing::MemoryNetwork::Port& port_ = network_.bind(SocketAddress::from_ipv4(0x0e000001, 1));
  const webrtc::DtlsContext dtls_;
  webrtc::Counters counters_;
  webrtc::SecureTransport transport_{
      dtls_, [this](ByteView datagram, size_t /*datagram_size*/) { send_datagram(datagram); },
      counters_, webrtc::DtlsRole::kClient};
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostileInputTest,
                         ::testing::Range(1, 1 + client::get_seed_count()));

TEST_P(HostileInputTest, MutatedPacketsAreCountedDrops) {
  uint16_t sequence = 0;
  expect_no_effect_on_other_call(1ms, [&] {
    const Bytes extension = {0xbe, 0xde, 0, 1, 0x31, 0, static_cast<uint8_t>(++sequence), 0};
    const Bytes keyframe = {0x90, 0x80, 0x01, 0x10, 0, 0, 0x9d, 1, 0x2a, 16, 0, 16, 0};
    const Bytes media =
        rtp::encode_packet({true, 96, sequence, 90U * sequence, kSsrc, {}, extension, keyframe});
    const Bytes feedback = rtp::RtcpWriter(kSsrc, "")
                               .add_nack(1002, std::array{sequence})
                               .add_picture_loss(1002)
                               .add_bit_rate(1002, 1'000'000)
                               .add_transport_feedback(1002, {sequence, 0, {1ms, {}, 90ms}})
                               .get_datagram();
    for (const Bytes& packet : {media, feedback}) {
      transport_.send_packet(mutate(packet));
      send_datagram(mutate(packet));
    }
    send_datagram(mutate(webrtc::encode_binding_request("a:b", "password", random_)));
    // A plaintext alert of DTLS.
    send_datagram(mutate(Bytes{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 2, 40}));
  });
  const webrtc::Counters counters = get_status().counters;
  EXPECT_GT(counters.invalid_stun_count, 0);
  EXPECT_GT(counters.invalid_dtls_count, 0);
  EXPECT_GT(counters.invalid_srtp_count, 0);
  EXPECT_GT(counters.invalid_rtp_count, 0);
  EXPECT_GT(counters.unknown_stream_count, 0);
}

TEST_P(HostileInputTest, EachMutatedOfferGetsAnAnswerOrAnErrorWithItsCause) {
  size_t offer_count = 0;
  take_messages("");
  expect_no_effect_on_other_call(20ms, [&] {
    json offer = create_offer();
    offer["sdp"] = mutate(offer["sdp"].get<std::string>(), 128);
    send_message(++offer_count % 4 == 0 ? mutate(offer.dump(), 128) : offer.dump());
  });
  std::map<std::string, size_t> counts;
  for (const std::string& text : websocket_->to_browser) {
    const json message = json::parse(text);
    ++counts[message["type"]];
    EXPECT_NE(message.value("message", "absent"), "") << message;
  }
  EXPECT_GT(counts["error"], 0);
  EXPECT_EQ(counts["answer"] + counts["error"], offer_count);
  EXPECT_FALSE(websocket_->is_closed);
}

TEST_P(HostileInputTest, FeedbackOnFarMorePacketsThanWereSentIsLimited) {
  Bytes datagram = rtp::RtcpWriter(kSsrc, "").get_datagram();
  for (int index = 0; index < 50; ++index) {
    // Transport-wide feedback that reports 8,000 packets as lost.
    const Bytes part = {0x8f, 205, 0,    5,    0, 0, 0, kSsrc, 0,    0,    0, 0,
                        0,    0,   0x1f, 0x40, 0, 0, 0, 0,     0x1f, 0x40, 0, 0};
    datagram.insert(datagram.end(), part.begin(), part.end());
  }
  ASSERT_EQ(rtp::parse_rtcp(datagram).value().transport_feedback.back().arrival_times.size(), 8000);
  size_t sent_count = 0;
  expect_no_effect_on_other_call(5ms, [&] {
    transport_.send_packet(datagram);
    ++sent_count;
  });
  EXPECT_EQ(get_status().counters.rate_limit_drop_count, sent_count);
}

TEST_P(HostileInputTest, LargeMessagesCountAsSeveral) {
  const std::string message =
      json{{"type", "heartbeat"}, {"padding", std::string(100'000, 'a')}}.dump();
  expect_no_effect_on_other_call(20ms, [&] { send_message(message); });
  EXPECT_EQ(take_messages("error").at(0)["code"], "rate_limited");
}

}  // namespace
}  // namespace listcast::gateway
