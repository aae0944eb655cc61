// Measures the CPU time of one UDP GSO train on loopback, by system call interface, with receivers
// that poll on other CPUs (journal/kernel-interface.md). None beats sendmsg, which the relay uses.
// Build: g++ -O2 -std=c++20 udp_send_cost.cc -luring. Needs five CPUs.
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/udp.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

namespace {

constexpr int kReceiverCount = 500;
constexpr int kReceiverThreadCount = 3;
constexpr int kBatchSize = 20;
constexpr uint16_t kDatagramSize = 1472;

double read_thread_time_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

void pin_thread(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

int create_sender() {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  const int segment_size = kDatagramSize;
  const int discovery = IP_PMTUDISC_PROBE;
  setsockopt(descriptor, SOL_UDP, UDP_SEGMENT, &segment_size, sizeof(segment_size));
  setsockopt(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, &discovery, sizeof(discovery));
  return descriptor;
}

struct Receiver {
  int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  int connected_sender = create_sender();
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};

  Receiver() {
    auto* native = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    if (bind(descriptor, native, size) != 0 || getsockname(descriptor, native, &size) != 0 ||
        connect(connected_sender, native, size) != 0) {
      std::perror("create receiver");
      std::abort();
    }
  }
};

// Returns the microseconds per train of `send_batch`, which sends to kBatchSize receivers.
double measure_cost(const std::function<void(int)>& send_batch) {
  const double start = read_thread_time_us();
  int count = 0;
  for (; read_thread_time_us() < start + 400'000; count += kBatchSize)
    send_batch(count % kReceiverCount);
  return (read_thread_time_us() - start) / count;
}

}  // namespace

int main() {
  std::vector<Receiver> receivers(kReceiverCount);
  std::vector<std::jthread> threads;
  threads.reserve(kReceiverThreadCount);
  for (int thread_index = 0; thread_index < kReceiverThreadCount; ++thread_index) {
    threads.emplace_back([&, thread_index](const std::stop_token& stop) {
      pin_thread(2 + thread_index);
      std::array<char, kDatagramSize> buffer{};
      while (!stop.stop_requested()) {
        for (int index = thread_index; index < kReceiverCount; index += kReceiverThreadCount) {
          while (recv(receivers[index].descriptor, buffer.data(), buffer.size(), 0) > 0) {
          }
        }
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    });
  }
  pin_thread(1);
  const int sender = create_sender();
  io_uring ring{};
  if (io_uring_queue_init(64, &ring, IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SINGLE_ISSUER) != 0)
    return 1;

  for (const size_t datagram_count : {1, 2, 7, 14}) {
    std::vector<char> train(datagram_count * kDatagramSize);
    iovec vector{train.data(), train.size()};
    std::vector<mmsghdr> messages(kReceiverCount);
    for (int index = 0; index < kReceiverCount; ++index) {
      messages[index].msg_hdr = {&receivers[index].address, sizeof(sockaddr_in), &vector, 1};
    }
    const double plain = measure_cost([&](int first) {
      for (int index = first; index < first + kBatchSize; ++index)
        sendmsg(sender, &messages[index].msg_hdr, 0);
    });
    const double connected = measure_cost([&](int first) {
      for (int index = first; index < first + kBatchSize; ++index) {
        send(receivers[index].connected_sender, train.data(), train.size(), 0);
      }
    });
    const double batched =
        measure_cost([&](int first) { sendmmsg(sender, &messages[first], kBatchSize, 0); });
    const double uring = measure_cost([&](int first) {
      for (int index = first; index < first + kBatchSize; ++index) {
        io_uring_prep_sendmsg(io_uring_get_sqe(&ring), sender, &messages[index].msg_hdr, 0);
      }
      io_uring_submit_and_wait(&ring, kBatchSize);
      io_uring_cq_advance(&ring, kBatchSize);
    });
    std::printf("datagrams=%zu sendmsg=%.2f connected=%.2f sendmmsg=%.2f io_uring=%.2f\n",
                datagram_count, plain, connected, batched, uring);
  }
}
