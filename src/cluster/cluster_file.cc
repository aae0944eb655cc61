#include "cluster/cluster_file.h"

#include <fmt/format.h>

#include "cluster/settings_tables.h"
#include "cluster/text_file.h"
#include "cluster/toml_table.h"
#include "cluster/validate.h"

namespace listcast::cluster {
namespace {

NodeAddress read_node_address(const TableReader& table, const std::string& prefix) {
  NodeAddress address{table.read_address(prefix + "_address")};
  if (table.has_key(prefix + "_listen")) address.listen = table.read_address(prefix + "_listen");
  return address;
}

// Reads the keys that relays and directory nodes share.
template <typename Node>
Node read_site_node(const TableReader& table, TableReader::KeyNames other_keys) {
  other_keys.insert(other_keys.begin(),
                    {"name", "id", "site", "client_address", "client_listen", "peer_address",
                     "peer_listen", "admin_address", "admin_listen"});
  table.allow_keys(other_keys);
  return {.name = table.read_string("name"),
          .id = static_cast<decltype(Node::id)>(table.read_integer<uint16_t>("id")),
          .site = table.read_string("site"),
          .client_address = read_node_address(table, "client"),
          .peer_address = read_node_address(table, "peer"),
          .admin_address = read_node_address(table, "admin")};
}

void read_cluster_config(const TableReader& root, ClusterConfig& config) {
  root.check_version();
  root.allow_keys({"version", "name", "revision", "relay", "directory", "directory_keys", "sites",
                   "relays", "directories", "gateways", "monitors"});
  config.name = root.read_string("name");
  config.revision = root.read_integer<uint32_t>("revision", 0);
  read_settings(root, config);
  root.visit_tables("directory_keys", [&](TableReader& table) {
    table.allow_keys({"id", "exchange_key", "signing_key"});
    config.directory_keys.push_back({table.read_integer<uint8_t>("id"),
                                     table.read_key("exchange_key"),
                                     table.read_key("signing_key")});
  });
  root.visit_tables("sites", [&](TableReader& table) {
    table.allow_keys({"name", "region"});
    config.sites.push_back({table.read_string("name"), table.read_string("region", "")});
  });
  root.visit_tables("relays", [&](TableReader& table) {
    RelayNode& relay =
        config.relays.emplace_back(read_site_node<RelayNode>(table, {"weight", "machine"}));
    relay.machine = table.read_string("machine", "");
    relay.weight = table.read_integer<uint32_t>("weight", relay.weight);
  });
  root.visit_tables("directories", [&](TableReader& table) {
    config.directories.push_back(read_site_node<DirectoryNode>(table, {}));
  });
  root.visit_tables("gateways", [&](TableReader& table) {
    table.allow_keys({"name", "site", "machine", "url", "media_address", "media_listen",
                      "http_address", "http_listen", "admin_address", "admin_listen"});
    config.gateways.push_back({table.read_string("name"), table.read_string("site"),
                               read_node_address(table, "media"), read_node_address(table, "http"),
                               read_node_address(table, "admin"), table.read_string("url", ""),
                               table.read_string("machine", "")});
  });
  root.visit_tables("monitors", [&](TableReader& table) {
    table.allow_keys({"name", "admin_address", "admin_listen"});
    config.monitors.push_back({table.read_string("name"), read_node_address(table, "admin")});
  });
  validate_cluster_config(config);
}

std::string format_optional_string(std::string_view key, const std::string& value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, quote_string(value));
}

std::string format_node_address(std::string_view prefix, const NodeAddress& address) {
  std::string text = fmt::format("{}_address = \"{}\"\n", prefix, address.advertised.to_string());
  if (address.listen) {
    text += fmt::format("{}_listen = \"{}\"\n", prefix, address.listen->to_string());
  }
  return text;
}

template <typename Node>
std::string format_site_node(std::string_view table_name, const Node& node) {
  return fmt::format("\n[[{}]]\nname = {}\nid = {}\nsite = {}\n{}{}{}", table_name,
                     quote_string(node.name), static_cast<uint16_t>(node.id),
                     quote_string(node.site), format_node_address("client", node.client_address),
                     format_node_address("peer", node.peer_address),
                     format_node_address("admin", node.admin_address));
}

}  // namespace

ClusterConfig parse_cluster_config(std::string_view text, std::string_view source_name) {
  ClusterConfig config;
  TableReader::read_document(text, source_name, /*is_secret=*/false,
                             [&](TableReader& root) { read_cluster_config(root, config); });
  return config;
}

std::string format_cluster_config(const ClusterConfig& config) {
  std::string text = fmt::format(
      "# Listcast cluster file. It holds no secret, and clients read it too.\n"
      "version = {}\nname = {}\n{}{}",
      kFileVersion, quote_string(config.name),
      config.revision > 0 ? fmt::format("revision = {}\n", config.revision) : "",
      format_settings(config));
  for (const DirectoryPublicKey& key : config.directory_keys) {
    text += fmt::format("\n[[directory_keys]]\nid = {}\nexchange_key = {}\nsigning_key = {}\n",
                        key.id, quote_key(key.exchange_key), quote_key(key.signing_key));
  }
  for (const Site& site : config.sites) {
    text += fmt::format("\n[[sites]]\nname = {}\n", quote_string(site.name));
    text += format_optional_string("region", site.region);
  }
  for (const RelayNode& relay : config.relays) {
    text += fmt::format("{}weight = {}\n{}", format_site_node("relays", relay), relay.weight,
                        format_optional_string("machine", relay.machine));
  }
  for (const DirectoryNode& node : config.directories)
    text += format_site_node("directories", node);
  for (const GatewayNode& gateway : config.gateways) {
    text +=
        fmt::format("\n[[gateways]]\nname = {}\nsite = {}\n{}{}{}", quote_string(gateway.name),
                    quote_string(gateway.site), format_node_address("media", gateway.media_address),
                    format_node_address("http", gateway.http_address),
                    format_node_address("admin", gateway.admin_address));
    text += format_optional_string("url", gateway.url);
    text += format_optional_string("machine", gateway.machine);
  }
  for (const MonitorNode& monitor : config.monitors) {
    text += fmt::format("\n[[monitors]]\nname = {}\n{}", quote_string(monitor.name),
                        format_node_address("admin", monitor.admin_address));
  }
  return text;
}

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  return parse_cluster_config(read_text_file(path), path.string());
}

void save_cluster_config(const std::filesystem::path& path, const ClusterConfig& config) {
  validate_cluster_config(config);
  write_text_file(path, format_cluster_config(config), std::filesystem::perms{0644});
}

}  // namespace listcast::cluster
