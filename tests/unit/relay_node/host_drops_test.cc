// What a relay learns from the kernel about the datagrams that its host drops or delays.
#include <linux/filter.h>
#include <sys/resource.h>

#include "io/clock.h"
#include "link/format.h"
#include "node/interface_monitor.h"
#include "node/relay_socket.h"
#include "tests/support/known_issue.h"
#include "tests/support/private_network.h"

namespace listcast::node {
namespace {

constexpr uint32_t kSessionId = 7;
constexpr size_t kDatagramSize = 1000;

SocketAddress make_address(uint32_t host_index, uint16_t port = 9) {
  return SocketAddress::from_ipv4(0x0a000000 + host_index, port);
}

class RelaySocketTest : public testing::PrivateNetworkTest {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    if (IsSkipped()) return;
    socket = std::make_unique<RelaySocket>(cluster::NodeAddress{make_address(1, 1000)},
                                           io::PortSharing::kNone, send_drops);
    receiver = std::make_unique<io::UdpSocket>(make_address(1, 2000));
  }

  // Host 2 is behind eth0, which then carries only the test's datagrams.
  void add_remote_host() {
    run_command(
        "ip link set eth0 addrgenmode none && ip -6 address flush dev eth0; "
        "ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:01 dev eth0");
  }

  void send_datagrams(const SocketAddress& destination, size_t count) {
    Bytes batch(count * kDatagramSize);
    split_datagram_batch(MutableBytes(batch), kDatagramSize, [](MutableBytes datagram) {
      ByteWriter(datagram).write(link::DataHeader{
          link::encode_first_byte(link::Channel::kMedia, link::DatagramType::kData), 0,
          kSessionId});
    });
    socket->send_datagram_batch(destination, batch, kDatagramSize);
  }

  link::SendDropLog send_drops;
  std::unique_ptr<RelaySocket> socket;
  std::unique_ptr<io::UdpSocket> receiver;
};

// Memory pressure is a state of the whole machine. A socket filter's drops look the same: they are
// in the socket's counter, with an empty buffer and no checksum error.
TEST_F(RelaySocketTest, DropsWithoutAChecksumErrorAreTheHostsOwn) {
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_all};
  ASSERT_EQ(setsockopt(receiver->get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program,
                       sizeof(program)),
            0);
  for (int index = 0; index < 3; ++index) send_datagrams(receiver->get_local_address(), 1);
  const io::ReceiveDropCounts counts = receiver->read_drop_counts();
  EXPECT_EQ(counts.overflow_count, 3);
  EXPECT_EQ(counts.corrupt_count, 0);
}

TEST_F(RelaySocketTest, DatagramsForADeadHostDoNotBlockOtherPeers) {
  constexpr int kBufferSize = 8 * 1024;
  // The kernel then keeps the datagrams for a minute.
  run_command("echo 20000 > /proc/sys/net/ipv4/neigh/eth0/retrans_time_ms");
  const TimePoint start_time = io::read_clock();
  socket->set_send_buffer_size(start_time, kBufferSize);
  for (int index = 0; index < 30; ++index) send_datagrams(make_address(2), 1);
  send_datagrams(receiver->get_local_address(), 1);
  ASSERT_TRUE(socket->has_waiting_datagrams());
  for (Duration elapsed{}; elapsed < 150ms; elapsed += 20ms) {
    socket->set_send_buffer_size(start_time + elapsed, kBufferSize);
    socket->flush_send_queue(start_time + elapsed);
  }
  EXPECT_FALSE(socket->has_waiting_datagrams());
}

TEST_F(RelaySocketTest, CountsExactlyItsOwnDropsInATailDropQueue) {
  add_remote_host();
  run_command("tc qdisc add dev eth0 root tbf rate 1kbit burst 4000 limit 4000");
  const std::array peers{make_address(2)};
  InterfaceMonitor monitor(make_address(1));
  socket->set_queue_drop_reporting(
      monitor.take_sample(io::read_clock(), peers).reported_batch_size);
  monitor.take_sample(io::read_clock(), peers);
  send_datagrams(peers[0], 30);
  for (int index = 0; index < 20; ++index) receiver->send_datagram(peers[0], Bytes(kDatagramSize));

  // The bucket and the queue each take one part of three datagrams.
  EXPECT_EQ(socket->take_drop_counts().queue_drop_count, 24);
  EXPECT_EQ(send_drops.take_datagram_count(peers[0], kSessionId), 24);
  const InterfaceSample sample = monitor.take_sample(io::read_clock(), peers);
  EXPECT_TRUE(sample.has_send_drops);
  EXPECT_EQ(sample.send_drop_count, 0);
}

// Its netlink socket cannot be opened.
InterfaceMonitor create_monitor_without_netlink() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit no_descriptors{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &no_descriptors);
  InterfaceMonitor monitor({});
  setrlimit(RLIMIT_NOFILE, &limit);
  return monitor;
}

TEST_F(RelaySocketTest, CountsItsDropsInATailDropQueueWithoutNetlink) {
  add_remote_host();
  run_command("tc qdisc add dev eth0 root tbf rate 1kbit burst 4000 limit 4000");
  InterfaceMonitor monitor = create_monitor_without_netlink();
  ASSERT_FALSE(monitor.is_available());
  socket->set_queue_drop_reporting(monitor.take_sample(io::read_clock(), {}).reported_batch_size);
  for (int index = 0; index < 10; ++index) send_datagrams(make_address(2), 3);
  EXPECT_EQ(socket->take_drop_counts().queue_drop_count, 24);
}

// The queue splits the batch, and its send succeeds.
TEST_F(RelaySocketTest, KnownIssueCountsSilentDropsWithoutNetlink) {
  add_remote_host();
  run_command("tc qdisc add dev eth0 root tbf rate 1kbit burst 4000 limit 4000");
  InterfaceMonitor monitor = create_monitor_without_netlink();
  ASSERT_FALSE(monitor.is_available());
  const std::array peers{make_address(2)};
  socket->set_queue_drop_reporting(
      monitor.take_sample(io::read_clock(), peers).reported_batch_size);
  send_datagrams(peers[0], 30);
  const uint64_t drop_count = socket->take_drop_counts().queue_drop_count +
                              monitor.take_sample(io::read_clock(), peers).send_drop_count;
  testing::expect_known_issue([&] { EXPECT_GT(drop_count, 0); });
}

TEST_F(RelaySocketTest, QueueDropsBeforeTheSocketEnablesReportingMayBeItsOwn) {
  add_remote_host();
  const std::array peers{make_address(2)};
  InterfaceMonitor monitor(make_address(1));
  monitor.take_sample(io::read_clock(), peers);
  run_command("tc qdisc add dev eth0 root tbf rate 1kbit burst 4000 limit 4000");
  const size_t batch_size = monitor.take_sample(io::read_clock(), peers).reported_batch_size;
  send_datagrams(peers[0], 30);
  socket->set_queue_drop_reporting(batch_size);

  const SocketDropCounts counts = socket->take_drop_counts();
  ASSERT_EQ(counts.queue_drop_count, 0);
  EXPECT_GT(
      monitor.take_sample(io::read_clock(), peers, counts.unconfirmed_batch_count).send_drop_count,
      0);
}

TEST_F(RelaySocketTest, TransmitConfirmationsSeparateItsOwnSilentDropsFromOthers) {
  add_remote_host();
  run_command("tc qdisc add dev eth0 root tbf rate 1gbit burst 1100 limit 100000");
  socket->set_transmit_confirmation(1);
  send_datagrams(make_address(2), 1);
  receiver->send_datagram(make_address(2), Bytes(1200));
  EXPECT_EQ(socket->take_drop_counts().unconfirmed_batch_count, 0);
  run_command("tc qdisc replace dev eth0 root tbf rate 1gbit burst 500 limit 100000");
  send_datagrams(make_address(2), 5);
  send_datagrams(receiver->get_local_address(), 5);
  EXPECT_EQ(socket->take_drop_counts().unconfirmed_batch_count, 5);
  socket->set_transmit_confirmation(0);
  send_datagrams(receiver->get_local_address(), 1);
  EXPECT_EQ(socket->take_drop_counts().unconfirmed_batch_count, 1);
}

TEST_F(RelaySocketTest, DatagramsAboveItsOwnMtuAreFailedSends) {
  add_remote_host();
  run_command("ip link set eth0 mtu 900");
  send_datagrams(make_address(2), 1);
  send_datagrams(make_address(2), 4);
  EXPECT_EQ(socket->take_drop_counts().send_failure_count, 5);
  EXPECT_EQ(send_drops.take_datagram_count(make_address(2), kSessionId), 5);
}

TEST_F(RelaySocketTest, IcmpErrorsFailNeitherSendsNorReads) {
  socket->set_queue_drop_reporting(kMaxBatchSize);
  const SocketAddress closed_port = make_address(1);
  for (int index = 0; index < 10; ++index) {
    send_datagrams(closed_port, 1);
    send_datagrams(receiver->get_local_address(), 1);
  }
  EXPECT_EQ(socket->take_drop_counts().send_failure_count, 0);
  EXPECT_EQ(receiver->receive_batch().size(), 10);
  send_datagrams(closed_port, 1);
  receiver->send_datagram(make_address(1, 1000), Bytes(1));
  EXPECT_EQ(socket->receive_batch().size(), 1);
}

TEST_F(RelaySocketTest, OutageOfItsInterfaceExplainsGapsInBothDirections) {
  const std::array peers{make_address(2)};
  InterfaceMonitor monitor(make_address(1));
  monitor.take_sample(io::read_clock(), peers);
  EXPECT_EQ(monitor.take_sample(io::read_clock(), peers).receive_drop_count, 0);
  run_command("ip link set eth1 down && ip link set eth1 up");
  const InterfaceSample sample = monitor.take_sample(io::read_clock(), peers);
  EXPECT_GT(sample.receive_drop_count, 0);
  EXPECT_GT(sample.send_drop_count, 0);
}

TEST(InterfaceDropsTest, CountsTheInputBacklogButNotUnknownProtocolsOrOtherInterfaces) {
  const auto count_drops = [](uint64_t receive_drop_count, uint64_t backlog_drop_count) {
    InterfaceSample sample;
    add_interface_drops(
        {}, {},
        {.receive_drop_count = receive_drop_count, .backlog_drop_count = backlog_drop_count},
        sample);
    return sample.receive_drop_count;
  };
  EXPECT_EQ(count_drops(5, 5), 5 * kMaxBatchDatagramCount);
  EXPECT_EQ(count_drops(5, 0), 0);
  EXPECT_EQ(count_drops(0, 5), 0);
}

}  // namespace
}  // namespace listcast::node
