#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bridge/bridge.h"
#include "cli/command.h"
#include "cli/common_options.h"
#include "cli/output_queue.h"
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

// Parses "CODEC[:PORT[:FEEDBACK_PORT]]".
bridge::InputOptions parse_input(const std::string& text) {
  std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 2));
  parts.resize(3);
  const rtp::Codec* codec = rtp::find_codec(parts[0]);
  const auto parse_port = [&](const std::string& part) {
    uint32_t port = 0;
    if (!codec || (!part.empty() && !absl::SimpleAtoi(part, &port)) || port > 65534) {
      throw std::invalid_argument(
          fmt::format("--send {:?} is not CODEC[:PORT[:FEEDBACK_PORT]], with opus, vp8 or h264 and "
                      "ports up to 65534",
                      text));
    }
    return static_cast<uint16_t>(port);
  };
  return {codec, parse_port(parts[1]), parse_port(parts[2])};
}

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

// As under nohup. A SignalReader gets ignored signals too.
bool is_hangup_ignored() {
  struct sigaction action {};
  return ::sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

class JoinCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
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
    app.add_option("--send", inputs_,
                   "Publish the RTP stream that arrives on a local port: opus, vp8 or h264, "
                   "optionally with :PORT and the port where the encoder reads RTCP. Repeat it "
                   "for each track")
        ->type_name("CODEC[:PORT[:FEEDBACK_PORT]]");
    app.add_option("--sdp-directory", sdp_directory_,
                   "Where SENDER.sdp appears for each sender (default: sdp/OWN_IDENTITY)");
    app.add_option("--rtp-address", rtp_address_,
                   "Local address of the RTP ports, and the first, even port to select from")
        ->capture_default_str();
    app.add_option("--rejoin-timeout", rejoin_timeout_seconds_,
                   "End a sender's streams this many seconds after it has left, unless it has "
                   "joined again")
        ->check(CLI::Range(0.0, 1e9))
        ->capture_default_str();
    app.add_option("--duration", duration_seconds_, "Leave after this many seconds")
        ->check(CLI::Range(0.001, 1e9));
    app.footer("SIGUSR1 reloads the token file, and without --url the cluster file.");
  }

  ExitCode run_command() override {
    {
      const absl::Cleanup write_last_events = [this] { write_events(kOutputTimeout); };
      run_bridge();
    }
    if (output_error_) std::rethrow_exception(output_error_);
    if (has_reader_ && (!output_.is_empty() || output_.get_dropped_line_count() > 0))
      throw CommandError(ExitCode::kFailure,
                         "events are lost, because standard output was not read");
    return ExitCode::kSuccess;
  }

 private:
  void run_bridge() {
    io::SignalReader signals({SIGINT, SIGTERM, SIGHUP, SIGUSR1});
    io::EventLoop loop;
    std::optional<bridge::Bridge> bridge;
    try {
      bridge.emplace(loop, build_options(), std::bind_front(&JoinCommand::print_event, this));
    } catch (const std::invalid_argument& error) {
      throw CommandError(ExitCode::kInvalidInput, error.what());
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::host_unreachable) throw;
      throw CommandError(ExitCode::kUnavailable, error.what());
    }
    Client& client = bridge->get_client();
    loop.add_reader(signals.get_descriptor(), [&] {
      const std::optional<int> signal = signals.read_signal();
      if (signal == SIGUSR1) return reload_files(*bridge);
      is_stopping_ |= signal && (signal != SIGHUP || !is_hangup_ignored());
    });

    join_call(loop, client);
    const TimePoint end_time =
        duration_seconds_ ? io::read_clock() + from_seconds(*duration_seconds_) : kNever;
    while (!is_stopping_ && !bridge->get_removal_reason() && io::read_clock() < end_time) {
      bridge->process_events(output_.is_empty()
                                 ? end_time
                                 : std::min(end_time, io::read_clock() + kOutputRetryInterval));
      write_events(0ms);
    }
    bridge->report_statistics();
    if (const std::optional<RemovalReason> reason = bridge->get_removal_reason()) {
      throw CommandError(ExitCode::kFailure, *reason == RemovalReason::kReplaced
                                                 ? "another client joined with the same identity"
                                                 : "the member was removed, or the call has ended");
    }
    if (client.wait_for_request(client.leave(), kLeaveTimeout).outcome ==
        RequestOutcome::kUnknown) {
      throw CommandError(
          ExitCode::kUnavailable,
          fmt::format("the outcome of the leave is unknown after {} s, so the member "
                      "may stay in the call until it expires",
                      kLeaveTimeout.count()));
    }
  }

  bridge::BridgeOptions build_options() const {
    const std::optional<SocketAddress> address = SocketAddress::parse(rtp_address_);
    if (!address || address->port == 0 || address->port % 2 != 0) {
      throw std::invalid_argument(
          fmt::format("--rtp-address {:?} is not an IP address with an even port", rtp_address_));
    }
    if (token_.empty() && token_file_.empty()) {
      throw std::invalid_argument(
          "pass --token or --token-file, or set LISTCAST_TOKEN; `listcast token create` makes one");
    }
    bridge::BridgeOptions options{.context = context_,
                                  .client = {.token = read_token(), .site = site_},
                                  .first_rtp_address = *address,
                                  .sdp_directory = sdp_directory_,
                                  .rejoin_timeout = from_seconds(rejoin_timeout_seconds_)};
    if (context_.urls.empty()) options.context.cluster_file = common_.get_cluster_file();
    for (const std::string& input : inputs_) options.inputs.push_back(parse_input(input));
    return options;
  }

  std::string read_token() const {
    if (token_file_.empty()) return token_;
    std::string text(kMaxTokenFileSize, '\0');
    text.resize(std::ifstream(token_file_).read(text.data(), text.size()).gcount());
    return std::string(absl::StripAsciiWhitespace(text));
  }

  // The call continues with the previous files if a new one is refused.
  void reload_files(bridge::Bridge& bridge) {
    std::string result(to_string(ErrorCode::kOk));
    try {
      if (context_.urls.empty())
        bridge.get_context().update_cluster(cluster::format_cluster_config(common_.load_config()));
      if (!token_file_.empty()) {
        // The bridge reports the directory's verdict.
        bridge.get_client().request_token_refresh(read_token());
        return;
      }
    } catch (const std::exception& error) {
      result = error.what();
    }
    print_event({{"event", "reload"}, {"result", result}}, "reload: " + result);
  }

  // Returns when the join is saved or a signal has arrived.
  void join_call(io::EventLoop& loop, Client& client) const {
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
      if (io::read_clock() >= deadline) {
        throw CommandError(
            ExitCode::kUnavailable,
            fmt::format("the outcome of the join is unknown after {} s", to_seconds(kJoinTimeout)));
      }
      loop.run_once(deadline);
    }
  }

  void print_event(const nlohmann::json& event, const std::string& text) {
    output_.push_line((common_.is_json()
                           ? event.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace)
                           : escape_text(text)) +
                      '\n');
    write_events(0ms);
  }

  // A write error ends the command, after the leave.
  void write_events(std::chrono::milliseconds timeout) {
    try {
      if (has_reader_) output_.write_lines(timeout);
    } catch (const std::system_error& error) {
      has_reader_ = false;
      is_stopping_ = true;
      // A reader that closes its pipe has all that it needs.
      if (error.code() != std::errc::broken_pipe) output_error_ = std::current_exception();
    }
  }

  CommonOptions common_;
  ContextOptions context_;
  std::string token_;
  std::string token_file_;
  std::string site_;
  std::vector<std::string> inputs_;
  std::string sdp_directory_;
  std::string rtp_address_ = "127.0.0.1:6000";
  // By default, ffmpeg waits no longer for a packet.
  double rejoin_timeout_seconds_ = 10;
  std::optional<double> duration_seconds_;
  bool is_stopping_ = false;
  OutputQueue output_;
  bool has_reader_ = true;
  std::exception_ptr output_error_;
};

const Registration<JoinCommand> kJoin(
    "join", "Join a call and bridge its tracks to plain RTP on local ports");

}  // namespace
}  // namespace listcast::cli
