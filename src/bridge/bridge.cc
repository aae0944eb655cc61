#include "bridge/bridge.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "bridge/sdp.h"
#include "io/clock.h"

namespace listcast::bridge {
namespace {

constexpr std::array kTransportModeNames = {"connecting", "relay", "mixed", "direct"};
constexpr Duration kPlayerCheckInterval = 200ms;

std::filesystem::path create_sdp_directory(std::filesystem::path directory,
                                           std::string_view own_identity) {
  if (directory.empty()) directory = "sdp/" + encode_file_stem(own_identity, 0);
  std::filesystem::create_directories(directory);
  return directory;
}

}  // namespace

Bridge::Bridge(io::EventLoop& loop, const BridgeOptions& options, EventHandler handle_event)
    : LocalMember(loop, options.member, std::move(handle_event)),
      port_allocator_(options.first_rtp_address),
      output_socket_(options.first_rtp_address.with_port(0)),
      outputs_(output_socket_,
               create_sdp_directory(options.sdp_directory, get_client().get_identity()),
               options.rejoin_timeout) {
  for (const InputOptions& input : options.inputs) open_input(input, options.first_rtp_address);
  get_loop().add_reader(output_socket_.get_descriptor(), [this] { receive_player_feedback(); });
}

Bridge::~Bridge() {
  get_loop().remove_reader(output_socket_.get_descriptor());
}

void Bridge::process_events(TimePoint deadline) {
  for (const RtpInput& input : inputs_) deadline = std::min(deadline, input.get_next_deadline());
  if (std::ranges::any_of(outputs_.get_outputs(),
                          [](const auto& entry) { return entry.second.has_video(); })) {
    if (const TimePoint now = io::read_clock(); now >= player_check_time_) {
      request_keyframes_for_new_players(now);
    }
    deadline = std::min(deadline, player_check_time_);
  }
  get_loop().run_once(std::min(deadline, outputs_.get_next_deadline()));
  outputs_.handle_timeout(io::read_clock());
  for (RtpInput& input : inputs_) input.handle_timeout(io::read_clock());
}

void Bridge::finish_work() {
  InputStatistics input;
  for (const RtpInput& entry : inputs_) {
    input.malformed_packet_count += entry.get_statistics().malformed_packet_count;
    input.oversized_packet_count += entry.get_statistics().oversized_packet_count;
    input.competing_packet_count += entry.get_statistics().competing_packet_count;
    input.other_payload_type_count += entry.get_statistics().other_payload_type_count;
    input.refused_packet_count += entry.get_statistics().refused_packet_count;
  }
  const ClientStatistics client = get_client().get_statistics();
  report_event(
      {{"event", "summary"},
       {"sent_packet_count", client.sent_packet_count},
       {"sent_payload_bytes", client.sent_payload_bytes},
       {"withheld_packet_count", client.withheld_packet_count},
       {"delivered_packet_count", client.delivered_packet_count},
       {"lost_packet_count", client.lost_packet_count},
       {"skipped_packet_count", client.skipped_packet_count},
       {"failover_count", client.failover_count},
       {"primary_relay", client.relays.primary.value_or(0)},
       {"is_tunneled", client.is_tunneled},
       {"malformed_packet_count", input.malformed_packet_count},
       {"oversized_packet_count", input.oversized_packet_count},
       {"competing_packet_count", input.competing_packet_count},
       {"other_payload_type_count", input.other_payload_type_count},
       {"refused_packet_count", input.refused_packet_count},
       {"unforwarded_packet_count", unforwarded_packet_count_}},
      fmt::format("sent {} packets, received {}, lost {}; {} failovers", client.sent_packet_count,
                  client.delivered_packet_count, client.lost_packet_count, client.failover_count));
}

void Bridge::on_roster_changed(const RosterInfo& roster) {
  if (!outputs_.update_members(io::read_clock(), roster.members)) return;
  report_roster(roster);
}

void Bridge::on_packet(const PacketView& packet) {
  RtpOutput* output = outputs_.find_output(packet.sender_id);
  if (output == nullptr || !output->forward_packet(io::read_clock(), packet))
    ++unforwarded_packet_count_;
}

void Bridge::on_gap(const Gap& gap) {
  if (RtpOutput* output = outputs_.find_output(gap.sender_id)) output->handle_gap(gap);
  if (gap.reason == GapReason::kSkipped) return;
  const bool is_loss = gap.reason == GapReason::kLost;
  report_event({{"event", is_loss ? "loss" : "interruption"},
                {"identity", gap.sender_identity},
                {"track_id", gap.track_id},
                {"first_sequence", gap.first_sequence},
                {"next_sequence", gap.next_sequence},
                {"packet_count", is_loss ? nlohmann::json(gap.count) : nlohmann::json()}},
               fmt::format("lost {} packets of {}, track {}",
                           is_loss ? std::to_string(gap.count) : "an unknown number of",
                           gap.sender_identity, gap.track_id));
}

void Bridge::on_track_event(TrackEvent event, const TrackInfo& track) {
  RtpOutput* output = outputs_.find_output(track.member_id);
  if (output == nullptr) return;
  try {
    if (event == TrackEvent::kPublished) open_output(*output, track);
    if (event == TrackEvent::kUnpublished) output->remove_track(track.track_id);
  } catch (const std::runtime_error& error) {
    // A full disk or a lack of ports affects one track, and a callback must not throw.
    report_warning(
        fmt::format("track {} of {}: {}", track.track_id, output->get_identity(), error.what()));
  }
}

void Bridge::on_keyframe_request(uint8_t track_id) {
  for (RtpInput& input : inputs_) {
    if (input.get_track_id() == track_id) input.request_keyframe();
  }
  report_event({{"event", "keyframe_request"}, {"track_id", track_id}},
               fmt::format("a receiver waits for a keyframe on track {}", track_id));
}

void Bridge::on_target_bit_rate(uint64_t bits_per_second) {
  const auto video_count = std::ranges::count_if(inputs_, &RtpInput::is_video);
  for (RtpInput& input : inputs_) {
    if (input.is_video()) input.set_bit_rate(bits_per_second / video_count);
  }
  if (bits_per_second == kUnlimitedBitRate) {
    return report_event({{"event", "target_bit_rate"}, {"bits_per_second", nullptr}},
                        "the uplink shows no limit");
  }
  report_event({{"event", "target_bit_rate"}, {"bits_per_second", bits_per_second}},
               fmt::format("the uplink carries {} kbit/s of video", bits_per_second / 1000));
}

void Bridge::on_transport_changed(const TransportStatus& status) {
  const char* mode = kTransportModeNames[to_integer(status.mode)];
  const size_t withheld_count = status.withheld_tracks.size();
  report_event({{"event", "transport"}, {"mode", mode}, {"withheld_track_count", withheld_count}},
               fmt::format("transport: {}, {} tracks withheld", mode, withheld_count));
}

void Bridge::receive_player_feedback() {
  for (const auto& datagram : output_socket_.receive_batch()) {
    const rtp::RtcpContent content = rtp::parse_rtcp(datagram.bytes).value_or(rtp::RtcpContent{});
    for (const uint32_t ssrc : content.keyframe_request_ssrcs) {
      for (const auto& [member_id, output] : outputs_.get_outputs()) {
        const std::optional<uint8_t> track_id = output.find_video_track(ssrc);
        if (track_id) get_client().request_keyframe(member_id, *track_id);
      }
    }
  }
}

void Bridge::request_keyframes_for_new_players(TimePoint now) {
  player_check_time_ = now + kPlayerCheckInterval;
  const BoundSockets sockets = read_bound_sockets();
  for (auto& [member_id, output] : outputs_.get_outputs()) {
    for (const uint8_t track_id : output.poll_keyframe_requests(now, sockets)) {
      get_client().request_keyframe(member_id, track_id);
    }
  }
}

void Bridge::open_input(const InputOptions& input, const SocketAddress& host) {
  std::optional<PortReservation> ports;
  if (input.port == 0) ports = port_allocator_.reserve_ports();
  const SocketAddress address = ports ? ports->get_rtp_address() : host.with_port(input.port);
  const RtpInput& opened =
      inputs_.emplace_back(get_loop(), get_client(), *input.codec, address, input.feedback_port,
                           std::bind_front(&Bridge::report_warning, this));
  report_event({{"event", "input"},
                {"track_id", opened.get_track_id()},
                {"codec", input.codec->name},
                {"host", address.get_host()},
                {"port", address.port}},
               fmt::format("send {} to rtp://{}", input.codec->name, address.to_string()));
}

void Bridge::open_output(RtpOutput& output, const TrackInfo& track) {
  const rtp::Codec* codec = rtp::find_codec(track.config.codec);
  if (!codec)
    throw std::runtime_error(fmt::format("codec {:?} is not bridged", track.config.codec));
  const SocketAddress address = output.add_track(track, *codec, port_allocator_);
  report_event({{"event", "output"},
                {"identity", output.get_identity()},
                {"track_id", track.track_id},
                {"codec", codec->name},
                {"payload_type", codec->payload_type},
                {"host", address.get_host()},
                {"port", address.port},
                {"sdp_file", output.get_sdp_file().string()}},
               fmt::format("{} of {} arrives on {}; play {}", codec->name, output.get_identity(),
                           address.to_string(), output.get_sdp_file().string()));
}

}  // namespace listcast::bridge
