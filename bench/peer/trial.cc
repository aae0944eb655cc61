#include "bench/peer/trial.h"

#include <fmt/core.h>
#include <sched.h>

#include <atomic>
#include <deque>
#include <queue>
#include <thread>

#include "bench/peer/participant.h"
#include "bench/peer/private_network.h"
#include "io/clock.h"
#include "io/process_resources.h"

namespace listcast::bench {
namespace {

constexpr Duration kWarmupDuration = 2s;
constexpr Duration kDrainDuration = 500ms;
constexpr Duration kAudioInterval = 20ms;
constexpr Duration kFrameInterval = 1'000'000'000ns / 30;
constexpr size_t kFrameSize = 1'500'000 / 8 / 30;
constexpr int kKeyframeInterval = 120;
// Sockets are polled, not waited for, so that a forwarder's sends do not pay for wakeups. Latency
// comes from the kernel's receive timestamp.
constexpr Duration kPollInterval = 1ms;

// Threads that the caller starts later inherit `cpus`.
void pin_thread(const std::vector<int>& cpus) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(0, sizeof(mask), &mask);
}

// The participants of one generator thread.
class Generator {
 public:
  Generator(const TrialOptions& options, int cpu)
      : options_(options), cpu_(cpu), random_(options.seed * 1000 + cpu) {}

  Participant& add_participant(size_t call_index, size_t member_index) {
    return participants_.emplace_back(options_, call_index, member_index, measurements_);
  }

  // Polls until `start_time` is set, then runs the trial from that time on.
  void run(const std::atomic<WallTime>& start_time, const std::stop_token& stop) {
    pin_thread({cpu_});
    while (start_time.load() == WallTime() && !stop.stop_requested()) {
      poll_participants();
      is_ready_ = std::ranges::all_of(participants_, &Participant::is_ready);
      std::this_thread::sleep_for(kPollInterval);
    }
    if (!stop.stop_requested()) send_media(start_time);
  }

  void poll_participants() {
    for (Participant& participant : participants_) participant.poll();
  }

  bool is_ready() const { return is_ready_; }
  const Measurements& get_measurements() const { return measurements_; }
  const std::deque<Participant>& get_participants() const { return participants_; }

 private:
  struct Event {
    WallTime time;
    Participant* participant;
    bool is_video;
    int frame_index = 0;

    bool operator<(const Event& other) const { return time > other.time; }
  };

  void send_media(WallTime start_time) {
    measurements_.window_start = start_time + kWarmupDuration;
    measurements_.window_end = measurements_.window_start + from_seconds(options_.duration_s);
    for (Participant& participant : participants_) {
      events_.push({start_time + random_.draw_duration(0ns, kAudioInterval), &participant, false});
      if (options_.is_audio_only) continue;
      events_.push({start_time + random_.draw_duration(0ns, kFrameInterval), &participant, true});
    }
    for (WallTime now; (now = io::read_wall_clock()) < measurements_.window_end + kDrainDuration;) {
      for (Participant& participant : participants_) {
        send_due_frames();
        participant.poll();
      }
      while (io::read_wall_clock() < now + kPollInterval) send_due_frames();
    }
  }

  void send_due_frames() {
    const WallTime now = io::read_wall_clock();
    while (!events_.empty() && events_.top().time <= now) {
      Event event = events_.top();
      events_.pop();
      if (measurements_.contains(now)) measurements_.send_lag.add_sample(now - event.time);
      const bool is_keyframe = event.is_video && event.frame_index++ % kKeyframeInterval == 0;
      const size_t video_size =
          kFrameSize * (is_keyframe && options_.has_simultaneous_keyframes ? 8 : 1);
      event.participant->send_frame(event.is_video, is_keyframe,
                                    event.is_video ? video_size : 100 + random_.draw_below(61));
      event.time += event.is_video ? kFrameInterval : kAudioInterval;
      events_.push(event);
    }
  }

  const TrialOptions& options_;
  int cpu_;
  SeededRandom random_;
  Measurements measurements_;
  std::deque<Participant> participants_;
  std::priority_queue<Event> events_;
  std::atomic<bool> is_ready_ = false;
};

std::unique_ptr<Forwarder> start_forwarder(const TrialOptions& options) {
  if (options.forwarder == "listcast") return start_listcast(options);
  if (options.forwarder == "janus") return start_janus(options);
  enter_private_network();
  return options.forwarder == "janus-webrtc" ? start_janus_webrtc(options) : start_gateway(options);
}

// The user and kernel time of all threads.
Duration read_cpu_time(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw std::runtime_error(fmt::format("forwarder process {} has exited", pid));
  }
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

double compute_ratio(uint64_t numerator, uint64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(std::max<uint64_t>(denominator, 1));
}

void summarize_trial(const TrialOptions& options, const std::deque<Generator>& generators,
                     TrialResult& result) {
  Measurements total;
  for (const Generator& generator : generators) {
    total.merge(generator.get_measurements());
    for (const Participant& participant : generator.get_participants()) {
      ++result.participant_count;
      result.failover_count += participant.get_failover_count();
      result.generator_drop_count += participant.get_socket().read_receive_buffer().overflow_count +
                                     participant.get_socket().get_statistics().send_failure_count;
    }
  }
  const uint64_t delivered_count = total.delivered_counts[0] + total.delivered_counts[1];
  result.delivered_pps = static_cast<double>(delivered_count) / options.duration_s;
  result.loss_percent = 100 - 100 * compute_ratio(delivered_count, total.expected_counts[0] +
                                                                       total.expected_counts[1]);
  result.audio_loss_percent =
      100 - 100 * compute_ratio(total.delivered_counts[0], total.expected_counts[0]);
  result.final_loss_percent =
      100 - 100 * compute_ratio(total.final_delivered_count, total.final_expected_count);
  result.audio_p99_ms = total.latencies[0].get_quantile_ms(0.99);
  total.latencies[0].merge_samples(total.latencies[1]);
  result.p50_ms = total.latencies[0].get_quantile_ms(0.5);
  result.p99_ms = total.latencies[0].get_quantile_ms(0.99);
  result.datagrams_per_packet = compute_ratio(total.received_datagram_count, delivered_count);
  result.downlink_byte_ratio = compute_ratio(total.received_bytes, total.payload_bytes);
  result.invalid_count = total.invalid_count;
  result.send_lag_p99_ms = total.send_lag.get_quantile_ms(0.99);
}

}  // namespace

void wait_until(const std::string& goal, const std::function<bool()>& is_done) {
  const TimePoint deadline = io::read_clock() + 30s;
  while (!is_done()) {
    if (io::read_clock() > deadline) throw std::runtime_error("timed out waiting until " + goal);
    std::this_thread::sleep_for(20ms);
  }
}

TrialResult run_trial(const TrialOptions& options) {
  std::filesystem::remove_all(options.scratch_directory);
  std::filesystem::create_directories(options.scratch_directory);
  pin_thread(options.generator_cpus);
  const std::unique_ptr<Forwarder> forwarder = start_forwarder(options);

  std::deque<Generator> generators;
  for (const int cpu : options.generator_cpus) generators.emplace_back(options, cpu);
  for (size_t call_index = 0, participant_index = 0; call_index < options.call_count;
       ++call_index) {
    std::vector<Participant*> members;
    std::vector<SocketAddress> addresses;
    for (size_t member_index = 0; member_index < options.get_call_size(call_index);
         ++member_index) {
      Generator& generator = generators[participant_index++ % generators.size()];
      members.push_back(&generator.add_participant(call_index, member_index));
      addresses.push_back(members.back()->get_socket().get_local_address());
    }
    for (Participant* member : members) member->connect(*forwarder, addresses);
  }
  forwarder->connect_participants([&](const std::string& goal, const auto& is_done) {
    wait_until(goal, [&] {
      for (Generator& generator : generators) generator.poll_participants();
      return is_done();
    });
  });

  TrialResult result;
  std::atomic<WallTime> start_time;
  std::vector<std::jthread> threads;
  threads.reserve(generators.size());
  for (Generator& generator : generators) {
    threads.emplace_back([&](const std::stop_token& stop) { generator.run(start_time, stop); });
  }
  wait_until("all participants have joined",
             [&] { return std::ranges::all_of(generators, &Generator::is_ready); });
  start_time = io::read_wall_clock() + 100ms;
  std::this_thread::sleep_until(start_time.load() + kWarmupDuration);
  const auto add_cpu_times = [&](double sign) {
    result.cpu_cores += sign * to_seconds(read_cpu_time(forwarder->get_pid())) / options.duration_s;
    if (const std::optional<pid_t> pid = forwarder->get_relay_pid())
      result.relay_cpu_cores += sign * to_seconds(read_cpu_time(*pid)) / options.duration_s;
  };
  add_cpu_times(-1);
  std::this_thread::sleep_for(from_seconds(options.duration_s));
  add_cpu_times(1);
  result.resident_mib =
      static_cast<double>(io::read_resident_bytes(forwarder->get_pid())) / (1 << 20);
  threads.clear();
  summarize_trial(options, generators, result);
  std::filesystem::remove_all(options.scratch_directory);
  return result;
}

}  // namespace listcast::bench
