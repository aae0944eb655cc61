// Deferred sends deliver the same bytes and report the same drops as immediate ones.
#include "node/batch_sender.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include "base/random.h"
#include "io/clock.h"
#include "link/format.h"
#include "node/interface_monitor.h"
#include "node/relay_socket.h"
#include "tests/support/private_network.h"

namespace listcast::node {
namespace {

constexpr size_t kDatagramSize = 1000;

SocketAddress make_address(uint32_t host_index, uint16_t port = 9) {
  return SocketAddress::from_ipv4(0x0a000000 + host_index, port);
}

// Asks the kernel without the product's code, so that a fault in that code fails the test.
const char* find_missing_zero_copy_support() {
  utsname system{};
  uname(&system);
  if (strverscmp(system.release, "6.15") < 0) return "zero-copy sends need Linux 6.15";
  // A kernel that offers io_uring refuses only the null parameters.
  if (syscall(SYS_io_uring_setup, 1, nullptr) < 0 && errno != EFAULT) return "io_uring is denied";
  const Bytes memory(4 * 1024 * 1024);
  if (mlock(memory.data(), memory.size()) != 0) return "zero-copy sends need locked memory";
  munlock(memory.data(), memory.size());
  return nullptr;
}

// The parameter is whether sends are zero-copy.
class BatchSenderTest : public testing::PrivateNetworkTest,
                        public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    if (IsSkipped()) return;
    if (const char* reason = GetParam() ? find_missing_zero_copy_support() : nullptr)
      GTEST_SKIP() << reason;
    sender->set_zero_copy(GetParam());
    ASSERT_EQ(sender->is_zero_copy(), GetParam());
    socket = std::make_unique<RelaySocket>(cluster::NodeAddress{make_address(1, 1000)},
                                           io::PortSharing::kNone, send_drops);
    socket->set_batch_sender(sender.get());
    receiver = std::make_unique<io::UdpSocket>(make_address(1, 2000));
  }

  // Returns the bytes of the batch.
  Bytes send_batch(const SocketAddress& destination, size_t size) {
    Bytes batch(size);
    random.fill(batch);
    batch[0] = link::encode_first_byte(link::Channel::kMedia, link::DatagramType::kData);
    const MutableBytes reserved = socket->reserve_batch(size);
    std::copy_n(batch.begin(), reserved.size(), reserved.begin());
    socket->send_datagram_batch(destination, reserved.empty() ? batch : reserved,
                                std::min(size, kDatagramSize));
    return batch;
  }

  Bytes receive_bytes(size_t size) {
    Bytes bytes;
    for (pollfd input{receiver->get_descriptor(), POLLIN};
         bytes.size() < size && poll(&input, 1, 5000) > 0;) {
      for (const ReceivedBatch& batch : receiver->receive_batch())
        bytes.insert(bytes.end(), batch.bytes.begin(), batch.bytes.end());
    }
    return bytes;
  }

  SeededRandom random{1};
  link::SendDropLog send_drops;
  std::unique_ptr<BatchSender> sender = std::make_unique<BatchSender>();
  std::unique_ptr<RelaySocket> socket;
  std::unique_ptr<io::UdpSocket> receiver;
};

TEST_P(BatchSenderTest, DeliversBatchesOfAnySizeAroundFailedOnes) {
  uint64_t failure_count = 0;
  for (int round = 0; round < 20; ++round) {
    Bytes expected;
    for (int index = 0; index < 50; ++index) {
      const size_t size = 1 + random.draw_below(index % 10 == 0 ? 64 * kDatagramSize : 3000);
      if (random.draw_below(30) == 0) {
        const Bytes batch = send_batch(SocketAddress::from_ipv4(0x0b000001, 9), size);
        failure_count += count_datagrams(batch, kDatagramSize);
        continue;
      }
      const Bytes batch = send_batch(receiver->get_local_address(), size);
      expected.insert(expected.end(), batch.begin(), batch.end());
    }
    sender->send_batches();
    ASSERT_TRUE(receive_bytes(expected.size()) == expected);
  }
  ASSERT_GT(failure_count, 0);
  EXPECT_EQ(socket->take_drop_counts().send_failure_count, failure_count);
}

// They wait for an ARP reply, so the kernel keeps their memory.
TEST_P(BatchSenderTest, BatchesForADeadHostDoNotBlockOrChangeOthers) {
  for (uint32_t host_index = 2; host_index < 42; ++host_index) {
    send_batch(make_address(host_index), 2 * kDatagramSize);
    const Bytes expected = send_batch(receiver->get_local_address(), 2 * kDatagramSize);
    sender->send_batches();
    ASSERT_EQ(receive_bytes(expected.size()), expected);
  }
}

TEST_P(BatchSenderTest, BatchesThatWaitInTheInterfaceQueueKeepTheirBytes) {
  run_command("tc qdisc add dev lo root tbf rate 20mbit burst 20000 limit 2000000");
  Bytes expected;
  for (int index = 0; index < 40; ++index) {
    const Bytes batch = send_batch(receiver->get_local_address(), 10 * kDatagramSize);
    sender->send_batches();
    expected.insert(expected.end(), batch.begin(), batch.end());
  }
  EXPECT_TRUE(receive_bytes(expected.size()) == expected);
}

TEST_P(BatchSenderTest, CountsExactlyItsDropsInATailDropQueue) {
  run_command(
      "ip link set eth0 addrgenmode none && ip -6 address flush dev eth0; "
      "ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:01 dev eth0 && "
      "tc qdisc add dev eth0 root tbf rate 1kbit burst 4000 limit 4000");
  socket->set_queue_drop_reporting(3 * kDatagramSize);
  for (int index = 0; index < 10; ++index) send_batch(make_address(2), 3 * kDatagramSize);
  sender->send_batches();
  // The bucket and the queue each take one batch.
  EXPECT_EQ(socket->take_drop_counts().queue_drop_count, 24);
  EXPECT_EQ(socket->get_socket().get_statistics().sent_datagram_count, 6);
}

INSTANTIATE_TEST_SUITE_P(, BatchSenderTest, ::testing::Bool());

using InterfaceOffloadTest = testing::PrivateNetworkTest;

TEST_F(InterfaceOffloadTest, ZeroCopyNeedsSegmentationOffloadOnEveryUsedInterface) {
  InterfaceMonitor monitor(make_address(1));
  const auto sends_without_copies = [&](const std::vector<SocketAddress>& peers) {
    return monitor.take_sample(io::read_clock(), peers).sends_without_copies;
  };
  EXPECT_FALSE(sends_without_copies({}));
  EXPECT_TRUE(sends_without_copies({make_address(2)}));
  run_command("ethtool -K eth0 tx-udp-segmentation off > /dev/null");
  EXPECT_FALSE(sends_without_copies({make_address(2)}));
  run_command("ethtool -K eth0 tx-udp-segmentation on > /dev/null");
  EXPECT_TRUE(sends_without_copies({make_address(2)}));
  EXPECT_FALSE(sends_without_copies({make_address(2), make_address(1)}));
}

}  // namespace
}  // namespace listcast::node
