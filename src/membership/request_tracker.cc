#include "membership/request_tracker.h"

#include <algorithm>
#include <set>

#include "membership/protocol.h"

namespace listcast::membership {
namespace {

// A join whose attempts were all refused starts no new one after this time, so that its outcome is
// known by kOutcomeTimeout.
constexpr Duration kJoinRetryTimeout = 2400ms;
// How often a replica that is working on a request is asked again, which detects its failure.
constexpr Duration kMinProgressInterval = 400ms;
constexpr Duration kMaxProgressInterval = 1s;
// Reads get no PENDING answer, and under a burst they queue behind changes.
constexpr Duration kReadProcessingTime = 1200ms;
constexpr Duration kSelectionRetryInterval = 200ms;
constexpr Duration kBackoffStep = 150ms;
constexpr Duration kMaxBackoff = 600ms;
constexpr Duration kMaxRetryAfter = 5s;
constexpr uint8_t kMaxUnansweredCount = 2;
// A replica works on an attempt for at most this long.
constexpr Duration kMaxAttemptDuration = 5s;

bool is_read(const proto::Request& message) {
  return message.kind() == proto::Request::READ || message.kind() == proto::Request::RENEW;
}

bool is_serialized(proto::Request::Kind kind) {
  return kind == proto::Request::REFRESH_TOKEN || kind == proto::Request::UPDATE_PROFILE;
}

// Only a request that depends on its token can be refused without a saved refusal. For any other, a
// replica that lags behind may not know the member yet.
bool is_refusable(const proto::Request& message) {
  return message.kind() == proto::Request::JOIN ||
         message.kind() == proto::Request::REFRESH_TOKEN || message.cancels_join();
}

bool is_transient(RefusalReason reason) {
  return reason == RefusalReason::kNoMajority || reason == RefusalReason::kOverloaded;
}

RefusalReason decode_refusal_reason(uint32_t value) {
  return value > to_integer(RefusalReason::kOutdatedReplica) ? RefusalReason::kInvalidRequest
                                                             : static_cast<RefusalReason>(value);
}

}  // namespace

bool RequestTracker::PendingRequest::awaits_refusals(TimePoint now) const {
  return is_refusable(message) && now > progress_time + kMaxAttemptDuration;
}

TimePoint RequestTracker::PendingRequest::get_deadline() const {
  return std::min(is_held ? kNever : send_time,
                  is_reported_unknown ? kNever : start_time + kOutcomeTimeout);
}

void RequestTracker::add_request(TimePoint now, proto::Request message, bool is_held) {
  const RequestId id = message.request_id();
  requests_[id] = {.message = std::move(message),
                   .start_time = now,
                   .send_time = now,
                   .progress_time = now,
                   .is_held = is_held};
  connections_.set_has_requests(now, true);
}

void RequestTracker::release_held_requests(TimePoint now) {
  std::set<proto::Request::Kind> pending_kinds;
  for (auto& [id, request] : requests_) {
    const proto::Request::Kind kind = request.message.kind();
    if (is_serialized(kind) && !pending_kinds.insert(kind).second) continue;
    if (std::exchange(request.is_held, false)) request.progress_time = request.send_time = now;
  }
}

void RequestTracker::remove_request(TimePoint now, RequestId id) {
  requests_.erase(id);
  connections_.set_has_requests(now, !requests_.empty());
}

void RequestTracker::extend_timeouts(TimePoint now, Duration duration) {
  for (auto& [id, request] : requests_)
    request.start_time = std::min(request.start_time + duration, now);
}

bool RequestTracker::has_open_attempt(RequestId id) const {
  const auto entry = requests_.find(id);
  return entry != requests_.end() && entry->second.has_open_attempt();
}

void RequestTracker::handle_response(TimePoint now, size_t rank, const proto::Response& response) {
  const auto entry = requests_.find(response.request_id());
  if (entry == requests_.end()) return;
  PendingRequest& request = entry->second;
  if (response.status() != proto::Response::ATTEMPT_REFUSED) {
    request.progress_time = now;
    request.refusing_ranks = request.asked_ranks = 0;
  }
  // The replicas of an outdated cluster file may include no majority that could refuse one by one.
  const bool is_final = response.is_majority_refusal() && request.awaits_refusals(now);
  switch (is_final ? proto::Response::REFUSED : response.status()) {
    case proto::Response::PENDING:
      if (request.rank != rank) return;
      request.unanswered_count = 0;
      request.send_time = now + std::clamp<Duration>((now - request.start_time) / 2,
                                                     kMinProgressInterval, kMaxProgressInterval);
      return;
    case proto::Response::REFUSED:
      request.reason = decode_refusal_reason(response.reason());
      request.refusal_message = response.message();
      return refuse_request(now, request);
    case proto::Response::ATTEMPT_REFUSED:
    case proto::Response::UNKNOWN:
      return handle_attempt_refusal(now, rank, request, response);
    default:
      return;
  }
}

void RequestTracker::handle_attempt_refusal(TimePoint now, size_t rank, PendingRequest& request,
                                            const proto::Response& response) {
  const auto open_attempt = request.open_attempts.find(rank);
  // An answer to an earlier attempt says nothing about the latest one.
  if (open_attempt == request.open_attempts.end() || response.attempt() != open_attempt->second) {
    return;
  }
  if (response.status() == proto::Response::ATTEMPT_REFUSED) {
    request.open_attempts.erase(open_attempt);
    request.reason = decode_refusal_reason(response.reason());
    request.refusal_message = response.message();
    const bool is_join = request.message.kind() == proto::Request::JOIN;
    const bool is_settled =
        !is_transient(request.reason) || (is_join && request.is_reported_unknown);
    // No replica stores the refusal of a party without a valid token. An attempt that was saved
    // would have made the incarnation known to one replica of any majority.
    if (request.awaits_refusals(now) && !is_transient(request.reason))
      request.refusing_ranks |= 1U << rank;
    // The avoidance of a replica can end before the next one has answered.
    if (request.refusing_ranks != 0 || request.reason == RefusalReason::kNoMajority)
      request.asked_ranks |= 1U << rank;
    const bool may_take_effect = request.has_open_attempt() || (request.message.cancels_join() &&
                                                                request.message.has_open_attempt());
    if (is_settled && is_refusable(request.message) &&
        (!may_take_effect || connections_.is_majority(request.refusing_ranks))) {
      return refuse_request(now, request);
    }
  }
  const Duration retry_after = std::clamp<Duration>(1ms * response.retry_after_ms(),
                                                    kSelectionRetryInterval, kMaxRetryAfter);
  const Duration delay = random_.draw_duration(retry_after, 2 * retry_after);
  const bool is_overloaded = request.reason == RefusalReason::kOverloaded;
  if (!is_overloaded) connections_.avoid_replica(now, rank, delay);
  if (request.rank != rank) return;
  request.rank.reset();
  request.send_time = is_overloaded ? now + delay : now;
}

void RequestTracker::handle_session_loss(TimePoint now, size_t rank) {
  for (auto& [id, request] : requests_) {
    if (request.open_attempts.erase(rank) > 0) request.has_lost_attempt = true;
    if (request.rank != rank) continue;
    request.rank.reset();
    request.send_time = now;
  }
}

void RequestTracker::handle_connection_change(TimePoint now) {
  for (auto& [id, request] : requests_) {
    if (!request.rank) request.send_time = now;
  }
}

void RequestTracker::handle_timeout(TimePoint now) {
  // The listener may remove any request, so the loop holds an id instead of an iterator.
  RequestId id = 0;
  for (auto entry = requests_.begin(); entry != requests_.end();
       entry = requests_.upper_bound(id)) {
    id = entry->first;
    if (entry->second.get_deadline() <= now) run_timer(now, entry->second);
  }
}

TimePoint RequestTracker::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [id, request] : requests_) deadline = std::min(deadline, request.get_deadline());
  return deadline;
}

void RequestTracker::run_timer(TimePoint now, PendingRequest& request) {
  if (request.message.kind() == proto::Request::JOIN && !request.has_open_attempt() &&
      now >= request.start_time + kJoinRetryTimeout) {
    return refuse_request(now, request);
  }
  if (!request.is_held && request.send_time <= now) send_attempt(now, request);
  if (!request.is_reported_unknown && now >= request.start_time + kOutcomeTimeout) {
    request.is_reported_unknown = true;
    listener_.handle_outcome(
        now, {.request_id = request.message.request_id(), .outcome = Outcome::kUnknown});
  }
}

void RequestTracker::send_attempt(TimePoint now, PendingRequest& request) {
  if (request.rank && request.unanswered_count >= kMaxUnansweredCount) {
    connections_.report_timeout(now, *request.rank);
    ++request.failover_count;
    request.rank.reset();
  }
  if (!request.rank) {
    request.rank = connections_.select_replica(now, request.asked_ranks);
    request.unanswered_count = 0;
  }
  if (!request.rank) {
    request.asked_ranks = 0;
    request.send_time = now + kSelectionRetryInterval;
    return;
  }
  const size_t rank = *request.rank;
  // The first retransmission of a read asks for progress, so later ones need no processing time.
  const bool awaits_result = is_read(request.message) && request.message.attempt() == 0;
  request.message.set_attempt(request.message.attempt() + 1);
  if (is_refusable(request.message) && !request.message.cancels_join())
    request.message.set_has_open_attempt(request.has_open_attempt());
  request.message.set_needs_majority_refusal(request.awaits_refusals(now));
  request.open_attempts[rank] = request.message.attempt();
  ++request.unanswered_count;
  // The first failover is quick. Further silence more likely means overload, which retries worsen.
  const Duration backoff = std::min<Duration>(request.failover_count * kBackoffStep, kMaxBackoff);
  request.send_time = now + connections_.get_response_timeout(rank) + backoff +
                      (awaits_result ? kReadProcessingTime : 0ms);
  connections_.send_request(now, rank, request.message);
}

void RequestTracker::refuse_request(TimePoint now, PendingRequest& request) {
  if (request.refusal_message.empty()) request.refusal_message = connections_.describe_silence();
  RequestResult result{.request_id = request.message.request_id(),
                       .outcome = Outcome::kRefused,
                       .reason = request.reason,
                       .message = std::move(request.refusal_message)};
  remove_request(now, result.request_id);
  listener_.handle_outcome(now, std::move(result));
}

}  // namespace listcast::membership
