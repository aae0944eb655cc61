#include "cli/common_options.h"

#include <fmt/core.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cluster/cluster_file.h"
#include "cluster/keys_file.h"

namespace listcast::cli {
namespace {

std::filesystem::path require_file(std::filesystem::path path, const char* option) {
  std::error_code error;
  // Other errors, such as a denied permission, are reported when the file is read.
  if (std::filesystem::exists(path, error) || error) return path;
  throw CommandError(ExitCode::kInvalidInput,
                     fmt::format("{} does not exist: pass {} FILE, or run `listcast up` in this "
                                 "directory to start a local cluster",
                                 path.string(), option));
}

}  // namespace

void write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) < text.size() || std::fflush(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
}

void CommonOptions::add_cluster_option(CLI::App& app) {
  app.add_option("--cluster", cluster_file_, "Cluster file")
      ->type_name("FILE")
      ->envname("LISTCAST_CLUSTER")
      ->capture_default_str();
}

void CommonOptions::add_keys_option(CLI::App& app) {
  app.add_option("--keys", keys_file_, "Keys file (default: keys.toml beside the cluster file)")
      ->type_name("FILE")
      ->envname("LISTCAST_KEYS");
}

void CommonOptions::add_json_option(CLI::App& app) {
  app.add_flag("--json", json_, "Print the result as JSON");
}

void CommonOptions::add_all_options(CLI::App& app) {
  add_cluster_option(app);
  add_keys_option(app);
  add_json_option(app);
}

std::filesystem::path CommonOptions::get_cluster_file() const {
  return require_file(cluster_file_, "--cluster");
}

std::filesystem::path CommonOptions::get_keys_file() const {
  if (!keys_file_.empty()) return require_file(keys_file_, "--keys");
  return require_file(std::filesystem::path(cluster_file_).replace_filename(kKeysFileName),
                      "--keys");
}

cluster::ClusterConfig CommonOptions::load_config() const {
  return cluster::load_cluster_config(get_cluster_file());
}

cluster::ClusterConfig CommonOptions::load_node_config(const std::filesystem::path& data_directory,
                                                       const std::string& node_name) const {
  const auto copy = cluster::ConfigSource("", data_directory, node_name).get_state().config;
  if (copy && !std::filesystem::exists(cluster_file_)) return *copy;
  return cluster::ConfigSource(get_cluster_file(), data_directory, node_name).load_config();
}

cluster::ClusterKeys CommonOptions::load_keys() const {
  return cluster::load_cluster_keys(get_keys_file());
}

std::string CommonOptions::load_admin_token() const {
  const cluster::ClusterKeys keys = load_keys();
  if (keys.admin.empty()) {
    throw CommandError(ExitCode::kInvalidInput,
                       fmt::format("{} has no [[admin]] key", get_keys_file().string()));
  }
  return keys.admin.front();
}

void CommonOptions::print_result(const nlohmann::json& json, const std::string& text) const {
  write_output(json_ ? json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'
                     : text);
}

void NodeProcessOptions::add_options(CLI::App& app) {
  files_.add_cluster_option(app);
  files_.add_keys_option(app);
  app.add_option("--name", name_, "The node's name in the cluster file")->type_name("NAME");
  app.add_option("--data-directory", data_directory_,
                 "Where the node stores its data, and the latest applied cluster file")
      ->type_name("DIRECTORY");
}

node::NodeOptions NodeProcessOptions::get_node_options(bool needs_data_directory) const {
  // Checked here because the parser would also require them of the node's subcommands.
  if (name_.empty()) throw CommandError(ExitCode::kInvalidInput, "--name is required");
  if (needs_data_directory && data_directory_.empty()) {
    throw CommandError(ExitCode::kInvalidInput, "--data-directory is required");
  }
  const std::filesystem::path cluster_file = files_.get_cluster_file();
  return {cluster_file, files_.get_keys_file(), name_, data_directory_,
          std::make_shared<cluster::ConfigSource>(cluster_file, data_directory_, name_)};
}

node::NodeOptions NodeProcessOptions::get_options_without_file(
    const std::string& default_name) const {
  const std::string name = name_.empty() ? default_name : name_;
  return {"the directory's cluster file", files_.get_keys_file(), name, data_directory_,
          std::make_shared<cluster::ConfigSource>("", data_directory_, name)};
}

}  // namespace listcast::cli
