#include "tests/unit/client/participant.h"

#include <gtest/gtest.h>

#include <cmath>

namespace listcast::client {
namespace {

constexpr size_t kIpAndUdpSize = 28;
// In frames.
constexpr int kKeyframeInterval = 120;

ClientOptions set_shared_port(ClientOptions options, std::shared_ptr<SharedPort> shared_port) {
  options.shared_port = std::move(shared_port);
  return options;
}

}  // namespace

std::optional<Duration> LinkDirection::transmit(TimePoint now, size_t size, Random& random) {
  size += kIpAndUdpSize;
  offered.emplace_back(now, size);
  if (size > mtu || free_time - now > queue_limit ||
      std::bernoulli_distribution(loss_ratio)(random)) {
    return std::nullopt;
  }
  free_time = std::max(free_time, now - bucket_duration) + from_seconds(size * 8 / bits_per_second);
  last_exit_time = std::max(last_exit_time, std::max(free_time, now) + added_delay +
                                                random.draw_duration(0ms, max_jitter));
  return last_exit_time - now;
}

double LinkDirection::find_peak_load(TimePoint start) const {
  size_t peak_size = 0;
  size_t window_size = 0;
  auto oldest = std::ranges::lower_bound(offered, std::pair(start, size_t{0}));
  for (auto newest = oldest; newest != offered.end(); ++newest) {
    window_size += newest->second;
    for (; newest->first - oldest->first >= 2s; ++oldest) window_size -= oldest->second;
    peak_size = std::max(peak_size, window_size);
  }
  return peak_size * 8 / (2 * bits_per_second);
}

Participant::Participant(testing::MemoryNetwork& memory_network, const SocketAddress& address,
                         ClientOptions options, Random& random_source, bool shares_port,
                         Participant* port_owner)
    : network(memory_network),
      port(network.bind(address)),
      random(random_source),
      shared_port(shares_port ? std::make_shared<SharedPort>(port, random) : nullptr),
      core(set_shared_port(std::move(options), port_owner ? port_owner->shared_port : shared_port),
           port_owner ? port_owner->port : port, random) {
  if (port_owner) port_owner->port_users.push_back(this);
  port.get_next_deadline = [this] {
    const TimePoint timer = timers.empty() ? kNever : timers.begin()->first;
    return std::max(stall_end_time,
                    std::min({core.get_next_deadline(), timer,
                              shared_port ? shared_port->get_next_deadline() : kNever}));
  };
  port.handle_timeout = [this] {
    while (!timers.empty() && timers.begin()->first <= network.now) {
      timers.extract(timers.begin()).mapped()();
    }
    if (core.get_next_deadline() <= network.now) core.handle_timeout(network.now);
    dispatch_events(core, *this);
    if (shared_port) shared_port->handle_timeout(network.now);
  };
}

void Participant::handle_datagram(const SocketAddress& source, MutableBytes datagram) {
  shared_port ? shared_port->handle_datagram(network.now, source, datagram)
              : core.handle_datagram(network.now, source, datagram);
  dispatch_events(core, *this);
  for (Participant* user : port_users) dispatch_events(user->core, *user);
}

void Participant::start_media(const std::vector<double>& video_rates) {
  ASSERT_EQ(core.publish_track(network.now, {TrackKind::kAudio, "opus"}).track_id, 0);
  timers.emplace(network.now + random.draw_duration(0ms, 20ms), [this] { send_audio(); });
  const TimePoint start = network.now + random.draw_duration(0ms, 33ms);
  for (const double rate : video_rates) {
    const auto layer = static_cast<uint8_t>(layers_.size());
    const TrackConfig config{TrackKind::kVideo, "vp8", "camera", 1, layer};
    layers_.push_back({rate, core.publish_track(network.now, config).track_id});
    timers.emplace(start, [this, layer] { send_frame(layer); });
  }
}

SendResult Participant::send_packet(uint8_t track_id, size_t size, PacketFlags flags) {
  Bytes payload(size);
  ByteWriter(payload).write(network.now);
  const SendResult result = core.send(network.now, track_id, payload, flags);
  if (result.error == ErrorCode::kOk) send_times[track_id].push_back(network.now);
  return result;
}

Flow& Participant::get_flow(const Participant& sender, uint8_t track_id) {
  return flows[{sender.member_id, track_id}];
}

void Participant::on_roster_changed(const RosterInfo& roster) {
  EXPECT_GT(roster.version, std::exchange(roster_version, roster.version));
  const uint32_t id = core.get_member_id().value_or(0);
  if (std::exchange(member_id, id) != id) flows.clear();
}

void Participant::on_packet(const PacketView& packet) {
  Flow& flow = flows[{packet.sender_id, packet.track_id}];
  EXPECT_EQ(packet.sequence, std::exchange(flow.next_sequence, packet.sequence + 1));
  flow.deliveries.push_back(
      {ByteReader(packet.payload).read<TimePoint>(), network.now, packet.sequence, packet.flags});
  if (handle_packet) handle_packet(packet);
}

void Participant::on_gap(const Gap& gap) {
  Flow& flow = flows[{gap.sender_id, gap.track_id}];
  EXPECT_GT(gap.next_sequence, gap.first_sequence);
  const bool has_jump = gap.first_sequence >> 32 != gap.next_sequence >> 32;
  EXPECT_EQ(gap.count, has_jump ? kUnknownPacketCount : gap.next_sequence - gap.first_sequence);
  EXPECT_EQ(gap.first_sequence, std::exchange(flow.next_sequence, gap.next_sequence));
  flow.gaps.push_back(gap);
}

void Participant::on_keyframe_request(uint8_t track_id) {
  ++keyframe_request_count;
  for (VideoLayer& layer : layers_) {
    if (layer.track_id != track_id) continue;
    // At most one keyframe per second.
    const double wait = std::max(0.0, to_seconds(layer.keyframe_time + 1s - network.now));
    layer.frames_until_keyframe =
        std::min<int>(layer.frames_until_keyframe, wait * frames_per_second);
  }
}

void Participant::send_audio() {
  send_packet(0, 50 + random.draw_below(80));
  timers.emplace(network.now + 20ms, [this] { send_audio(); });
}

void Participant::send_frame(size_t layer_index) {
  VideoLayer& layer = layers_[layer_index];
  const bool is_keyframe = layer.frames_until_keyframe-- <= 0;
  if (is_keyframe) {
    layer.frames_until_keyframe = kKeyframeInterval - 1;
    layer.keyframe_time = network.now;
  }
  const double bits_per_second = follows_target
                                     ? std::min<double>(layer.bits_per_second, target_bit_rate)
                                     : layer.bits_per_second;
  const double mean_size = bits_per_second / 8 / frames_per_second * kKeyframeInterval /
                           (kKeyframeInterval - 1 + keyframe_size_ratio);
  const double size = mean_size * (is_keyframe ? keyframe_size_ratio : 1) *
                      std::lognormal_distribution(-0.03, 0.246)(random);
  const auto packet_count = static_cast<size_t>(std::ceil(size / 1200));
  const size_t packet_size = std::max<size_t>(size / packet_count, sizeof(TimePoint));
  for (size_t index = 0; index < packet_count && !is_video_paused; ++index) {
    const PacketFlags flags{is_keyframe, index + 1 == packet_count};
    paced_time_ = std::max(paced_time_, network.now);
    timers.emplace(paced_time_, [=, this, track_id = layer.track_id] {
      send_packet(track_id, packet_size, flags);
    });
    if (is_paced) paced_time_ += from_seconds(packet_size * 8 / (2.5 * layer.bits_per_second));
  }
  timers.emplace(network.now + from_seconds(1.0 / frames_per_second),
                 [this, layer_index] { send_frame(layer_index); });
}

}  // namespace listcast::client
