#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"
#include "cluster/cluster_file.h"
#include "cluster/hosts_file.h"
#include "cluster/keys_file.h"
#include "cluster/reload.h"
#include "cluster/text_file.h"
#include "cluster/unused_keys.h"
#include "cluster/validate.h"
#include "cluster/versioned_config.h"

namespace listcast::cli {
namespace {

void print_summary(const CommonOptions& options, const std::filesystem::path& cluster_file,
                   const cluster::ClusterConfig& config) {
  const std::string fingerprint = cluster::compute_fingerprint(config);
  options.print_result(
      {{"name", config.name},
       {"cluster_fingerprint", fingerprint},
       {"site_count", config.sites.size()},
       {"relay_count", config.relays.size()},
       {"directory_count", config.directories.size()},
       {"replica_count", config.directory.replica_count},
       {"monitor_count", config.monitors.size()}},
      fmt::format(
          "{}: cluster {}, fingerprint {}\n"
          "sites: {}, relays: {}, directory nodes: {}, replicas per shard: {}, monitors: {}\n",
          cluster_file.string(), config.name, fingerprint, config.sites.size(),
          config.relays.size(), config.directories.size(), config.directory.replica_count,
          config.monitors.size()));
}

class GenerateCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("hosts", hosts_file_, "TOML file that lists each site's machines")
        ->type_name("FILE")
        ->required();
    app.add_option("--output-directory", output_directory_,
                   "Where to write cluster.toml and keys.toml")
        ->type_name("DIRECTORY")
        ->capture_default_str();
    options_.add_json_option(app);
    app.footer(
        "A hosts file:\n"
        "  name = \"production\"\n"
        "  monitors = [\"192.0.2.9\"]\n"
        "  [[sites]]\n"
        "  name = \"paris\"\n"
        "  relays = [\"192.0.2.1\", \"relay-2.example.com\"]\n"
        "  directories = [\"192.0.2.1\"]");
  }

  ExitCode run_command() override {
    const std::filesystem::path directory = output_directory_;
    const std::filesystem::path cluster_file = directory / kClusterFileName;
    const std::filesystem::path keys_file = directory / kKeysFileName;
    for (const std::filesystem::path& file : {cluster_file, keys_file}) {
      if (!std::filesystem::exists(file)) continue;
      throw CommandError(
          ExitCode::kInvalidInput,
          fmt::format("{} exists; choose another --output-directory", file.string()));
    }
    SystemRandom random;
    const auto [config, keys] = cluster::generate_from_hosts(
        cluster::read_text_file(hosts_file_), hosts_file_, random, cluster::resolve_host_name);
    std::filesystem::create_directories(directory);
    cluster::save_cluster_keys(keys_file, keys);
    try {
      cluster::save_versioned_config(cluster_file, cluster::make_base_config(config));
      cluster::save_versioned_config(get_base_file(cluster_file),
                                     cluster::make_base_config(config));
      cluster::save_unused_key_proof(cluster_file, keys);
    } catch (const std::system_error&) {
      for (const std::filesystem::path& file : {cluster_file, keys_file}) {
        if (std::filesystem::exists(file))
          std::filesystem::remove(std::filesystem::canonical(file));
      }
      throw;
    }
    print_summary(options_, cluster_file, config);
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
  std::string hosts_file_;
  std::string output_directory_ = ".";
};

class ValidateCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    options_.add_cluster_option(app);
    app.add_option("--keys", keys_file_, "Also check this keys file, and that it matches")
        ->type_name("FILE");
    app.add_option("--previous", previous_file_,
                   "Also check that a cluster that runs on this file can reload the new one")
        ->type_name("FILE");
    options_.add_json_option(app);
  }

  ExitCode run_command() override {
    const cluster::ClusterConfig config = options_.load_config();
    cluster::check_unicast_addresses(config);
    cluster::check_region_spelling(config);
    if (!keys_file_.empty()) {
      const cluster::ClusterKeys keys = cluster::load_cluster_keys(keys_file_);
      // A file that was exported for another role has no directory key.
      if (!keys.directory.empty()) cluster::check_directory_keys(config, keys);
    }
    if (!previous_file_.empty()) {
      const cluster::ClusterConfig previous = cluster::load_cluster_config(previous_file_);
      cluster::check_directory_reload(previous, config);
      cluster::check_start_settings(previous, config);
    }
    print_summary(options_, options_.get_cluster_file(), config);
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions options_;
  std::string keys_file_;
  std::string previous_file_;
};

const Registration<GenerateCommand> kGenerate(
    "cluster generate", "Write a cluster file and fresh keys for a list of machines");
const Registration<ValidateCommand> kValidate("cluster validate", "Check a cluster file");

}  // namespace
}  // namespace listcast::cli
