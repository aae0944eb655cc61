#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "auth/token.h"
#include "cli/check_name.h"
#include "cli/common_options.h"
#include "cli/profile_options.h"
#include "cluster/key_roles.h"
#include "io/clock.h"

namespace listcast::cli {
namespace {

constexpr uint32_t kMaxLifetimeSeconds = cluster::kMaxTokenLifetimeLimit / 1s;

class CreateTokenCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("--call", claims_.call, "Call name")->type_name("NAME")->required();
    app.add_option("--identity", claims_.identity, "The participant's identity in the call")
        ->type_name("NAME")
        ->required();
    app.add_option("--lifetime", lifetime_seconds_, "Seconds until the token expires")
        ->check(CLI::Range(1U, kMaxLifetimeSeconds))
        ->capture_default_str();
    auth::Grants& grants = claims_.grants;
    app.add_flag_callback(
        "--no-publish", [&] { grants.can_publish = false; }, "Forbid sending media");
    app.add_flag_callback(
        "--no-subscribe", [&] { grants.can_subscribe = false; }, "Forbid receiving media");
    app.add_flag_callback(
        "--no-share-address", [&] { grants.can_share_address = false; },
        "Hide the participant's IP address, which disables direct delivery");
    add_sources_option(app, "--publish-sources", grants.publish_sources,
                       "The only sources that it may send");
    app.add_option("--publish-data", grants.data_override,
                   "Whether it may send data messages; by default, if it may send media");
    app.add_flag("--update-profile", grants.can_update_profile,
                 "Let it change its own name, metadata and attributes");
    app.add_flag("--hidden", grants.is_hidden, "Join unseen, as a recorder or a bot does");
    add_profile_options(app, profile_);
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    check_name("--call", claims_.call);
    check_name("--identity", claims_.identity);
    const cluster::ClusterKeys keys = options_.load_keys();
    cluster::require_keys(keys, cluster::KeyRole::kBackend);
    check_lifetime();
    auth::apply_update(profile_, claims_.profile);
    claims_.issue_time = io::read_wall_clock();
    claims_.expiry = *claims_.issue_time + std::chrono::seconds(lifetime_seconds_);
    std::string token;
    try {
      token = auth::create_token(keys.token.front(), claims_);
    } catch (const std::invalid_argument& error) {
      throw CommandError(ExitCode::kInvalidInput, error.what());
    }
    options_.print_result({{"token", token},
                           {"call", claims_.call},
                           {"identity", claims_.identity},
                           {"expiry", std::chrono::system_clock::to_time_t(claims_.expiry)}},
                          token + "\n");
    return ExitCode::kSuccess;
  }

 private:
  // Up to the default limit, a backend needs no cluster file.
  void check_lifetime() const {
    if (1s * lifetime_seconds_ <= cluster::kDefaultMaxTokenLifetime) return;
    const Duration max_lifetime = options_.load_config().directory.max_token_lifetime;
    if (1s * lifetime_seconds_ <= max_lifetime) return;
    throw CommandError(
        ExitCode::kInvalidInput,
        fmt::format("--lifetime {} exceeds the cluster file's directory.max_token_lifetime_s of {}",
                    lifetime_seconds_, max_lifetime / 1s));
  }

  CommonOptions options_;
  auth::TokenClaims claims_;
  ProfileUpdate profile_;
  uint32_t lifetime_seconds_ = 3600;
};

class AdminTokenCommand final : public Command {
 public:
  void add_options(CLI::App& app) override { options_.add_all_options(app); }

  ExitCode run_command() override {
    const std::string token = options_.load_admin_token();
    options_.print_result({{"token", token}}, token + "\n");
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
};

const Registration<AdminTokenCommand> kAdmin(
    "token admin", "Print the admin token, for the dashboard and the nodes' HTTP API");
const Registration<CreateTokenCommand> kCreate(
    "token create", "Print a token that admits one identity to one call");

}  // namespace
}  // namespace listcast::cli
