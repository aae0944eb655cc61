#include "cluster/validate.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/find_node.h"
#include "http/url.h"

namespace listcast::cluster {
namespace {

// Clients append their paths to it.
bool is_base_url(const std::string& text) {
  try {
    http::Url::parse(text);
    return (text.starts_with("http:") || text.starts_with("https:")) && !text.ends_with('/') &&
           text.find('#') == std::string::npos;
  } catch (const std::invalid_argument&) {
    return false;
  }
}

void check_range(const std::string& key_path, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw KeyError(key_path, fmt::format("expected {} to {}, found {}", minimum, maximum, value));
}

// Values that may appear once, with the key that holds each.
class UniqueValues {
 public:
  void add_value(const std::string& key_path, const std::string& value) {
    const auto [entry, is_new] = key_paths_.emplace(value, key_path);
    if (is_new) return;
    throw KeyError(key_path, fmt::format("{} is already used by {}", value, entry->second));
  }

  void add_name(const std::string& table_path, const std::string& name) {
    validate_name(table_path + ".name", name);
    add_value(table_path + ".name", fmt::format("{:?}", name));
  }

 private:
  std::map<std::string, std::string> key_paths_;
};

void check_port(const std::string& key_path, const SocketAddress& address) {
  if (address.port != 0) return;
  throw KeyError(key_path, fmt::format("expected a port from 1 to {}, found {}", UINT16_MAX,
                                       address.to_string()));
}

class Validator {
 public:
  Validator(const ClusterConfig& config, bool has_private_addresses)
      : config_(config), has_private_addresses_(has_private_addresses) {}

  void check_sites() const {
    if (config_.sites.empty() || config_.sites.size() > kMaxSiteCount) {
      throw KeyError("sites", fmt::format("expected 1 to {} [[sites]], found {}", kMaxSiteCount,
                                          config_.sites.size()));
    }
    UniqueValues names;
    for (size_t index = 0; index < config_.sites.size(); ++index) {
      const Site& site = config_.sites[index];
      const std::string path = fmt::format("sites[{}]", index);
      names.add_name(path, site.name);
      if (!site.region.empty()) validate_name(path + ".region", site.region);
    }
  }

  void check_relays() {
    UniqueValues ids;
    std::set<std::string_view> sites_with_relays;
    for (size_t index = 0; index < config_.relays.size(); ++index) {
      const RelayNode& relay = config_.relays[index];
      const std::string path = fmt::format("relays[{}]", index);
      check_node(path, relay, config_.relays.front());
      check_range(path + ".id", to_integer(relay.id), 1, kMaxRelayId);
      ids.add_value(path + ".id", std::to_string(to_integer(relay.id)));
      check_range(path + ".weight", relay.weight, 1, kMaxRelayWeight);
      if (!relay.machine.empty()) validate_name(path + ".machine", relay.machine);
      sites_with_relays.insert(relay.site);
    }
    for (size_t index = 0; index < config_.sites.size(); ++index) {
      if (sites_with_relays.contains(config_.sites[index].name)) continue;
      throw KeyError(fmt::format("sites[{}].name", index),
                     fmt::format("site {:?} has no relay", config_.sites[index].name));
    }
  }

  void check_directories() {
    UniqueValues ids;
    for (size_t index = 0; index < config_.directories.size(); ++index) {
      const DirectoryNode& node = config_.directories[index];
      const std::string path = fmt::format("directories[{}]", index);
      check_node(path, node, config_.directories.front());
      check_range(path + ".id", node.id, 1, UINT16_MAX);
      ids.add_value(path + ".id", std::to_string(node.id));
    }
    if (config_.directories.size() < config_.directory.replica_count) {
      throw KeyError("directory.replica_count",
                     fmt::format("{} replicas need as many [[directories]], found {}",
                                 config_.directory.replica_count, config_.directories.size()));
    }
  }

  void check_gateways() {
    for (size_t index = 0; index < config_.gateways.size(); ++index) {
      const GatewayNode& gateway = config_.gateways[index];
      const std::string path = fmt::format("gateways[{}]", index);
      check_name_and_site(path, gateway.name, gateway.site);
      check_address(path + ".media", gateway.media_address, udp_addresses_);
      check_address(path + ".media", gateway.media_address, tcp_addresses_);
      check_address(path + ".http", gateway.http_address, tcp_addresses_);
      check_address(path + ".admin", gateway.admin_address, tcp_addresses_);
      if (!gateway.machine.empty()) validate_name(path + ".machine", gateway.machine);
      const std::string& url = gateway.url;
      if (!url.empty() && !is_base_url(url)) {
        throw KeyError(
            path + ".url",
            fmt::format("expected an http:// or https:// URL without spaces, a user, a query, a "
                        "fragment or a final '/', found {:?}",
                        url));
      }
    }
  }

  void check_monitors() {
    for (size_t index = 0; index < config_.monitors.size(); ++index) {
      const std::string path = fmt::format("monitors[{}]", index);
      node_names_.add_name(path, config_.monitors[index].name);
      check_address(path + ".admin", config_.monitors[index].admin_address, tcp_addresses_);
    }
  }

  void check_directory_keys() const {
    if (config_.directory_keys.empty()) {
      throw KeyError("directory_keys", "expected at least one [[directory_keys]], found 0");
    }
    UniqueValues ids;
    for (size_t index = 0; index < config_.directory_keys.size(); ++index) {
      ids.add_value(fmt::format("directory_keys[{}].id", index),
                    std::to_string(config_.directory_keys[index].id));
    }
  }

 private:
  void check_name_and_site(const std::string& path, const std::string& name,
                           const std::string& site) {
    node_names_.add_name(path, name);
    if (find_node(config_.sites, site) == nullptr) {
      throw KeyError(path + ".site", fmt::format("{:?} is not in [[sites]]", site));
    }
  }

  template <typename Node>
  void check_node(const std::string& path, const Node& node, const Node& first_node) {
    check_name_and_site(path, node.name, node.site);
    check_address(path + ".client", node.client_address, udp_addresses_);
    if (!has_private_addresses_) return;
    check_address(path + ".peer", node.peer_address, udp_addresses_);
    check_address(path + ".admin", node.admin_address, tcp_addresses_);
    // A node sends to its peers from one socket.
    if (node.peer_address.advertised.is_ipv4() != first_node.peer_address.advertised.is_ipv4()) {
      throw KeyError(path + ".peer_address",
                     fmt::format("{} cannot reach {} of {}: peers need one IP version",
                                 node.peer_address.advertised.to_string(),
                                 first_node.peer_address.advertised.to_string(), first_node.name));
    }
  }

  static void check_address(const std::string& prefix, const NodeAddress& address,
                            UniqueValues& used_addresses) {
    const std::string key_path = prefix + "_address";
    const SocketAddress& advertised = address.advertised;
    if (advertised.is_wildcard()) {
      throw KeyError(key_path,
                     fmt::format("others cannot reach {}; a wildcard belongs in {}_listen",
                                 advertised.to_string(), prefix));
    }
    check_port(key_path, advertised);
    if (address.listen) check_port(prefix + "_listen", *address.listen);
    used_addresses.add_value(key_path, advertised.to_string());
  }

  const ClusterConfig& config_;
  const bool has_private_addresses_;
  UniqueValues node_names_;
  UniqueValues udp_addresses_;
  UniqueValues tcp_addresses_;
};

}  // namespace

void validate_name(const std::string& key_path, std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (!name.empty() && name.size() <= kMaxNameSize && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_name_character)) {
    return;
  }
  throw KeyError(key_path, fmt::format("expected 1 to {} ASCII letters, digits, '-', '_' or '.', "
                                       "starting with a letter or digit, found {:?}",
                                       kMaxNameSize, name));
}

void check_region_spelling(const ClusterConfig& config) {
  std::map<std::string, std::string> spellings;
  for (size_t index = 0; index < config.sites.size(); ++index) {
    const std::string& region = config.sites[index].region;
    std::string key = absl::AsciiStrToLower(region);
    std::erase_if(key, absl::ascii_ispunct);
    const std::string& spelling = spellings.try_emplace(key, region).first->second;
    if (spelling == region) continue;
    throw KeyError(
        fmt::format("sites[{}].region", index),
        fmt::format("{:?} is a different region than {:?}; use one spelling", region, spelling));
  }
}

void validate_settings(const ClusterConfig& config) {
  validate_name("name", config.name);
  check_range("relay.max_thread_count", config.relay.max_thread_count, 1, kMaxThreadCount);
  check_range("directory.shard_count", config.directory.shard_count, 1, kMaxShardCount);
  check_range("directory.max_token_lifetime_s", config.directory.max_token_lifetime / 1s, 1,
              kMaxTokenLifetimeLimit / 1s);
  const uint32_t replica_count = config.directory.replica_count;
  if (replica_count != 1 && replica_count != 3 && replica_count != 5) {
    throw KeyError("directory.replica_count",
                   fmt::format("expected 1, 3 or 5, found {}", replica_count));
  }
}

void validate_cluster_config(const ClusterConfig& config) {
  validate_settings(config);
  Validator validator(config, /*has_private_addresses=*/true);
  validator.check_sites();
  validator.check_relays();
  validator.check_directories();
  validator.check_gateways();
  validator.check_monitors();
  validator.check_directory_keys();
}

void validate_client_config(const ClusterConfig& config) {
  validate_settings(config);
  Validator validator(config, /*has_private_addresses=*/false);
  validator.check_sites();
  validator.check_relays();
  validator.check_directories();
  validator.check_directory_keys();
}

}  // namespace listcast::cluster
