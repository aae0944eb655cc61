#include "cli/state_directory.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "backend/backend_file.h"
#include "cli/common_options.h"
#include "cluster/cluster_file.h"
#include "cluster/keys_file.h"
#include "cluster/node_list.h"
#include "cluster/text_file.h"
#include "cluster/unused_keys.h"
#include "cluster/versioned_config.h"
#include "crypto/keys.h"

namespace listcast::cli {
namespace {

namespace fs = std::filesystem;

// Holds the digest of the cluster and keys files as `up` generated them.
constexpr const char* kMarkerFileName = "generated-by-up";

std::string compute_file_digest(const fs::path& directory) {
  const std::string text = cluster::read_text_file(directory / kClusterFileName) +
                           cluster::read_text_file(directory / kKeysFileName);
  const Key digest = crypto::derive_key({}, "listcast up marker 1", as_bytes(text));
  return fmt::format("{:02x}\n", fmt::join(digest, ""));
}

bool has_generated_files(const fs::path& directory) {
  return std::ranges::all_of(std::array{kMarkerFileName, kClusterFileName, kKeysFileName},
                             [&](const char* name) { return fs::exists(directory / name); }) &&
         cluster::read_text_file(directory / kMarkerFileName) == compute_file_digest(directory);
}

std::set<fs::path> list_cluster_paths(const fs::path& directory,
                                      const cluster::ClusterConfig& config) {
  std::set<fs::path> paths = {directory / kClusterFileName, directory / kKeysFileName};
  for (const cluster::NodeSummary& node : list_nodes(config)) {
    paths.insert(get_node_data_directory(directory, node.name));
    paths.insert(get_node_log_file(directory, node.name));
  }
  return paths;
}

}  // namespace

io::FileDescriptor lock_state_directory(const fs::path& directory) {
  fs::create_directories(directory);
  const fs::path lock_file = directory / "up.lock";
  io::FileDescriptor lock(io::check_system_call(
      ::open(lock_file.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0644), "open " + lock_file.string()));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) < 0) {
    throw CommandError(ExitCode::kInvalidInput,
                       fmt::format("a cluster is already running in {}; stop it or pass another "
                                   "--state-directory",
                                   directory.string()));
  }
  return lock;
}

fs::path get_node_data_directory(const fs::path& directory, const std::string& node_name) {
  return directory / "data" / node_name;
}

fs::path get_node_log_file(const fs::path& directory, const std::string& node_name) {
  return directory / "logs" / (node_name + ".log");
}

void write_livekit_environment(const fs::path& directory, const cluster::ClusterConfig& config) {
  const fs::path file = directory / "livekit.env";
  const cluster::ClusterKeys keys = cluster::load_cluster_keys(directory / kKeysFileName);
  if (config.gateways.empty() || keys.token.empty()) {
    fs::remove(file);
    return;
  }
  // "http" becomes "ws", and "https" becomes "wss".
  const std::string url = config.gateways.front().get_url().replace(0, 4, "ws");
  cluster::write_text_file(
      file,
      fmt::format("LIVEKIT_URL={}\nLIVEKIT_API_KEY={}\nLIVEKIT_API_SECRET={}\n", url,
                  keys.token.front().id, keys.token.front().secret),
      fs::perms::owner_read | fs::perms::owner_write);
}

fs::path write_backend_files(const fs::path& directory, const cluster::ClusterConfig& config,
                             const BackendOptions& options) {
  const cluster::ClusterKeys keys = cluster::load_cluster_keys(directory / kKeysFileName);
  const auto derive_secret = [&](std::string_view purpose) {
    return crypto::derive_key({}, purpose, as_bytes(keys.admin.at(0)));
  };
  std::string tables;
  std::string environment;
  if (options.api_port != 0) {
    const SocketAddress host = config.directories.at(0).admin_address.get_listen_address();
    const std::string address = host.with_port(options.api_port).to_string();
    const std::string secret =
        fmt::format("{:02x}", fmt::join(derive_secret("listcast up backend API"), ""));
    tables += fmt::format(R"(
[api]
address = "{}"

[[api.credentials]]
name = "local"
secret = "{}"
scopes = ["{}"]
)",
                          address, secret, fmt::join(backend::kScopes, "\", \""));
    environment += fmt::format("LISTCAST_BACKEND_URL=http://{}\nLISTCAST_BACKEND_SECRET={}\n",
                               address, secret);
  }
  if (!options.webhook_url.empty()) {
    const std::string secret =
        "whsec_" + absl::Base64Escape(std::string(as_text(derive_secret("listcast up webhook"))));
    tables +=
        fmt::format("\n[webhook]\nurl = {:?}\nsecrets = [{:?}]\n", options.webhook_url, secret);
    environment += fmt::format("LISTCAST_WEBHOOK_SECRET={}\n", secret);
  }
  if (!options.livekit_webhook_url.empty()) {
    tables +=
        fmt::format("\n[webhook]\nformat = \"livekit\"\nurl = {:?}\n", options.livekit_webhook_url);
  }
  fs::path file = directory / "up-backend.toml";
  const fs::path environment_file = directory / "backend.env";
  if (tables.empty()) {
    // Without the first, the second is the user's.
    if (fs::remove(file)) fs::remove(environment_file);
    return {};
  }
  constexpr fs::perms kMode = fs::perms::owner_read | fs::perms::owner_write;
  cluster::write_text_file(file, "version = 1\n" + tables, kMode);
  cluster::write_text_file(environment_file, environment, kMode);
  return file;
}

void replace_generated_cluster(const fs::path& directory, const cluster::ClusterConfig& config,
                               const cluster::ClusterKeys& keys) {
  const std::set<fs::path> generated_paths =
      has_generated_files(directory)
          ? list_cluster_paths(directory,
                               cluster::load_cluster_config(directory / kClusterFileName))
          : std::set<fs::path>();
  for (const fs::path& path : list_cluster_paths(directory, config)) {
    if (generated_paths.contains(path) || !fs::exists(fs::symlink_status(path))) continue;
    throw CommandError(
        ExitCode::kInvalidInput,
        fmt::format("{} was not created by `listcast up`, or its {} or {} has changed; pass "
                    "--existing to use it, pass another --state-directory, or remove {}",
                    path.string(), kClusterFileName, kKeysFileName, directory.string()));
  }
  for (const fs::path& path : generated_paths) fs::remove_all(path);
  cluster::save_cluster_keys(directory / kKeysFileName, keys);
  cluster::save_versioned_config(directory / kClusterFileName, cluster::make_base_config(config));
  cluster::save_unused_key_proof(directory / kClusterFileName, keys);
  cluster::write_text_file(directory / kMarkerFileName, compute_file_digest(directory),
                           fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace listcast::cli
