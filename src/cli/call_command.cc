#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "backend/call_request.h"
#include "backend/member_polls.h"
#include "cli/check_name.h"
#include "cli/common_options.h"
#include "cli/profile_options.h"
#include "cli/table.h"

namespace listcast::cli {
namespace {

using directory::AdminRequest;
using nlohmann::json;
using Names = std::vector<std::string>;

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
    if (is_granted.is_array()) {
      names.push_back(fmt::format("{}={}", name, fmt::join(is_granted.get<Names>(), "+")));
    } else if (is_granted) {
      names.push_back(name);
    }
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

// Returns one line for each text or setting of `object` that the table lacks.
std::string format_room_state(const std::string& owner, const json& object,
                              std::initializer_list<const char*> keys) {
  std::string text;
  for (const char* key : keys) {
    if (object.contains(key))
      text += escape_text(fmt::format("{} {}: {}", owner, key, object[key].dump())) + "\n";
  }
  return text;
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
    std::string room_state = format_room_state(
        "Call", roster, {"metadata", "max_members", "empty_timeout_s", "departure_timeout_s"});
    for (const json& member : roster.at("members")) {
      rows.push_back({member.at("id").dump(), member.at("identity"),
                      format_relays(config, member.at("relays")),
                      format_grants(member.at("grants")), format_filter(member.at("filter"))});
      room_state += format_room_state("Member " + member.at("id").dump(), member,
                                      {"muted", "name", "metadata", "attributes"});
    }
    return fmt::format("Call {}, id {}, version {}\n{}{}", call_name,
                       roster.at("call_id").get<std::string>(), roster.at("version").dump(),
                       format_table(rows), room_state);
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

// A command that changes room state.
class UpdateCommand : public CallCommand {
 protected:
  explicit UpdateCommand(AdminRequest::Action action) : request_{action} {}

  void add_member_options(CLI::App& app) {
    CallCommand::add_options(app);
    app.add_option("identity", request_.identity, "The member's identity")
        ->type_name("NAME")
        ->required();
  }

  directory::RoomUpdate& get_update() { return request_.update; }

 private:
  AdminRequest make_request(const std::string& call_name) const final {
    if (request_.action == AdminRequest::Action::kUpdateMember)
      check_name("identity", request_.identity);
    AdminRequest request = request_;
    request.call_name = call_name;
    return request;
  }

  std::string format_result(const cluster::ClusterConfig& /*config*/, const std::string& call_name,
                            const json& roster) const final {
    return fmt::format("Saved as version {} of {}\n", roster.at("version").dump(), call_name);
  }

  AdminRequest request_;
};

template <AdminRequest::Action kAction>
class UpdateCallCommand final : public UpdateCommand {
 public:
  UpdateCallCommand() : UpdateCommand(kAction) {}

  void add_options(CLI::App& app) override {
    CallCommand::add_options(app);
    directory::CallUpdate& update = get_update().call;
    app.add_option("--metadata", update.metadata, "The call's metadata")->type_name("TEXT");
    app.add_option("--max-members", update.max_member_count, "Limit of the visible members")
        ->check(CLI::Range(size_t{1}, kMaxVisibleMemberCount));
    if (kAction != AdminRequest::Action::kCreate) return;
    app.add_option("--empty-timeout", update.empty_timeout_s,
                   "Seconds until the call ends if nobody joins")
        ->default_str(std::to_string(directory::CallUpdate::kDefaultEmptyTimeoutSeconds));
    app.add_option("--departure-timeout", update.departure_timeout_s,
                   "Seconds until it ends after its last member has left")
        ->default_str(std::to_string(directory::CallUpdate::kDefaultDepartureTimeoutSeconds));
  }
};

class UpdateMemberCommand final : public UpdateCommand {
 public:
  UpdateMemberCommand() : UpdateCommand(AdminRequest::Action::kUpdateMember) {}

  void add_options(CLI::App& app) override {
    add_member_options(app);
    directory::GrantsUpdate& grants = get_update().member.grants;
    app.add_option("--publish", grants.can_publish, "Whether it may send media");
    app.add_option("--subscribe", grants.can_subscribe, "Whether it may receive media");
    add_sources_option(app, "--publish-sources", grants.publish_sources,
                       "The only sources that it may send");
    app.add_option("--publish-data", grants.can_publish_data, "Whether it may send data messages");
    app.add_option("--update-profile", grants.can_update_profile,
                   "Whether it may change its own name, metadata and attributes");
    app.add_option("--hidden", grants.is_hidden, "Whether it is hidden");
    add_profile_options(app, get_update().member.profile);
  }
};

template <SourceMask directory::MemberUpdate::*kSources>
class MuteCommand final : public UpdateCommand {
 public:
  MuteCommand() : UpdateCommand(AdminRequest::Action::kUpdateMember) {}

  void add_options(CLI::App& app) override {
    add_member_options(app);
    SourceMask& sources = get_update().member.*kSources;
    sources = to_mask(TrackSource::kMicrophone) | to_mask(TrackSource::kScreenAudio);
    add_sources_option(app, "--sources", sources, "By default all audio");
  }
};

class SendCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("call", request_.call_name, "Call name")->type_name("NAME")->required();
    app.add_option("text", request_.payload, "The payload")->type_name("TEXT")->required();
    app.add_option("--topic", request_.topic, "The message's topic")->type_name("TEXT");
    app.add_option("--to", request_.recipients, "A recipient's identity (default: all members)")
        ->type_name("NAME")
        ->allow_extra_args(false);
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    const auto config = std::make_shared<const cluster::ClusterConfig>(options_.load_config());
    check_name("call", request_.call_name);
    const std::set<std::string> unconfirmed =
        backend::send_data({config, options_.load_admin_token()}, request_).unconfirmed;
    options_.print_result(
        {{"unconfirmed", unconfirmed}},
        unconfirmed.empty()
            ? "Delivered\n"
            : escape_text(fmt::format("Not confirmed by {}", fmt::join(unconfirmed, ", "))) + "\n");
    return unconfirmed.empty() ? ExitCode::kSuccess : ExitCode::kFailure;
  }

 private:
  CommonOptions options_;
  backend::DataRequest request_;
};

const Registration<SendCommand> kSend("call send", "Send a data message to a call's members");
const Registration<UpdateCallCommand<AdminRequest::Action::kCreate>> kCreate(
    "call create", "Start a call before its first join, with metadata and limits");
const Registration<UpdateCallCommand<AdminRequest::Action::kUpdateCall>> kUpdate(
    "call update", "Change a call's metadata or member limit");
const Registration<UpdateMemberCommand> kUpdateMember(
    "call update-member", "Change a member's grants, name, metadata or attributes");
const Registration<MuteCommand<&directory::MemberUpdate::muted_sources>> kMute(
    "call mute", "Mute a member for everyone, until `call unmute`");
const Registration<MuteCommand<&directory::MemberUpdate::unmuted_sources>> kUnmute("call unmute",
                                                                                   "Lift a mute");
const Registration<ShowCommand> kShow("call show", "Show a call's members");
const Registration<KickCommand> kKick("call kick",
                                      "Remove a member from a call, and revoke its tokens");
const Registration<EndCommand> kEnd("call end", "Remove every member of a call");

}  // namespace
}  // namespace listcast::cli
