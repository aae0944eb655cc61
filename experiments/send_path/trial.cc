#include "experiments/send_path/trial.h"

#include <absl/container/flat_hash_map.h>
#include <sched.h>
#include <sys/epoll.h>

#include <deque>
#include <latch>
#include <thread>

#include "io/clock.h"
#include "io/udp_socket.h"

namespace listcast::send_path {
namespace {

constexpr Duration kHandshakeDuration = 200ms;
// Longer than kRecordLifetime, so that every buffer has its final size.
constexpr Duration kWarmupDuration = 600ms;
constexpr Duration kDrainDuration = 200ms;
constexpr Duration kClientTick = 1ms;
constexpr Duration kSliceDuration = 104ms;
// At the start of a time slice, the caches hold another trial's data.
constexpr Duration kUnmeasuredSliceDuration = 16ms;

const SocketAddress kLoopbackAddress = SocketAddress::from_ipv4(0x7f000001, 0);

void pin_thread(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  io::check_system_call(sched_setaffinity(0, sizeof(cpus), &cpus), "sched_setaffinity");
}

// The time of one trial, which stands still outside its time slices.
class TrialClock {
 public:
  TimePoint read_time() const { return io::read_clock() - offset_; }
  void sleep_until(TimePoint time) const { std::this_thread::sleep_until(time + offset_); }

  // No other thread uses the clock from pause_clock to resume_clock.
  void pause_clock() { pause_time_ = read_time(); }
  void resume_clock() {
    pause_duration_ = read_time() - pause_time_;
    offset_ += pause_duration_;
  }
  TimePoint get_pause_time() const { return pause_time_; }

  // Removes the pause from the read delay of a batch that arrived before it.
  ReceivedBatch adjust_read_delay(TimePoint now, ReceivedBatch batch) const {
    if (now - batch.read_delay < pause_time_ - pause_duration_ / 2) {
      batch.read_delay -= std::min(batch.read_delay, pause_duration_);
    }
    return batch;
  }

 private:
  TimePoint pause_time_ = io::read_clock();
  Duration pause_duration_{};
  Duration offset_{};
};

// Runs a relay in rounds on a fixed grid, as a relay thread that holds packets does.
class RelayLoop final : public DatagramSink {
 public:
  explicit RelayLoop(const TrialClock& clock)
      : clock_(clock),
        socket_(kLoopbackAddress, {.buffer_size = 16 * 1024 * 1024,
                                   .receives_batches = true,
                                   .records_arrival_time = true}) {}

  SocketAddress get_address() const { return socket_.get_local_address(); }

  // Runs the rounds that begin by `end_time`, and adds their cost to `usage`.
  void run_rounds(const TrialContext& context, Relay& relay, TimePoint end_time,
                  RelayUsage& usage) {
    usage_ = usage;
    usage_.elapsed_time -= round_time_;
    usage_.cpu_time -= io::read_thread_cpu_time();
    const Duration tick = context.options.tick;
    while (context.start_time + round_time_ + tick <= end_time) {
      clock_.sleep_until(context.start_time + round_time_ + tick);
      const TimePoint now = clock_.read_time();
      round_time_ = (now - context.start_time) / tick * tick;
      while (receive_batches(context, relay) == io::UdpSocket::kReceiveBatchSize) {
      }
      relay.send_due_batches(clock_.read_time());
      usage_.user_time += clock_.read_time() - now;
    }
    usage_.cpu_time += io::read_thread_cpu_time();
    usage_.elapsed_time += round_time_;
    usage = usage_;
  }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    trace_.downlink.push_back({round_time_, destination.port, static_cast<uint16_t>(batch.size()),
                               static_cast<uint16_t>(datagram_size)});
    ++usage_.send_count;
    usage_.sent_datagram_count += count_datagrams(batch, datagram_size);
    const TimePoint start_time = io::read_clock();
    socket_.send_datagram_batch(destination, batch, datagram_size);
    usage_.user_time -= io::read_clock() - start_time;
  }

  // Keeps the page faults of a growing trace out of the measurement.
  void reserve_trace(size_t event_count) {
    for (std::vector<TraceEvent>* events : {&trace_.uplink, &trace_.downlink}) {
      events->resize(event_count);
      events->clear();
    }
  }

  Trace take_trace(const TrialContext& context) {
    absl::flat_hash_map<uint32_t, uint32_t> index_by_port;
    for (uint32_t index = 0; index < context.client_addresses.size(); ++index) {
      index_by_port[context.client_addresses[index].port] = index;
    }
    for (std::vector<TraceEvent>* events : {&trace_.uplink, &trace_.downlink}) {
      std::erase_if(*events, [&](const TraceEvent& event) {
        return !index_by_port.contains(event.participant_index);
      });
      for (TraceEvent& event : *events) {
        event.participant_index = index_by_port.at(event.participant_index);
      }
    }
    return std::move(trace_);
  }

 private:
  size_t receive_batches(const TrialContext& context, Relay& relay) {
    const TimePoint start_time = clock_.read_time();
    const std::span<const ReceivedBatch> batches = socket_.receive_batch();
    const TimePoint now = clock_.read_time();
    usage_.user_time -= now - start_time;
    batches_.clear();
    for (const ReceivedBatch& received_batch : batches) {
      const ReceivedBatch& batch =
          batches_.emplace_back(clock_.adjust_read_delay(now, received_batch));
      usage_.received_datagram_count += count_datagrams(batch.bytes, batch.datagram_size);
      trace_.uplink.push_back({now - batch.read_delay - context.start_time, batch.source.port,
                               static_cast<uint16_t>(batch.bytes.size()),
                               static_cast<uint16_t>(batch.datagram_size)});
    }
    relay.handle_batches(now, batches_);
    return batches.size();
  }

  const TrialClock& clock_;
  io::UdpSocket socket_;
  std::vector<ReceivedBatch> batches_;
  RelayUsage usage_;
  Duration round_time_{};
  // Until take_trace, participant_index holds the client's port.
  Trace trace_;
};

// The clients of one thread.
class ClientLoop {
 public:
  void add_client(io::UdpSocket& socket, std::unique_ptr<Client> client) {
    epoll_event event{EPOLLIN, {.u64 = clients_.size()}};
    io::check_system_call(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, socket.get_descriptor(), &event),
                          "epoll_ctl");
    sockets_.push_back(&socket);
    clients_.push_back(std::move(client));
  }

  // Polls once per kClientTick, so the relay pays for epoll's notification but wakes no thread.
  void run_rounds(const TrialClock& clock, const SocketAddress& relay_address,
                  const std::stop_token& stop_token) {
    std::vector<epoll_event> events(sockets_.size());
    while (!stop_token.stop_requested()) {
      const TimePoint round_time = clock.read_time();
      const int count =
          epoll_wait(poller_.get(), events.data(), static_cast<int>(events.size()), 0);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        const std::span<const ReceivedBatch> batches = sockets_[event.data.u64]->receive_batch();
        const TimePoint now = clock.read_time();
        for (const ReceivedBatch& batch : batches) {
          // Another program may still send to the previous owner of a port.
          if (batch.source != relay_address) continue;
          clients_[event.data.u64]->handle_batch(now, clock.adjust_read_delay(now, batch));
        }
      }
      for (const auto& client : clients_) client->send_due_batches(clock.read_time());
      if (!stop_token.stop_requested()) clock.sleep_until(round_time + kClientTick);
    }
  }

  DeliveryCounts& get_counts() { return counts_; }

 private:
  io::FileDescriptor poller_{io::check_system_call(epoll_create1(0), "epoll_create1")};
  DeliveryCounts counts_;
  std::vector<io::UdpSocket*> sockets_;
  std::vector<std::unique_ptr<Client>> clients_;
};

class Trial {
 public:
  Trial(const TrialOptions& options, const Variant& variant, std::span<const int> client_cpus)
      : client_cpus_(client_cpus),
        relay_loop_(clock_),
        context_{options, relay_loop_.get_address()} {
    const size_t participant_count = options.workload.get_participants().size();
    constexpr double kMaxBatchesPerSecond = 300;
    relay_loop_.reserve_trace(static_cast<size_t>(kMaxBatchesPerSecond * participant_count *
                                                  to_seconds(options.duration + 1s)));
    while (sockets_.size() < participant_count) {
      sockets_.push_back(std::make_unique<io::UdpSocket>(
          kLoopbackAddress, io::UdpSocketOptions{.records_arrival_time = true}));
      context_.client_addresses.push_back(sockets_.back()->get_local_address());
    }
    context_.start_time = slice_end_time_ = clock_.get_pause_time();
    context_.media_start_time = context_.start_time + kHandshakeDuration;
    context_.media_end_time = context_.media_start_time + kWarmupDuration + options.duration;
    relay_ = variant.create_relay(context_, relay_loop_);
    client_loops_.resize(std::min(client_cpus.size(), participant_count));
    for (uint32_t index = 0; index < participant_count; ++index) {
      ClientLoop& loop = client_loops_[index % client_loops_.size()];
      loop.add_client(*sockets_[index], variant.create_client({context_, index, *sockets_[index],
                                                               loop.get_counts()}));
    }
  }

  bool is_finished() const { return slice_end_time_ >= context_.media_end_time + kDrainDuration; }

  void run_slice() {
    const TimePoint start_time = slice_end_time_;
    slice_end_time_ += kSliceDuration;
    std::latch pinned_latch(std::ssize(client_loops_));
    std::latch start_latch(1);
    std::vector<std::jthread> threads(client_loops_.size());
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([&, index](const std::stop_token& stop_token) {
        pin_thread(client_cpus_[index]);
        pinned_latch.count_down();
        start_latch.wait();
        client_loops_[index].run_rounds(clock_, context_.relay_address, stop_token);
      });
    }
    pinned_latch.wait();
    clock_.resume_clock();
    start_latch.count_down();

    const bool is_measured = start_time >= context_.media_start_time + kWarmupDuration &&
                             slice_end_time_ <= context_.media_end_time;
    RelayUsage unmeasured_usage;
    relay_loop_.run_rounds(context_, *relay_, start_time + kUnmeasuredSliceDuration,
                           unmeasured_usage);
    relay_loop_.run_rounds(context_, *relay_, slice_end_time_,
                           is_measured ? usage_ : unmeasured_usage);
    // The clients read the last round's datagrams.
    if (is_finished()) std::this_thread::sleep_for(20 * kClientTick);
    for (std::jthread& thread : threads) thread.request_stop();
    threads.clear();
    clock_.pause_clock();
  }

  TrialResult take_result() {
    TrialResult result{usage_, {}, relay_loop_.take_trace(context_)};
    for (ClientLoop& loop : client_loops_) {
      const DeliveryCounts& counts = loop.get_counts();
      result.delivery.expected_count += counts.expected_count;
      result.delivery.verified_count += counts.verified_count;
      result.delivery.invalid_count += counts.invalid_count;
      result.delivery.delays.merge_samples(counts.delays);
    }
    return result;
  }

 private:
  std::span<const int> client_cpus_;
  TrialClock clock_;
  RelayLoop relay_loop_;
  TrialContext context_;
  std::vector<std::unique_ptr<io::UdpSocket>> sockets_;
  std::unique_ptr<Relay> relay_;
  std::vector<ClientLoop> client_loops_;
  TimePoint slice_end_time_;
  RelayUsage usage_;
};

}  // namespace

std::vector<TrialResult> run_trials(const TrialOptions& options, std::span<const Variant> variants,
                                    std::span<const int> cpus) {
  pin_thread(cpus[0]);
  std::deque<Trial> trials;
  for (const Variant& variant : variants) trials.emplace_back(options, variant, cpus.subspan(1));
  while (!trials[0].is_finished()) {
    for (Trial& trial : trials) trial.run_slice();
  }
  std::vector<TrialResult> results(trials.size());
  std::ranges::transform(trials, results.begin(), &Trial::take_result);
  return results;
}

}  // namespace listcast::send_path
