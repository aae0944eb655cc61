#include "bridge/local_member.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace listcast::bridge {
namespace {

ContextOptions select_application_loop(ContextOptions options) {
  options.threading = Threading::kApplicationLoop;
  return options;
}

}  // namespace

LocalMember::LocalMember(io::EventLoop& loop, const MemberOptions& options,
                         EventHandler handle_event)
    : loop_(loop),
      handle_event_(std::move(handle_event)),
      context_(select_application_loop(options.context)),
      client_(context_, options.client, *this) {
  loop_.add_reader(context_.get_descriptor(), [this] { context_.process_events(); });
}

LocalMember::~LocalMember() {
  loop_.remove_reader(context_.get_descriptor());
}

void LocalMember::report_event(const nlohmann::json& event, const std::string& text) const {
  handle_event_(event, text);
}

void LocalMember::report_roster(const RosterInfo& roster) const {
  std::vector<std::string> identities(roster.members.size());
  std::ranges::transform(roster.members, identities.begin(), &MemberInfo::identity);
  handle_event_({{"event", "roster"}, {"version", roster.version}, {"members", identities}},
                fmt::format("members: {}", fmt::join(identities, ", ")));
}

void LocalMember::report_warning(const std::string& message) const {
  handle_event_({{"event", "warning"}, {"message", message}}, "warning: " + message);
}

void LocalMember::on_request_completed(const RequestResult& result) {
  if (result.kind == RequestKind::kRefreshToken) {
    const std::string verdict(result.outcome == RequestOutcome::kUnknown ? "unknown"
                                                                         : to_string(result.error));
    return handle_event_(
        {{"event", "reload"}, {"result", verdict}},
        fmt::format("reload: {}{}{}", verdict, result.message.empty() ? "" : ": ", result.message));
  }
  if (result.kind != RequestKind::kJoin || result.outcome != RequestOutcome::kSaved) return;
  handle_event_({{"event", "joined"},
                 {"call", client_.get_call_name()},
                 {"identity", client_.get_identity()},
                 {"member_id", result.member_id}},
                fmt::format("joined {} as {}", client_.get_call_name(), client_.get_identity()));
}

}  // namespace listcast::bridge
