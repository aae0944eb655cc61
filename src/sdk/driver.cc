#include "sdk/driver.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <csignal>
#include <stdexcept>

#include "cluster/reload.h"
#include "io/clock.h"
#include "link/types.h"

namespace listcast::sdk {
namespace {

// How long shut_down waits for leaves: one directory write at the largest inter-site round trip.
constexpr Duration kShutdownTimeout = 1s;
// How often a thread that waits for a request checks whether another thread has completed it.
constexpr Duration kRequestPollInterval = 10ms;
// Media this late is useless to a conversation. Delivering it would prolong an overload.
constexpr Duration kMaxMediaAge = 400ms;
// After a dispatch has run this long, an answer may wait in a socket whose timer has expired.
constexpr Duration kMaxEventAge = 2ms;
// A mutex is not fair, so a busy event loop releases it this often, for as long as a waiting thread
// needs to wake up and make its calls.
constexpr Duration kMaxLockDuration = 2ms;
constexpr Duration kLockReleaseDuration = 200us;
// The default limit on wakeups for datagrams, which a join stays within. With the 2.5 ms that a
// loaded ingress relay adds, the delay stays under 10 ms.
constexpr Duration kDefaultBatchInterval = 6ms;
constexpr double kDefaultWakeupBurst = 50;

thread_local bool is_thread_dispatching = false;

// Clamps `timeout`, because milliseconds::max() overflows a TimePoint.
TimePoint compute_deadline(std::chrono::milliseconds timeout) {
  return io::read_clock() +
         std::clamp<std::chrono::milliseconds>(timeout, 0ms, std::chrono::years(1));
}

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

TokenBucket make_wakeup_limiter(Duration batch_interval) {
  if (batch_interval > 0ns) return {1 / to_seconds(batch_interval), 1};
  return {1 / to_seconds(kDefaultBatchInterval), kDefaultWakeupBurst};
}

// Returns whether `descriptor` has become readable before `deadline`.
bool wait_until_readable(int descriptor, TimePoint deadline) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  const timespec timeout = to_timespec(std::max(Duration{}, deadline - io::read_clock()));
  return ppoll(&entry, 1, &timeout, nullptr) > 0;
}

// A dual-stack socket needs IPv6 support in the kernel, so only a cluster with IPv6 gets one.
SocketAddress select_wildcard_address(const cluster::ClusterConfig& config) {
  const auto has_ipv4 = [](const auto& node) { return node.client_address.advertised.is_ipv4(); };
  const bool is_ipv4_only = std::ranges::all_of(config.relays, has_ipv4) &&
                            std::ranges::all_of(config.directories, has_ipv4);
  return is_ipv4_only ? SocketAddress::from_ipv4(0, 0) : SocketAddress{};
}

// Blocks every signal in its scope. A thread started there never takes the application's signals.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ~ScopedSignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_;
};

}  // namespace

Driver::Access::Access(Driver& driver, HostedClient& hosted)
    : lock_(driver.acquire_lock()), driver_(driver), hosted_(hosted) {
  if (!driver_.is_dispatching_) driver_.now_ = io::read_clock();
}

Driver::Access::~Access() {
  const TimePoint deadline = std::max(hosted_.get_next_deadline(), driver_.now_ + allowed_delay_);
  if (deadline >= driver_.deadlines_.get_deadline(hosted_)) return;
  driver_.deadlines_.schedule(hosted_, deadline);
  if (!driver_.is_dispatching_) driver_.arm_timer();
}

void Driver::Access::flush_packets() {
  // After a callback, the timers run anyway.
  if (driver_.is_dispatching_ || driver_.is_stopping_) return;
  hosted_.get_core().flush(driver_.now_);
  // Cancels the wakeup that earlier packets of the frame have scheduled.
  driver_.deadlines_.schedule(hosted_, hosted_.get_next_deadline());
  const TimePoint deadline = driver_.deadlines_.get_earliest_deadline();
  if (deadline != driver_.armed_deadline_) driver_.set_timer(deadline);
}

Driver::Driver(cluster::ClusterConfig config, Threading threading, Duration batch_interval)
    : threading_(threading),
      has_fixed_batch_interval_(batch_interval > 0ns),
      wakeup_limiter_(make_wakeup_limiter(batch_interval)),
      topology_(std::make_shared<topology::Topology>(std::move(config))),
      wildcard_address_(select_wildcard_address(topology_->get_config())),
      epoll_(io::check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(io::check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC),
                                   "timerfd_create")) {
  watch_descriptor(timer_.get(), nullptr);
  if (threading_ == Threading::kOwnThread) {
    const ScopedSignalBlock signal_block;
    thread_ = std::thread(&Driver::run_thread, this);
  }
}

void Driver::check_outside_callback(std::string_view function_name) {
  if (is_thread_dispatching) {
    throw std::logic_error(fmt::format("{} must not be called from a callback", function_name));
  }
}

void Driver::process_events(std::chrono::milliseconds timeout) {
  check_outside_callback("process_events");
  if (threading_ != Threading::kApplicationLoop) {
    throw std::logic_error("process_events needs a context with application-loop threading");
  }
  run_once(timeout > 0s ? compute_deadline(timeout) : TimePoint{});
}

void Driver::shut_down() {
  check_outside_callback("The destructor of Context");
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    set_timer(TimePoint{});  // Wakes the thread.
    request_completed_.notify_all();
  }
  if (thread_.joinable()) thread_.join();
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, hosted] : clients_) {
      const Access access(*this, *hosted);
      hosted->ensure_leave(access.get_time());
    }
  }
  const TimePoint deadline = io::read_clock() + kShutdownTimeout;
  while (has_leaving_client() && io::read_clock() < deadline) run_once(deadline);
  // Sends what the completed leaves queued, such as the closing of sessions.
  run_once(TimePoint{});
}

void Driver::update_cluster(cluster::ClusterConfig config) {
  check_outside_callback("update_cluster");
  auto topology = std::make_shared<topology::Topology>(std::move(config));
  const std::lock_guard lock(mutex_);
  cluster::check_reload(topology_->get_config(), topology->get_config());
  topology_ = std::move(topology);
  wildcard_address_ = select_wildcard_address(topology_->get_config());
  for (const auto& [key, hosted] : clients_) {
    const Access access(*this, *hosted);
    access.get_core().set_topology(access.get_time(), topology_);
  }
}

HostedClient& Driver::create_client(const ClientOptions& options, Listener& listener) {
  const auto lock = acquire_lock();
  const std::optional<SocketAddress> local_address =
      options.local_address.empty() ? wildcard_address_
                                    : SocketAddress::parse(options.local_address);
  if (!local_address) {
    throw std::invalid_argument(
        fmt::format("local_address {:?} is not an IP address and port", options.local_address));
  }
  client::ClientOptions core_options{.topology = topology_, .token = options.token};
  if (!options.site.empty()) core_options.site = options.site;
  auto owner = std::make_unique<HostedClient>(std::move(core_options), *local_address, random_,
                                              listener, request_completed_);
  HostedClient& hosted = *owner;
  watch_descriptor(hosted.get_socket().get_descriptor(), &hosted);
  clients_.emplace(&hosted, std::move(owner));
  return hosted;
}

void Driver::release_client(HostedClient& hosted) {
  const Access access(*this, hosted);
  hosted.release_listener(access.get_time());
}

RequestResult Driver::wait_for_request(HostedClient& hosted, RequestId request_id,
                                       std::chrono::milliseconds timeout) {
  check_outside_callback("wait_for_request");
  const TimePoint deadline = compute_deadline(timeout);
  auto lock = acquire_lock();
  while (true) {
    std::optional<RequestResult> result = hosted.find_request_result(request_id);
    if (!result) {
      throw std::invalid_argument(
          fmt::format("request_id {} is not a recent request of this client", request_id));
    }
    const TimePoint now = io::read_clock();
    if (result->outcome != RequestOutcome::kUnknown || now >= deadline || is_stopping_) {
      return *std::move(result);
    }
    if (threading_ == Threading::kOwnThread) {
      request_completed_.wait_until(lock, deadline);
    } else {
      lock.unlock();
      run_once(std::min(deadline, now + kRequestPollInterval));
      lock.lock();
    }
  }
}

std::unique_lock<std::recursive_mutex> Driver::acquire_lock() {
  ++waiting_thread_count_;
  std::unique_lock lock(mutex_);
  --waiting_thread_count_;
  return lock;
}

void Driver::begin_core_call() {
  now_ = io::read_clock();
  // In an application's loop, another thread could dispatch meanwhile and destroy a client.
  if (waiting_thread_count_ == 0 || now_ < lock_time_ + kMaxLockDuration || is_stopping_ ||
      threading_ != Threading::kOwnThread) {
    return;
  }
  is_dispatching_ = false;
  mutex_.unlock();
  std::this_thread::sleep_for(kLockReleaseDuration);
  mutex_.lock();
  is_dispatching_ = true;
  lock_time_ = now_ = io::read_clock();
}

void Driver::watch_descriptor(int descriptor, HostedClient* hosted) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = hosted}};
  io::check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

std::span<const epoll_event> Driver::read_events(EventBuffer& buffer, int timeout_ms) const {
  const int count = epoll_wait(epoll_.get(), buffer.data(), buffer.size(), timeout_ms);
  return std::span(buffer).first(std::max(count, 0));
}

bool Driver::can_delay_reads(std::span<const epoll_event> events) const {
  bool has_datagrams = false;
  for (const epoll_event& event : events) {
    auto* hosted = static_cast<HostedClient*>(event.data.ptr);
    if (hosted == nullptr) continue;
    if (!has_fixed_batch_interval_ && !hosted->get_core().can_delay_reads()) return false;
    has_datagrams = true;
  }
  return has_datagrams;
}

void Driver::run_thread() {
  pthread_setname_np(pthread_self(), "listcast");
  EventBuffer buffer;
  TimePoint read_time;
  while (!is_stopping_) {
    // Only this thread destroys clients, so the events stay valid without the lock.
    const std::span<const epoll_event> events = read_events(buffer, -1);
    const TimePoint wakeup_time = io::read_clock();
    std::unique_lock lock(mutex_);
    lock_time_ = wakeup_time;
    const bool can_batch = can_delay_reads(events);
    dispatch_events(events);
    lock.unlock();
    // A full buffer means that more events wait already.
    if (can_batch && events.size() < buffer.size()) {
      wakeup_limiter_.consume(wakeup_time, std::min(1.0, wakeup_limiter_.get_tokens(wakeup_time)));
      read_time = wakeup_limiter_.get_available_time(1);
    }
    // Timers are never delayed.
    if (read_time > io::read_clock()) wait_until_readable(timer_.get(), read_time);
  }
}

void Driver::run_once(TimePoint deadline) {
  // Another thread may dispatch meanwhile and destroy a client, so this wait reads no event.
  if (deadline != TimePoint{} && !wait_until_readable(epoll_.get(), deadline)) return;
  const std::lock_guard lock(mutex_);
  EventBuffer buffer;
  dispatch_events(read_events(buffer, 0));
}

void Driver::dispatch_events(std::span<const epoll_event> events) {
  is_dispatching_ = is_thread_dispatching = true;
  const absl::Cleanup end_dispatch = [this] { is_dispatching_ = is_thread_dispatching = false; };
  const TimePoint event_time = io::read_clock();
  bool has_timer_expired = false;
  for (const epoll_event& event : events) {
    has_timer_expired |= event.data.ptr == nullptr;
    if (event.data.ptr != nullptr) receive_datagrams(*static_cast<HostedClient*>(event.data.ptr));
  }
  run_due_timers(event_time);
  // Setting the timer also resets its descriptor, which saves reading it.
  has_timer_expired ? set_timer(deadlines_.get_earliest_deadline()) : arm_timer();
}

bool Driver::has_leaving_client() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(clients_, [](const auto& entry) {
    return entry.second->get_core().get_state() == MembershipState::kLeaving;
  });
}

void Driver::receive_datagrams(HostedClient& hosted) {
  // A batch that ends with a discarded train has cost little, so the next one follows at once.
  for (bool is_stale = true; std::exchange(is_stale, false);) {
    const WallTime oldest_time = io::read_wall_clock() - kMaxMediaAge;
    for (const ReceivedTrain& train : hosted.get_socket().receive_batch()) {
      is_stale = train.arrival_time < oldest_time &&
                 link::get_channel(train.bytes) == link::Channel::kMedia;
      if (is_stale) continue;
      begin_core_call();
      split_train(train.bytes, train.datagram_size, [&](MutableBytes datagram) {
        hosted.get_core().handle_datagram(now_, train.source, datagram);
        client::dispatch_events(hosted.get_core(), hosted);
      });
    }
  }
  deadlines_.schedule(hosted, hosted.get_next_deadline());
}

void Driver::run_due_timers(TimePoint event_time) {
  // Each client runs at most once, so that a callback that always sends cannot hold the lock.
  const TimePoint start_time = io::read_clock();
  due_clients_.clear();
  while (deadlines_.get_earliest_deadline() <= start_time) {
    due_clients_.push_back(&deadlines_.get_earliest_item());
    deadlines_.cancel(*due_clients_.back());
  }
  for (HostedClient* hosted : due_clients_) {
    if (now_ > event_time + kMaxEventAge) receive_datagrams(*hosted);
    begin_core_call();
    hosted->get_core().handle_timeout(now_);
    client::dispatch_events(hosted->get_core(), *hosted);
    if (hosted->is_finished(now_)) {
      deadlines_.cancel(*hosted);
      // Closing is not enough while a forked process still holds the socket.
      epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, hosted->get_socket().get_descriptor(), nullptr);
      clients_.erase(hosted);
    } else {
      deadlines_.schedule(*hosted, hosted->get_next_deadline());
    }
  }
}

void Driver::arm_timer() {
  // A timer that fires early only costs a wakeup, so a deadline that moved later is left alone.
  const TimePoint deadline = deadlines_.get_earliest_deadline();
  if (deadline < armed_deadline_) set_timer(deadline);
}

void Driver::set_timer(TimePoint deadline) {
  armed_deadline_ = deadline;
  itimerspec setting{};  // Zero disarms.
  if (deadline != kNever) {
    setting.it_value = to_timespec(std::max(deadline.time_since_epoch(), 1ns));
  }
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace listcast::sdk
