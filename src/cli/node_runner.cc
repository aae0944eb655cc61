#include "cli/node_runner.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/App.hpp>
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "admin/periodic_task.h"
#include "admin/relay_ping.h"
#include "cli/node_requests.h"
#include "cluster/keys_file.h"
#include "cluster/validate.h"
#include "directory/record_database.h"
#include "fleet/config_client.h"
#include "fleet/config_follower.h"
#include "fleet/local_host.h"
#include "fleet/node_start.h"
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
// The directory saves one batch per second.
constexpr Duration kInterruptedDeregistrationTimeout = 1500ms;

std::string check_directory_url(const std::string& text) {
  try {
    if (!http::Url::parse(text).is_https) return "";
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return "expected the http:// URL of a directory node's admin address, found " + text;
}

bool is_registered(const ClusterConfig& config, const fleet::Registration& registration) {
  if (cluster::find_node(config.sites, registration.site) == nullptr) return false;
  ClusterConfig next = config;
  fleet::register_node(next, registration);
  return next == config;
}

// Two hosts with one host name would otherwise take the entry from each other. The firewall may
// close a relay's admin port to other relays. The directory asks a gateway itself.
void check_name_is_free(const ClusterConfig& config, const ClusterKeys& keys,
                        const fleet::Registration& registration) {
  const std::string& name = registration.name;
  const std::vector<NodeSummary> nodes = cluster::list_nodes(config);
  const NodeSummary* node = cluster::find_node(nodes, name);
  if (node == nullptr) return;
  if (node->kind != (registration.is_gateway ? "gateway" : "relay"))
    throw cluster::ConfigError(fmt::format("{} is a {}; choose another --name", name, node->kind));
  const cluster::RelayNode* relay = cluster::find_node(config.relays, name);
  std::future<bool> answers_ping = std::async(std::launch::async, [relay] {
    return relay != nullptr && admin::ping_relay(relay->client_address.advertised);
  });
  const std::string state = monitor::inspect_node(*node, {"", keys}).state;
  if ((state == "unreachable" || state == "unauthorized") && !answers_ping.get()) return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format("{} already runs at {}; stop it, or choose another --name", name,
                                 node->admin_address.to_string()));
}

void deregister_node(const node::NodeOptions& options, const fleet::Registration& registration,
                     const fleet::DeadlineSource& get_deadline) {
  cluster::ConfigSource& source = *options.config_source;
  while (true) {
    try {
      source.store_config(fleet::submit_deregistration(
          source.load_config(), cluster::load_cluster_keys(options.keys_file), registration,
          get_deadline));
      return spdlog::info("{} has left the cluster file", options.name);
    } catch (const std::runtime_error& error) {
      if (dynamic_cast<const HttpError*>(&error) == nullptr ||
          io::read_clock() + kRetryInterval >= get_deadline())
        return spdlog::warn("{} may stay in the cluster file: {}", options.name, error.what());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// Returns whether a revision has removed the node.
bool follow_directory(const node::NodeOptions& options, bool is_registered,
                      const NodeFunction& run_node) {
  // The follower's thread must not take the node's signals.
  const io::SignalReader signals{SIGHUP, SIGINT, SIGTERM};
  fleet::ConfigFollower follower(*options.config_source, options.keys_file, options.name,
                                 is_registered);
  // Nodes that start together poll at different times.
  const admin::PeriodicTask task(SystemRandom().draw_duration(0s, kRetryInterval),
                                 fleet::ConfigFollower::kTickInterval,
                                 [&] { follower.handle_tick(io::read_clock()); });
  const absl::Cleanup stop_follower = [&] { follower.request_stop(); };
  run_node(options);
  return follower.is_removed();
}

}  // namespace

void run_following_node(const node::NodeOptions& options, const NodeFunction& run_node) {
  const ClusterKeys keys = cluster::load_cluster_keys(options.keys_file);
  const io::SignalReader signals{SIGHUP, SIGINT, SIGTERM};
  // The node does not wait for the requests to silent directory nodes.
  fleet::RevisionPoll poll(fleet::list_config_nodes(*options.config_source->get_state().config));
  fleet::select_start_config(*options.config_source, options.name, keys,
                             directory::RecordDatabase::exists(options.data_directory), poll);
  const std::vector<NodeSummary> nodes = cluster::list_nodes(options.config_source->load_config());
  // The node reports that error.
  if (cluster::find_node(nodes, options.name) == nullptr) return run_node(options);
  follow_directory(options, /*is_registered=*/false, run_node);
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
  node::NodeOptions options = node_options_.get_options_without_file(
      fmt::format("{}-{}-{}", registration_.site, kind, fleet::get_host_name())
          .substr(0, cluster::kMaxNameSize));
  cluster::validate_name("--name", registration_.name = options.name);
  cluster::require_keys(
      cluster::load_cluster_keys(options.keys_file),
      registration_.is_gateway ? cluster::KeyRole::kGateway : cluster::KeyRole::kRelay);
  io::SignalReader stop_signals{SIGINT, SIGTERM};
  io::EventLoop loop;
  loop.add_reader(stop_signals.get_descriptor(), [] {});
  std::optional<int> stop_signal;
  const auto read_stop_signal = [&] {
    if (stop_signal != SIGINT) {
      if (const std::optional<int> signal = stop_signals.read_signal()) stop_signal = signal;
    }
    return stop_signal;
  };
  options.report_interrupt = [&] { stop_signal = SIGINT; };
  std::string logged_problem;
  for (bool is_done = false; !is_done;) {
    try {
      register_node(options, [&] { return read_stop_signal() ? TimePoint() : kNever; });
      is_done = true;
    } catch (const HttpError& error) {
      if (error.get_status() == 401) throw;
      if (stop_signal) return;
      if (std::exchange(logged_problem, error.what()) != error.what())
        spdlog::warn("{} waits for the directory: {}", options.name, error.what());
      loop.run_once(io::read_clock() + kRetryInterval);
      if (read_stop_signal()) return;
    }
  }
  const absl::Cleanup leave_cluster = [&] {
    deregister_node(options, registration_, [&, start_time = io::read_clock()] {
      return start_time + (read_stop_signal() == SIGINT ? kInterruptedDeregistrationTimeout
                                                        : kDeregistrationTimeout);
    });
  };
  if (stop_signal) return;
  // A supervisor then restarts it, which repairs a directory that has lost its registrations.
  if (follow_directory(options, /*is_registered=*/true, run_node)) {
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

void RegistrationOptions::register_node(const node::NodeOptions& options,
                                        const fleet::DeadlineSource& get_deadline) {
  cluster::ConfigSource& source = *options.config_source;
  const ClusterKeys keys = cluster::load_cluster_keys(options.keys_file);
  cluster::FilePointer file = source.get_state().files.followed;
  const std::vector<SocketAddress> nodes = list_directory_nodes(file ? &file->config : nullptr);
  registration_.host = host_.empty()
                           ? cluster::Host{fleet::find_source_address(nodes)}
                           : cluster::parse_host("--host", host_, {}, cluster::resolve_host_name);
  try {
    const auto [node, report] = fleet::fetch_revisions(nodes).front();
    // The node's own token verifies the file, since it may have missed a key rotation.
    if (!file || report.is_confirmed || report.supersedes(file.get())) {
      file = std::make_shared<cluster::VersionedConfig>(
          fleet::fetch_config(node, /*current=*/nullptr, keys).file);
    }
    if (report.is_confirmed || !is_registered(file->config, registration_)) {
      check_name_is_free(file->config, keys, registration_);
      return source.adopt_config(submit_registration(file->config, keys, get_deadline));
    }
  } catch (const HttpError& error) {
    if (error.get_status() == 401 || !file || !is_registered(file->config, registration_)) throw;
  }
  // A listed node needs no directory.
  check_name_is_free(file->config, keys, registration_);
  registration_.secret.clear();
  source.adopt_config(file);
}

cluster::FilePointer RegistrationOptions::submit_registration(
    const ClusterConfig& config, const ClusterKeys& keys,
    const fleet::DeadlineSource& get_deadline) {
  SystemRandom random;
  if (registration_.secret.empty())
    registration_.secret = fmt::format("{:x}{:x}", random(), random());
  auto file = std::make_shared<cluster::VersionedConfig>(
      fleet::submit_registration(config, keys, registration_, get_deadline));
  if (!is_registered(file->config, registration_)) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("another host has just registered as {}; choose another --name",
                                   registration_.name));
  }
  spdlog::info("{} is in revision {} of the cluster file", registration_.name,
               file->config.revision);
  return file;
}

}  // namespace listcast::cli
