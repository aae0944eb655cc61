// Emulated LiveKit clients at the gateways of a GatewayFixture.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <regex>

#include "gateway/livekit/livekit_signaling.h"
#include "gateway/resumption_record.h"
#include "tests/support/webrtc_offer.h"
#include "tests/unit/gateway/gateway_fixture.h"
#include "webrtc/secure_transport.h"
#include "webrtc/stun.h"

namespace listcast::gateway::livekit_testing {

// Every client has this certificate.
inline const webrtc::DtlsContext& get_client_context() {
  static const webrtc::DtlsContext kContext;
  return kContext;
}

inline std::string set_fingerprint(const std::string& sdp) {
  return std::regex_replace(sdp, std::regex("sha-256 [^\r]*"),
                            "sha-256 " + get_client_context().get_fingerprint());
}

inline std::string find_attribute(const std::string& sdp, const std::string& name) {
  std::smatch match;
  std::regex_search(sdp, match, std::regex("a=" + name + "(\\S+)"));
  return match.str(1);
}

inline lk::SignalRequest make_publishing_offer(const std::string& track_id) {
  lk::SignalRequest request;
  request.mutable_offer()->set_sdp(set_fingerprint(std::regex_replace(
      testing::kWebRtcOffer, std::regex("a=sendonly"), "a=sendonly\r\na=msid:- " + track_id)));
  return request;
}

// The ICE, DTLS and SRTP of a client's peer connection.
struct ClientTransport {
  ClientTransport(testing::MemoryNetwork::Port& bound_port, webrtc::DtlsRole dtls_role)
      : port(bound_port), role(dtls_role) {}

  testing::MemoryNetwork::Port& port;
  const webrtc::DtlsRole role;
  SocketAddress gateway_address;
  webrtc::Counters counters;
  webrtc::SecureTransport transport{
      get_client_context(),
      [this](ByteView datagram, size_t) { port.send_datagram(gateway_address, datagram); },
      counters, role};
  // Of the authentic RTP packets.
  std::set<uint32_t> ssrcs;
  std::vector<uint16_t> transport_sequences;
  // Their RTP sequence numbers, by SSRC.
  std::map<uint32_t, std::vector<uint16_t>> sequences;
};

struct Client {
  void send_request(const lk::SignalRequest& request) const {
    websocket->to_gateway.push_back(request.SerializeAsString());
  }

  // With `count` sections that receive video, and three that receive audio.
  void send_offer(size_t count) const {
    std::string sdp = testing::kWebRtcOffer;
    for (size_t mid = 2; mid <= count + 3; ++mid) {
      const bool is_video = mid <= count;
      sdp += fmt::format(
          "m={} 9 UDP/TLS/RTP/SAVPF {}\r\nc=IN IP4 0.0.0.0\r\na=recvonly\r\n"
          "a=rtpmap:96 VP8/90000\r\na=rtpmap:111 opus/48000/2\r\na=mid:{}\r\n",
          is_video ? "video" : "audio", is_video ? 96 : 111, is_video ? mid : 100 + mid - count);
    }
    lk::SignalRequest request;
    request.mutable_offer()->set_sdp(set_fingerprint(sdp));
    send_request(request);
  }

  // Accepts all sections of the gateway's offer.
  void send_answer(const std::string& offer) const {
    lk::SignalRequest request;
    const std::string answer = std::regex_replace(offer, std::regex("\no=- \\d+"), "\no=- 2");
    request.mutable_answer()->set_sdp(
        set_fingerprint(std::regex_replace(answer, std::regex("a=sendonly"), "a=recvonly")));
    send_request(request);
  }

  // Removes and returns the responses of one type.
  std::vector<lk::SignalResponse> take_responses(lk::SignalResponse::MessageCase type) const {
    std::vector<lk::SignalResponse> responses;
    std::erase_if(websocket->to_browser, [&](const std::string& bytes) {
      lk::SignalResponse response;
      EXPECT_TRUE(response.ParseFromString(bytes));
      if (response.message_case() == type) responses.push_back(response);
      return response.message_case() == type;
    });
    return responses;
  }

  livekit::AccessToken take_token() const {
    const auto responses = take_responses(lk::SignalResponse::kRefreshToken);
    return livekit::parse_access_token(responses.at(responses.size() - 1).refresh_token());
  }

  std::shared_ptr<testing::MemoryWebSocket> websocket =
      std::make_shared<testing::MemoryWebSocket>();
};

class LiveKitFixture : public GatewayFixture {
 protected:
  Client connect_client(livekit::AccessToken token, bool reconnects = false,
                        size_t gateway_index = 0) {
    Client client;
    lk::JoinRequest request;
    request.mutable_connection_settings()->set_auto_subscribe(true);
    request.set_reconnect(reconnects);
    request.mutable_client_info()->set_protocol(protocol_);
    request.mutable_client_info()->set_sdk(sdk_);
    gateways_[gateway_index].open_session(
        client.websocket, std::make_unique<LiveKitSignaling>(client.websocket, std::move(token),
                                                             request, has_two_connections_));
    run_for(2s);
    return client;
  }

  lk::SessionDescription negotiate_sections(const Client& client, size_t count) {
    client.send_offer(count);
    run_for(100ms);
    return client.take_responses(lk::SignalResponse::kAnswer).at(0).answer();
  }

  ClientTransport& add_transport(webrtc::DtlsRole role = webrtc::DtlsRole::kClient) {
    return transports_.emplace_back(
        network_.bind(SocketAddress::from_ipv4(0x0e000001 + transports_.size(), 1)), role);
  }

  // Makes an ICE check, and a handshake unless there has been one. `sdp` is the gateway's.
  void connect_transport(ClientTransport& client, const std::string& sdp,
                         size_t gateway_index = 0) {
    client.gateway_address = SocketAddress::from_ipv4(kFirstGatewayHost + gateway_index, 1);
    client.port.handle_datagram = [&client,
                                   fingerprint = find_attribute(sdp, "fingerprint:sha-256 ")](
                                      const SocketAddress& /*source*/, MutableBytes datagram) {
      webrtc::SrtpTransport::InboundBuffer buffer;
      const ByteView packet = client.transport.handle_datagram(datagram, fingerprint, buffer);
      if (packet.empty() || rtp::is_rtcp(packet)) return;
      const auto record_sequence = [&](uint8_t id, ByteView value) {
        if (id == 3) client.transport_sequences.push_back(value[0] << 8 | value[1]);
      };
      rtp::for_each_extension_element(rtp::parse_packet(packet).value().extension, record_sequence);
      const rtp::Packet header = rtp::parse_packet(packet).value();
      client.ssrcs.insert(header.ssrc);
      client.sequences[header.ssrc].push_back(header.sequence);
    };
    // A route belongs to one session.
    ++client.port.address.port;
    client.port.send_datagram(
        client.gateway_address,
        webrtc::encode_binding_request(find_attribute(sdp, "ice-ufrag:") + ":a",
                                       find_attribute(sdp, "ice-pwd:"), random_));
    client.transport.handle_timeout();
    run_for(500ms);
  }

  // Answers offers until none follows, and returns the last.
  lk::SessionDescription answer_offers(const Client& client) {
    lk::SessionDescription offer;
    for (auto offers = client.take_responses(lk::SignalResponse::kOffer); !offers.empty();
         offers = client.take_responses(lk::SignalResponse::kOffer)) {
      EXPECT_THAT(offers, ::testing::SizeIs(1));
      offer = offers[0].offer();
      client.send_answer(offer.sdp());
      run_for(200ms);
    }
    return offer;
  }

  // Returns the response to the request for a track.
  lk::SignalResponse add_track(const Client& client, lk::TrackSource source) {
    lk::SignalRequest request;
    request.mutable_add_track()->set_cid("cid");
    request.mutable_add_track()->set_source(source);
    request.mutable_add_track()->set_type(lk::VIDEO);
    client.send_request(request);
    run_for(10ms);
    const auto published = client.take_responses(lk::SignalResponse::kTrackPublished);
    return published.empty() ? client.take_responses(lk::SignalResponse::kRequestResponse).at(0)
                             : published.at(0);
  }

  std::optional<ResumptionRecord> open_transport(const livekit::AccessToken& token,
                                                 const std::string& secret) {
    const std::vector keys{
        cluster::select_keys(cluster_.keys, cluster::KeyRole::kGateway).gateway.front() +
        " transport" + secret};
    return open_record(keys, get_wall_time(), token.state.transports().at(0).sealed_keys());
  }

  // As a new client sees them.
  std::vector<lk::TrackInfo> list_tracks(const std::string& identity) {
    const Client observer = connect_client({create_token("observer")});
    std::vector<lk::TrackInfo> tracks;
    for (const lk::SignalResponse& response :
         observer.take_responses(lk::SignalResponse::kUpdate)) {
      for (const lk::ParticipantInfo& info : response.update().participants()) {
        if (info.identity() == identity) tracks.assign(info.tracks().begin(), info.tracks().end());
      }
    }
    return tracks;
  }

  // Of the clients that connect later.
  bool has_two_connections_ = false;
  int protocol_ = 15;
  lk::ClientInfo::SDK sdk_ = lk::ClientInfo::UNKNOWN;
  std::deque<ClientTransport> transports_;
};

}  // namespace listcast::gateway::livekit_testing
