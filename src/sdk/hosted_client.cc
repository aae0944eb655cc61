#include "sdk/hosted_client.h"

#include <absl/cleanup/cleanup.h>
#include <cxxabi.h>
#include <fmt/format.h>

#include "io/clock.h"
#include "link/types.h"

namespace listcast::sdk {
namespace {

constexpr size_t kMaxTrackedRequestCount = 64;
// How long a released client retries its leave. It covers a directory failover; after that the
// member expires in the directory.
constexpr Duration kReleaseTimeout = 5s;
// Media this late is useless to a conversation. Delivering it would prolong an overload.
constexpr Duration kMaxMediaAge = 400ms;

thread_local bool is_thread_in_callback = false;

// Runs `function`, and returns the message of its exception, if any.
template <typename Function>
std::optional<std::string> catch_exception(const Function& function) {
  try {
    function();
    return std::nullopt;
  } catch (const std::exception& error) {
    return error.what();
  } catch (const abi::__forced_unwind&) {
    // pthread_exit aborts the process if its unwinding is stopped.
    throw;
  } catch (...) {
    return "the exception is not a std::exception";
  }
}

}  // namespace

bool is_in_callback() {
  return is_thread_in_callback;
}

HostedClient::HostedClient(client::ClientOptions options, const SocketAddress& local_address,
                           Listener& listener)
    : listener_(&listener),
      socket_(local_address, {.receives_batches = true, .records_arrival_time = true}),
      core_(std::move(options), socket_, random_) {}

client::ClientCore& HostedClient::get_core() {
  if (failure_message_) throw std::runtime_error(*failure_message_);
  return core_;
}

void HostedClient::receive_datagrams(Lock& lock) {
  if (has_failed()) return;
  try {
    read_socket(lock);
  } catch (const std::exception& error) {
    handle_failure(lock, error);
  }
}

void HostedClient::run_timers(Lock& lock) {
  if (has_failed()) return;
  try {
    core_.handle_timeout(io::read_clock());
    dispatch_events(lock);
  } catch (const std::exception& error) {
    handle_failure(lock, error);
  }
  if (const auto diagnostic = socket_monitor_.check_socket(io::read_clock(), socket_)) {
    invoke_listener(lock, [&](Listener& listener) { listener.on_diagnostic(*diagnostic); });
  }
}

void HostedClient::track_request(RequestId request_id, RequestKind kind) {
  request_results_.try_emplace(request_id, RequestResult{.request_id = request_id, .kind = kind});
  if (request_results_.size() > kMaxTrackedRequestCount) {
    request_results_.erase(request_results_.begin());
  }
}

RequestResult HostedClient::wait_for_request(Lock& lock, RequestId request_id, TimePoint deadline) {
  while (true) {
    if (failure_message_) throw std::runtime_error(*failure_message_);
    const auto entry = request_results_.find(request_id);
    if (entry == request_results_.end()) {
      throw std::invalid_argument(
          fmt::format("request_id {} is not a recent request of this client", request_id));
    }
    if (entry->second.outcome != RequestOutcome::kUnknown || are_waits_cancelled_ ||
        io::read_clock() >= deadline) {
      return entry->second;
    }
    request_completed_.wait_until(lock, deadline);
  }
}

void HostedClient::cancel_waits() {
  are_waits_cancelled_ = true;
  request_completed_.notify_all();
}

void HostedClient::wait_for_callback(Lock& lock) {
  if (callback_thread_ == std::thread::id() || callback_thread_ == std::this_thread::get_id())
    return;
  callback_returned_.wait(lock, [&, initial_count = returned_callback_count_] {
    return returned_callback_count_ != initial_count;
  });
}

void HostedClient::ensure_leave(TimePoint now) {
  if (has_failed()) return;
  const MembershipState state = core_.get_state();
  if (state == MembershipState::kJoining || state == MembershipState::kJoined) core_.leave(now);
}

void HostedClient::release_listener(Lock& lock) {
  listener_ = nullptr;
  // The client is not finished, and so not destroyed, before release_deadline_ is set.
  wait_for_callback(lock);
  const TimePoint now = io::read_clock();
  release_deadline_ = now + kReleaseTimeout;
  if (auto message = catch_exception([&] { ensure_leave(now); }))
    failure_message_ = std::move(message);
}

bool HostedClient::is_leaving() const {
  return !has_failed() && core_.get_state() == MembershipState::kLeaving;
}

bool HostedClient::is_finished(TimePoint now) const {
  return release_deadline_ != kNever &&
         (has_failed() || core_.get_state() == MembershipState::kIdle || now >= release_deadline_);
}

TimePoint HostedClient::get_next_deadline() const {
  if (is_finished(TimePoint{})) return TimePoint{};
  return has_failed() ? kNever : std::min(core_.get_next_deadline(), release_deadline_);
}

void HostedClient::read_socket(Lock& lock) {
  // A read that ends with discarded datagrams has cost little, so the next one follows at once.
  for (bool is_stale = true; std::exchange(is_stale, false);) {
    const WallTime oldest_time = io::read_wall_clock() - kMaxMediaAge;
    for (const auto& batch : socket_.receive_batch()) {
      is_stale = batch.arrival_time < oldest_time &&
                 link::get_channel(batch.bytes) == link::Channel::kMedia;
      if (is_stale) continue;
      split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
        // Another thread may have passed a later time to the core during the last callback.
        core_.handle_datagram(io::read_clock(), batch.source, datagram);
        dispatch_events(lock);
      });
    }
  }
}

void HostedClient::dispatch_events(Lock& lock) {
  while (const std::optional<client::Event> event = core_.poll_event()) {
    invoke_listener(lock, [&](Listener& listener) { client::dispatch_event(*event, listener); });
    const auto* result = std::get_if<RequestResult>(&*event);
    if (result != nullptr && request_results_.contains(result->request_id)) {
      request_results_[result->request_id] = *result;
      request_completed_.notify_all();
    }
  }
}

void HostedClient::handle_failure(Lock& lock, const std::exception& error) {
  const Diagnostic diagnostic{
      DiagnosticKind::kClientFailure,
      fmt::format("the client of {:?} has failed: {}", identity_, error.what())};
  failure_message_ = diagnostic.message;
  request_completed_.notify_all();
  invoke_listener(lock, [&](Listener& listener) { listener.on_diagnostic(diagnostic); });
  invoke_listener(lock, [](Listener& listener) { listener.on_removed(RemovalReason::kFailed); });
}

template <typename Callback>
void HostedClient::invoke_listener(Lock& lock, const Callback& callback) {
  const auto invoke_unlocked = [&](const auto& function) -> std::optional<std::string> {
    Listener* listener = listener_;
    if (listener == nullptr) return std::nullopt;
    callback_thread_ = std::this_thread::get_id();
    is_thread_in_callback = true;
    lock.unlock();
    const absl::Cleanup end_callback = [&] {
      lock.lock();
      is_thread_in_callback = false;
      callback_thread_ = {};
      ++returned_callback_count_;
      callback_returned_.notify_all();
    };
    return catch_exception([&] { function(*listener); });
  };
  const std::optional<std::string> message = invoke_unlocked(callback);
  if (!message) return;
  const Diagnostic diagnostic{
      DiagnosticKind::kCallbackException,
      fmt::format("a callback of {:?} has thrown: {}", identity_, *message)};
  if (listener_ == nullptr ||
      invoke_unlocked([&](Listener& listener) { listener.on_diagnostic(diagnostic); })) {
    Listener().on_diagnostic(diagnostic);
  }
}

}  // namespace listcast::sdk
