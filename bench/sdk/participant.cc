// A participant that sends 50 audio packets per second and 1.5 Mbps of video, through the C++ or
// the C interface, and prints what that cost as JSON. participant.py is its counterpart.
// Usage: sdk_participant cpp|c CLUSTER_FILE TOKEN SITE SECONDS BATCH_INTERVAL_US
#include <fmt/format.h>
#include <listcast/client.h>
#include <listcast/listcast.h>

#include <atomic>
#include <ctime>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kRequestTimeout = 10000ms;
constexpr auto kWarmupDuration = 1s;
constexpr auto kAudioInterval = 20000us;
constexpr auto kVideoInterval = 33333us;
constexpr size_t kAudioPacketSize = 120;
constexpr size_t kVideoPacketSize = 1042;
constexpr int kPacketsPerFrame = 6;
constexpr std::array<uint8_t, kVideoPacketSize> kPayload{};

std::atomic<uint64_t> packet_count;
std::atomic<Clock::time_point> first_packet_time;

void count_packet() {
  if (packet_count++ == 0) first_packet_time = Clock::now();
}

class CppParticipant : listcast::Listener {
 public:
  CppParticipant(const char* cluster_file, const char* token, const char* site,
                 uint32_t batch_interval_us)
      : context_({.cluster_file = cluster_file,
                  .batch_interval = std::chrono::microseconds(batch_interval_us)}),
        client_(context_, {token, site}, *this) {}

  uint8_t publish_track(listcast::TrackKind kind) {
    return client_.publish_track({.kind = kind}).track_id;
  }
  bool join() { return wait_until_saved(client_.join()); }
  bool leave() { return wait_until_saved(client_.leave()); }
  void send(uint8_t track_id, size_t size, bool is_end_of_frame) {
    client_.send(track_id, {kPayload.data(), size}, {.is_end_of_frame = is_end_of_frame});
  }

 private:
  void on_packet(const listcast::PacketView&) override { count_packet(); }
  bool wait_until_saved(listcast::RequestId request_id) {
    return client_.wait_for_request(request_id, kRequestTimeout).outcome ==
           listcast::RequestOutcome::kSaved;
  }

  listcast::Context context_;
  listcast::Client client_;
};

class CParticipant {
 public:
  CParticipant(const char* cluster_file, const char* token, const char* site,
               uint32_t batch_interval_us) {
    const ListcastContextOptions context_options{.struct_size = sizeof(context_options),
                                                 .cluster_file = cluster_file,
                                                 .batch_interval_us = batch_interval_us};
    const ListcastClientOptions options{sizeof(options), token, site};
    const ListcastCallbacks callbacks{
        .struct_size = sizeof(callbacks),
        .on_packet = [](void*, const ListcastPacket*) { count_packet(); }};
    if (listcast_create_context(&context_options, &context_) ||
        listcast_create_client(context_, &options, &callbacks, &client_)) {
      throw std::runtime_error(listcast_get_error_message());
    }
  }
  ~CParticipant() {
    listcast_destroy_client(client_);
    listcast_destroy_context(context_);
  }

  uint8_t publish_track(listcast::TrackKind kind) {
    const ListcastTrackConfig config{.struct_size = sizeof(config),
                                     .kind = static_cast<uint32_t>(kind)};
    uint8_t track_id = 0;
    listcast_publish_track(client_, &config, &track_id);
    return track_id;
  }
  bool join() { return complete_request(listcast_join); }
  bool leave() { return complete_request(listcast_leave); }
  void send(uint8_t track_id, size_t size, bool is_end_of_frame) {
    listcast_send(client_, track_id, kPayload.data(), size,
                  is_end_of_frame ? 0 : LISTCAST_PACKET_FRAME_CONTINUES, nullptr);
  }

 private:
  bool complete_request(decltype(listcast_join) start_request) {
    uint64_t request_id = 0;
    return !start_request(client_, &request_id) &&
           !listcast_wait_for_request(client_, request_id, kRequestTimeout.count());
  }

  ListcastContext* context_ = nullptr;
  ListcastClient* client_ = nullptr;
};

double to_milliseconds(Clock::duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

template <typename Participant>
void send_media(Participant& participant, uint8_t audio_track, uint8_t video_track,
                Clock::duration duration) {
  Clock::time_point audio_time = Clock::now();
  Clock::time_point video_time = audio_time + kAudioInterval / 7;
  for (const auto end_time = audio_time + duration; audio_time < end_time;) {
    std::this_thread::sleep_until(std::min(audio_time, video_time));
    if (audio_time <= video_time) {
      participant.send(audio_track, kAudioPacketSize, true);
      audio_time += kAudioInterval;
      continue;
    }
    for (int index = 1; index <= kPacketsPerFrame; ++index) {
      participant.send(video_track, kVideoPacketSize, index == kPacketsPerFrame);
    }
    video_time += kVideoInterval;
  }
}

template <typename Participant>
void run_participant(char** arguments) {
  const std::chrono::seconds duration(std::stoi(arguments[3]));
  const Clock::time_point start_time = Clock::now();
  Participant participant(arguments[0], arguments[1], arguments[2], std::stoi(arguments[4]));
  const uint8_t audio_track = participant.publish_track(listcast::TrackKind::kAudio);
  const uint8_t video_track = participant.publish_track(listcast::TrackKind::kVideo);
  if (!participant.join()) throw std::runtime_error("the join is not saved");
  const Clock::time_point join_time = Clock::now();

  send_media(participant, audio_track, video_track, kWarmupDuration);
  const uint64_t initial_packet_count = packet_count;
  const std::clock_t initial_cpu_time = std::clock();
  send_media(participant, audio_track, video_track, duration);
  const double cpu_seconds = static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC;
  const uint64_t received_count = packet_count - initial_packet_count;

  const Clock::time_point leave_time = Clock::now();
  if (!participant.leave()) throw std::runtime_error("the leave is not saved");
  fmt::print(
      R"({{"cpu_percent": {}, "packets_per_second": {}, "join_ms": {}, "first_packet_ms": {}, )"
      R"("leave_ms": {}}})"
      "\n",
      100 * cpu_seconds / duration.count(), received_count / duration.count(),
      to_milliseconds(join_time - start_time),
      to_milliseconds(first_packet_time.load() - start_time),
      to_milliseconds(Clock::now() - leave_time));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 7) {
    fmt::print(stderr,
               "usage: sdk_participant cpp|c CLUSTER_FILE TOKEN SITE SECONDS BATCH_INTERVAL_US\n");
    return 2;
  }
  const bool is_c = std::string_view(argv[1]) == "c";
  (is_c ? run_participant<CParticipant> : run_participant<CppParticipant>)(argv + 2);
}
