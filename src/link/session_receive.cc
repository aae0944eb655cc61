// A session's receive path.
#include "link/endpoint.h"
#include "link/session.h"

namespace listcast::link {
namespace {

// A link must be free of loss for this long before records are cut again.
constexpr Duration kLossMemory = 10s;
constexpr Duration kChallengeInterval = 50ms;
constexpr size_t kControlDatagramSize = kDatagramOverhead + kFrameHeaderSize + sizeof(ControlFrame);

bool open_datagram(const crypto::Aead& cipher, uint64_t nonce, MutableBytes datagram) {
  return cipher.open(nonce, datagram.first(kDataHeaderSize), datagram.subspan(kDataHeaderSize));
}

uint64_t count_lost(const DirectionCounters& counters) {
  return counters.expected_count - counters.received_count;
}

}  // namespace

void Session::handle_data(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
  epoch_->receive_cipher.prefetch_key();
  ReplayWindow& window = epoch_->replay_window;
  const uint64_t counter = window.expand_counter(ByteReader(datagram).read<DataHeader>().counter);
  if (!open_datagram(epoch_->receive_cipher, counter, datagram)) {
    ++endpoint_.statistics_.authentication_failure_count;
    return;
  }
  if (!window.insert(counter)) {
    ++endpoint_.statistics_.replayed_count;
    return;
  }
  DirectionCounters& inbound = statistics_.inbound;
  epoch_->loss_counter.count_datagram(now, counter, inbound);
  inbound.received_bytes += datagram.size() + get_header_overhead(source);
  liveness_.handle_datagram(now);

  if (state_ == State::kPending) mark_established(now);
  if (source != peer_address_ && counter + 1 == inbound.expected_count &&
      datagram.size() >= kControlDatagramSize && is_established()) {
    challenge_path(now, source);
  }
  handle_frames(now, counter,
                datagram.subspan(kDataHeaderSize, datagram.size() - kDatagramOverhead));
}

void Session::handle_mtu_probe(MutableBytes datagram) {
  const uint64_t nonce = kMtuProbeNonceBase + ByteReader(datagram).read<DataHeader>().counter;
  if (!open_datagram(epoch_->receive_cipher, nonce, datagram)) {
    ++endpoint_.statistics_.authentication_failure_count;
  } else if (is_established()) {
    send_control(peer_address_, ControlType::kMtuProbeAck, datagram.size());
  }
}

void Session::handle_frames(TimePoint now, uint64_t counter, ByteView frames) {
  const size_t max_record_size = endpoint_.options_.max_record_size;
  ByteReader reader(frames);
  while (is_established() && reader.get_remaining_size() >= kFrameHeaderSize) {
    const auto header = reader.read<uint16_t>();
    const uint8_t type = header >> 12;
    if (type == kPaddingFrame) return;
    const ByteView body = reader.read_bytes(header & 0xfff);
    if (!reader.is_valid() || body.size() > max_record_size) {
      ++endpoint_.statistics_.malformed_count;
    } else if (type >= kFirstRecordType) {
      endpoint_.handler_.handle_record(now, *this, type, body);
    } else if (type == kFragmentFrame) {
      if (const auto record = epoch_->reassembler.add_fragment(body, max_record_size)) {
        endpoint_.handler_.handle_record(now, *this, record->type, record->payload.get_bytes());
      }
    } else if (type == kFeedbackFrame && body.size() >= sizeof(FeedbackFrame)) {
      handle_feedback(now, counter, ByteReader(body).read<FeedbackFrame>());
    } else if (type == kControlFrame && body.size() >= sizeof(ControlFrame)) {
      handle_control(now, ByteReader(body).read<ControlFrame>());
    }
  }
}

void Session::handle_feedback(TimePoint now, uint64_t counter, const FeedbackFrame& frame) {
  if (counter < epoch_->next_feedback_counter) return;
  epoch_->next_feedback_counter = counter + 1;

  const uint64_t previous_lost_count = count_lost(statistics_.outbound);
  const FeedbackSample sample = epoch_->feedback.read_frame(now, frame, statistics_);
  if (count_lost(statistics_.outbound) > previous_lost_count) {
    lossy_until_ = now + kLossMemory;
    path_mtu_.handle_loss(now);
  }
  const bool was_responsive = is_responsive();
  if (sample.rtt) liveness_.handle_echo(sample.outbound_send_time);
  liveness_.handle_feedback(now, frame.flags);
  // If only full datagrams vanish, the feedback in them does too, and the peer reports silence.
  if ((frame.flags & kSilenceFlag) != 0) path_mtu_.handle_loss(now);
  // An answer cancels the retry timer, which would otherwise cost a wakeup.
  update_timer(now);

  if (was_responsive != is_responsive())
    endpoint_.handler_.handle_responsiveness_change(now, *this);
  if (is_established()) endpoint_.handler_.handle_feedback(now, *this, sample);
}

void Session::handle_control(TimePoint now, const ControlFrame& frame) {
  switch (frame.type) {
    case ControlType::kClose:
      handle_disconnection(now);
      break;
    case ControlType::kPathChallenge:
      send_control(peer_address_, ControlType::kPathResponse, frame.value);
      path_mtu_ = {};
      endpoint_.handler_.handle_local_migration(now, *this);
      break;
    case ControlType::kPathResponse:
      if (!challenge_ || challenge_->value != frame.value) break;
      peer_address_ = challenge_->address;
      challenge_.reset();
      path_mtu_ = {};
      liveness_.request_feedback();
      advance_timer(now);
      endpoint_.handler_.handle_peer_migration(now, *this);
      break;
    case ControlType::kMtuProbeAck:
      path_mtu_.handle_acknowledgement(frame.value + get_header_overhead(peer_address_));
      break;
    case ControlType::kKeepalive:
      break;
  }
}

// Until `address` has answered, it gets one challenge per datagram at most, and nothing else.
void Session::challenge_path(TimePoint now, const SocketAddress& address) {
  if (challenge_ && now < challenge_->send_time + kChallengeInterval) return;
  if (!challenge_ || challenge_->address != address) {
    challenge_ = std::make_unique<PathChallenge>(PathChallenge{address, endpoint_.random_()});
  }
  challenge_->send_time = now;
  send_control(address, ControlType::kPathChallenge, challenge_->value);
}

}  // namespace listcast::link
