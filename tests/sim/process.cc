#include "tests/sim/process.h"

#include <utility>

namespace listcast::sim {
namespace {

// From a deadline that has passed until the driver calls handle_timeout.
constexpr Duration kTimerLatency = 20us;
// This many timeouts in a row that leave the deadline in the past are a busy loop.
constexpr size_t kMaxOverdueTimerCount = 100;
// Stands in for the socket's receive buffer while the process is paused.
constexpr size_t kMaxPausedInputCount = 2000;

}  // namespace

// Monotonic clocks differ between hosts, so a core cannot compare another's time with its own.
Process::Process(World& world, Network& network, std::string name, size_t site)
    : world_(world),
      network_(network),
      name_(std::move(name)),
      site_(site),
      host_(network.add_host(*this)),
      boot_time_(world.draw_duration(1s, world.draw_chance(0.3) ? 2s : 10000h) - World::kStartTime),
      wall_clock_origin_(kWallClockOrigin + world.draw_duration(0s, 500ms)) {}

void Process::start_process() {
  world_.print_trace("{} starts", name_);
  state_ = State::kRunning;
  if (start_count_++ > 0) run_start_time_ = world_.get_time();
  create_core();
  update_timer();
}

void Process::kill_process() {
  world_.print_trace("{} is killed", name_);
  state_ = State::kDead;
  paused_inputs_.clear();
  timer_time_ = SimTime::max();
  destroy_core();
}

void Process::pause_process() {
  world_.print_trace("{} pauses", name_);
  state_ = State::kPaused;
  timer_time_ = SimTime::max();
}

// A real driver may see either its timer or its socket first.
void Process::resume_process() {
  world_.print_trace("{} resumes", name_);
  state_ = State::kRunning;
  run_start_time_ = world_.get_time();
  if (world_.draw_chance(0.5)) handle_timeout();
  for (const auto& input : std::exchange(paused_inputs_, {})) {
    // The end of a drain kills the process.
    if (state_ == State::kRunning) input();
  }
  update_timer();
}

void Process::step_wall_clock(Duration step) {
  world_.print_trace("{} steps its wall clock by {} s", name_, to_seconds(step));
  wall_clock_origin_ += step;
  post_input(0s, [this] { handle_wall_clock_step(); });
}

void Process::receive_datagram(Datagram datagram) {
  if (state_ == State::kRunning) {
    handle_datagram(datagram);
    record_progress();
    update_timer();
  } else if (state_ == State::kPaused && paused_inputs_.size() < kMaxPausedInputCount) {
    paused_inputs_.emplace_back(
        [this, datagram = std::move(datagram)]() mutable { handle_datagram(datagram); });
  } else if (state_ == State::kPaused) {
    record_drop(datagram);
  }
}

void Process::post_input(Duration delay, std::function<void()> input) {
  world_.schedule_after(delay, [this, start_count = start_count_, input = std::move(input)] {
    if (start_count != start_count_ || state_ == State::kDead) return;
    if (state_ == State::kPaused) return paused_inputs_.push_back(input);
    input();
    update_timer();
  });
}

void Process::update_timer() {
  if (state_ != State::kRunning) return;
  const TimePoint deadline = get_next_deadline();
  if (deadline == kNever) return;
  const SimTime time = std::max(deadline, read_clock() + kTimerLatency) - boot_time_;
  if (time >= timer_time_) return;
  timer_time_ = time;
  world_.schedule_at(time, [this, time] { run_timer(time); });
}

void Process::run_timer(SimTime time) {
  if (time != timer_time_) return;
  timer_time_ = SimTime::max();
  if (get_next_deadline() <= read_clock()) {
    handle_timeout();
    overdue_timer_count_ = get_next_deadline() <= read_clock() ? overdue_timer_count_ + 1 : 0;
    if (overdue_timer_count_ == kMaxOverdueTimerCount) {
      throw std::runtime_error(
          fmt::format("{} is in a busy loop at {:.4f} s", name_, to_seconds(time)));
    }
  }
  update_timer();
}

void Process::send_datagram(uint16_t port, const SocketAddress& destination, ByteView bytes) {
  // The destructors of a killed process do not run.
  if (state_ != State::kDead) network_.send_datagram(host_, port, destination, bytes);
}

void Process::Socket::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                          size_t datagram_size) {
  split_datagram_batch(batch, datagram_size,
                       [&](ByteView bytes) { process_.send_datagram(port_, destination, bytes); });
}

}  // namespace listcast::sim
