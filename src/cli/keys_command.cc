#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"
#include "cli/operator_file.h"
#include "cluster/key_lists.h"
#include "cluster/key_rotation.h"
#include "cluster/keys_file.h"
#include "cluster/reload.h"
#include "cluster/text_file.h"
#include "cluster/versioned_config.h"

namespace listcast::cli {
namespace {

using cluster::KeyRole;

const std::map<std::string, KeyRole> kRoles = {{"backend", KeyRole::kBackend},
                                               {"directory", KeyRole::kDirectory},
                                               {"gateway", KeyRole::kGateway},
                                               {"monitor", KeyRole::kMonitor},
                                               {"relay", KeyRole::kRelay}};

const std::map<std::string, std::string> kNextSteps = {
    {"add",
     "When `listcast status` passes and clients have the new cluster file, run "
     "`listcast keys rotate promote`."},
    {"promote",
     "When `listcast status` passes, backends and clients have the new files, and the old tokens "
     "and tickets have expired, run `listcast keys rotate retire --routine`. After a leak, do not "
     "wait for the clients, and pass --leaked instead."},
    {"retire", "The rotation is complete when `listcast status` passes."}};

constexpr const char* kStepAfterLeak =
    "When `listcast status` passes, refresh the legitimate members' tokens, and restart every "
    "node.";

class RotateCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("stage", stage_,
                   "add: accept new keys; promote: use them; retire: refuse the old ones")
        ->check(CLI::IsMember(kNextSteps))
        ->required();
    only_option_ =
        app.add_option("--only", list_names_, "With `add`: rotate only these keys (default: all)")
            ->delimiter(',')
            ->allow_extra_args(false)
            ->check(CLI::IsMember(std::vector(list_names_)));
    CLI::Option* leaked_option = app.add_flag(
        "--leaked", is_leaked_,
        "With `retire`: a restart of all nodes removes the members of the old token key");
    app.add_flag("--routine", is_routine_, "With `retire`: no member is removed")
        ->excludes(leaked_option);
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    if (stage_ != "retire" && (is_leaked_ || is_routine_)) {
      throw CommandError(ExitCode::kInvalidInput,
                         fmt::format("{} applies to the stage `retire` alone",
                                     is_leaked_ ? "--leaked" : "--routine"));
    }
    if (stage_ != "add" && !only_option_->empty()) {
      throw CommandError(ExitCode::kInvalidInput, "--only applies to the stage `add` alone");
    }
    const cluster::EditLock lock(options_.get_cluster_file());
    cluster::ClusterConfig config = options_.load_config();
    cluster::ClusterKeys keys = options_.load_keys();
    const std::string previous_fingerprint = cluster::compute_fingerprint(config);
    const bool rotates_token_key = keys.token.size() > 1;
    const size_t previous_key_count = keys.directory.size();
    SystemRandom random;
    if (stage_ == "add") cluster::add_new_keys(config, keys, list_names_, random);
    if (stage_ == "promote") cluster::promote_new_keys(config, keys);
    if (stage_ == "retire") {
      cluster::retire_old_keys(config, keys);
      check_retirement_cause(rotates_token_key);
    }
    if (is_leaked_) keys.token.front().replaces_leaked_key = true;

    // The keys file records the stage and is written last, so an interrupted stage can be repeated.
    const bool is_changed = cluster::compute_fingerprint(config) != previous_fingerprint;
    if (is_changed) {
      ++config.revision;
      save_edit(options_.get_cluster_file(), config);
    }
    std::vector<std::string> files;
    // Each stage of a directory key changes the cluster file, maybe in the interrupted attempt.
    if (is_changed || previous_key_count > 1) files.push_back(options_.get_cluster_file());
    cluster::save_cluster_keys(files.emplace_back(options_.get_keys_file()), keys);
    options_.print_result(
        {{"stage", stage_}, {"changed_files", files}},
        fmt::format("Distribute {}, then run `listcast reload`{}.\n{}\n", files.back(),
                    files.size() > 1 ? " and `listcast cluster apply`" : "",
                    is_leaked_ ? kStepAfterLeak : kNextSteps.at(stage_)));
    return ExitCode::kSuccess;
  }

 private:
  // Nothing in the directory tells a member with a forged token from a legitimate one.
  void check_retirement_cause(bool rotates_token_key) const {
    if (!is_leaked_ && !is_routine_) {
      throw CommandError(ExitCode::kInvalidInput,
                         "`retire` needs --leaked, if the old token key may have leaked and its "
                         "members must be removed, or --routine, which removes nobody");
    }
    if (is_leaked_ && !rotates_token_key) {
      throw CommandError(
          ExitCode::kInvalidInput,
          "--leaked needs a rotation of the token key; for other keys pass --routine");
    }
  }

  CommonOptions options_;
  std::string stage_;
  bool is_leaked_ = false;
  bool is_routine_ = false;
  std::vector<std::string> list_names_{cluster::kKeyListNames.begin(),
                                       cluster::kKeyListNames.end()};
  const CLI::Option* only_option_ = nullptr;
};

class ExportCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("role", role_, "Who receives the file")
        ->check(CLI::IsMember(kRoles))
        ->required();
    app.add_option("output", output_file_, "The file to write")->type_name("FILE")->required();
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    const cluster::ClusterKeys keys = options_.load_keys();
    if (std::filesystem::exists(output_file_)) check_existing_output();
    cluster::require_keys(keys, kRoles.at(role_));
    cluster::save_cluster_keys(output_file_, cluster::select_keys(keys, kRoles.at(role_)));
    options_.print_result({{"role", role_}, {"file", output_file_}},
                          fmt::format("{}: the keys of a {}\n", output_file_, role_));
    return ExitCode::kSuccess;
  }

 private:
  void check_existing_output() const {
    if (!std::filesystem::is_regular_file(output_file_))
      throw CommandError(ExitCode::kInvalidInput, output_file_ + " is not a regular file");
    if (std::filesystem::is_empty(output_file_))
      return cluster::check_secret_file_mode(output_file_);
    if (std::filesystem::equivalent(output_file_, options_.get_keys_file()) ||
        !is_earlier_export(kRoles.at(role_))) {
      throw CommandError(
          ExitCode::kInvalidInput,
          fmt::format("{} holds keys that the export would discard; choose another output file",
                      output_file_));
    }
  }

  // Whether the existing output file is an earlier export for `role`.
  bool is_earlier_export(KeyRole role) const {
    const cluster::ClusterKeys keys = cluster::load_cluster_keys(output_file_);
    return cluster::format_cluster_keys(keys) ==
           cluster::format_cluster_keys(cluster::select_keys(keys, role));
  }

  CommonOptions options_;
  std::string role_;
  std::string output_file_;
};

const Registration<RotateCommand> kRotate("keys rotate", "Run one stage of a key rotation");
const Registration<ExportCommand> kExport("keys export",
                                          "Write only the keys that one kind of holder needs");

}  // namespace
}  // namespace listcast::cli
