// A program of its own, because it replaces operator new.
#include <cstdlib>

#include "tests/unit/relay/overlay_fixture.h"

namespace {

bool is_counting = false;
size_t allocation_count = 0;

}  // namespace

[[gnu::noinline]] void* operator new(size_t size) {
  allocation_count += is_counting ? 1 : 0;
  return std::malloc(size);
}
[[gnu::noinline]] void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return operator new(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}
[[gnu::noinline]] void operator delete(void* memory, size_t /*size*/) noexcept {
  std::free(memory);
}

namespace listcast::relay {
namespace {

// Keeps the test network's own allocations out of the count.
class UncountedSink final : public DatagramSink {
 public:
  explicit UncountedSink(DatagramSink& sink) : sink_(sink) {}

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    const bool was_counting = std::exchange(is_counting, false);
    sink_.send_datagram_batch(destination, batch, datagram_size);
    is_counting = was_counting;
  }

 private:
  DatagramSink& sink_;
};

TEST_F(OverlayTest, ForwardingAllocatesNothingPerPacket) {
  start_overlay(2, 1);
  TestRelay& relay = get_relay(1);
  UncountedSink client_sink(relay.client_port);
  UncountedSink peer_sink(relay.peer_port);
  SeededRandom random(99);
  relay.core =
      std::make_unique<RelayCore>(network.now, RelayOptions{RelayId{1}, [] { return kWallTime; }},
                                  config, client_sink, peer_sink, random);
  const auto count_allocations = [](auto& function) {
    function = [inner = function](const auto&... arguments) {
      is_counting = true;
      inner(arguments...);
      is_counting = false;
    };
  };
  count_allocations(relay.client_port.handle_datagram);
  count_allocations(relay.peer_port.handle_datagram);
  count_allocations(relay.peer_port.handle_timeout);

  TestClient& sender = add_client(1);
  TestClient& local_receiver = add_client(1);
  TestClient& remote_receiver = add_client(2);
  const auto send_packets = [&] {
    allocation_count = 0;
    remote_receiver.deliveries.clear();
    for (int index = 1; index <= 20'000; ++index) {
      sender.send({&local_receiver, &remote_receiver}, wire::MediaClass::kVideo);
      if (index % 5 == 0) network.run_for(1ms);
    }
    network.run_for(100ms);
  };
  send_packets();
  EXPECT_GT(allocation_count, 0) << "the first packets grow the queues";
  send_packets();
  EXPECT_EQ(remote_receiver.deliveries.size(), 20'000);
  // Advertisements and telemetry rounds allocate a few times per second.
  EXPECT_LT(allocation_count, 100);
}

}  // namespace
}  // namespace listcast::relay
