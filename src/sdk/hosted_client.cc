#include "sdk/hosted_client.h"

#include <absl/cleanup/cleanup.h>
#include <cxxabi.h>
#include <fmt/format.h>
#include <pthread.h>

#include "io/clock.h"
#include "sdk/callback_wait.h"

namespace listcast::sdk {
namespace {

constexpr size_t kMaxTrackedRequestCount = 64;

thread_local bool is_thread_in_callback = false;
// The callback that a forked child inherits belongs to an inert context.
[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork(nullptr, nullptr, [] { is_thread_in_callback = false; });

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

HostedClient::HostedClient(client::ClientOptions options, std::shared_ptr<const ClusterView> view,
                           const SocketAddress& local_address, Listener& listener,
                           TunnelOpener open_tunnel)
    : listener_(&listener),
      network_(
          local_address, options.site.value_or(""),
          [this, open_tunnel = std::move(open_tunnel)](uint64_t id, const http::Url& url) {
            open_tunnel(weak_from_this(), id, url);
          },
          random_),
      core_(std::move(options), network_, random_) {
  network_.set_view(std::move(view));
}

client::ClientCore& HostedClient::get_core() {
  if (failure_message_) throw std::runtime_error(*failure_message_);
  return core_;
}

ClientStatistics HostedClient::get_statistics() {
  ClientStatistics statistics = get_core().get_statistics();
  statistics.is_tunneled = network_.is_tunneled();
  statistics.cluster_revision = network_.get_view()->topology.get_config().revision;
  return statistics;
}

void HostedClient::set_view(std::shared_ptr<const ClusterView> view) {
  if (view == network_.get_view()) return;
  network_.set_view(std::move(view));
  has_new_view_ = true;
}

void HostedClient::receive_datagrams(Lock& lock) {
  if (has_failed()) return;
  try {
    network_.read_socket(create_datagram_handler(lock));
    network_.observe_core(io::read_clock(), core_);
  } catch (const std::exception& error) {
    handle_failure(lock, error);
  }
}

void HostedClient::run_timers(Lock& lock) {
  if (has_failed()) return;
  try {
    if (std::exchange(has_new_view_, false))
      core_.set_topology(io::read_clock(), {network_.get_view(), &network_.get_view()->topology});
    network_.read_tunnels(create_datagram_handler(lock));
    const TimePoint now = io::read_clock();
    core_.handle_timeout(now);
    dispatch_events(lock, now);
    network_.observe_core(io::read_clock(), core_);
    network_.handle_timeout(io::read_clock(), core_);
  } catch (const std::exception& error) {
    handle_failure(lock, error);
  }
  std::vector<Diagnostic> diagnostics = network_.take_diagnostics();
  if (auto diagnostic = socket_monitor_.check_socket(io::read_clock(), network_.get_socket()))
    diagnostics.push_back(std::move(*diagnostic));
  for (const Diagnostic& diagnostic : diagnostics)
    invoke_listener(lock, [&](Listener& listener) { listener.on_diagnostic(diagnostic); });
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
  if (callback_thread_ == std::thread::id()) return;
  const CallbackWait wait(callback_thread_);
  if (wait.is_deadlock()) return;
  is_callback_awaited_ = true;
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
  // The client is not finished, and so not destroyed, before is_released_ is set.
  wait_for_callback(lock);
  is_released_ = true;
  const auto stop_core = [&] {
    ensure_leave(io::read_clock());
    if (!has_failed()) core_.suspend(io::read_clock());
  };
  if (auto message = catch_exception(stop_core)) failure_message_ = std::move(message);
}

bool HostedClient::is_leaving() const {
  return !has_failed() && !is_finished() && core_.get_state() == MembershipState::kLeaving;
}

bool HostedClient::is_finished() const {
  return is_released_ && (has_failed() || !core_.needs_directory());
}

TimePoint HostedClient::get_next_deadline() const {
  if (is_finished()) return TimePoint{};
  if (has_failed()) return kNever;
  if (has_new_view_) return TimePoint{};
  return std::min(core_.get_next_deadline(), network_.get_next_deadline());
}

ClientNetwork::DatagramHandler HostedClient::create_datagram_handler(Lock& lock) {
  return [this, &lock](TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay) {
    core_.handle_datagram(now, source, datagram, read_delay);
    dispatch_events(lock, now - read_delay);
  };
}

void HostedClient::dispatch_events(Lock& lock, TimePoint start_time) {
  while (std::optional<client::Event> event = core_.poll_event()) {
    // With a listener, the callback is certain. It may leave the call, which sends confirmations.
    const auto* message = std::get_if<client::ReceivedData>(&*event);
    if (message != nullptr && message->is_reliable && listener_ != nullptr)
      core_.confirm_data(message->sender_id, message->message_id);
    // A rejoin during the callback, by any thread, frees the core's copy.
    if (auto* packet = std::get_if<client::PacketEvent>(&*event)) {
      packet->packet.sender_identity = sender_identity_ = packet->packet.sender_identity;
    } else if (auto* gap = std::get_if<Gap>(&*event)) {
      gap->sender_identity = sender_identity_ = gap->sender_identity;
    }
    invoke_listener(lock, [&](Listener& listener) { client::dispatch_event(*event, listener); });
    // One datagram or timeout can release hundreds of packets.
    if (const TimePoint now = io::read_clock(); now - start_time > kMaxMediaAge) {
      core_.discard_queued_packets(now);
      start_time = now;
    }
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
      // In a forked child, the lock may belong to a thread that does not exist.
      if (!is_thread_in_callback) return;
      lock.lock();
      is_thread_in_callback = false;
      callback_thread_ = {};
      ++returned_callback_count_;
      if (std::exchange(is_callback_awaited_, false)) CallbackWait::end_waits();
      callback_returned_.notify_all();
    };
    std::optional<std::string> message = catch_exception([&] { function(*listener); });
    if (!is_thread_in_callback) throw ForkedInCallback{};
    return message;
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
