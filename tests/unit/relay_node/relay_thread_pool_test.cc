// Real threads and sockets on loopback.
#include "node/relay_thread_pool.h"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "auth/ticket.h"
#include "cluster/generate.h"
#include "io/clock.h"
#include "io/cpu_affinity.h"

namespace listcast::node {
namespace {

const SocketAddress kLoopback = SocketAddress::from_ipv4(0x7f000001, 0);
constexpr uint64_t kCallCount = 12;

// In each call, member 1 on relay 1 sends to member 2 on relay 2.
class RelayThreadPoolTest : public testing::Test, private link::EndpointHandler {
 protected:
  RelayThreadPoolTest() {
    const cluster::GeneratedCluster cluster =
        cluster::generate_cluster({.sites = {{"site", "region", 2, 1}}},
                                  cluster::make_free_port_allocator(kLoopback), random);
    const relay::RelayConfig config{std::make_shared<topology::Topology>(cluster.config),
                                    cluster.keys};
    for (const cluster::RelayNode& node : cluster.config.relays) {
      pools.emplace_back(node, config, [] {});
      for (uint64_t call = 1; call <= kCallCount; ++call) {
        const auth::Ticket ticket = auth::issue_ticket(
            cluster.keys.ticket[0],
            {CallId{call}, MemberId{to_integer(node.id)}, io::read_wall_clock() + 1h});
        sessions.push_back(&endpoint.connect(io::read_clock(), node.client_address.advertised,
                                             ticket.credential, ticket.secret,
                                             topology::get_call_slot(CallId{call})));
        sessions.back()->set_tag(call);
      }
    }
  }

  void send_packets(uint64_t sequence) {
    wire::MediaHeader header{wire::MediaClass::kAudio};
    header.sequence = sequence;
    header.receivers.push_back({MemberId{2}, RelayId{2}, kNoRelay});
    wire::MediaHeaderBuffer buffer;
    const Payload record(wire::encode_media_header(wire::kUplinkMediaRecord, header, buffer),
                         Bytes(100));
    for (link::Session* session : std::span(sessions).first(kCallCount)) {
      session->send_record(io::read_clock(), wire::kUplinkMediaRecord, {}, record,
                           {.is_media = true, .reliability = link::Reliability::kRetransmit});
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end = io::read_clock() + duration; io::read_clock() < end;) {
      const std::span<const ReceivedBatch> batches = socket.receive_batch();
      endpoint.handle_batches(io::read_clock(), batches);
      endpoint.handle_timeout(io::read_clock());
      if (batches.empty()) std::this_thread::sleep_for(1ms);
    }
  }

  SystemRandom random;
  std::deque<RelayThreadPool> pools;
  io::UdpSocket socket{kLoopback};
  link::Endpoint endpoint{{}, *this, socket, random};
  std::vector<link::Session*> sessions;
  // The calls that have delivered each sequence number.
  std::map<uint64_t, std::set<uint64_t>> deliveries;

 private:
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint /*now*/, link::Session& session, uint8_t type,
                     ByteView record) override {
    const auto media = wire::parse_media_record(type, record);
    if (media && !media->is_drop_notice())
      deliveries[media->header.sequence].insert(session.get_tag());
  }
};

TEST_F(RelayThreadPoolTest, DeliversEveryPacketWhileSlotsMoveBetweenThreads) {
  // A relay starts no more threads than it has processors.
  const auto thread_count =
      static_cast<size_t>(std::min(std::ceil(io::count_usable_processors()), 3.0));
  if (thread_count < 2) GTEST_SKIP() << "a slot move needs 2 processors";
  const TimePoint deadline = io::read_clock() + 20s;
  while (deliveries[0].size() < kCallCount && io::read_clock() < deadline) {
    send_packets(0);
    run_for(20ms);
  }
  SeededRandom move_random(1);
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    send_packets(sequence);
    endpoint.handle_timeout(io::read_clock());
    for (RelayThreadPool& pool : pools) {
      SlotMove move{(sequence - 1) % thread_count, sequence % thread_count};
      for (size_t slot = 1; slot < relay::kSlotCount; ++slot)
        move.slots[slot] = move_random.draw_below(2) == 0;
      pool.move_slots(move);
    }
    while (deliveries[sequence].size() < kCallCount && io::read_clock() < deadline) run_for(10ms);
    ASSERT_EQ(deliveries[sequence].size(), kCallCount) << sequence;
  }
  for (RelayThreadPool& pool : pools) {
    std::vector<uint64_t> datagram_counts;
    pool.visit_threads([&](RelayThread& thread) {
      datagram_counts.push_back(thread.get_status().received_datagram_count);
    });
    ASSERT_GE(datagram_counts.size(), thread_count);
    for (size_t index = 0; index < thread_count; ++index) EXPECT_GT(datagram_counts[index], 0);
  }
}

}  // namespace
}  // namespace listcast::node
