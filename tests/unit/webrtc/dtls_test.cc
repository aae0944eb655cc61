#include "webrtc/dtls.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <deque>
#include <thread>

namespace listcast::webrtc {
namespace {

using namespace std::chrono_literals;

// The server has freed its buffers by then.
TEST(DtlsTest, ServerRepeatsALostLastFlightAndCarriesData) {
  const DtlsContext context;
  std::array<std::deque<Bytes>, 2> queues;
  const auto make_sink = [&](size_t index) {
    return [&, index](ByteView datagram) {
      queues[index].emplace_back(datagram.begin(), datagram.end());
    };
  };
  DtlsEndpoint client(context, make_sink(0), DtlsRole::kClient);
  DtlsEndpoint server(context, make_sink(1), DtlsRole::kServer);
  // Returns whether the datagrams complete the handshake of `endpoint`.
  const auto deliver_datagrams = [&](size_t index, DtlsEndpoint& endpoint) {
    bool is_complete = false;
    for (const Bytes& datagram : std::exchange(queues[index], {}))
      is_complete |= endpoint.handle_datagram(datagram, context.get_fingerprint()).has_value();
    return is_complete;
  };
  client.handle_timeout();
  deliver_datagrams(0, server);
  deliver_datagrams(1, client);
  ASSERT_TRUE(deliver_datagrams(0, server));
  queues[1].clear();
  // OpenSSL's timer runs on the real clock.
  for (; queues[0].empty(); std::this_thread::sleep_for(10ms)) client.handle_timeout();
  deliver_datagrams(0, server);
  ASSERT_TRUE(deliver_datagrams(1, client));

  DtlsRecordLayer sender(client.export_record_keys().value(), 7, DtlsRecordLayer::kFirstSequence);
  DtlsRecordLayer receiver(server.export_record_keys().value(), 9, DtlsRecordLayer::kFirstSequence);
  const Bytes record = sender.seal_record(Bytes{1, 2});
  // Every byte but the two of the version is authenticated.
  for (size_t index = 3; index < record.size(); ++index) {
    Bytes damaged_record = record;
    damaged_record[index] ^= 1;
    EXPECT_THAT(receiver.open_records(damaged_record), ::testing::IsEmpty());
  }
  EXPECT_THAT(sender.open_records(record), ::testing::IsEmpty());
  EXPECT_THAT(receiver.open_records(record), ::testing::ElementsAre(Bytes{1, 2}));
  EXPECT_THAT(receiver.open_records(record), ::testing::IsEmpty());
}

TEST(DtlsTest, ServerAcceptsTheKeysGroupsAndCipherSuitesOfOtherStacks) {
  for (const auto& [key_type, group, suite] :
       {std::tuple("RSA", "P-256", "ECDHE-ECDSA-AES128-SHA"),
        std::tuple("ED25519", "X25519:P-256", "ECDHE-ECDSA-CHACHA20-POLY1305"),
        std::tuple("RSA", "P-384:P-256", "ECDHE-ECDSA-AES256-GCM-SHA384")}) {
    const bool is_rsa = std::string_view(key_type) == "RSA";
    const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, key_type, size_t{2048}),
                                        EVP_PKEY_free);
    const std::shared_ptr<X509> certificate(X509_new(), X509_free);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), is_rsa ? EVP_sha256() : nullptr);
    std::array<uint8_t, 32> hash{};
    X509_digest(certificate.get(), EVP_sha256(), hash.data(), nullptr);

    const DtlsContext server_context;
    const DtlsContext client_context;
    SSL_CTX* native_context = client_context.get_native_context();
    ASSERT_EQ(SSL_CTX_use_cert_and_key(native_context, certificate.get(), key.get(), nullptr, 1),
              1);
    ASSERT_EQ(SSL_CTX_set1_groups_list(native_context, group), 1);
    ASSERT_EQ(SSL_CTX_set1_client_sigalgs_list(native_context, is_rsa ? "RSA+SHA256" : "ed25519"),
              1);
    ASSERT_EQ(SSL_CTX_set_cipher_list(native_context, suite), 1);
    std::array<std::vector<Bytes>, 2> flights;
    const auto make_sink = [&](size_t index) {
      return [&, index](ByteView data) { flights[index].emplace_back(data.begin(), data.end()); };
    };
    DtlsEndpoint client(client_context, make_sink(0), DtlsRole::kClient);
    DtlsEndpoint server(server_context, make_sink(1), DtlsRole::kServer);
    client.handle_timeout();
    bool has_keys = false;
    while (!flights[0].empty()) {
      for (const Bytes& datagram : std::exchange(flights[0], {}))
        has_keys |= server.handle_datagram(datagram, fmt::format("{:02X}", fmt::join(hash, ":")))
                        .has_value();
      for (const Bytes& datagram : std::exchange(flights[1], {}))
        client.handle_datagram(datagram, server_context.get_fingerprint());
    }
    EXPECT_TRUE(has_keys) << suite;
  }
}

}  // namespace
}  // namespace listcast::webrtc
