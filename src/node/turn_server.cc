#include "node/turn_server.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <fstream>
#include <set>

#include "auth/turn_credentials.h"
#include "cluster/key_roles.h"
#include "io/child_process.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "io/signal_reader.h"
#include "io/udp_socket.h"
#include "node/turn_filter/turn_filter.h"

namespace listcast::node {
namespace {

constexpr auto kRealm = "listcast";
constexpr Duration kReloadInterval = 2s;
constexpr Duration kStartPollInterval = 20ms;
constexpr Duration kStopTimeout = 5s;
constexpr int kBusyTimeoutMs = 5000;

// What coturn reads from its database while it runs.
struct AccessRules {
  std::set<std::string> secrets;
  std::set<std::string> peer_hosts;
  // The names of turn_filter.h.
  std::set<std::string> peer_names;
  bool has_loopback_peer = false;

  friend bool operator==(const AccessRules&, const AccessRules&) = default;
};

AccessRules load_rules(const TurnOptions& options) {
  const cluster::ClusterKeys keys = options.load_keys();
  cluster::require_keys(keys, cluster::KeyRole::kGateway);
  AccessRules rules;
  for (const std::string& key : cluster::list_gateway_keys(keys))
    rules.secrets.insert(auth::derive_turn_secret(key));
  for (const cluster::GatewayNode& gateway : options.load_config().gateways) {
    const SocketAddress& address = gateway.media_address.advertised;
    rules.peer_hosts.insert(address.get_host());
    rules.peer_names.insert(fmt::format("{} {}", address.get_host(), address.port));
    rules.has_loopback_peer |= address.is_loopback();
  }
  return rules;
}

void replace_rows(SQLite::Database& database, std::string_view table, std::string_view column,
                  const std::set<std::string>& values) {
  database.exec(fmt::format(
      "CREATE TABLE IF NOT EXISTS {0} (realm TEXT, {1} TEXT); DELETE FROM {0}", table, column));
  for (const std::string& value : values) {
    SQLite::Statement insertion(database, fmt::format("INSERT INTO {} VALUES (?, ?)", table));
    insertion.bind(1, kRealm);
    insertion.bind(2, value);
    insertion.exec();
  }
}

void store_rules(const std::filesystem::path& file, const AccessRules& rules) {
  SQLite::Database database(file.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE,
                            kBusyTimeoutMs);
  // coturn does not wait for a lock, and in this mode no write blocks its reads.
  database.exec("PRAGMA journal_mode = WAL");
  SQLite::Transaction transaction(database);
  replace_rows(database, "turn_secret", "value", rules.secrets);
  replace_rows(database, "allowed_peer_ip", "ip_range", rules.peer_hosts);
  transaction.commit();
}

void store_peers(const std::filesystem::path& peer_directory, const AccessRules& rules) {
  std::filesystem::create_directories(peer_directory);
  for (const auto& entry : std::filesystem::directory_iterator(peer_directory)) {
    if (!rules.peer_names.contains(entry.path().filename())) std::filesystem::remove(entry);
  }
  for (const std::string& name : rules.peer_names) {
    if (!std::ofstream(peer_directory / name))
      throw std::runtime_error(fmt::format("cannot create {}", (peer_directory / name).string()));
  }
}

std::vector<std::string> list_arguments(const TurnOptions& options,
                                        const std::filesystem::path& database_file,
                                        bool has_loopback_peer) {
  const uint16_t port = options.listen_address.port;
  std::vector<std::string> arguments = {
      options.program, "-n", "--log-file=stdout", "--pidfile=", "--no-cli", "--no-dtls",
      "--no-rfc5780", "--no-stun", "--no-software-attribute", "--fingerprint", "--use-auth-secret",
      fmt::format("--realm={}", kRealm), "--userdb=" + database_file.string(),
      "--listening-ip=" + options.listen_address.get_host(),
      fmt::format("--listening-port={}", port),
      // The database's allowed peers override these.
      "--denied-peer-ip=0.0.0.0-255.255.255.255",
      "--denied-peer-ip=::-ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", "--no-multicast-peers",
      "--no-tcp-relay",
      // Above Linux's ephemeral ports, so that deploy/nftables/listcast-turn.nft can select them.
      "--min-port=61000", "--max-port=65535",
      // A browser has two connections, with an allocation per interface and URL for each.
      "--user-quota=32"};
  if (has_loopback_peer) arguments.emplace_back("--allow-loopback-peers");
  if (!options.listen_address.is_ipv4()) arguments.emplace_back("--keep-address-family");
  if (!options.tls) {
    arguments.emplace_back("--no-tls");
    return arguments;
  }
  arguments.insert(arguments.end(),
                   {fmt::format("--tls-listening-port={}", port), "--no-tlsv1", "--no-tlsv1_1",
                    "--cert=" + options.tls->certificate_chain_file.string(),
                    "--pkey=" + options.tls->private_key_file.string()});
  return arguments;
}

}  // namespace

bool is_turn_server_listening(const SocketAddress& address) {
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  const io::FileDescriptor descriptor(
      io::check_system_call(::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_storage native;
  const socklen_t length = io::to_native_address(address, family, native);
  return ::connect(descriptor.get(), reinterpret_cast<sockaddr*>(&native), length) == 0;
}

void run_turn_server(const TurnOptions& options) {
  if (!std::filesystem::exists(options.program)) {
    throw std::runtime_error(fmt::format("{} does not exist; install Debian's package coturn",
                                         options.program.string()));
  }
  io::SignalReader signals({SIGINT, SIGTERM, SIGHUP});
  ::umask(0077);
  std::filesystem::create_directories(options.runtime_directory);
  const std::filesystem::path database_file = options.runtime_directory / "turn.sqlite";
  AccessRules rules = load_rules(options);
  store_rules(database_file, rules);
  const std::filesystem::path peer_directory = options.runtime_directory / "peers";
  store_peers(peer_directory, rules);
  const std::filesystem::path module_directory =
      io::get_executable_path().parent_path().parent_path() / "lib/listcast";
  // LD_PRELOAD cannot hold a path with a space.
  io::ChildProcess coturn(
      {.arguments = list_arguments(options, database_file, rules.has_loopback_peer),
       .environment = {{"LD_PRELOAD", "turn_filter.so"},
                       {"LD_LIBRARY_PATH", module_directory},
                       {kPeerDirectoryVariable, peer_directory},
                       {kListenPortVariable, std::to_string(options.listen_address.port)}}});
  while (!coturn.wait_for_exit(kStartPollInterval)) {
    if (!is_turn_server_listening(options.listen_address)) continue;
    if (!std::filesystem::exists(peer_directory / kLoadedMarkerName)) {
      throw std::runtime_error(
          fmt::format("coturn has not loaded turn_filter.so from {}", module_directory.string()));
    }
    ::sd_notify(/*unset_environment=*/0, "READY=1");
    break;
  }

  io::EventLoop loop;
  bool is_running = true;
  loop.add_reader(signals.get_descriptor(), [&] {
    const std::optional<int> signal = signals.read_signal();
    // This makes coturn read its certificate again.
    if (signal == SIGHUP && options.tls) coturn.send_signal(SIGUSR2);
    is_running &= !signal || signal == SIGHUP;
  });
  loop.add_reader(coturn.get_descriptor(), [] {});
  std::string logged_error;
  while (is_running) {
    loop.run_once(io::read_clock() + kReloadInterval);
    if (const std::optional<int> exit_code = coturn.wait_for_exit(0s))
      throw std::runtime_error(fmt::format("coturn has exited with code {}", *exit_code));
    try {
      if (AccessRules next = load_rules(options); next != rules) {
        store_peers(peer_directory, next);
        store_rules(database_file, next);
        rules = std::move(next);
        spdlog::info("coturn now relays to {} hosts", rules.peer_hosts.size());
      }
      logged_error.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(logged_error, error.what()) != error.what())
        spdlog::warn("the previous gateways and keys stay in use: {}", error.what());
    }
  }
  coturn.stop_process(SIGTERM, kStopTimeout);
}

}  // namespace listcast::node
