#include "listcast/client.h"

#include "membership/roster.h"
#include "sdk/driver.h"

namespace listcast {
namespace {

using Access = sdk::Driver::Access;
using client::ClientCore;

// How long a packet waits for the end of its frame. The frame then leaves in one system call.
constexpr Duration kMaxFrameAssemblyDelay = 1ms;
// A frame of several hundred packets would overflow the session's queue in that time.
constexpr uint64_t kMaxAssembledPacketCount = 64;

// Calls a method of the core that takes the current time first.
template <typename Method, typename... Arguments>
auto call_core(sdk::Driver& driver, sdk::HostedClient& hosted, Method method,
               const Arguments&... arguments) {
  const Access access(driver, hosted);
  return (access.get_core().*method)(access.get_time(), arguments...);
}

template <typename Method, typename... Arguments>
RequestId start_request(sdk::Driver& driver, sdk::HostedClient& hosted, RequestKind kind,
                        Method method, const Arguments&... arguments) {
  Access access(driver, hosted);
  const RequestId request_id = (access.get_core().*method)(access.get_time(), arguments...);
  hosted.track_request(request_id, kind);
  // The context may stop before a later leave, so the join is cancelled before it is sent.
  if (kind == RequestKind::kJoin && driver.is_stopping()) hosted.ensure_leave(access.get_time());
  if (kind == RequestKind::kLeave || kind == RequestKind::kSourceFilter) access.wait_for_delivery();
  return request_id;
}

}  // namespace

Client::Client(Context& context, const ClientOptions& options, Listener& listener)
    : driver_(context.driver_), hosted_(&driver_->create_client(options, listener)) {}

Client::~Client() {
  driver_->release_client(*hosted_);
}

RequestId Client::join() {
  return start_request(*driver_, *hosted_, RequestKind::kJoin, &ClientCore::join);
}

RequestId Client::leave() {
  return start_request(*driver_, *hosted_, RequestKind::kLeave, &ClientCore::leave);
}

RequestId Client::read_membership() {
  return start_request(*driver_, *hosted_, RequestKind::kReadMembership,
                       &ClientCore::read_membership);
}

RequestId Client::set_source_filter(const SourceFilter& filter) {
  return start_request(*driver_, *hosted_, RequestKind::kSourceFilter,
                       &ClientCore::set_source_filter, filter);
}

RequestId Client::leave_source(std::string_view identity) {
  return start_request(*driver_, *hosted_, RequestKind::kSourceFilter, &ClientCore::leave_source,
                       identity);
}

RequestId Client::join_source(std::string_view identity) {
  return start_request(*driver_, *hosted_, RequestKind::kSourceFilter, &ClientCore::join_source,
                       identity);
}

bool Client::is_source_excluded(std::string_view identity) const {
  const SourceFilter filter = Access(*driver_, *hosted_).get_core().get_source_filter();
  const bool is_listed = std::ranges::count(filter.identities, identity) > 0;
  return is_listed == (filter.mode == SourceFilter::Mode::kExclude);
}

RequestResult Client::wait_for_request(RequestId request_id, std::chrono::milliseconds timeout) {
  return driver_->wait_for_request(*hosted_, request_id, timeout);
}

ErrorCode Client::refresh_token(std::string_view token) {
  return call_core(*driver_, *hosted_, &ClientCore::refresh_token, std::string(token));
}

RequestId Client::request_token_refresh(std::string_view token) {
  return start_request(*driver_, *hosted_, RequestKind::kRefreshToken,
                       &ClientCore::request_token_refresh, std::string(token));
}

RequestId Client::update_profile(const ProfileUpdate& update) {
  return start_request(*driver_, *hosted_, RequestKind::kUpdateProfile, &ClientCore::update_profile,
                       update);
}

PublishResult Client::publish_track(const TrackConfig& config) {
  return call_core(*driver_, *hosted_, &ClientCore::publish_track, config);
}

ErrorCode Client::set_track_muted(uint8_t track_id, bool is_muted) {
  return call_core(*driver_, *hosted_, &ClientCore::set_track_muted, track_id, is_muted);
}

ErrorCode Client::unpublish_track(uint8_t track_id) {
  return call_core(*driver_, *hosted_, &ClientCore::unpublish_track, track_id);
}

SendResult Client::send(uint8_t track_id, std::span<const uint8_t> payload, PacketFlags flags) {
  Access access(*driver_, *hosted_);
  const SendResult result = access.get_core().send(access.get_time(), track_id, payload, flags);
  const bool is_batch_complete =
      flags.is_end_of_frame || (result.sequence + 1) % kMaxAssembledPacketCount == 0;
  is_batch_complete ? access.get_core().flush(access.get_time())
                    : access.allow_delay(kMaxFrameAssemblyDelay);
  return result;
}

DataSendResult Client::send_data(std::span<const uint8_t> payload, const DataOptions& options) {
  return call_core(*driver_, *hosted_, &ClientCore::send_data, payload, options,
                   client::DataOrigin{});
}

void Client::set_data_paused(bool is_paused) {
  call_core(*driver_, *hosted_, &ClientCore::set_data_paused, is_paused);
}

ErrorCode Client::request_keyframe(uint32_t sender_id, uint8_t track_id) {
  return call_core(*driver_, *hosted_, &ClientCore::request_keyframe, sender_id, track_id);
}

ErrorCode Client::set_repair_timeout(uint32_t sender_id, uint8_t track_id,
                                     std::chrono::milliseconds timeout) {
  return call_core(*driver_, *hosted_, &ClientCore::set_repair_timeout, sender_id, track_id,
                   timeout);
}

void Client::set_video_preference(std::string_view identity, VideoPreference preference) {
  call_core(*driver_, *hosted_, &ClientCore::set_video_preference, identity, preference);
}

MembershipState Client::get_state() const {
  return Access(*driver_, *hosted_).get_core().get_state();
}

const std::string& Client::get_call_name() const {
  return hosted_->get_call_name();
}

const std::string& Client::get_identity() const {
  return hosted_->get_identity();
}

std::optional<uint32_t> Client::get_member_id() const {
  return Access(*driver_, *hosted_).get_core().get_member_id();
}

RosterInfo Client::get_roster() const {
  return Access(*driver_, *hosted_).get_core().get_roster();
}

ClientStatistics Client::get_statistics() const {
  const Access access(*driver_, *hosted_);
  return hosted_->get_statistics();
}

bool Client::is_removed_by_backend() const {
  const Access access(*driver_, *hosted_);
  return membership::is_by_backend(hosted_->get_core().get_removal_reason());
}

}  // namespace listcast
