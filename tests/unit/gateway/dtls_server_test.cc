#include "gateway/dtls_server.h"

#include <gtest/gtest.h>

#include <thread>

namespace listcast::gateway {
namespace {

class ImmediateJobQueue final : public JobQueue {
  void post_job(Job job) override { job()({}); }
  void set_request_class(RequestClass /*request_class*/) override {}
  size_t get_pending_count() const override { return 0; }
};

TEST(DtlsLastFlightTest, IsRepeatedAfterTheHandshakeIsFreed) {
  const auto context = std::make_shared<const webrtc::DtlsContext>();
  ImmediateJobQueue jobs;
  std::vector<Bytes> to_client;
  std::vector<Bytes> to_server;
  std::optional<webrtc::SrtpKeys> server_keys;
  DtlsServer server(context, jobs, [&](TimePoint, const DtlsServer::Result& result) {
    if (result.keys) return void(server_keys = result.keys);
    std::ranges::copy(result.datagrams, std::back_inserter(to_client));
  });
  webrtc::DtlsEndpoint client(
      *context,
      [&](ByteView datagram) { to_server.emplace_back(datagram.begin(), datagram.end()); },
      webrtc::DtlsRole::kClient);
  std::optional<webrtc::SrtpKeys> client_keys;
  // The client's timer runs on the real clock.
  for (int round = 0; round < 500 && !client_keys; ++round) {
    client.handle_timeout();
    for (const Bytes& datagram : std::exchange(to_server, {}))
      server.handle_datagram({}, datagram, context->get_fingerprint());
    for (const Bytes& datagram : std::exchange(to_client, {})) {
      if (const auto keys = client.handle_datagram(datagram, context->get_fingerprint()))
        client_keys = keys;
    }
    std::this_thread::sleep_for(10ms);
  }
  ASSERT_TRUE(server_keys && client_keys);
  EXPECT_EQ(client_keys->outbound, server_keys->inbound);
  EXPECT_FALSE(server.handle_datagram({}, Bytes{21, 0xfe, 0xfd}, context->get_fingerprint()));
}

}  // namespace
}  // namespace listcast::gateway
