#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>
#include <set>
#include <sstream>

#include "cli/command.h"
#include "cli/common_options.h"
#include "cli/node_log.h"
#include "cli/node_requests.h"
#include "cluster/config_error.h"

namespace listcast::cli {
namespace {

constexpr const char* kFooter =
    "Run `listcast up` to start a local cluster, and `listcast COMMAND --help` for options.\n\n"
    "Exit codes: 0 success, 1 failure, 2 invalid arguments or file, 3 unavailable, 4 not found,\n"
    "5 unauthorized, 6 check failed.";

// Groups that are not commands themselves.
const std::map<std::string, std::string> kGroupDescriptions = {
    {"call", "Inspect and control calls"},
    {"cluster", "Generate, validate and edit the cluster file"},
    {"keys", "Rotate and export keys"},
    {"loss", "Find the hops that drop packets"},
    {"token", "Create access tokens, and print the admin token"},
};

const std::set<std::string> kIntegerTypeNames = {"COUNT", "INT", "PORT", "UINT"};

void change_hangup_mask(int operation) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  sigprocmask(operation, &signals, nullptr);
}

// A reload must not kill a node that is starting. The loader runs this before it initializes any
// library, which is the earliest that a program can act.
void block_hangup(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  change_hangup_mask(SIG_BLOCK);
}
[[gnu::used, gnu::section(".preinit_array")]] const auto kBlockHangup = block_hangup;

// Shows an option's argument, default and environment variable, without its validators.
class HelpFormatter final : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    if (option->get_type_size() == 0) return "";
    const std::string type = option->get_type_name();
    const size_t choices = type.find('{');
    return " " +
           (choices == std::string::npos ? type.substr(0, type.find(':')) : type.substr(choices)) +
           (option->get_expected_max() > 1 ? "..." : "");
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    std::string text = option->get_description();
    if (option->get_required() && !option->get_positional()) text += " (required)";
    if (option->get_type_size() != 0 && !option->get_default_str().empty()) {
      text += fmt::format(" (default: {})", option->get_default_str());
    }
    if (!option->get_envname().empty()) text += fmt::format(" [${}]", option->get_envname());
    return text;
  }
};

CLI::App& add_subcommand(CLI::App& root, const CommandEntry& entry) {
  const size_t separator = entry.path.find(' ');
  if (separator == std::string::npos) return *root.add_subcommand(entry.path, entry.description);
  const std::string group_name = entry.path.substr(0, separator);
  const auto groups =
      root.get_subcommands([&](CLI::App* app) { return app->check_name(group_name); });
  CLI::App* group = groups.empty()
                        ? root.add_subcommand(group_name, kGroupDescriptions.at(group_name))
                        : groups.front();
  return *group->add_subcommand(entry.path.substr(separator + 1), entry.description);
}

// CLI11 would read an integer with a leading zero as octal.
void strip_leading_zeros(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (!kIntegerTypeNames.contains(type.substr(0, type.find(':')))) continue;
    option->transform([](std::string text) {
      const size_t start = text.find_first_not_of(" \t+-");
      while (start != std::string::npos && text[start] == '0' && text[start + 1] >= '0' &&
             text[start + 1] <= '9') {
        text.erase(start, 1);
      }
      return text;
    });
  }
}

ExitCode finish_log(ExitCode exit_code) {
  if (!stop_node_log()) std::_Exit(static_cast<int>(exit_code));
  return exit_code;
}

ExitCode parse_and_run(int argc, char** argv) {
  CLI::App root("Listcast carries live audio and video for small calls over a relay overlay.",
                "listcast");
  root.set_version_flag("--version", "listcast " LISTCAST_VERSION);
  root.require_subcommand(0, 1);
  root.failure_message([](const CLI::App* app, const CLI::Error& error) {
    std::string command = app->get_name();
    while (!app->get_subcommands().empty()) {
      app = app->get_subcommands().front();
      command += " " + app->get_name();
    }
    return fmt::format("listcast: {}; see `{} --help`\n", error.what(), command);
  });
  root.formatter(std::make_shared<HelpFormatter>());

  std::vector<CommandEntry>& entries = get_command_entries();
  std::ranges::sort(entries, {}, &CommandEntry::path);
  std::map<const CLI::App*, std::unique_ptr<Command>> commands;
  for (const CommandEntry& entry : entries) {
    CLI::App& app = add_subcommand(root, entry);
    commands.emplace(&app, entry.create_command()).first->second->add_options(app);
    strip_leading_zeros(app);
  }
  // Set last, because subcommands inherit the footer.
  root.footer(kFooter);

  try {
    root.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream output;
    if (root.exit(error, output) != 0) return ExitCode::kInvalidInput;
    write_output(output.str());
    return ExitCode::kSuccess;
  }
  const CLI::App* selected = &root;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  if (!commands.contains(selected)) {
    fmt::print(stderr, "{}", root.help());
    return ExitCode::kInvalidInput;
  }
  // `relay --cluster FILE drain NAME` would give FILE to `relay`, and drain in the default cluster.
  if (selected->get_parent() != &root && selected->get_name() != argv[2]) {
    throw CommandError(ExitCode::kInvalidInput,
                       fmt::format("put options after `{} {}`", argv[1], selected->get_name()));
  }
  Command& command = *commands.at(selected);
  if (command.is_node()) {
    start_node_log();
  } else {
    change_hangup_mask(SIG_UNBLOCK);
  }
  return finish_log(command.run_command());
}

ExitCode report_error(const std::exception& error, ExitCode exit_code) {
  finish_log(exit_code);
  std::cerr << "listcast: " << error.what() << '\n';
  return exit_code;
}

ExitCode run_program(int argc, char** argv) {
  try {
    return parse_and_run(argc, argv);
  } catch (const CommandError& error) {
    return report_error(error, error.get_exit_code());
  } catch (const cluster::ConfigError& error) {
    return report_error(error, ExitCode::kInvalidInput);
  } catch (const admin::HttpError& error) {
    return report_error(error, get_exit_code(error));
  } catch (const std::system_error& error) {
    report_error(error, ExitCode::kFailure);
    if (error.code() == std::errc::address_not_available) {
      fmt::print(stderr, "Behind NAT, a node needs *_listen addresses in the cluster file.\n");
    }
    return ExitCode::kFailure;
  } catch (const std::exception& error) {
    return report_error(error, ExitCode::kFailure);
  }
}

}  // namespace
}  // namespace listcast::cli

int main(int argc, char** argv) {
  // A peer that closes its TCP connection must not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  return static_cast<int>(listcast::cli::run_program(argc, argv));
}
