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
// RFC 6928, and as in libwebrtc. usrsctp starts with three packets.
constexpr uint32_t kInitialWindowPacketCount = 10;
// A data message of the maximum size. usrsctp's default of four also caps the congestion window
// after each pause, so that such a message would need three round trips.
constexpr uint32_t kMaxBurstPacketCount = 16;
constexpr Duration kTimerInterval = 10ms;
// The INIT can overtake the last flight of DTLS, so the first timeout is short.
constexpr uint32_t kMinTimeoutMs = 200;
constexpr uint32_t kMaxTimeoutMs = 2000;
// Together with kMaxTimeoutMs, longer than ICE waits for consent.
constexpr uint16_t kMaxAttemptCount = 20;
constexpr size_t kMaxContinuationAttemptCount = 40;
constexpr size_t kMaxInitiationCount = 4;
// Indexes of the words of an INIT and an INIT-ACK.
constexpr size_t kInitiateTagIndex = 0;
constexpr size_t kInitialTsnIndex = 3;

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
    usrsctp_sysctl_set_sctp_initial_cwnd(kInitialWindowPacketCount);
    usrsctp_sysctl_set_sctp_max_burst_default(kMaxBurstPacketCount);
    usrsctp_register_address(this);
  }

  static int queue_packet(void* address, void* data, size_t size, uint8_t /*type_of_service*/,
                          uint8_t /*forbids_fragments*/) {
    const ByteView packet(static_cast<const uint8_t*>(data), size);
    const auto& queues = static_cast<Stack*>(address)->queues_;
    const auto entry = queues.find(read_word(packet, kPortsIndex) >> 16);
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
  // Messages leave in the order of send_message, whatever their streams.
  set_option(socket_, IPPROTO_SCTP, SCTP_PLUGGABLE_SS,
             sctp_assoc_value{SCTP_FUTURE_ASSOC, SCTP_SS_FIRST_COME});
  set_option(socket_, IPPROTO_SCTP, SCTP_INITMSG,
             sctp_initmsg{kStreamCount, kStreamCount, kMaxAttemptCount, kMaxTimeoutMs});
  set_option(socket_, IPPROTO_SCTP, SCTP_RTOINFO,
             sctp_rtoinfo{SCTP_FUTURE_ASSOC, kMinTimeoutMs, kMaxTimeoutMs, kMinTimeoutMs});
  set_option(socket_, IPPROTO_SCTP, SCTP_ASSOCINFO,
             sctp_assocparams{.sasoc_asocmaxrxt = kMaxAttemptCount});
  // Without heartbeats, only unacknowledged data needs a timer.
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
    const uint32_t tag = read_word(packet, kTagIndex);
    for (const Chunk& chunk : split_chunks(packet)) note_sent_chunk(chunk, tag);
    if (!continuation_) send_packet(packet, tag);
  }
}

void Association::send_packet(Bytes& packet, uint32_t tag) {
  write_word(packet, kPortsIndex, kPort << 16 | remote_port_);
  write_word(packet, kTagIndex, tag);
  write_word(packet, kChecksumIndex, 0);
  write_word(packet, kChecksumIndex, ntohl(usrsctp_crc32c(packet.data(), packet.size())));
  sink_(packet);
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

void Association::continue_association(const Checkpoint& checkpoint,
                                       std::vector<uint16_t> ordered_stream_ids) {
  checkpoint_ = checkpoint;
  receiver_.emplace(checkpoint.peer_initial_tsn, max_message_size_);
  receiver_->continue_after(checkpoint.received_position);
  continuation_.emplace(checkpoint, std::move(ordered_stream_ids));
  tsn_offset_ = 0;
}

std::optional<Checkpoint> Association::get_checkpoint() const {
  std::optional<Checkpoint> checkpoint = checkpoint_;
  if (checkpoint) checkpoint->received_position = receiver_->get_acknowledged_position();
  if (checkpoint && !continuation_) checkpoint->sent_count = sent_count_;
  return checkpoint;
}

void Association::handle_packet(TimePoint now, ByteView packet) {
  if (packet.size() < kHeaderBytes || is_closed()) return;
  Bytes copy(packet.begin(), packet.end());
  const std::vector<Chunk> chunks = split_chunks(copy);
  Bytes control_packet(packet.begin(), packet.begin() + kHeaderBytes);
  for (const Chunk& chunk : chunks) {
    if (handle_chunk(now, chunk))
      control_packet.insert(control_packet.end(), chunk.bytes.begin(), chunk.bytes.end());
  }
  if (control_packet.size() > kHeaderBytes) pass_packet(now, std::move(control_packet));
  // Another tag belongs to the association before a restart.
  if (!receiver_ || (!tsn_offset_ && read_word(packet, kTagIndex) != local_tag_)) return;
  for (const Chunk& chunk : chunks) {
    if (chunk.type == ChunkType::kData) receiver_->handle_data(now, chunk, &chunk == chunks.data());
    if (chunk.type == ChunkType::kForwardTsn)
      receiver_->handle_forward_tsn(read_word(chunk.value, 0));
  }
}

bool Association::handle_chunk(TimePoint now, const Chunk& chunk) {
  // RFC 6525, section 4.
  constexpr uint32_t kOutgoingResetType = 13;
  constexpr uint32_t kResponseHeader = 16 << 16 | 12;
  constexpr uint32_t kPerformed = 1;
  const bool is_for_stack = !continuation_;
  switch (chunk.type) {
    case ChunkType::kInit:
    case ChunkType::kInitAck:
      if (initiations_.size() == kMaxInitiationCount) initiations_.pop_front();
      initiations_.push_back({read_word(chunk.value, kInitiateTagIndex),
                              read_word(chunk.value, kInitialTsnIndex), local_tag_, initial_tsn_});
      return is_for_stack;
    case ChunkType::kSack:
      handle_sack(now, chunk.value);
      return is_for_stack;
    case ChunkType::kReconfig:
      // The receiver orders messages by TSN, so the reset of a stream changes nothing.
      if (checkpoint_ && read_word(chunk.value, 0) >> 16 == kOutgoingResetType) {
        Bytes response(kHeaderBytes);
        append_chunk(response, chunk.type,
                     {kResponseHeader, read_word(chunk.value, 1), kPerformed});
        send_packet(response, checkpoint_->peer_tag);
      }
      return false;
    case ChunkType::kData:
    case ChunkType::kForwardTsn:
    case ChunkType::kHeartbeatAck:
      return false;
    default:
      return is_for_stack;
  }
}

void Association::handle_sack(TimePoint now, MutableBytes value) {
  if (continuation_) {
    if (!continuation_->handle_sack(value)) return;
    const std::optional<uint32_t> next_tsn = continuation_->get_next_tsn();
    return next_tsn ? emulate_handshake(now, *next_tsn) : send_continuation_request(now);
  }
  const uint32_t wire_tsn = read_word(value, 0);
  const uint32_t tsn = wire_tsn - tsn_offset_.value_or(0);
  write_word(value, 0, tsn);
  // Such an acknowledgement belongs to the association before a restart.
  if (!checkpoint_ || !highest_tsn_ || is_after(tsn, *highest_tsn_)) return;
  if (is_after(wire_tsn, checkpoint_->acknowledged_tsn)) checkpoint_->acknowledged_tsn = wire_tsn;
  for (; !final_tsns_.empty() && !is_after(final_tsns_.front(), tsn); ++acknowledged_count_)
    final_tsns_.pop_front();
}

void Association::send_continuation_request(TimePoint now) {
  if (++continuation_attempt_count_ > kMaxContinuationAttemptCount) {
    state_ = State::kClosed;
    next_deadline_ = kNever;
    return;
  }
  next_deadline_ = now + std::chrono::milliseconds(kMinTimeoutMs);
  Bytes packet(kHeaderBytes);
  continuation_->append_request(packet);
  send_packet(packet, checkpoint_->peer_tag);
}

void Association::emulate_handshake(TimePoint now, uint32_t next_tsn) {
  constexpr uint32_t kCookieHeader = 7 << 16 | 8;
  constexpr uint32_t kForwardTsnSupport = 0xC000U << 16 | 4;
  run_in_stack(now, [](Stack& /*stack*/) {});
  Bytes init_ack(kHeaderBytes);
  append_chunk(init_ack, ChunkType::kInitAck,
               {checkpoint_->peer_tag, kBufferBytes, kStreamCount << 16 | kStreamCount,
                /*initial TSN*/ 1, kCookieHeader, /*cookie*/ 0, kForwardTsnSupport});
  pass_packet(now, std::move(init_ack));
  Bytes cookie_ack(kHeaderBytes);
  append_chunk(cookie_ack, ChunkType::kCookieAck, {});
  pass_packet(now, std::move(cookie_ack));
  continuation_.reset();
  tsn_offset_ = next_tsn - initial_tsn_;
  checkpoint_->acknowledged_tsn = next_tsn - 1;
}

void Association::pass_packet(TimePoint now, Bytes packet) {
  // The peer cannot address another association.
  write_word(packet, kPortsIndex, uint32_t{remote_port_} << 16 | internal_port_);
  if (tsn_offset_) write_word(packet, kTagIndex, local_tag_);
  run_in_stack(now,
               [&](Stack& stack) { usrsctp_conninput(&stack, packet.data(), packet.size(), 0); });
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

bool Association::send_heartbeat() {
  constexpr uint32_t kInformationHeader = 1 << 16 | 8;
  if (!is_established() || !checkpoint_) return false;
  Bytes packet(kHeaderBytes);
  append_chunk(packet, ChunkType::kHeartbeat, {kInformationHeader, 0});
  send_packet(packet, checkpoint_->peer_tag);
  return true;
}

std::optional<Message> Association::receive_message() {
  return receiver_ ? receiver_->take_message() : std::nullopt;
}

void Association::hold_messages(uint64_t position) {
  if (receiver_) receiver_->hold_messages(position);
}

void Association::handle_timeout(TimePoint now) {
  if (now >= next_deadline_)
    continuation_ ? send_continuation_request(now) : run_in_stack(now, [](Stack& /*stack*/) {});
  if (!receiver_) return;
  for (const std::vector<uint32_t>& value : receiver_->take_acknowledgements(now)) {
    Bytes packet(kHeaderBytes);
    append_chunk(packet, ChunkType::kSack, value);
    send_packet(packet, checkpoint_->peer_tag);
  }
}

TimePoint Association::get_next_deadline() const {
  return std::min(next_deadline_, receiver_ ? receiver_->get_next_deadline() : kNever);
}

void Association::note_sent_chunk(const Chunk& chunk, uint32_t tag) {
  const uint32_t tsn = read_word(chunk.value, 0);
  if (chunk.type == ChunkType::kInit) {
    local_tag_ = read_word(chunk.value, kInitiateTagIndex);
    initial_tsn_ = read_word(chunk.value, kInitialTsnIndex);
  } else if (chunk.type == ChunkType::kInitAck && !initiations_.empty()) {
    initiations_.back().local_tag = read_word(chunk.value, kInitiateTagIndex);
    initiations_.back().local_tsn = read_word(chunk.value, kInitialTsnIndex);
  } else if (chunk.type == ChunkType::kCookieEcho || chunk.type == ChunkType::kCookieAck) {
    for (const auto& [peer_tag, peer_tsn, local_tag, local_tsn] : initiations_) {
      if (peer_tag != tag || tsn_offset_ || (checkpoint_ && checkpoint_->peer_tag == tag)) continue;
      local_tag_ = local_tag;
      initial_tsn_ = local_tsn;
      checkpoint_ = {tag, peer_tsn, 0, initial_tsn_ - 1};
      receiver_.emplace(peer_tsn, max_message_size_);
    }
  } else if (chunk.type == ChunkType::kData || chunk.type == ChunkType::kForwardTsn) {
    write_word(chunk.value, 0, tsn + tsn_offset_.value_or(0));
  }
  // usrsctp reports only that its whole send buffer is empty, which a steady flow prevents.
  if (chunk.type != ChunkType::kData || (highest_tsn_ && !is_after(tsn, *highest_tsn_))) return;
  highest_tsn_ = tsn;
  if ((chunk.flags & (kEndFlag | kUnorderedFlag)) == kEndFlag) final_tsns_.push_back(tsn);
}

}  // namespace listcast::sctp
