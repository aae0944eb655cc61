// LiveKit's signaling, SCTP with DCEP, and the frames of data messages.
#include <google/protobuf/stubs/logging.h>
#include <google/protobuf/text_format.h>

#include "client/control/data_stream.h"
#include "gateway/livekit/call_view.h"
#include "livekit/connect_request.h"
#include "sctp/data_channels.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/livekit_join_request.h"
#include "tests/support/webrtc_offer.h"
#include "webrtc/dtls_records.h"

namespace listcast::fuzz {
namespace {

namespace lk = livekit::proto;

std::vector<Bytes> make_connect_requests() {
  lk::JoinRequest request;
  request.mutable_publisher_offer()->set_sdp(testing::kWebRtcOffer);
  livekit::AccessToken token{"a.b.c", "record"};
  token.state.add_stream_names()->set_mid("0");
  return {copy_bytes(testing::wrap_join_request(request)),
          copy_bytes(livekit::format_access_token(token))};
}

void read_connect_request(ByteView input) {
  const google::protobuf::LogSilencer silencer;
  const std::string text(as_text(input));
  try {
    check_property(livekit::parse_access_token(text).jwt.size() <= text.size(), "a JWT is a part");
    if (text.size() < 16) livekit::parse_join_query({{"protocol", text}, {"reconnect", text}});
    livekit::parse_join_request(absl::Base64Escape(text));
  } catch (const std::invalid_argument& error) {
    check_property(*error.what() != 0, "an error has a message");
  }
}

std::vector<Bytes> make_signal_requests() {
  Bytes input;
  for (const char* text :
       {"add_track { cid: 'c' type: VIDEO source: CAMERA layers { height: 180 } }", "offer {}",
        "track_setting { track_sids: 'TR_2_camera' height: 90 }",
        "subscription { track_sids: 'TR_2_camera' }", "offer {}",
        "sync_state { publish_tracks { track { sid: 'TR_1_xYQ' } } }"}) {
    lk::SignalRequest request;
    google::protobuf::TextFormat::ParseFromString(text, &request);
    append_part(input, {}, request.SerializeAsString());
  }
  return {input};
}

// An offer's `id` selects its sections' directions, and whether the remote track exists.
void apply_signal_requests(ByteView input) {
  const google::protobuf::LogSilencer silencer;
  static const webrtc::Offer kOffer = webrtc::parse_offer(testing::kWebRtcOffer);
  gateway::LiveKitPublications publications;
  gateway::LiveKitSubscriptions subscriptions(true);
  lk::TrackInfo track;
  track.set_sid("TR_2_camera");
  track.set_type(lk::VIDEO);
  split_parts(input, [&](ByteView part) {
    lk::SignalRequest request;
    if (!request.ParseFromArray(part.data(), part.size())) return;
    try {
      if (request.has_add_track()) publications.add_track({}, 1, request.add_track());
      publications.bind_late_tracks();
    } catch (const gateway::SignalingError& error) {
      check_property(!error.get_code().empty(), "an error has a code");
    }
    publications.restore_tracks({}, request.sync_state());
    subscriptions.restore_subscriptions(request.sync_state(), /*lists_disabled_tracks=*/true);
    subscriptions.apply_subscription(request.subscription());
    subscriptions.apply_settings(request.track_setting());
    const uint32_t bits = request.offer().id();
    subscriptions.set_tracks({});
    if ((bits & 1) == 0) subscriptions.set_tracks({{track.sid(), {{2, 0}, track}}});
    subscriptions.take_requirement();
    subscriptions.describe_video_demand(2);
    if (!request.has_offer()) return;
    gateway::OfferRequest offer{kOffer};
    offer.offer.sections[0].track_id = "c";
    offer.offer.sections[0].can_send = (bits & 2) == 0;
    offer.offer.sections[0].can_receive = (bits & 4) != 0;
    publications.complete_offer({}, offer);
    subscriptions.complete_offer(offer);
    for (const auto& [source, mid] : offer.subscriptions)
      check_property(!offer.publications.contains(mid), "a section has one use");
    check_property(publications.list_tracks().size() <= kMaxTracksPerMember, "tracks are limited");
  });
}

std::vector<Bytes> make_sctp_chunks() {
  Bytes input;
  append_part(input, Bytes{0, 3, 0, 29, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 50},
              {"\3\0\0\0\0\0\0\0\0\1\0\0a\0\0\0", 16});
  append_part(input, Bytes{0, 3, 0, 20, 0, 0, 0, 1, 0, 2, 0, 1, 0, 0, 0, 53}, "data");
  append_part(input, Bytes{3, 0, 0, 16, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0}, "");
  append_part(input, Bytes{192, 0, 0, 12, 0, 0, 0, 3, 0, 2, 0, 2}, "");
  return {input};
}

// Each part is the chunks of a packet of an established association. Its first TSN is relative.
void receive_sctp_chunks(ByteView input) {
  constexpr size_t kHeaderSize = 12;
  constexpr size_t kTsnOffset = kHeaderSize + 4;
  constexpr size_t kMaxMessageSize = 300;
  std::vector<Bytes> to_client;
  std::vector<Bytes> to_server;
  sctp::Association client([&](ByteView packet) { to_server.push_back(copy_bytes(packet)); },
                           sctp::kPort, kMaxMessageSize);
  sctp::DataChannels server([&](ByteView packet) { to_client.push_back(copy_bytes(packet)); },
                            sctp::kPort, kMaxMessageSize);
  client.handle_timeout({});
  while (!to_server.empty()) {
    for (const Bytes& packet : std::exchange(to_server, {}))
      server.get_association().handle_packet({}, packet);
    for (const Bytes& packet : std::exchange(to_client, {})) client.handle_packet({}, packet);
  }
  check_property(client.send_message({}, {0, 53, true, "unsent"}), "the handshake completes");
  const Bytes model = to_server.back();
  const auto read_tsn = [](const Bytes& packet) {
    return __builtin_bswap32(ByteReader(ByteView(packet).subspan(kTsnOffset)).read<uint32_t>());
  };
  sctp::DataChannels successor([](ByteView) {}, sctp::kPort, kMaxMessageSize);
  successor.add_channel(2, "a");
  successor.continue_association(server.get_association().get_checkpoint().value());
  split_parts(input, [&](ByteView part) {
    Bytes packet(model.begin(), model.begin() + kHeaderSize);
    packet.insert(packet.end(), part.begin(), part.end());
    if (packet.size() >= kTsnOffset + sizeof(uint32_t)) {
      const uint32_t tsn = __builtin_bswap32(read_tsn(model) + read_tsn(packet));
      ByteWriter(MutableBytes(packet).subspan(kTsnOffset)).write(tsn);
    }
    for (sctp::DataChannels* channels : {&server, &successor}) {
      channels->get_association().handle_packet({}, packet);
      while (const auto message = channels->receive_message({})) {
        check_property(message->payload.size() <= kMaxMessageSize, "a message is limited");
        channels->send_message({}, *message, true);
      }
      channels->get_association().handle_timeout({});
    }
  });
}

std::vector<Bytes> make_dtls_records() {
  return {webrtc::DtlsRecordLayer({}, 0, 1).seal_record(as_bytes("data"))};
}

void open_dtls_records(ByteView input) {
  webrtc::DtlsRecordLayer layer({}, 0, 1);
  for (const Bytes& data : layer.open_records(input))
    check_property(data.size() < input.size(), "data is a part of its record");
  check_property(layer.open_records(input).empty(), "a record is accepted once");
}

std::vector<Bytes> make_data_frames() {
  client::DataSender sender(0);
  Bytes input;
  for (uint64_t id = 1; id <= 4; ++id) {
    client::proto::DataContent content;
    content.set_message_id(id);
    content.set_payload("payload");
    const client::OutgoingData data{id, content.SerializeAsString()};
    sender.push_message({}, std::make_shared<client::OutgoingData>(data), id != 2);
  }
  while (const auto frame = sender.poll_frame({}, 1s))
    append_part(input, {}, frame->SerializeAsString());
  append_part(input, {}, "\x12\4\x08\2\x10\1");
  return {input};
}

void receive_data_frames(ByteView input) {
  client::DataSender sender(0);
  client::DataReceiver receiver;
  const auto data =
      std::make_shared<client::OutgoingData>(client::OutgoingData{1, std::string(3000, 'x')});
  uint64_t last_id = 0;
  TimePoint now;
  split_parts(input, [&](ByteView part) {
    client::proto::DataFrame frame;
    if (!frame.ParseFromArray(part.data(), part.size())) return;
    now += 1s;
    sender.push_message(now, data, true);
    sender.handle_acknowledgement(now, frame.acknowledgement());
    sender.poll_frame(now, 10ms);
    frame.has_lossy() ? receiver.handle_fragment(frame.lossy())
                      : receiver.handle_fragment(frame.reliable());
    while (receiver.has_message(/*is_reliable=*/false)) receiver.take_message(false);
    while (receiver.has_message()) {
      const DataMessage message = receiver.take_message();
      check_property(message.message_id > std::exchange(last_id, message.message_id),
                     "ids increase");
      if (last_id % 2 == 0) receiver.confirm_message(last_id);
    }
  });
}

const bool kIsRegistered =
    register_target("livekit_connect", {make_connect_requests, read_connect_request}) &&
    register_target("livekit_requests", {make_signal_requests, apply_signal_requests}) &&
    register_target("sctp", {make_sctp_chunks, receive_sctp_chunks}) &&
    register_target("dtls_records", {make_dtls_records, open_dtls_records}) &&
    register_target("data_frames", {make_data_frames, receive_data_frames});

}  // namespace
}  // namespace listcast::fuzz
