#include "backend/member_polls.h"

#include <fmt/format.h>

#include <mutex>
#include <thread>

#include "admin/visit_concurrently.h"
#include "backend/bulk_read.pb.h"
#include "backend/update_format.h"
#include "io/clock.h"
#include "listcast/types.h"
#include "membership/placement.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::backend {
namespace {

using http::HttpError;
using http::Method;

constexpr Duration kFirstPollDelay = 5ms;
constexpr Duration kTrackTimeout = 1s;
constexpr Duration kDataTimeout = 2s;

struct Poll {
  Method method;
  const char* path;
  std::function<std::string()> create_body;
  Duration timeout;
};

// Repeats `poll` at each of the call's replicas until `merge_answer`, which runs under a lock,
// returns true.
template <typename Answer>
void poll_replicas(const DirectoryAdmin& directory, const membership::Roster& roster,
                   const Poll& poll, const std::function<bool(const Answer&)>& merge_answer) {
  const TimePoint deadline = io::read_clock() + poll.timeout;
  const std::vector<size_t> nodes =
      membership::get_call_nodes(*directory.cluster, roster.call_name);
  std::mutex mutex;
  // A silent replica would otherwise hold the caller's thread until its timeout.
  std::stop_source completion;
  admin::visit_concurrently(nodes.size(), [&](size_t index) {
    admin::AdminClient client = directory.make_client(nodes[index], kHealthCheckTimeout);
    client.stop_token = completion.get_token();
    for (Duration delay = kFirstPollDelay;;
         delay = std::min(2 * delay, directory::kTrackRequestInterval)) {
      const std::string body = poll.create_body();
      const http::QueryParameters query = {{"call", roster.call_name},
                                           {"call_id", std::to_string(to_integer(roster.call_id))},
                                           {"digest", compute_body_digest(body)}};
      Answer answer;
      try {
        answer = parse_response<Answer>(client.send_request(poll.method, poll.path, query, body));
      } catch (const HttpError&) {
        // Each member watches a majority, so another replica reaches it.
        return;
      }
      if (const std::lock_guard lock(mutex); merge_answer(answer)) completion.request_stop();
      if (completion.stop_requested() || io::read_clock() >= deadline) return;
      std::this_thread::sleep_for(delay);
    }
  });
}

void check_size(std::string_view name, size_t size, size_t limit) {
  if (size > limit)
    throw HttpError(400, fmt::format("{} is {}; the limit is {}", name, size, limit));
}

}  // namespace

CallTracks read_tracks(const DirectoryAdmin& directory, const membership::Roster& roster) {
  const TimePoint start_time = io::read_clock();
  // The ages count back from `start_time`.
  CallTracks tracks;
  const Poll poll{Method::kGet, "/v1/call-tracks", [] { return std::string(); }, kTrackTimeout};
  poll_replicas<proto::CallTracks>(directory, roster, poll, [&](const proto::CallTracks& answer) {
    for (const proto::CallTracks::Member& member : answer.members()) {
      const Duration age = 1ms * member.age_ms() - (io::read_clock() - start_time);
      directory::MemberTracks& known = tracks[MemberId{member.id()}];
      if (age < known.age) known = {age, membership::decode_tracks(member.tracks())};
    }
    return std::ranges::all_of(roster.members, [&](const membership::Member& member) {
      return tracks[member.id].age <= 0s;
    });
  });
  return tracks;
}

DataOutcome send_data(const DirectoryAdmin& directory, const DataRequest& request) {
  check_size("the payload's size in bytes", request.payload.size(), kMaxDataBytes);
  check_size("the topic's size in bytes", request.topic.size(), kMaxDataTopicBytes);
  check_size("the number of recipients", request.recipients.size(), kMaxDataRecipientCount);
  const membership::Roster roster =
      fetch_roster(directory, {directory::AdminRequest::Action::kShow, request.call_name});
  proto::MessagePush push;
  push.mutable_message()->set_id(SystemRandom()());
  push.mutable_message()->set_topic(request.topic);
  push.mutable_message()->set_payload(request.payload);
  DataOutcome outcome{request.recipients};
  std::map<uint32_t, std::string> pending_members;
  for (const membership::Member& member : roster.members) {
    if (!request.recipients.empty() && outcome.unconfirmed.erase(member.identity) == 0) continue;
    push.add_member_ids(to_integer(member.id));
    pending_members[to_integer(member.id)] = member.identity;
  }
  const auto create_body = [&push, start_time = io::read_clock()] {
    proto::MessagePush copy = push;
    copy.mutable_message()->set_age_ms((io::read_clock() - start_time) / 1ms);
    return copy.SerializeAsString();
  };
  const Poll poll{Method::kPost, "/v1/call-messages", create_body,
                  request.is_reliable ? kDataTimeout : 0s};
  poll_replicas<proto::MessagePush>(directory, roster, poll, [&](const proto::MessagePush& answer) {
    for (const uint32_t member_id : answer.member_ids()) pending_members.erase(member_id);
    return pending_members.empty();
  });
  for (const auto& [member_id, identity] : pending_members) outcome.unconfirmed.insert(identity);
  outcome.has_silent_member = !pending_members.empty();
  return outcome;
}

}  // namespace listcast::backend
