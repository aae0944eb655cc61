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

}  // namespace
}  // namespace listcast::webrtc
