#pragma once

#include "bridge/local_member.h"
#include "cli/command.h"
#include "cli/common_options.h"
#include "cli/output_queue.h"

namespace listcast::cli {

// A command that joins a call, prints its member's events, and leaves.
class MemberCommand : public Command {
 public:
  void add_options(CLI::App& app) override;
  ExitCode run_command() final;

 protected:
  // Throws std::invalid_argument for invalid options.
  virtual std::unique_ptr<bridge::LocalMember> create_member(io::EventLoop& loop,
                                                             bridge::EventHandler handle_event) = 0;
  // Whether a removal by the backend, as at the end of the call, is a success.
  virtual bool ends_with_call() const { return false; }

  // `own_token` replaces the token options, unless it is empty.
  bridge::MemberOptions build_member_options(const std::string& own_token = "") const;
  CommonOptions& get_common_options() { return common_; }

 private:
  void run_member();
  std::string read_token() const;
  void reload_files(bridge::LocalMember& member);
  void join_call(io::EventLoop& loop, Client& client) const;
  void print_event(const nlohmann::json& event, const std::string& text);
  void write_events(std::chrono::milliseconds timeout);

  CommonOptions common_;
  ContextOptions context_;
  std::string token_;
  std::string token_file_;
  std::string site_;
  std::optional<double> duration_seconds_;
  bool is_stopping_ = false;
  OutputQueue output_;
  bool has_reader_ = true;
  std::exception_ptr output_error_;
};

}  // namespace listcast::cli
