#include "sctp/association.h"

#include <arpa/inet.h>
#include <usrsctp.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <system_error>
#include <unordered_map>
#include <utility>

namespace listcast::sctp {
namespace {

// With DTLS's 37 bytes and the common header, a datagram has at most 1,200.
constexpr uint32_t kPathMtu = 1148;
constexpr Duration kTimerInterval = 10ms;
// The INIT can overtake the last flight of DTLS, so the first timeout is short.
constexpr uint32_t kMinTimeoutMs = 200;
constexpr uint32_t kMaxTimeoutMs = 2000;
// Together with kMaxTimeoutMs, longer than ICE waits for consent.
constexpr uint16_t kMaxAttemptCount = 20;

struct CommonHeader {
  uint16_t source_port;
  uint16_t destination_port;
  uint32_t verification_tag;
  uint32_t checksum;
};

// RFC 9260, section 3.2.
constexpr uint8_t kDataChunk = 0;
constexpr uint8_t kSackChunk = 3;
constexpr uint8_t kEndFlag = 1;
constexpr uint8_t kUnorderedFlag = 4;

// Calls `visit` with the flags and the TSN of each chunk of `type`, whose value starts with a TSN.
void visit_chunks(ByteView packet, uint8_t type, const auto& visit) {
  ByteReader reader(packet.subspan(sizeof(CommonHeader)));
  while (reader.get_remaining_size() > 0) {
    const auto chunk_type = reader.read<uint8_t>();
    const auto flags = reader.read<uint8_t>();
    const size_t padded_size = (ntohs(reader.read<uint16_t>()) + 3U) & ~3U;
    ByteReader value(reader.read_bytes(padded_size - sizeof(uint32_t)));
    const uint32_t tsn = ntohl(value.read<uint32_t>());
    if (chunk_type == type && value.is_valid()) visit(flags, tsn);
  }
}

bool is_after(uint32_t tsn, uint32_t other) {
  return static_cast<int32_t>(tsn - other) > 0;
}

void check_result(bool is_success, const char* operation) {
  if (!is_success) throw std::system_error(errno, std::generic_category(), operation);
}

void set_option(struct socket* socket, int level, int name, const auto& value) {
  check_result(usrsctp_setsockopt(socket, level, name, &value, sizeof(value)) == 0,
               "usrsctp_setsockopt");
}

}  // namespace

// All associations have the same address and differ by port, because usrsctp removes an address on
// a thread of its own.
class Association::Stack {
 public:
  static Stack& get_instance() {
    static auto* const kStack = new Stack;
    return *kStack;
  }

  std::unique_lock<std::mutex> lock_stack() { return std::unique_lock(mutex_); }

  // The remaining methods require the lock.

  sockaddr_conn make_address(uint16_t port) {
    return {.sconn_family = AF_CONN, .sconn_port = htons(port), .sconn_addr = this};
  }

  // A closed socket can keep its port for a while, so the ports rotate.
  uint16_t bind_socket(struct socket* socket, std::vector<Bytes>& outgoing_packets) {
    for (size_t attempt = 0; attempt <= UINT16_MAX; ++attempt) {
      if (++last_port_ == 0 || queues_.contains(last_port_)) continue;
      sockaddr_conn address = make_address(last_port_);
      if (usrsctp_bind(socket, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0)
        continue;
      queues_[last_port_] = &outgoing_packets;
      return last_port_;
    }
    throw std::system_error(EADDRINUSE, std::generic_category(), "usrsctp_bind");
  }

  void release_port(uint16_t port) { queues_.erase(port); }

  void advance_timers(TimePoint now) {
    if (now - timer_time_ < kTimerInterval) return;
    const auto elapsed = std::chrono::floor<std::chrono::milliseconds>(now - timer_time_);
    timer_time_ += elapsed;
    // usrsctp compares 32-bit times, and no timeout of an active association is longer.
    usrsctp_handle_timers(std::min<int64_t>(elapsed.count(), kMaxTimeoutMs));
  }

 private:
  Stack() {
    usrsctp_init_nothreads(0, queue_packet, nullptr);
    // The ports change afterwards, and DTLS has authenticated what arrives.
    usrsctp_enable_crc32c_offload();
    usrsctp_sysctl_set_sctp_asconf_enable(0);
    usrsctp_sysctl_set_sctp_auth_enable(0);
    usrsctp_sysctl_set_sctp_auto_asconf(0);
    usrsctp_sysctl_set_sctp_ecn_enable(0);
    usrsctp_register_address(this);
  }

  static int queue_packet(void* address, void* data, size_t size, uint8_t /*type_of_service*/,
                          uint8_t /*forbids_fragments*/) {
    const ByteView packet(static_cast<const uint8_t*>(data), size);
    const auto& queues = static_cast<Stack*>(address)->queues_;
    const auto entry = queues.find(ntohs(ByteReader(packet).read<CommonHeader>().source_port));
    if (entry != queues.end()) entry->second->emplace_back(packet.begin(), packet.end());
    return 0;
  }

  std::mutex mutex_;
  std::unordered_map<uint16_t, std::vector<Bytes>*> queues_;  // By port
  uint16_t last_port_ = 0;
  TimePoint timer_time_;
};

Association::Association(Sink sink, uint16_t remote_port, size_t max_message_size)
    : sink_(std::move(sink)), remote_port_(remote_port), max_message_size_(max_message_size) {
  Stack& stack = Stack::get_instance();
  const auto lock = stack.lock_stack();
  std::unique_ptr<struct socket, decltype(&usrsctp_close)> owner(
      usrsctp_socket(AF_CONN, SOCK_STREAM, IPPROTO_SCTP, nullptr, nullptr, 0, nullptr),
      usrsctp_close);
  socket_ = owner.get();
  check_result(socket_ != nullptr && usrsctp_set_non_blocking(socket_, 1) == 0, "usrsctp_socket");
  set_option(socket_, SOL_SOCKET, SO_LINGER, linger{1, 0});
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, int{kBufferBytes});
  set_option(socket_, SOL_SOCKET, SO_SNDBUF, int{kBufferBytes});
  set_option(socket_, IPPROTO_SCTP, SCTP_NODELAY, 1);
  set_option(socket_, IPPROTO_SCTP, SCTP_RECVRCVINFO, 1);
  set_option(socket_, IPPROTO_SCTP, SCTP_FRAGMENT_INTERLEAVE, 0);
  // Messages leave in the order of send_message, whatever their streams.
  set_option(socket_, IPPROTO_SCTP, SCTP_PLUGGABLE_SS,
             sctp_assoc_value{SCTP_FUTURE_ASSOC, SCTP_SS_FIRST_COME});
  set_option(socket_, IPPROTO_SCTP, SCTP_ENABLE_STREAM_RESET,
             sctp_assoc_value{SCTP_FUTURE_ASSOC, SCTP_ENABLE_RESET_STREAM_REQ});
  set_option(socket_, IPPROTO_SCTP, SCTP_INITMSG,
             sctp_initmsg{kStreamCount, kStreamCount, kMaxAttemptCount, kMaxTimeoutMs});
  set_option(socket_, IPPROTO_SCTP, SCTP_RTOINFO,
             sctp_rtoinfo{SCTP_FUTURE_ASSOC, kMinTimeoutMs, kMaxTimeoutMs, kMinTimeoutMs});
  set_option(socket_, IPPROTO_SCTP, SCTP_ASSOCINFO,
             sctp_assocparams{.sasoc_asocmaxrxt = kMaxAttemptCount});
  // Without delayed acknowledgements and heartbeats, only unacknowledged data needs a timer.
  set_option(socket_, IPPROTO_SCTP, SCTP_DELAYED_SACK, sctp_sack_info{.sack_freq = 1});
  set_option(socket_, IPPROTO_SCTP, SCTP_PEER_ADDR_PARAMS,
             sctp_paddrparams{.spp_pathmtu = kPathMtu,
                              .spp_flags = SPP_HB_DISABLE | SPP_PMTUD_DISABLE,
                              .spp_pathmaxrxt = kMaxAttemptCount});
  internal_port_ = stack.bind_socket(socket_, outgoing_packets_);
  socket_ = owner.release();
}

Association::~Association() {
  Stack& stack = Stack::get_instance();
  const auto lock = stack.lock_stack();
  // The peer gets no ABORT, which would close the channels that it resumes at another endpoint.
  stack.release_port(internal_port_);
  usrsctp_close(socket_);
}

void Association::run_in_stack(TimePoint now, const auto& function) {
  Stack& stack = Stack::get_instance();
  auto lock = stack.lock_stack();
  stack.advance_timers(now);
  if (state_ == State::kNew) {
    sockaddr_conn address = stack.make_address(remote_port_);
    const int result =
        usrsctp_connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof(address));
    check_result(result == 0 || errno == EINPROGRESS, "usrsctp_connect");
  }
  function(stack);
  update_state(now);
  std::vector<Bytes> packets = std::exchange(outgoing_packets_, {});
  lock.unlock();
  for (Bytes& packet : packets) {
    auto header = ByteReader(packet).read<CommonHeader>();
    header.source_port = htons(kPort);
    header.checksum = 0;
    ByteWriter(packet).write(header);
    header.checksum = usrsctp_crc32c(packet.data(), packet.size());
    ByteWriter(packet).write(header);
    note_sent_chunks(packet);
    sink_(packet);
  }
}

void Association::update_state(TimePoint now) {
  sctp_status status{};
  socklen_t size = sizeof(status);
  const bool exists = usrsctp_getsockopt(socket_, IPPROTO_SCTP, SCTP_STATUS, &status, &size) == 0;
  if (exists && status.sstat_state == SCTP_ESTABLISHED) {
    state_ = State::kEstablished;
  } else if (exists &&
             (status.sstat_state == SCTP_COOKIE_WAIT || status.sstat_state == SCTP_COOKIE_ECHOED)) {
    state_ = State::kConnecting;
  } else {
    state_ = State::kClosed;
  }
  const bool has_unacknowledged_data =
      status.sstat_unackdata > 0 || acknowledged_count_ < sent_count_;
  const bool needs_timer =
      state_ == State::kConnecting || (state_ == State::kEstablished && has_unacknowledged_data);
  next_deadline_ = needs_timer ? now + kTimerInterval : kNever;
}

void Association::handle_packet(TimePoint now, ByteView packet) {
  if (packet.size() < sizeof(CommonHeader) || is_closed()) return;
  // The peer cannot address another association.
  Bytes copy(packet.begin(), packet.end());
  auto header = ByteReader(packet).read<CommonHeader>();
  header.source_port = htons(remote_port_);
  header.destination_port = htons(internal_port_);
  ByteWriter(copy).write(header);
  note_acknowledgements(packet);
  run_in_stack(now, [&](Stack& stack) { usrsctp_conninput(&stack, copy.data(), copy.size(), 0); });
}

bool Association::send_message(TimePoint now, const Message& message) {
  if (!is_established()) return false;
  sctp_sendv_spa parameters{
      .sendv_flags = SCTP_SEND_SNDINFO_VALID | SCTP_SEND_PRINFO_VALID,
      .sendv_sndinfo = {.snd_sid = message.stream_id, .snd_ppid = htonl(message.protocol_id)}};
  // An acknowledgement confirms the message to its sender, so the peer must not delay it.
  parameters.sendv_sndinfo.snd_flags = message.is_reliable ? SCTP_SACK_IMMEDIATELY : SCTP_UNORDERED;
  parameters.sendv_prinfo.pr_policy = message.is_reliable ? SCTP_PR_SCTP_NONE : SCTP_PR_SCTP_RTX;
  bool is_sent = false;
  run_in_stack(now, [&](Stack& /*stack*/) {
    is_sent = usrsctp_sendv(socket_, message.payload.data(), message.payload.size(), nullptr, 0,
                            &parameters, sizeof(parameters), SCTP_SENDV_SPA, 0) >= 0;
    sent_count_ += is_sent && message.is_reliable;
  });
  return is_sent;
}

std::optional<Message> Association::receive_message(TimePoint now) {
  std::optional<Message> message;
  run_in_stack(now, [&](Stack& /*stack*/) {
    while (!message) {
      std::array<char, 8192> buffer;
      sctp_rcvinfo info{};
      socklen_t info_size = sizeof(info);
      unsigned info_type = 0;
      int flags = 0;
      const ssize_t size = usrsctp_recvv(socket_, buffer.data(), buffer.size(), nullptr, nullptr,
                                         &info, &info_size, &info_type, &flags);
      if (size <= 0) return;
      partial_payload_.append(
          buffer.data(), std::min<size_t>(size, max_message_size_ + 1 - partial_payload_.size()));
      if ((flags & MSG_EOR) == 0) continue;
      std::string payload = std::exchange(partial_payload_, {});
      if (payload.size() > max_message_size_) continue;
      message = {info.rcv_sid, ntohl(info.rcv_ppid), (info.rcv_flags & SCTP_UNORDERED) == 0,
                 std::move(payload)};
    }
  });
  return message;
}

void Association::handle_timeout(TimePoint now) {
  if (now >= next_deadline_) run_in_stack(now, [](Stack& /*stack*/) {});
}

// usrsctp reports only that its whole send buffer is empty, which a steady flow prevents.
void Association::note_sent_chunks(ByteView packet) {
  visit_chunks(packet, kDataChunk, [&](uint8_t flags, uint32_t tsn) {
    if (highest_tsn_ && !is_after(tsn, *highest_tsn_)) return;
    highest_tsn_ = tsn;
    if ((flags & (kEndFlag | kUnorderedFlag)) == kEndFlag) final_tsns_.push_back(tsn);
  });
}

void Association::note_acknowledgements(ByteView packet) {
  visit_chunks(packet, kSackChunk, [&](uint8_t /*flags*/, uint32_t cumulative_tsn) {
    // Such an acknowledgement belongs to the association before a restart.
    if (!highest_tsn_ || is_after(cumulative_tsn, *highest_tsn_)) return;
    for (; !final_tsns_.empty() && !is_after(final_tsns_.front(), cumulative_tsn);
         ++acknowledged_count_) {
      final_tsns_.pop_front();
    }
  });
}

}  // namespace listcast::sctp
