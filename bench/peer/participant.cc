#include "bench/peer/participant.h"

#include "bench/peer/private_network.h"
#include "io/clock.h"

namespace listcast::bench {
namespace {

constexpr size_t kMaxPacketsPerFrame = 64;
constexpr size_t kIpAndUdpHeaderSize = 28;

// Follows the RTP prefix. Pseudorandom bytes that depend on it fill the rest of the payload.
struct PacketLabel {
  WallTime send_time;
  uint32_t call_index;
  uint32_t sequence;
  uint16_t size;
  uint8_t member_index;
  uint8_t is_video;
};

constexpr size_t kBodyOffset = kRtpPrefixSize + sizeof(PacketLabel);

ByteView get_body(const PacketLabel& label) {
  constexpr size_t kOffsetCount = 65521;
  static const Bytes pool = [] {
    Bytes bytes(kOffsetCount + kMaxPacketSize);
    SeededRandom(1).fill(bytes);
    return bytes;
  }();
  const uint64_t hash = label.send_time.time_since_epoch().count() + label.call_index * 7919ULL +
                        label.sequence * 104729ULL + label.member_index * 31 + label.is_video;
  return ByteView(pool).subspan(hash % kOffsetCount, label.size - kBodyOffset);
}

}  // namespace

void Measurements::merge(const Measurements& other) {
  for (const size_t index : {0, 1}) {
    expected_counts[index] += other.expected_counts[index];
    delivered_counts[index] += other.delivered_counts[index];
    latencies[index].merge_samples(other.latencies[index]);
  }
  for (const auto field :
       {&Measurements::final_expected_count, &Measurements::final_delivered_count,
        &Measurements::payload_bytes, &Measurements::received_bytes,
        &Measurements::received_datagram_count, &Measurements::invalid_count}) {
    this->*field += other.*field;
  }
  send_lag.merge_samples(other.send_lag);
}

Participant::Participant(const TrialOptions& options, size_t call_index, size_t member_index,
                         Measurements& measurements)
    : options_(options),
      call_index_(call_index),
      member_index_(member_index),
      measurements_(measurements),
      socket_(SocketAddress::from_ipv4(options.uses_webrtc() ? kPrivateAddress : kLoopback, 0),
              {.receives_batches = options.receives_batches, .records_arrival_time = true}),
      is_received_(2 * options.get_call_size(call_index)),
      loss_random_(options.seed << 32 | call_index << 8 | member_index) {}

void Participant::connect(Forwarder& forwarder,
                          const std::vector<SocketAddress>& member_addresses) {
  transport_ = forwarder.add_participant({call_index_, member_index_, member_addresses, *this,
                                          [this](ByteView payload) { check_packet(payload); }});
}

void Participant::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                      size_t datagram_size) {
  const auto send_part = [&](ByteView part) {
    if (!part.empty()) socket_.send_datagram_batch(destination, part, datagram_size);
  };
  auto begin = batch.begin();
  split_datagram_batch(batch, datagram_size, [&](ByteView datagram) {
    const bool is_lost = draw_loss();
    if (!is_lost && options_.sends_batches) return;
    send_part({std::exchange(begin, datagram.end()), is_lost ? datagram.begin() : datagram.end()});
  });
  send_part({begin, batch.end()});
}

bool Participant::draw_loss() {
  return options_.link_loss_percent > 0 &&
         std::bernoulli_distribution(options_.link_loss_percent / 100)(loss_random_);
}

void Participant::send_frame(bool is_video, bool is_keyframe, size_t frame_size) {
  std::array<std::array<uint8_t, kMaxPacketSize>, kMaxPacketsPerFrame> buffers;
  std::array<MutableBytes, kMaxPacketsPerFrame> packets;
  const WallTime send_time = io::read_wall_clock();
  if (call_index_ < options_.surge_call_count && send_time >= measurements_.window_end - 2s) return;
  size_t packet_count = 0;
  for (; frame_size > 0; ++packet_count) {
    const auto size = static_cast<uint16_t>(std::clamp(frame_size, kBodyOffset, kMaxPacketSize));
    frame_size -= std::min<size_t>(size, frame_size);
    const PacketLabel label{send_time, call_index_,   next_sequences_[is_video]++,
                            size,      member_index_, is_video};
    packets[packet_count] = {buffers[packet_count].data(), size};
    ByteWriter writer(packets[packet_count]);
    writer.write(std::array<uint8_t, kRtpPrefixSize>{});
    writer.write(label);
    writer.write_bytes(get_body(label));
  }
  transport_->send_frame(io::read_clock(), {is_video, is_keyframe, {packets.data(), packet_count}});
  if (!measurements_.contains(send_time)) return;
  const size_t copy_count = packet_count * (options_.get_call_size(call_index_) - 1);
  measurements_.expected_counts[is_video] += copy_count;
  if (send_time >= measurements_.window_end - 1s) measurements_.final_expected_count += copy_count;
}

void Participant::poll() {
  std::span<const ReceivedBatch> batches;
  do {
    batches = socket_.receive_batch();
    const TimePoint now = io::read_clock();
    for (const ReceivedBatch& batch : batches) {
      arrival_time_ = batch.arrival_time;
      split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
        if (measurements_.contains(batch.arrival_time)) {
          ++measurements_.received_datagram_count;
          measurements_.received_bytes += datagram.size() + kIpAndUdpHeaderSize;
        }
        if (!draw_loss()) transport_->handle_datagram(now, batch, datagram);
      });
    }
    arrival_time_.reset();
    transport_->run_timers(now);
  } while (batches.size() == io::UdpSocket::kReceiveBatchSize);
}

void Participant::check_packet(ByteView payload) {
  ByteReader reader(payload);
  reader.read_bytes(kRtpPrefixSize);
  const auto label = reader.read<PacketLabel>();
  const size_t flow = 2 * label.member_index + label.is_video;
  if (!reader.is_valid() || label.size != payload.size() || label.size > kMaxPacketSize ||
      label.call_index != call_index_ || label.member_index == member_index_ ||
      label.is_video > 1 || flow >= is_received_.size() ||
      as_text(reader.read_remainder()) != as_text(get_body(label))) {
    ++measurements_.invalid_count;
    return;
  }
  std::vector<bool>& is_received = is_received_[flow];
  if (label.sequence >= is_received.size()) is_received.resize(2 * label.sequence + 1);
  measurements_.invalid_count += is_received[label.sequence] ? 1 : 0;
  is_received[label.sequence] = true;

  if (!measurements_.contains(label.send_time)) return;
  ++measurements_.delivered_counts[label.is_video];
  if (label.send_time >= measurements_.window_end - 1s) ++measurements_.final_delivered_count;
  measurements_.payload_bytes += payload.size() + kIpAndUdpHeaderSize;
  const WallTime delivery_time = arrival_time_ ? *arrival_time_ : io::read_wall_clock();
  measurements_.latencies[label.is_video].add_sample(delivery_time - label.send_time);
}

}  // namespace listcast::bench
