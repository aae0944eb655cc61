#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "backend/call_request.h"
#include "cli/check_name.h"
#include "cli/common_options.h"
#include "cli/table.h"

namespace listcast::cli {
namespace {

using directory::AdminRequest;
using nlohmann::json;

std::string format_relays(const cluster::ClusterConfig& config, const json& relay_ids) {
  std::vector<std::string> names;
  for (const uint16_t id : relay_ids) {
    if (RelayId{id} == kNoRelay) continue;
    const auto relay = std::ranges::find(config.relays, RelayId{id}, &cluster::RelayNode::id);
    names.push_back(relay == config.relays.end() ? std::to_string(id) : relay->name);
  }
  return fmt::to_string(fmt::join(names, ","));
}

std::string format_grants(const json& grants) {
  std::vector<std::string> names;
  for (const auto& [name, is_granted] : grants.items()) {
    if (is_granted) names.push_back(name);
  }
  return fmt::to_string(fmt::join(names, ","));
}

std::string format_filter(const json& filter) {
  const json& identities = filter.at("identities");
  const bool is_include = filter.at("mode") == "include";
  if (identities.empty()) return is_include ? "nobody" : "everyone";
  return fmt::format("{} {}", is_include ? "only" : "all but",
                     fmt::join(identities.get<std::vector<std::string>>(), ","));
}

// A command about one call.
class CallCommand : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("call", call_name_, "Call name")->type_name("NAME")->required();
    options_.add_all_options(app);
  }

  ExitCode run_command() final {
    const auto config = std::make_shared<const cluster::ClusterConfig>(options_.load_config());
    check_name("call", call_name_);
    const json roster =
        backend::send_call_request({config, options_.load_admin_token()}, make_request(call_name_));
    options_.print_result(roster, format_result(*config, escape_text(call_name_), roster));
    return ExitCode::kSuccess;
  }

 private:
  virtual AdminRequest make_request(const std::string& call_name) const = 0;
  virtual std::string format_result(const cluster::ClusterConfig& config,
                                    const std::string& call_name, const json& roster) const = 0;

  CommonOptions options_;
  std::string call_name_;
};

class ShowCommand final : public CallCommand {
  AdminRequest make_request(const std::string& call_name) const override {
    return {AdminRequest::Action::kShow, call_name};
  }

  std::string format_result(const cluster::ClusterConfig& config, const std::string& call_name,
                            const json& roster) const override {
    std::vector<TableRow> rows = {{"MEMBER", "IDENTITY", "RELAYS", "GRANTS", "RECEIVES"}};
    for (const json& member : roster.at("members")) {
      rows.push_back({member.at("id").dump(), member.at("identity"),
                      format_relays(config, member.at("relays")),
                      format_grants(member.at("grants")), format_filter(member.at("filter"))});
    }
    return fmt::format("Call {}, id {}, version {}\n{}", call_name,
                       roster.at("call_id").get<std::string>(), roster.at("version").dump(),
                       format_table(rows));
  }
};

class KickCommand final : public CallCommand {
 public:
  void add_options(CLI::App& app) override {
    CallCommand::add_options(app);
    app.add_option("identity", identity_, "The member's identity")->type_name("NAME")->required();
  }

 private:
  AdminRequest make_request(const std::string& call_name) const override {
    check_name("identity", identity_);
    return {AdminRequest::Action::kKick, call_name, identity_};
  }

  std::string format_result(const cluster::ClusterConfig& /*config*/, const std::string& call_name,
                            const json& /*roster*/) const override {
    return fmt::format("Removed {} from {}\n", escape_text(identity_), call_name);
  }

  std::string identity_;
};

class EndCommand final : public CallCommand {
  AdminRequest make_request(const std::string& call_name) const override {
    return {AdminRequest::Action::kEnd, call_name};
  }

  std::string format_result(const cluster::ClusterConfig& /*config*/, const std::string& call_name,
                            const json& /*roster*/) const override {
    return fmt::format("Ended {}\n", call_name);
  }
};

const Registration<ShowCommand> kShow("call show", "Show a call's members");
const Registration<KickCommand> kKick("call kick",
                                      "Remove a member from a call, and revoke its tokens");
const Registration<EndCommand> kEnd("call end", "Remove every member of a call");

}  // namespace
}  // namespace listcast::cli
