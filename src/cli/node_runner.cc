#include "cli/node_runner.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/App.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "admin/periodic_task.h"
#include "cli/node_requests.h"
#include "cluster/keys_file.h"
#include "cluster/validate.h"
#include "fleet/config_client.h"
#include "fleet/config_follower.h"
#include "fleet/local_host.h"
#include "http/url.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "io/signal_reader.h"

namespace listcast::cli {
namespace {

using admin::HttpError;
using cluster::ClusterConfig;
using cluster::ClusterKeys;

constexpr Duration kRetryInterval = 1s;
constexpr Duration kDeregistrationTimeout = 10s;

std::string check_directory_url(const std::string& text) {
  try {
    if (!http::Url::parse(text).is_https) return "";
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return "expected the http:// URL of a directory node's admin address, found " + text;
}

void adopt_stored_config(const node::NodeOptions& options) {
  cluster::ConfigSource& source = *options.config_source;
  const auto known_config = source.get_config();
  try {
    std::optional<ClusterConfig> config =
        fleet::fetch_stored_config(*known_config, cluster::load_cluster_keys(options.keys_file));
    if (config && config->revision > known_config->revision) source.adopt_config(*config);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read the directory's cluster file: {}", error.what());
  }
}

bool is_registered(const ClusterConfig& config, const fleet::Registration& registration) {
  if (cluster::find_node(config.sites, registration.site) == nullptr) return false;
  ClusterConfig next = config;
  fleet::register_node(next, registration);
  return next == config;
}

// Two hosts with one host name would otherwise take the entry from each other.
void check_name_is_free(const ClusterConfig& config, const ClusterKeys& keys,
                        const std::string& name) {
  const std::vector<NodeSummary> nodes = cluster::list_nodes(config);
  const NodeSummary* node = cluster::find_node(nodes, name);
  if (node == nullptr) return;
  const std::string state = monitor::inspect_node(*node, {"", keys}).state;
  if (state == "unreachable" || state == "unauthorized") return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format("{} already runs at {}; stop it, or choose another --name", name,
                                 node->admin_address.to_string()));
}

void deregister_node(const node::NodeOptions& options, const fleet::Registration& registration) {
  cluster::ConfigSource& source = *options.config_source;
  for (const TimePoint deadline = io::read_clock() + kDeregistrationTimeout;;) {
    try {
      source.adopt_config(fleet::submit_deregistration(
          *source.get_config(), cluster::load_cluster_keys(options.keys_file), registration));
      return spdlog::info("{} has left the cluster file", options.name);
    } catch (const std::runtime_error& error) {
      if (dynamic_cast<const HttpError*>(&error) == nullptr || io::read_clock() >= deadline)
        return spdlog::warn("{} stays in the cluster file: {}", options.name, error.what());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace

bool run_following_node(const node::NodeOptions& options, const NodeFunction& run_node) {
  cluster::ConfigSource& source = *options.config_source;
  const auto is_listed = [&] {
    return cluster::find_node(cluster::list_nodes(source.load_config()), options.name) != nullptr;
  };
  if (!is_listed()) {
    adopt_stored_config(options);
    // The node reports that error.
    if (!is_listed()) {
      run_node(options);
      return false;
    }
  }
  // The follower's thread must not take the node's signals.
  const io::SignalReader signals{SIGHUP, SIGINT, SIGTERM};
  fleet::ConfigFollower follower(source, options.keys_file, options.name);
  // Nodes that start together poll at different times.
  const admin::PeriodicTask task(SystemRandom().draw_duration(0s, kRetryInterval),
                                 fleet::ConfigFollower::kTickInterval,
                                 [&] { follower.handle_tick(io::read_clock()); });
  run_node(options);
  return follower.is_removed();
}

void RegistrationOptions::add_options(CLI::App& app) {
  node_options_.add_options(app);
  CLI::Option* urls =
      app.add_option("--register", directory_urls_,
                     "Join the cluster without a cluster file, and leave it at the exit. URL is a "
                     "directory node's admin address; give several")
          ->type_name("URL")
          ->envname("LISTCAST_REGISTER")
          ->delimiter(',')
          ->check(check_directory_url);
  const auto add_option = [&](const char* name, auto& value, const char* description,
                              const char* type_name, const char* variable) {
    return app.add_option(name, value, description)
        ->type_name(type_name)
        ->envname(variable)
        ->needs(urls)
        ->group("With --register");
  };
  urls->needs(add_option("--site", registration_.site, "The node's site", "NAME", "LISTCAST_SITE"));
  add_option("--host", host_,
             "Where others reach the node, or PUBLIC/PRIVATE behind 1:1 NAT (default: the address "
             "that reaches the directory)",
             "HOST", "LISTCAST_HOST");
  add_option("--machine", registration_.machine,
             "Shared by nodes that fail together (default: the host)", "NAME", "LISTCAST_MACHINE");
  add_option("--first-port", registration_.first_port, "As in the hosts file", "PORT",
             "LISTCAST_FIRST_PORT")
      ->capture_default_str();
  if (registration_.is_gateway) {
    add_option("--url", registration_.url, "Where browsers reach its HTTP port", "URL",
               "LISTCAST_GATEWAY_URL");
    add_option("--http-port", registration_.http_port, "Its HTTP port, such as 443", "PORT",
               "LISTCAST_HTTP_PORT");
  } else {
    add_option("--weight", registration_.weight, "Its relative share of the site's calls", "WEIGHT",
               "LISTCAST_WEIGHT")
        ->capture_default_str();
  }
}

void RegistrationOptions::run_node(const NodeFunction& run_node) {
  if (directory_urls_.empty()) {
    run_following_node(node_options_.get_node_options(/*needs_data_directory=*/false), run_node);
    return;
  }
  const char* kind = registration_.is_gateway ? "gateway" : "relay";
  const node::NodeOptions options = node_options_.get_options_without_file(
      fmt::format("{}-{}-{}", registration_.site, kind, fleet::get_host_name())
          .substr(0, cluster::kMaxNameSize));
  cluster::validate_name("--name", registration_.name = options.name);
  cluster::require_keys(
      cluster::load_cluster_keys(options.keys_file),
      registration_.is_gateway ? cluster::KeyRole::kGateway : cluster::KeyRole::kRelay);
  io::SignalReader stop_signals{SIGINT, SIGTERM};
  io::EventLoop loop;
  loop.add_reader(stop_signals.get_descriptor(), [] {});
  std::string logged_problem;
  for (bool is_done = false; !is_done;) {
    try {
      register_node(options);
      is_done = true;
    } catch (const HttpError& error) {
      if (error.get_status() == 401) throw;
      if (std::exchange(logged_problem, error.what()) != error.what())
        spdlog::warn("{} waits for the directory: {}", options.name, error.what());
      loop.run_once(io::read_clock() + kRetryInterval);
      if (stop_signals.read_signal()) return;
    }
  }
  const absl::Cleanup leave_cluster = [&] { deregister_node(options, registration_); };
  // A supervisor then restarts it, which repairs a directory that has lost its registrations.
  if (run_following_node(options, run_node)) {
    throw CommandError(
        ExitCode::kFailure,
        fmt::format(
            "{} was removed from the cluster file while it ran; its next start registers it again",
            options.name));
  }
}

std::vector<SocketAddress> RegistrationOptions::list_directory_nodes(
    const ClusterConfig* known_config) const {
  std::vector<SocketAddress> nodes;
  std::string problem;
  for (const std::string& text : directory_urls_) {
    const http::Url url = http::Url::parse(text);
    try {
      for (const SocketAddress& host : cluster::resolve_host_name(url.host))
        nodes.push_back(host.with_port(url.port));
    } catch (const std::runtime_error& error) {
      problem = fmt::format("cannot resolve {}: {}", text, error.what());
    }
  }
  if (known_config != nullptr)
    std::ranges::copy(fleet::list_config_nodes(*known_config), std::back_inserter(nodes));
  if (nodes.empty()) throw HttpError(503, problem);
  return nodes;
}

void RegistrationOptions::register_node(const node::NodeOptions& options) {
  cluster::ConfigSource& source = *options.config_source;
  const ClusterKeys keys = cluster::load_cluster_keys(options.keys_file);
  if (source.get_config()) adopt_stored_config(options);
  const auto known_config = source.get_config();
  const std::vector<SocketAddress> nodes = list_directory_nodes(known_config.get());
  registration_.host = host_.empty()
                           ? cluster::Host{fleet::find_source_address(nodes)}
                           : cluster::parse_host("--host", host_, {}, cluster::resolve_host_name);
  if (known_config && is_registered(*known_config, registration_)) {
    return check_name_is_free(*known_config, keys, options.name);
  }
  const ClusterConfig config = fleet::fetch_first_config(nodes, /*current=*/nullptr, keys);
  check_name_is_free(config, keys, options.name);
  ClusterConfig saved_config = fleet::submit_registration(config, keys, registration_);
  if (!is_registered(saved_config, registration_)) {
    throw CommandError(
        ExitCode::kFailure,
        fmt::format("another host has just registered as {}; choose another --name", options.name));
  }
  source.adopt_config(std::move(saved_config));
  spdlog::info("{} is in revision {} of the cluster file", options.name,
               source.get_config()->revision);
}

}  // namespace listcast::cli
