#include "sdk/driver.h"

#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <stdexcept>

#include "io/clock.h"
#include "io/clock_id.h"
#include "io/signal_block.h"

namespace listcast::sdk {
namespace {

// How long shut_down waits for leaves: one directory write at the largest inter-site round trip.
constexpr Duration kShutdownTimeout = 1s;
// How often a thread that waits for a request checks whether another thread has completed it.
constexpr Duration kRequestPollInterval = 10ms;
// After a dispatch has run this long, an answer may wait in a socket whose timer has expired.
constexpr Duration kMaxEventAge = 2ms;
// Joining clients read this often during a backlog of timers, so that no handshake expires.
constexpr Duration kMaxPollInterval = 50ms;
// For connecting to a gateway, and for its silence afterwards.
constexpr std::chrono::milliseconds kTunnelTimeout = 5s;

// On a driver's own thread: the signal mask of the thread that has created it.
thread_local std::optional<sigset_t> application_signal_mask;
// A process that a callback forks has no other thread that could take its signals.
[[maybe_unused]] const int kForkHandlerResult = pthread_atfork(nullptr, nullptr, [] {
  if (const auto mask = std::exchange(application_signal_mask, std::nullopt))
    pthread_sigmask(SIG_SETMASK, &*mask, nullptr);
});

// Clamps `timeout`, because milliseconds::max() overflows a TimePoint.
TimePoint compute_deadline(std::chrono::milliseconds timeout) {
  return io::read_clock() +
         std::clamp<std::chrono::milliseconds>(timeout, 0ms, std::chrono::years(1));
}

timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

// Returns whether `descriptor` has become readable before `deadline`.
bool wait_until_readable(int descriptor, TimePoint deadline) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  const timespec timeout = to_timespec(std::max(Duration{}, deadline - io::read_clock()));
  return ppoll(&entry, 1, &timeout, nullptr) > 0;
}

bool has_state(HostedClient& hosted, MembershipState state) {
  const auto lock = hosted.acquire_lock();
  return !hosted.has_failed() && hosted.get_core().get_state() == state;
}

}  // namespace

Driver::Access::Access(Driver& driver, HostedClient& hosted) : driver_(driver), hosted_(hosted) {
  driver.check_process();
  lock_ = hosted.acquire_lock();
  now_ = io::read_clock();
}

Driver::Access::~Access() {
  driver_.schedule_client(hosted_, std::max(hosted_.get_next_deadline(), now_ + allowed_delay_),
                          /*keeps_earlier_deadline=*/allowed_delay_ > 0ns);
}

void Driver::Access::wait_for_delivery() {
  if (!is_in_callback()) hosted_.wait_for_callback(lock_);
}

std::shared_ptr<Driver> Driver::create_driver(const ContextOptions& options,
                                              Duration batch_interval) {
  return {new Driver(options, batch_interval), [](Driver* driver) {
            if (!driver->is_forked() && !driver->is_abandoned_) delete driver;
          }};
}

Driver::Driver(const ContextOptions& options, Duration batch_interval)
    : threading_(options.threading),
      batch_interval_(batch_interval),
      http_client_(options.ca_file),
      cluster_source_(options, http_client_),
      epoll_(io::check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(io::check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC),
                                   "timerfd_create")) {
  watch_descriptor(timer_.get(), nullptr);
  if (threading_ == Threading::kOwnThread) {
    const io::ScopedSignalBlock signal_block;
    thread_ = std::thread(&Driver::run_thread, this, signal_block.get_previous_mask());
  }
}

void Driver::check_outside_callback(std::string_view function_name) {
  if (is_in_callback()) {
    throw std::logic_error(fmt::format("{} must not be called from a callback", function_name));
  }
}

int Driver::get_descriptor() const {
  check_process();
  return epoll_.get();
}

void Driver::process_events(std::chrono::milliseconds timeout) {
  check_process();
  check_outside_callback("process_events");
  if (threading_ != Threading::kApplicationLoop) {
    throw std::logic_error("process_events needs a context with application-loop threading");
  }
  if (!run_once(timeout > 0s ? compute_deadline(timeout) : TimePoint{})) check_process();
}

void Driver::shut_down() {
  if (is_forked()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    set_timer(TimePoint{});  // Wakes the thread.
  }
  // As when a callback calls exit(). The dispatch below it can be neither resumed nor destroyed.
  is_abandoned_ = is_in_callback();
  if (thread_.joinable() && !is_abandoned_) thread_.join();
  const auto clients = list_clients();
  for (const auto& hosted : clients) {
    const Access access(*this, *hosted);
    // A thread that resumed during exit() could call exit() too.
    if (!is_abandoned_) hosted->cancel_waits();
    hosted->ensure_leave(access.get_time());
    if (is_abandoned_ && !hosted->has_failed()) access.get_core().handle_timeout(access.get_time());
  }
  if (is_abandoned_) return http_client_.stop();
  const auto is_leaving = [](const auto& hosted) {
    const auto lock = hosted->acquire_lock();
    return hosted->is_leaving();
  };
  const TimePoint deadline = io::read_clock() + kShutdownTimeout;
  while (std::ranges::any_of(clients, is_leaving) && io::read_clock() < deadline) {
    if (!run_once(deadline)) return;
  }
  // Sends what the completed leaves queued, such as the closing of sessions.
  if (run_once(TimePoint{})) http_client_.stop();
}

void Driver::update_cluster(std::string_view cluster_text) {
  check_process();
  check_outside_callback("update_cluster");
  cluster_source_.replace_cluster_file(cluster_text);
  distribute_view();
}

HostedClient& Driver::create_client(const ClientOptions& options, Listener& listener) {
  check_process();
  const std::lock_guard lock(mutex_);
  const std::optional<SocketAddress> local_address =
      options.local_address.empty() ? io::get_wildcard_address()
                                    : SocketAddress::parse(options.local_address);
  if (!local_address) {
    throw std::invalid_argument(
        fmt::format("local_address {:?} is not an IP address and port", options.local_address));
  }
  const std::shared_ptr<const ClusterView> view = cluster_source_.get_view();
  // A context without clients follows no changes, so its list may lack a new site.
  if (clients_.empty() && !options.site.empty() && !view->topology.find_site(options.site))
    refresh_list();
  client::ClientOptions core_options{
      .topology = {view, &view->topology}, .token = options.token, .confirms_data = true};
  core_options.clock_id = io::read_clock_id();
  core_options.audio_duplication = options.audio_duplication;
  if (options.max_direct_bit_rate == 0) throw std::invalid_argument("max_direct_bit_rate is 0");
  core_options.max_direct_bits_per_second = static_cast<double>(options.max_direct_bit_rate);
  if (!options.site.empty()) core_options.site = options.site;
  const auto hosted =
      std::make_shared<HostedClient>(std::move(core_options), view, *local_address, listener,
                                     std::bind_front(&Driver::open_tunnel, this));
  watch_descriptor(hosted->get_descriptor(), hosted.get());
  clients_.emplace(hosted.get(), hosted);
  return *hosted;
}

void Driver::release_client(HostedClient& hosted) {
  if (is_forked()) return;
  Access access(*this, hosted);
  hosted.release_listener(access.lock_);
}

RequestResult Driver::wait_for_request(HostedClient& hosted, RequestId request_id,
                                       std::chrono::milliseconds timeout) {
  check_process();
  check_outside_callback("wait_for_request");
  const TimePoint deadline = compute_deadline(timeout);
  while (true) {
    auto lock = hosted.acquire_lock();
    if (threading_ == Threading::kOwnThread)
      return hosted.wait_for_request(lock, request_id, deadline);
    RequestResult result = hosted.wait_for_request(lock, request_id, TimePoint{});
    lock.unlock();
    const TimePoint now = io::read_clock();
    if (result.outcome != RequestOutcome::kUnknown || now >= deadline || is_stopping_)
      return result;
    if (!run_once(std::min(deadline, now + kRequestPollInterval))) check_process();
  }
}

void Driver::check_process() const {
  if (!is_forked()) return;
  throw std::logic_error(
      fmt::format("the context belongs to process {}; process {} must create its own after fork",
                  process_id_, getpid()));
}

std::vector<std::shared_ptr<HostedClient>> Driver::list_clients() {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<HostedClient>> clients;
  clients.reserve(clients_.size());
  for (const auto& [key, hosted] : clients_) clients.push_back(hosted);
  return clients;
}

void Driver::distribute_view() {
  for (const auto& hosted : list_clients()) {
    const Access access(*this, *hosted);
    hosted->set_view(cluster_source_.get_view());
  }
}

void Driver::adopt_download(HostedClient& hosted, const std::string& bytes) {
  try {
    if (cluster_source_.adopt_successor(bytes)) distribute_view();
  } catch (const std::runtime_error& error) {
    if (!has_joined_client()) refresh_list();
    const Access access(*this, hosted);
    cluster_source_.start_confirmation(bytes, hosted.get_network().is_tunneled(),
                                       [this] { distribute_view(); });
    hosted.get_network().report_diagnostic(
        {DiagnosticKind::kNodeList,
         fmt::format("a directory node's list is refused: {}", error.what())});
  }
}

void Driver::refresh_list() {
  cluster_source_.start_refresh([this](const discovery::NodeList& list, std::string_view bytes) {
    try {
      cluster_source_.adopt_successor(bytes);
    } catch (const std::runtime_error&) {
      // The context has missed a whole key rotation, or the URL lies. A new context would trust it,
      // but no call may be redirected by it.
      if (!has_joined_client()) cluster_source_.adopt_list(list);
    }
    distribute_view();
  });
}

bool Driver::has_joined_client() {
  return std::ranges::any_of(list_clients(), [](const auto& hosted) {
    return has_state(*hosted, MembershipState::kJoined);
  });
}

void Driver::open_tunnel(const std::weak_ptr<HostedClient>& client, uint64_t id,
                         const http::Url& url) {
  using Kind = TunnelEvent::Kind;
  const auto push_event = [this, client, id](Kind kind, std::string_view bytes,
                                             const std::shared_ptr<http::WebSocket>& socket = {}) {
    if (const std::shared_ptr<HostedClient> hosted = client.lock()) {
      const Access access(*this, *hosted);
      hosted->get_network().push_event({id, kind, std::string(bytes), socket, access.get_time()});
    } else if (socket) {
      socket->close();
    }
  };
  try {
    http_client_.open_websocket(
        url, kTunnelTimeout,
        [=](const http::HttpRequest&, const std::shared_ptr<http::WebSocket>& socket) {
          push_event(Kind::kOpened, {}, socket);
          return http::WebSocketCallbacks{
              [=](std::string_view message) { push_event(Kind::kMessage, message); },
              [=] { push_event(Kind::kClosed, "the connection is closed"); }};
        },
        [=](const std::string& error) { push_event(Kind::kClosed, error); });
  } catch (const std::system_error& error) {
    // The caller holds the client's lock.
    client.lock()->get_network().push_event(
        {id, Kind::kClosed, error.what(), {}, io::read_clock()});
  }
}

void Driver::watch_descriptor(int descriptor, HostedClient* hosted) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = hosted}};
  io::check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

std::span<const epoll_event> Driver::read_events(EventBuffer& buffer, int timeout_ms) const {
  const int count = epoll_wait(epoll_.get(), buffer.data(), buffer.size(), timeout_ms);
  return std::span(buffer).first(std::max(count, 0));
}

void Driver::run_thread(const sigset_t& creator_signal_mask) try {
  application_signal_mask = creator_signal_mask;
  pthread_setname_np(pthread_self(), "listcast");
  EventBuffer buffer;
  TimePoint read_time;
  while (!is_stopping_) {
    // Only this thread destroys clients, so the events stay valid without a lock.
    const std::span<const epoll_event> events = read_events(buffer, -1);
    if (batch_interval_ > 0ns) read_time = io::read_clock() + batch_interval_;
    dispatch_events(events);
    // Timers are never delayed.
    if (batch_interval_ > 0ns && read_time > io::read_clock())
      wait_until_readable(timer_.get(), read_time);
  }
} catch (const ForkedInCallback&) {
  // The child exits with its last thread.
  return;
}

bool Driver::run_once(TimePoint deadline) try {
  // Another thread may dispatch meanwhile and destroy a client, so this wait reads no event.
  if (deadline != TimePoint{} && !wait_until_readable(epoll_.get(), deadline)) return true;
  const std::lock_guard lock(event_loop_mutex_);
  EventBuffer buffer;
  dispatch_events(read_events(buffer, 0));
  return true;
} catch (const ForkedInCallback&) {
  return false;
}

void Driver::dispatch_events(std::span<const epoll_event> events) {
  const TimePoint event_time = io::read_clock();
  std::unique_lock lock(mutex_);
  is_dispatching_ = true;
  lock.unlock();
  for (const epoll_event& event : events) {
    if (event.data.ptr != nullptr)
      run_client(*static_cast<HostedClient*>(event.data.ptr), /*is_readable=*/true);
  }

  // Each client is due at most once, so that a callback that always sends cannot starve others.
  lock.lock();
  const TimePoint now = io::read_clock();
  while (deadlines_.get_earliest_deadline() <= now) {
    due_clients_.push_back(&deadlines_.get_earliest_item());
    deadlines_.cancel(*due_clients_.back());
  }
  lock.unlock();
  TimePoint poll_time = now + kMaxPollInterval;
  for (HostedClient* hosted : due_clients_) {
    if (hosted == nullptr) continue;
    const TimePoint start_time = io::read_clock();
    run_client(*hosted, /*is_readable=*/start_time > event_time + kMaxEventAge);
    if (start_time < poll_time) continue;
    run_joining_clients();
    poll_time = io::read_clock() + kMaxPollInterval;
  }
  due_clients_.clear();

  lock.lock();
  is_dispatching_ = false;
  // Setting the timer also resets its descriptor. A timer that fires early only costs a wakeup, so
  // a deadline that has moved later is left alone.
  const TimePoint deadline = deadlines_.get_earliest_deadline();
  if (armed_deadline_ <= now || deadline < armed_deadline_) set_timer(deadline);
}

void Driver::run_joining_clients() {
  EventBuffer buffer;
  for (const epoll_event& event : read_events(buffer, 0)) {
    auto* hosted = static_cast<HostedClient*>(event.data.ptr);
    if (hosted != nullptr && has_state(*hosted, MembershipState::kJoining))
      run_client(*hosted, /*is_readable=*/true);
  }
}

void Driver::run_client(HostedClient& hosted, bool is_readable) {
  auto lock = hosted.acquire_lock();
  if (is_readable) hosted.receive_datagrams(lock);
  const TimePoint now = io::read_clock();
  TimePoint deadline = hosted.get_next_deadline();
  if (deadline <= now) {
    hosted.run_timers(lock);
    deadline = hosted.get_next_deadline();
  }
  const bool is_finished = hosted.is_finished();
  // Closing the socket is not enough while a forked process still holds it.
  if (is_finished || hosted.has_failed())
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, hosted.get_descriptor(), nullptr);
  if (!is_finished) {
    schedule_client(hosted, deadline, /*keeps_earlier_deadline=*/false);
    discovery::ListPoller& poller = hosted.get_network().get_poller();
    const std::optional<std::string> download = poller.take_download();
    const bool is_directory_silent = poller.take_silence_report();
    lock.unlock();
    if (download) adopt_download(hosted, *download);
    if (is_directory_silent) refresh_list();
    return;
  }
  lock.unlock();
  std::ranges::replace(due_clients_, &hosted, nullptr);
  const std::lock_guard driver_lock(mutex_);
  deadlines_.cancel(hosted);
  clients_.erase(&hosted);
}

void Driver::schedule_client(HostedClient& hosted, TimePoint deadline,
                             bool keeps_earlier_deadline) {
  const std::lock_guard lock(mutex_);
  // A client in the result of list_clients may have finished since.
  if (!clients_.contains(&hosted)) return;
  if (keeps_earlier_deadline && deadline >= deadlines_.get_deadline(hosted)) return;
  deadlines_.schedule(hosted, deadline);
  // This also cancels the wakeup for a frame that its last packet has just flushed.
  if (!is_dispatching_ && deadlines_.get_earliest_deadline() != armed_deadline_) {
    set_timer(is_stopping_ ? TimePoint{} : deadlines_.get_earliest_deadline());
  }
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
