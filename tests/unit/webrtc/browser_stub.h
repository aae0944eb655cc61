#pragma once

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "webrtc/dtls.h"
#include "webrtc/peer_connection.h"

namespace listcast::webrtc {

// The DTLS client and the SRTP session at the other end of a PeerConnection, without a link.
class BrowserStub : public PeerConnection::Handler {
 public:
  void connect(Offer offer, const char* srtp_profile = "SRTP_AEAD_AES_128_GCM") {
    offer.fingerprint = context_.get_fingerprint();
    connection.apply_offer(offer, {}, {});
    DtlsEndpoint server(
        context_, [this](ByteView datagram) { store_batch(datagram, datagram.size()); },
        DtlsRole::kServer);
    const std::shared_ptr<SSL> owner(SSL_new(context_.get_native_context()), SSL_free);
    SSL* client = owner.get();
    SSL_set_bio(client, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_mtu(client, 1200);
    SSL_set_tlsext_use_srtp(client, srtp_profile);
    for (int flight = 0; SSL_connect(client) != 1; ++flight) {
      ASSERT_LT(flight, 3);
      Bytes datagram(BIO_ctrl_pending(SSL_get_wbio(client)));
      BIO_read(SSL_get_wbio(client), datagram.data(), datagram.size());
      if (const auto keys = server.handle_datagram(datagram, connection.get_remote_fingerprint()))
        connection.set_keys(*keys);
      for (const Bytes& reply : std::exchange(datagrams_, {})) {
        BIO_write(SSL_get_rbio(client), reply.data(), reply.size());
      }
    }
    // RFC 5764, section 4.2: both keys, then both salts, the client's first.
    const bool is_gcm = SSL_get_selected_srtp_profile(client)->id == SRTP_AEAD_AES_128_GCM;
    const size_t salt_size = is_gcm ? 12 : 14;
    Bytes material(32 + 2 * salt_size);
    constexpr std::string_view kLabel = "EXTRACTOR-dtls_srtp";
    SSL_export_keying_material(client, material.data(), material.size(), kLabel.data(),
                               kLabel.size(), nullptr, 0, 0);
    SrtpKeys keys{is_gcm ? SrtpProfile::kAesGcm : SrtpProfile::kAesCounterSha1};
    std::copy_n(&material[0], 16, &keys.outbound[0]);
    std::copy_n(&material[16], 16, &keys.inbound[0]);
    std::copy_n(&material[32], salt_size, &keys.outbound[16]);
    std::copy_n(&material[32 + salt_size], salt_size, &keys.inbound[16]);
    srtp_.emplace(keys);
  }

  void apply_offer(Offer offer, const std::set<std::string>& published_mids,
                   const std::map<SourceId, std::string>& subscriptions = {},
                   const SubscriptionOptions& options = {}) {
    offer.fingerprint = context_.get_fingerprint();
    connection.apply_offer(offer, published_mids, subscriptions, options);
  }

  // Returns whether the connection finds it authentic.
  bool send_packet(Bytes packet) {
    const size_t size = packet.size();
    packet.resize(size + kMaxSrtpTrailerSize);
    packet.resize(srtp_.value().protect_packet(packet.data(), size));
    return connection.handle_datagram(now, now - read_delay, packet);
  }

  // Runs the connection's timers, and returns the packets that SRTP accepts. `is_lost` is called
  // for each datagram.
  std::vector<Bytes> receive_packets(const std::function<bool()>& is_lost = [] { return false; }) {
    connection.handle_timeout(now);
    std::vector<Bytes> packets;
    for (Bytes& datagram : std::exchange(datagrams_, {})) {
      if (is_lost()) continue;
      datagram.resize(srtp_.value().unprotect_packet(datagram));
      if (!datagram.empty()) packets.push_back(std::move(datagram));
    }
    return packets;
  }

 private:
  bool handle_media(TimePoint, const std::string&, size_t layer, ByteView payload,
                    PacketFlags) override {
    last_layer = layer;
    if (!is_muted) track_payloads.emplace_back(payload.begin(), payload.end());
    return !is_muted;
  }
  void handle_keyframe_request(TimePoint, SourceId) override { ++keyframe_request_count; }
  void handle_layer_change(TimePoint) override { ++layer_change_count; }

  void handle_undecodable_video(SourceId, const std::string& cause) override {
    decoding_problems.push_back(cause);
  }

  void handle_rotation(SourceId, int degrees) override { rotations.push_back(degrees); }

  void store_batch(ByteView batch, size_t datagram_size) {
    ++batch_count;
    for (ByteReader reader(batch); reader.get_remaining_size() > 0;) {
      const ByteView datagram =
          reader.read_bytes(std::min(datagram_size, reader.get_remaining_size()));
      datagrams_.emplace_back(datagram.begin(), datagram.end());
    }
  }

  // Serves both ends.
  DtlsContext context_;
  std::optional<SrtpSession> srtp_;
  std::vector<Bytes> datagrams_;

 public:
  TimePoint now{1h};
  Counters counters;
  PeerConnection connection{{}, std::bind_front(&BrowserStub::store_batch, this), *this, counters};
  std::vector<Bytes> track_payloads;
  size_t batch_count = 0;
  std::vector<int> rotations;
  size_t last_layer = 0;
  std::vector<std::string> decoding_problems;
  Duration read_delay{};
  bool is_muted = false;
  int keyframe_request_count = 0;
  int layer_change_count = 0;
};

}  // namespace listcast::webrtc
