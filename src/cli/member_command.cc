#include "cli/member_command.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/table.h"
#include "cluster/cluster_file.h"
#include "io/clock.h"
#include "io/signal_reader.h"

namespace listcast::cli {
namespace {

// Longer than the client takes to find that no directory majority is reachable.
constexpr Duration kJoinTimeout = 15s;
// Covers a directory failover. A member whose leave is not saved expires in the directory.
constexpr auto kLeaveTimeout = 5s;
// How often a full standard output is tried again, and how long at exit.
constexpr Duration kOutputRetryInterval = 50ms;
constexpr auto kOutputTimeout = 2s;
constexpr size_t kMaxTokenFileSize = 64 * 1024;

ExitCode select_exit_code(ErrorCode error) {
  switch (error) {
    case ErrorCode::kInvalidToken:
    case ErrorCode::kTokenExpired:
    case ErrorCode::kPermissionDenied:
      return ExitCode::kUnauthorized;
    case ErrorCode::kDirectoryUnavailable:
      return ExitCode::kUnavailable;
    default:
      return ExitCode::kFailure;
  }
}

const char* describe_removal(RemovalReason reason, bool is_intended) {
  if (reason == RemovalReason::kReplaced) return "another client joined with the same identity";
  if (reason == RemovalReason::kFailed) return "the client has failed";
  return is_intended ? "the member was removed, or the call has ended"
                     : "the member was removed because it expired or the directory lost it; the "
                       "call may continue";
}

// As under nohup. A SignalReader gets ignored signals too.
bool is_hangup_ignored() {
  struct sigaction action {};
  return ::sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace

void MemberCommand::add_options(CLI::App& app) {
  common_.add_cluster_option(app);
  app.add_option("--url", context_.urls,
                 "Discover the nodes through this gateway, instead of reading a cluster file. "
                 "Repeat it for each gateway, the nearest first")
      ->type_name("URL")
      ->envname("LISTCAST_URL");
  app.add_option("--ca-file", context_.ca_file,
                 "PEM certificates to trust for gateways (default: the system's)")
      ->envname("LISTCAST_CA_FILE");
  common_.add_json_option(app);
  app.add_option("--token", token_, "Access token; it names the call and the identity")
      ->envname("LISTCAST_TOKEN");
  app.add_option("--token-file", token_file_, "File that contains the token")
      ->check(CLI::ExistingFile);
  app.add_option("--site", site_, "Nearest site (default: the lowest round-trip time)");
  app.add_option("--duration", duration_seconds_, "Leave after this many seconds")
      ->check(CLI::Range(0.001, 1e9));
  app.footer("SIGUSR1 reloads the token file, and without --url the cluster file.");
}

bridge::MemberOptions MemberCommand::build_member_options(const std::string& own_token) const {
  if (token_.empty() && token_file_.empty() && own_token.empty()) {
    throw std::invalid_argument(
        "pass --token or --token-file, or set LISTCAST_TOKEN; `listcast token create` makes one");
  }
  bridge::MemberOptions options{
      context_, {.token = own_token.empty() ? read_token() : own_token, .site = site_}};
  if (context_.urls.empty()) options.context.cluster_file = common_.get_cluster_file();
  return options;
}

ExitCode MemberCommand::run_command() {
  {
    const absl::Cleanup write_last_events = [this] { write_events(kOutputTimeout); };
    run_member();
  }
  if (output_error_) std::rethrow_exception(output_error_);
  if (has_reader_ && (!output_.is_empty() || output_.get_dropped_line_count() > 0))
    throw CommandError(ExitCode::kFailure, "events are lost, because standard output was not read");
  return ExitCode::kSuccess;
}

void MemberCommand::run_member() {
  io::SignalReader signals({SIGINT, SIGTERM, SIGHUP, SIGUSR1});
  io::EventLoop loop;
  std::unique_ptr<bridge::LocalMember> member;
  try {
    member = create_member(loop, std::bind_front(&MemberCommand::print_event, this));
  } catch (const std::invalid_argument& error) {
    throw CommandError(ExitCode::kInvalidInput, error.what());
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::host_unreachable) throw;
    throw CommandError(ExitCode::kUnavailable, error.what());
  }
  Client& client = member->get_client();
  loop.add_reader(signals.get_descriptor(), [&] {
    const std::optional<int> signal = signals.read_signal();
    if (signal == SIGUSR1) return reload_files(*member);
    is_stopping_ |= signal && (signal != SIGHUP || !is_hangup_ignored());
  });

  join_call(loop, client);
  const TimePoint end_time =
      duration_seconds_ ? io::read_clock() + from_seconds(*duration_seconds_) : kNever;
  while (!is_stopping_ && !member->get_removal_reason() && io::read_clock() < end_time &&
         !member->is_finished(io::read_clock())) {
    member->process_events(output_.is_empty()
                               ? end_time
                               : std::min(end_time, io::read_clock() + kOutputRetryInterval));
    write_events(0ms);
  }
  member->finish_work();
  if (const std::optional<RemovalReason> reason = member->get_removal_reason()) {
    const bool is_intended = *reason == RemovalReason::kRemoved && client.is_removed_by_backend();
    if (is_intended && ends_with_call()) return;
    throw CommandError(ExitCode::kFailure, describe_removal(*reason, is_intended));
  }
  if (client.wait_for_request(client.leave(), kLeaveTimeout).outcome == RequestOutcome::kUnknown) {
    throw CommandError(ExitCode::kUnavailable,
                       fmt::format("the outcome of the leave is unknown after {} s, so the member "
                                   "may stay in the call until it expires",
                                   kLeaveTimeout.count()));
  }
}

std::string MemberCommand::read_token() const {
  if (token_file_.empty()) return token_;
  std::string text(kMaxTokenFileSize, '\0');
  text.resize(std::ifstream(token_file_).read(text.data(), text.size()).gcount());
  return std::string(absl::StripAsciiWhitespace(text));
}

// The call continues with the previous files if a new one is refused.
void MemberCommand::reload_files(bridge::LocalMember& member) {
  std::string result(to_string(ErrorCode::kOk));
  try {
    if (context_.urls.empty())
      member.get_context().update_cluster(cluster::format_cluster_config(common_.load_config()));
    if (!token_file_.empty()) {
      // The member reports the directory's verdict.
      member.get_client().request_token_refresh(read_token());
      return;
    }
  } catch (const std::exception& error) {
    result = error.what();
  }
  print_event({{"event", "reload"}, {"result", result}}, "reload: " + result);
}

// Returns when the join is saved or a signal has arrived.
void MemberCommand::join_call(io::EventLoop& loop, Client& client) const {
  const RequestId request_id = client.join();
  const TimePoint deadline = io::read_clock() + kJoinTimeout;
  while (!is_stopping_) {
    const RequestResult result = client.wait_for_request(request_id, 0ms);
    if (result.outcome == RequestOutcome::kSaved) return;
    if (result.outcome == RequestOutcome::kRefused) {
      throw CommandError(
          select_exit_code(result.error),
          fmt::format("the join was refused ({}): {}", to_string(result.error), result.message));
    }
    if (result.outcome == RequestOutcome::kUnconfirmed)
      throw CommandError(ExitCode::kUnavailable, "the join is unconfirmed: " + result.message);
    if (io::read_clock() >= deadline) {
      throw CommandError(
          ExitCode::kUnavailable,
          fmt::format("the outcome of the join is unknown after {} s", to_seconds(kJoinTimeout)));
    }
    loop.run_once(deadline);
  }
}

void MemberCommand::print_event(const nlohmann::json& event, const std::string& text) {
  output_.push_line((common_.is_json()
                         ? event.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace)
                         : escape_text(text)) +
                    '\n');
  write_events(0ms);
}

// A write error ends the command, after the leave.
void MemberCommand::write_events(std::chrono::milliseconds timeout) {
  try {
    if (has_reader_) output_.write_lines(timeout);
  } catch (const std::system_error& error) {
    has_reader_ = false;
    is_stopping_ = true;
    // A reader that closes its pipe has all that it needs.
    if (error.code() != std::errc::broken_pipe) output_error_ = std::current_exception();
  }
}

}  // namespace listcast::cli
