#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/operator_file.h"
#include "cli/table.h"
#include "cluster/edit.h"
#include "cluster/reload.h"
#include "cluster/text_file.h"
#include "cluster/validate.h"
#include "cluster/versioned_config.h"

namespace listcast::cli {
namespace {

using cluster::ClusterConfig;

// Shows what names were resolved to, and what each node binds.
std::string format_addresses(const ClusterConfig& config, const std::vector<std::string>& names) {
  constexpr std::array kPortNames = {"client", "peer", "admin", "HTTP"};
  std::vector<TableRow> rows = {{"NODE", "PORT", "ADDRESS", "BINDS"}};
  for (const auto& [name, site, kind, address] : list_ports(config)) {
    if (std::ranges::count(names, name) == 0) continue;
    rows.push_back({name, kPortNames.at(to_integer(kind)), address.advertised.to_string(),
                    address.get_listen_address().to_string()});
  }
  return rows.size() > 1 ? format_table(rows) : "";
}

// Rewrites the cluster file. Running nodes apply it on SIGHUP.
class EditCommand : public Command {
 public:
  void add_options(CLI::App& app) final {
    add_edit_options(app);
    options_.add_cluster_option(app);
    options_.add_json_option(app);
  }

  ExitCode run_command() final {
    const cluster::EditLock lock(options_.get_cluster_file());
    const ClusterConfig previous = options_.load_config();
    ClusterConfig config = previous;
    const Edit edit = edit_config(config);
    ++config.revision;
    cluster::check_directory_reload(previous, config);
    save_edit(options_.get_cluster_file(), config);
    options_.print_result(
        {{edit.verb, edit.node_names}},
        fmt::format("{}: {} {}\n{}Run `listcast cluster apply`.\n",
                    options_.get_cluster_file().string(), edit.verb,
                    fmt::join(edit.node_names, ", "), format_addresses(config, edit.node_names)));
    return ExitCode::kSuccess;
  }

 protected:
  struct Edit {
    std::string verb;
    std::vector<std::string> node_names;
  };

 private:
  virtual void add_edit_options(CLI::App& app) = 0;
  virtual Edit edit_config(ClusterConfig& config) = 0;

  CommonOptions options_;
};

// How a node gets its addresses on a host.
class PortOptions {
 public:
  void add_options(CLI::App& app) {
    app.footer(
        "HOST is a name or an IP address. Behind 1:1 NAT, write PUBLIC_HOST/LISTEN_HOST. Without a "
        "listen\nhost, a node binds a wildcard if the other nodes of its site are behind NAT.");
    app.add_option("--listen-host", listen_host_, "Bind this instead of HOST, such as 0.0.0.0")
        ->type_name("HOST");
    app.add_option("--first-port", first_port_,
                   "Lowest client port; peer ports start 1000 and admin ports 2000 above it")
        ->type_name("PORT")
        ->capture_default_str();
  }

  cluster::AddressAllocator make_allocator(const ClusterConfig& config,
                                           const std::string& text) const {
    cluster::Host host = cluster::parse_host("host", text, config, cluster::resolve_host_name);
    if (!host.listen && !listen_host_.empty()) {
      host.listen = cluster::parse_listen_host("--listen-host", listen_host_, config,
                                               cluster::resolve_host_name);
    }
    const auto allocator = cluster::make_next_port_allocator(config, host, first_port_);
    return host.listen ? allocator : cluster::inherit_listen_addresses(config, allocator);
  }

 private:
  std::string listen_host_;
  uint16_t first_port_ = cluster::kDefaultFirstPort;
};

class AddRelayCommand : public EditCommand {
 protected:
  void add_edit_options(CLI::App& app) override {
    app.add_option("site", site_, "Site name")->type_name("NAME")->required();
    app.add_option("host", hosts_, "One host per new relay")->type_name("HOST")->required();
    app.add_option("--weight", weight_, "Each relay's relative share of the site's calls")
        ->capture_default_str();
    ports_.add_options(app);
  }

  Edit edit_config(ClusterConfig& config) override {
    get_node(config.sites, "site", site_);
    Edit edit{"added"};
    for (const std::string& host : hosts_) {
      auto& relay = cluster::add_relay(config, site_, ports_.make_allocator(config, host));
      relay.weight = weight_;
      edit.node_names.push_back(relay.name);
    }
    return edit;
  }

  const std::string& get_site() const { return site_; }

 private:
  std::string site_;
  std::vector<std::string> hosts_;
  uint32_t weight_ = 1;
  PortOptions ports_;
};

class AddSiteCommand final : public AddRelayCommand {
  void add_edit_options(CLI::App& app) override {
    AddRelayCommand::add_edit_options(app);
    app.add_option("--region", region_, "The site's region")->type_name("NAME");
  }

  Edit edit_config(ClusterConfig& config) override {
    config.sites.push_back({get_site(), region_});
    cluster::check_region_spelling(config);
    return AddRelayCommand::edit_config(config);
  }

  std::string region_;
};

class RemoveRelayCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("relay", names_, "Relay names")->type_name("NAME")->required();
  }

  Edit edit_config(ClusterConfig& config) override {
    for (const std::string& name : names_) {
      get_node(config.relays, "relay", name);
      cluster::remove_relay(config, name);
    }
    return {"removed", names_};
  }

  std::vector<std::string> names_;
};

class RemoveSiteCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("site", site_, "Site name")->type_name("NAME")->required();
  }

  Edit edit_config(ClusterConfig& config) override {
    get_node(config.sites, "site", site_);
    Edit edit{"removed"};
    for (const cluster::RelayNode& relay : config.relays) {
      if (relay.site == site_) edit.node_names.push_back(relay.name);
    }
    for (const cluster::GatewayNode& gateway : config.gateways) {
      if (gateway.site == site_) edit.node_names.push_back(gateway.name);
    }
    cluster::remove_site(config, site_);
    return edit;
  }

  std::string site_;
};

class AddDirectoryCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("site", site_, "Site name")->type_name("NAME")->required();
    app.add_option("host", host_, "The new node's host")->type_name("HOST")->required();
    ports_.add_options(app);
  }

  Edit edit_config(ClusterConfig& config) override {
    get_node(config.sites, "site", site_);
    if (config.directory.replica_count == 1) {
      throw cluster::ConfigError(
          "directory.replica_count is 1, so a new node has no replica to copy from");
    }
    return {"added",
            {cluster::add_directory(config, site_, ports_.make_allocator(config, host_)).name}};
  }

  std::string site_;
  std::string host_;
  PortOptions ports_;
};

class RemoveDirectoryCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("node", name_, "Directory node name")->type_name("NAME")->required();
  }

  Edit edit_config(ClusterConfig& config) override {
    get_node(config.directories, "directory node", name_);
    cluster::remove_directory(config, name_);
    return {"removed", {name_}};
  }

  std::string name_;
};

class SetReplicaCountCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("count", count_, "Replicas per shard: 3 or 5")->type_name("COUNT")->required();
  }

  Edit edit_config(ClusterConfig& config) override {
    cluster::set_replica_count(config, count_);
    return {"changed", {"directory.replica_count"}};
  }

  uint32_t count_ = 0;
};

class AddGatewayCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("site", site_, "Site name")->type_name("NAME")->required();
    app.add_option("host", host_, "The new gateway's host")->type_name("HOST")->required();
    app.add_option("--url", url_, "Where browsers reach its HTTP port")->type_name("URL");
    app.add_option("--http-port", http_port_, "Its HTTP port, such as 443")
        ->check(CLI::Range(1, 65535));
    ports_.add_options(app);
  }

  Edit edit_config(ClusterConfig& config) override {
    get_node(config.sites, "site", site_);
    auto& gateway =
        cluster::add_gateway(config, site_, ports_.make_allocator(config, host_), http_port_);
    gateway.url = url_;
    return {"added", {gateway.name}};
  }

  std::string site_;
  std::string host_;
  std::string url_;
  uint16_t http_port_ = 0;
  PortOptions ports_;
};

class RemoveGatewayCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("gateway", name_, "Gateway name")->type_name("NAME")->required();
  }

  Edit edit_config(ClusterConfig& config) override {
    get_node(config.gateways, "gateway", name_);
    std::erase_if(config.gateways, [&](const auto& gateway) { return gateway.name == name_; });
    return {"removed", {name_}};
  }

  std::string name_;
};

class MoveDirectoryCommand final : public EditCommand {
  void add_edit_options(CLI::App& app) override {
    app.add_option("node", name_, "Directory node name")->type_name("NAME")->required();
    app.add_option("host", host_, "The new machine")->type_name("HOST")->required();
    ports_.add_options(app);
  }

  Edit edit_config(ClusterConfig& config) override {
    cluster::move_directory(get_node(config.directories, "directory node", name_),
                            ports_.make_allocator(config, host_));
    return {"moved", {name_}};
  }

  std::string name_;
  std::string host_;
  PortOptions ports_;
};

const Registration<AddRelayCommand> kAddRelay("cluster add-relay", "Add relays to a site");
const Registration<AddSiteCommand> kAddSite("cluster add-site", "Add a site with its relays");
const Registration<RemoveRelayCommand> kRemoveRelay("cluster remove-relay",
                                                    "Remove relays; drain them first");
const Registration<RemoveSiteCommand> kRemoveSite("cluster remove-site",
                                                  "Remove a site and its relays; drain them first");
const Registration<AddDirectoryCommand> kAddDirectory("cluster add-directory",
                                                      "Add one directory node to a site");
const Registration<RemoveDirectoryCommand> kRemoveDirectory("cluster remove-directory",
                                                            "Remove one directory node");
const Registration<SetReplicaCountCommand> kSetReplicaCount(
    "cluster set-replica-count", "Change the number of directory replicas per shard");
const Registration<AddGatewayCommand> kAddGateway("cluster add-gateway", "Add a gateway to a site");
const Registration<RemoveGatewayCommand> kRemoveGateway("cluster remove-gateway",
                                                        "Remove a gateway; drain it first");
const Registration<MoveDirectoryCommand> kMoveDirectory("cluster move-directory",
                                                        "Move a directory node to another machine");

}  // namespace
}  // namespace listcast::cli
