#include <CLI/CLI.hpp>
#include <csignal>

#include "auth/token.h"
#include "cli/member_command.h"
#include "cluster/key_roles.h"
#include "io/clock.h"
#include "record/recorder.h"

namespace listcast::cli {
namespace {

// Only the join needs it.
constexpr Duration kTokenLifetime = 1min;

class RecordCommand final : public MemberCommand {
 public:
  void add_options(CLI::App& app) override {
    MemberCommand::add_options(app);
    get_common_options().add_keys_option(app);
    app.add_option("--call", call_name_, "Instead of a token: make one from the keys file")
        ->type_name("NAME")
        ->excludes("--token", "--token-file");
    app.add_option("--identity", identity_, "The recorder's identity, with --call")
        ->needs("--call")
        ->capture_default_str();
    app.add_option("-o,--output-directory", output_directory_, "Where IDENTITY.mkv appears")
        ->capture_default_str();
    app.add_option("--idle-timeout", idle_timeout_seconds_,
                   "Leave after this many seconds without a visible member")
        ->check(CLI::Range(0.0, 1e9))
        ->capture_default_str();
  }

 private:
  std::unique_ptr<bridge::LocalMember> create_member(io::EventLoop& loop,
                                                     bridge::EventHandler handle_event) override {
    // A file size limit then fails the write, as a full disk does.
    std::signal(SIGXFSZ, SIG_IGN);
    const record::RecorderOptions options{build_member_options(create_token()), output_directory_,
                                          from_seconds(idle_timeout_seconds_)};
    return std::make_unique<record::Recorder>(loop, options, std::move(handle_event));
  }

  bool ends_with_call() const override { return true; }

  // Returns an empty string without --call.
  std::string create_token() {
    if (call_name_.empty()) return "";
    const cluster::ClusterKeys keys = get_common_options().load_keys();
    cluster::require_keys(keys, cluster::KeyRole::kBackend);
    const WallTime now = io::read_wall_clock();
    return auth::create_token(keys.token.front(), {call_name_,
                                                   identity_,
                                                   {.can_publish = false, .is_hidden = true},
                                                   now + kTokenLifetime,
                                                   now});
  }

  std::string call_name_;
  std::string identity_ = "recorder";
  std::string output_directory_ = "recordings";
  double idle_timeout_seconds_ = 60;
};

const Registration<RecordCommand> kRecord(
    "record", "Join a call as a hidden member, and write a Matroska file for each member");

}  // namespace
}  // namespace listcast::cli
