#include "lab/network/train_sender.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/datagram_sink.h"

namespace listcast::lab {
namespace {

constexpr size_t kMaxTrainLength = kMaxTrainSize / kMaxDatagramSize;

auto get_path(const Datagram* datagram) {
  return std::tuple(datagram->descriptor, datagram->source.get_ipv4(),
                    datagram->destination.get_ipv4(), datagram->destination.port);
}

// Returns how many leading datagrams can form one train: all but the last have the same size.
size_t get_train_length(std::span<Datagram*> datagrams) {
  const size_t limit = std::min(datagrams.size(), kMaxTrainLength);
  const size_t segment_size = datagrams[0]->size;
  size_t length = 1;
  while (length < limit && datagrams[length - 1]->size == segment_size &&
         datagrams[length]->size <= segment_size &&
         get_path(datagrams[length]) == get_path(datagrams[0])) {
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

bool send_train(std::span<Datagram*> train) {
  const Datagram& first = *train[0];
  iovec vectors[kMaxTrainLength];
  for (size_t i = 0; i < train.size(); ++i) vectors[i] = {train[i]->storage.data(), train[i]->size};
  sockaddr_in destination{
      AF_INET, htons(first.destination.port), {htonl(first.destination.get_ipv4())}};
  alignas(cmsghdr) uint8_t controls[64] = {};
  msghdr header{&destination, sizeof(destination), vectors, train.size(), controls, 0, 0};
  append_control(header, IPPROTO_IP, IP_PKTINFO,
                 in_pktinfo{.ipi_spec_dst = {htonl(first.source.get_ipv4())}});
  if (train.size() > 1) append_control(header, IPPROTO_UDP, UDP_SEGMENT, first.size);
  return sendmsg(first.descriptor, &header, 0) >= 0;
}

}  // namespace

size_t send_as_trains(std::span<Datagram*> datagrams) {
  std::ranges::stable_sort(datagrams, {}, get_path);
  size_t failure_count = 0;
  while (!datagrams.empty()) {
    const std::span<Datagram*> train = datagrams.first(get_train_length(datagrams));
    datagrams = datagrams.subspan(train.size());
    if (send_train(train)) continue;
    // An interface without checksum offload refuses segmentation.
    for (size_t i = 0; i < train.size(); ++i) failure_count += !send_train(train.subspan(i, 1));
  }
  return failure_count;
}

}  // namespace listcast::lab
