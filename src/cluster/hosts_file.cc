#include "cluster/hosts_file.h"

#include "cluster/edit.h"
#include "cluster/settings_tables.h"
#include "cluster/toml_table.h"
#include "cluster/validate.h"

namespace listcast::cluster {
namespace {

void read_hosts(const TableReader& root, const HostResolver& resolver, ClusterConfig& config) {
  root.allow_keys({"name", "first_port", "gateway_http_port", "listen_host", "monitors", "relay",
                   "directory", "sites"});
  config.name = root.read_string("name");
  read_settings(root, config);
  validate_settings(config);
  bool has_replica_count = false;
  root.visit_table("directory",
                   [&](TableReader& table) { has_replica_count = table.has_key("replica_count"); });
  const auto first_port = root.read_integer<uint16_t>("first_port", kDefaultFirstPort);
  const auto http_port = root.read_integer<uint16_t>("gateway_http_port", 0);
  std::optional<SocketAddress> listen_host;
  if (root.has_key("listen_host")) {
    listen_host =
        parse_listen_host("listen_host", root.read_string("listen_host"), config, resolver);
  }

  const auto visit_hosts = [&](const TableReader& table, std::string_view key, const auto& visit) {
    for (const std::string& text : table.read_strings(key)) {
      Host host = parse_host(table.get_key_path(key), text, config, resolver);
      if (!host.listen) host.listen = listen_host;
      visit(make_next_port_allocator(config, host, first_port));
    }
  };
  root.visit_tables("sites", [&](TableReader& table) {
    table.allow_keys({"name", "region", "relays", "directories", "gateways", "gateway_urls"});
    const std::string site = table.read_string("name");
    config.sites.push_back({site, table.read_string("region", "")});
    visit_hosts(table, "relays",
                [&](const auto& allocator) { add_relay(config, site, allocator); });
    visit_hosts(table, "directories",
                [&](const auto& allocator) { add_directory(config, site, allocator); });
    std::vector<std::string> urls = table.read_strings("gateway_urls");
    const size_t gateway_count = table.read_strings("gateways").size();
    if (!urls.empty() && urls.size() != gateway_count) {
      table.reject_value("gateway_urls", "one URL for each host of gateways");
    }
    urls.resize(gateway_count);
    auto url = urls.begin();
    visit_hosts(table, "gateways", [&](const auto& allocator) {
      add_gateway(config, site, allocator, http_port).url = *url++;
    });
  });
  visit_hosts(root, "monitors", [&](const auto& allocator) { add_monitor(config, allocator); });
  check_region_spelling(config);
  if (!has_replica_count) {
    config.directory.replica_count = find_max_replica_count(config.directories.size());
  }
}

}  // namespace

GeneratedCluster generate_from_hosts(std::string_view text, std::string_view source_name,
                                     Random& random, const HostResolver& resolver) {
  GeneratedCluster cluster;
  TableReader::read_document(text, source_name, /*is_secret=*/false, [&](TableReader& root) {
    read_hosts(root, resolver, cluster.config);
    cluster = complete_cluster(cluster.config, random);
  });
  return cluster;
}

}  // namespace listcast::cluster
