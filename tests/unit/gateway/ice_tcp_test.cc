#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "gateway/ice_tcp_listener.h"
#include "io/clock.h"

namespace listcast::gateway {
namespace {

constexpr size_t kDatagramSize = 1000;

// The socket takes a few kilobytes at a time, as a new TCP connection does.
class IceTcpTest : public ::testing::Test {
 protected:
  IceTcpTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    const int buffer_size = 8192;
    setsockopt(descriptors[0], SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
    connections_.add_connection({{}, io::FileDescriptor(descriptors[0])});
    browser_.socket = io::FileDescriptor(descriptors[1]);
  }

  void send_datagrams(size_t count) {
    for (; count > 0; --count) connections_.send_datagram({}, Bytes(kDatagramSize));
  }

  size_t count_received_datagrams() {
    for (size_t size = SIZE_MAX; size != browser_.input.size();) {
      size = browser_.input.size();
      loop_.run_once({});
      browser_.read_input();
    }
    return browser_.input.size() / (2 + kDatagramSize);
  }

  io::EventLoop loop_;
  IceTcpConnections connections_{loop_, [](const SocketAddress&, ByteView) { return true; }};
  IceTcpConnection browser_;
};

TEST_F(IceTcpTest, LargeKeyframeArrivesWholeWithoutFurtherDatagrams) {
  for (int index = 0; index < 7; ++index)
    connections_.send_datagram_batch({}, Bytes(50 * kDatagramSize), kDatagramSize);
  EXPECT_EQ(count_received_datagrams(), 350);
}

TEST_F(IceTcpTest, StalledConnectionTakesNoFurtherDatagrams) {
  connections_.send_datagram_batch({}, Bytes(50 * kDatagramSize), kDatagramSize);
  std::this_thread::sleep_for(IceTcpConnections::kMaxOutputAge + 100ms);
  send_datagrams(10);
  EXPECT_EQ(count_received_datagrams(), 50);
  send_datagrams(10);
  EXPECT_EQ(count_received_datagrams(), 60);
}

}  // namespace
}  // namespace listcast::gateway
