#include "webrtc/dtls.h"

#include <gmock/gmock.h>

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

  client.send_data(Bytes{1, 2});
  deliver_datagrams(0, server);
  EXPECT_THAT(server.take_data(), ::testing::ElementsAre(Bytes{1, 2}));
}

}  // namespace
}  // namespace listcast::webrtc
