#include "sdk/hosted_client.h"

namespace listcast::sdk {
namespace {

constexpr size_t kMaxTrackedRequestCount = 64;
// How long a released client retries its leave. It covers a directory failover; after that the
// member expires in the directory.
constexpr Duration kReleaseTimeout = 5s;

}  // namespace

HostedClient::HostedClient(client::ClientOptions options, const SocketAddress& local_address,
                           Random& random, Listener& listener,
                           std::condition_variable_any& request_completed)
    : listener_(&listener),
      request_completed_(request_completed),
      socket_(local_address, {.receives_trains = true, .records_arrival_time = true}),
      core_(std::move(options), socket_, random) {}

void HostedClient::track_request(RequestId request_id, RequestKind kind) {
  request_results_.try_emplace(request_id, RequestResult{.request_id = request_id, .kind = kind});
  if (request_results_.size() > kMaxTrackedRequestCount) {
    request_results_.erase(request_results_.begin());
  }
}

std::optional<RequestResult> HostedClient::find_request_result(RequestId request_id) const {
  const auto entry = request_results_.find(request_id);
  if (entry == request_results_.end()) return std::nullopt;
  return entry->second;
}

void HostedClient::ensure_leave(TimePoint now) {
  const MembershipState state = core_.get_state();
  if (state == MembershipState::kJoining || state == MembershipState::kJoined) core_.leave(now);
}

void HostedClient::release_listener(TimePoint now) {
  listener_ = nullptr;
  release_deadline_ = now + kReleaseTimeout;
  ensure_leave(now);
}

bool HostedClient::is_finished(TimePoint now) const {
  return listener_ == nullptr &&
         (core_.get_state() == MembershipState::kIdle || now >= release_deadline_);
}

TimePoint HostedClient::get_next_deadline() const {
  if (is_finished(TimePoint{})) return TimePoint{};
  return std::min(core_.get_next_deadline(), release_deadline_);
}

void HostedClient::on_request_completed(const RequestResult& result) noexcept {
  if (const auto entry = request_results_.find(result.request_id);
      entry != request_results_.end()) {
    entry->second = result;
    request_completed_.notify_all();
  }
  if (listener_) listener_->on_request_completed(result);
}

void HostedClient::on_roster_changed(const RosterInfo& roster) noexcept {
  if (listener_) listener_->on_roster_changed(roster);
}

void HostedClient::on_removed(RemovalReason reason) noexcept {
  if (listener_) listener_->on_removed(reason);
}

void HostedClient::on_packet(const PacketView& packet) noexcept {
  if (listener_) listener_->on_packet(packet);
}

void HostedClient::on_gap(const Gap& gap) noexcept {
  if (listener_) listener_->on_gap(gap);
}

void HostedClient::on_track_event(TrackEvent event, const TrackInfo& track) noexcept {
  if (listener_) listener_->on_track_event(event, track);
}

void HostedClient::on_keyframe_request(uint8_t track_id) noexcept {
  if (listener_) listener_->on_keyframe_request(track_id);
}

void HostedClient::on_target_bit_rate(uint64_t bits_per_second) noexcept {
  if (listener_) listener_->on_target_bit_rate(bits_per_second);
}

void HostedClient::on_transport_changed(const TransportStatus& status) noexcept {
  if (listener_) listener_->on_transport_changed(status);
}

}  // namespace listcast::sdk
