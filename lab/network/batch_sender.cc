#include "lab/network/batch_sender.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <tuple>

#include "base/datagram_sink.h"
#include "io/clock.h"

namespace listcast::lab {
namespace {

constexpr size_t kMaxBatchLength = kMaxBatchSize / kMaxDatagramSize;

struct OutgoingDatagram {
  // Sorting by these two groups the datagrams of a path and keeps their order.
  std::pair<uint64_t, uint64_t> path;
  size_t position = 0;
  Datagram* datagram = nullptr;

  bool operator<(const OutgoingDatagram& other) const {
    return std::tie(path.first, path.second, position) <
           std::tie(other.path.first, other.path.second, other.position);
  }
};
using Batch = std::span<const OutgoingDatagram>;

std::pair<uint64_t, uint64_t> get_path(const Datagram& datagram) {
  return {static_cast<uint64_t>(datagram.descriptor) << 32 | datagram.source.get_ipv4(),
          uint64_t{datagram.destination.port} << 32 | datagram.destination.get_ipv4()};
}

// Returns how many leading datagrams can form one batch: all but the last have the same size.
size_t get_batch_length(Batch datagrams) {
  const size_t limit = std::min(datagrams.size(), kMaxBatchLength);
  const size_t segment_size = datagrams[0].datagram->size;
  size_t length = 1;
  while (length < limit && datagrams[length - 1].datagram->size == segment_size &&
         datagrams[length].datagram->size <= segment_size &&
         datagrams[length].path == datagrams[0].path) {
    ++length;
  }
  return length;
}

template <typename Value>
void append_control(msghdr& header, int level, int type, const Value& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

bool send_datagram_batch(Batch batch) {
  const Datagram& first = *batch[0].datagram;
  iovec vectors[kMaxBatchLength];
  for (size_t i = 0; i < batch.size(); ++i) {
    vectors[i] = {batch[i].datagram->storage.data(), batch[i].datagram->size};
  }
  sockaddr_in destination{
      AF_INET, htons(first.destination.port), {htonl(first.destination.get_ipv4())}};
  alignas(cmsghdr) uint8_t controls[64] = {};
  msghdr header{&destination, sizeof(destination), vectors, batch.size(), controls, 0, 0};
  append_control(header, IPPROTO_IP, IP_PKTINFO,
                 in_pktinfo{.ipi_spec_dst = {htonl(first.source.get_ipv4())}});
  if (batch.size() > 1) append_control(header, IPPROTO_UDP, UDP_SEGMENT, first.size);
  return sendmsg(first.descriptor, &header, 0) >= 0;
}

}  // namespace

void send_as_batches(std::span<Datagram* const> datagrams, EmulatorStatistics& statistics) {
  thread_local std::vector<OutgoingDatagram> sorted;
  sorted.clear();
  for (Datagram* datagram : datagrams)
    sorted.push_back({get_path(*datagram), sorted.size(), datagram});
  std::sort(sorted.begin(), sorted.end());
  statistics.packet_count += datagrams.size();
  for (Batch remaining = sorted; !remaining.empty();) {
    const Batch batch = remaining.first(get_batch_length(remaining));
    remaining = remaining.subspan(batch.size());
    if (!send_datagram_batch(batch)) {
      // An interface without checksum offload refuses segmentation.
      for (size_t i = 0; i < batch.size(); ++i) {
        statistics.dropped_count += !send_datagram_batch(batch.subspan(i, 1));
      }
    }
    const TimePoint now = io::read_clock();
    for (const OutgoingDatagram& sent : batch)
      statistics.record_lateness(now - sent.datagram->due_time);
  }
}

}  // namespace listcast::lab
