#include "node/directory_node.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>

#include "admin/periodic_task.h"
#include "backend/backend_server.h"
#include "base/token_bucket.h"
#include "cluster/directory_step.h"
#include "cluster/edit.h"
#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "cluster/keys_file.h"
#include "cluster/reload.h"
#include "directory/disk_storage.h"
#include "discovery/list_responder.h"
#include "fleet/config_service.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "io/signal_reader.h"
#include "node/directory_api.h"
#include "node/node_socket.h"
#include "node/relay_query_sink.h"
#include "node/replica_blobs.h"
#include "node/version_warning.h"

namespace listcast::node {
namespace {

// Holds a second of a 100,000-request burst spread over five nodes, and a recovery's chunks.
constexpr int kSocketBufferSize = 32 * 1024 * 1024;
constexpr io::UdpSocketOptions kPeerSocketOptions{.buffer_size = kSocketBufferSize,
                                                  .receives_batches = true};
constexpr io::UdpSocketOptions kClientSocketOptions{
    .buffer_size = kSocketBufferSize, .receives_batches = true, .records_arrival_time = true};
// Each socket is read for at most this long per iteration, so a flood on the client port leaves
// half of the time to replica traffic, and the reverse.
constexpr Duration kReadTimeLimit = 4ms;
// A busy node handles what arrives within 8 ms together, which saves wake-ups and fsync calls and
// fills the datagrams between replicas. A node with few requests does not wait.
constexpr double kMaxIterationsPerSecond = 125;
constexpr double kMaxIterationBurst = 50;
constexpr Duration kStorageRetryInterval = 2s;
constexpr Duration kStatusInterval = 250ms;
constexpr Duration kConfigBatchInterval = 200ms;
constexpr Duration kShutdownPollInterval = 10ms;

const cluster::DirectoryNode& get_own_node(const directory::ReplicaOptions& config) {
  const auto* node = cluster::find_node(config.cluster->directories, config.node_name);
  if (node == nullptr) {
    throw cluster::ConfigError(
        fmt::format("the cluster file has no directory node named \"{}\"", config.node_name));
  }
  return *node;
}

directory::ReplicaOptions load_config(const NodeOptions& options) {
  directory::ReplicaOptions config{
      std::make_shared<cluster::ClusterConfig>(options.config_source->load_config()),
      cluster::load_cluster_keys(options.keys_file), options.name};
  cluster::require_keys(config.keys, cluster::KeyRole::kDirectory);
  cluster::check_directory_keys(*config.cluster, config.keys);
  return config;
}

struct OpenedDatabase {
  std::unique_ptr<directory::RecordDatabase> database;
  directory::StoredState state;
};

// Unlike the modification time, it also advances when an older file is moved or copied into place.
WallTime read_installation_time(const std::filesystem::path& file) {
  struct stat target {};
  struct stat link {};
  io::check_system_call(::stat(file.c_str(), &target), "stat " + file.string());
  io::check_system_call(::lstat(file.c_str(), &link), "lstat " + file.string());
  return WallTime(std::max(1s * target.st_ctim.tv_sec + 1ns * target.st_ctim.tv_nsec,
                           1s * link.st_ctim.tv_sec + 1ns * link.st_ctim.tv_nsec));
}

// The replica, sockets, storage thread, HTTP API and signals of one directory process.
class DirectoryNode {
 public:
  DirectoryNode(const NodeOptions& options, const DirectoryOptions& directory_options)
      : options_(options),
        backend_file_(directory_options.backend_file),
        skips_backend_api_(directory_options.skips_backend_api),
        config_(load_config(options)),
        // The name does not depend on the data directory, so that switching back to an earlier
        // data directory counts as an old disk.
        marker_name_(fmt::format("{} {} {}", config_.cluster->name, options.name,
                                 directory_options.marker_scope)),
        client_socket_(
            bind_node_socket(get_own_node(config_).client_address, kClientSocketOptions)),
        peer_socket_(bind_node_socket(get_own_node(config_).peer_address, kPeerSocketOptions)) {
    describe_config();
    add_relays(*config_.cluster);
    const backend::BackendConfig backend = load_backend_config();
    config_.has_webhook = backend.webhook.has_value();
    webhook_.set_target(create_webhook_target(backend, config_));
    try {
      start_replica(*open_database());
    } catch (const directory::DiskError& error) {
      handle_storage_failure(error.what());
    }
    apply_api_config(backend, config_);
    loop_.add_reader(signals_.get_descriptor(), [this] { handle_signal(); });
    loop_.add_reader(peer_socket_.get_descriptor(), [this] {
      read_socket(peer_socket_,
                  [this](TimePoint now, const SocketAddress& source, MutableBytes datagram,
                         Duration) { replica_->handle_peer_datagram(now, source, datagram); });
    });
    loop_.add_reader(client_socket_.get_descriptor(), [this] {
      read_socket(client_socket_, [this](TimePoint now, const SocketAddress& source,
                                         MutableBytes datagram, Duration queue_delay) {
        if (list_responder_.handle_datagram(now, source, datagram)) return;
        replica_->handle_client_datagram(now, source, datagram, queue_delay);
      });
    });
    api_ =
        start_directory_api(options.name, get_own_node(config_).admin_address.get_listen_address(),
                            config_.keys, access_);
    config_task_.emplace(0s, kConfigBatchInterval,
                         [this] { config_service_.run_batch(io::read_clock()); });
    spdlog::info("directory {} serves clients on {}", options.name,
                 client_socket_.get_local_address().to_string());
  }

  // The HTTP threads wait for the loop, so it runs until they have stopped.
  ~DirectoryNode() {
    replica_.reset();
    const std::future<void> stopped = std::async(std::launch::async, [this] {
      config_task_.reset();
      backend_server_.reset();
      api_->stop();
    });
    while (stopped.wait_for(0s) != std::future_status::ready) {
      loop_.run_once(io::read_clock() + kShutdownPollInterval);
    }
  }

  void run() {
    TokenBucket iteration_limiter(kMaxIterationsPerSecond, kMaxIterationBurst);
    while (is_running_) {
      loop_.run_once(replica_ ? replica_->get_next_deadline() : retry_time_);
      const auto [now, wall_time] = io::read_clocks();
      if (replica_) {
        replica_->set_wall_time(now, wall_time);
        replica_->handle_timeout(now);
        webhook_.exchange_batches(now, *replica_, status_.webhook);
        if (now >= status_time_) {
          status_time_ = now + kStatusInterval;
          report_overflow(now);
          const directory::ReplicaStatus status = replica_->get_status();
          log_availability(now, status);
          is_admin_token_disputed_ = status.is_admin_token_disputed;
          if (backend_server_) backend_server_->set_replica_status(status);
        }
        handle_restart_request();
      } else if (now >= retry_time_) {
        reopen_database();
      }
      iteration_limiter.consume(now, 1);
      if (!std::exchange(has_unread_datagrams_, false)) {
        std::this_thread::sleep_until(iteration_limiter.get_available_time(0));
      }
    }
    spdlog::info("directory {} stops", options_.name);
  }

 private:
  backend::BackendConfig load_backend_config() const {
    return backend_file_.empty() ? backend::BackendConfig{}
                                 : backend::load_backend_config(backend_file_);
  }

  static std::shared_ptr<backend::WebhookTarget> create_webhook_target(
      const backend::BackendConfig& backend, const directory::ReplicaOptions& config) {
    return backend.webhook ? std::make_shared<backend::WebhookTarget>(*backend.webhook,
                                                                      config.keys.token.front())
                           : nullptr;
  }

  void apply_api_config(const backend::BackendConfig& backend,
                        const directory::ReplicaOptions& config) {
    if (!backend.api || skips_backend_api_) {
      if (backend_server_) throw cluster::ConfigError("removing [api] needs a restart");
      return;
    }
    if (backend_server_) return backend_server_->reload_config(*backend.api, config);
    backend_server_ = std::make_unique<backend::BackendServer>(*backend.api, config);
    spdlog::info("the backend API listens on {}", backend.api->address.to_string());
  }

  void add_relays(const cluster::ClusterConfig& cluster) {
    for (const cluster::RelayNode& relay : cluster.relays) {
      io::UdpSocket* socket = relay_sink_.add_relay(relay.client_address.advertised);
      if (socket == nullptr) continue;
      loop_.add_reader(socket->get_descriptor(), [this, socket] {
        read_socket(*socket, [this](TimePoint now, const SocketAddress&, ByteView datagram,
                                    Duration) { replica_->handle_relay_datagram(now, datagram); });
      });
    }
  }

  // Runs on another thread, except at the start.
  std::shared_ptr<OpenedDatabase> open_database() const {
    auto opened = std::make_shared<OpenedDatabase>();
    opened->database = std::make_unique<directory::RecordDatabase>(options_.data_directory,
                                                                   marker_name_, opened->state);
    return opened;
  }

  void start_replica(OpenedDatabase& opened) {
    auto& [database, state] = opened;
    if (const std::string& error = database->get_marker().get_error(); !error.empty()) {
      spdlog::warn("there is no restart marker, so every restart needs a recovery: {}", error);
    }
    if (!database->get_damage().empty()) {
      spdlog::error("the database was damaged and has been rebuilt: {}", database->get_damage());
    }
    spdlog::info("loaded {} records; {}", state.entries.size(),
                 state.is_current ? "the disk matches the restart marker"
                                  : "the disk is not known to be current, so recovery follows");
    // Tasks of an earlier storage may still be queued.
    const auto post = [this, generation = ++storage_generation_](const auto& task) {
      loop_.post([this, generation, task] {
        if (replica_ && generation == storage_generation_) task();
      });
    };
    storage_ = std::make_unique<directory::DiskStorage>(
        std::move(database), directory::DiskStorage::Callbacks{
                                 [this, post](uint64_t sequence) {
                                   post([this, sequence] {
                                     status_.storage_error.clear();
                                     stored_cluster_ = config_.cluster;
                                     replica_->handle_write_completion(io::read_clock(), sequence);
                                   });
                                 },
                                 [this, post](const std::string& error) {
                                   post([this, error] { handle_storage_failure(error); });
                                 }});
    const auto [now, wall_time] = io::read_clocks();
    replica_ = std::make_unique<directory::Replica>(
        now, wall_time, config_, state,
        directory::ReplicaEnvironment{client_socket_, peer_socket_, relay_sink_, *storage_,
                                      random_});
  }

  void stop_replica(Duration restart_delay) {
    replica_.reset();
    retry_time_ = io::read_clock() + restart_delay;
  }

  // What a failed write left on the disk is unknown, so the node starts over as after a crash.
  void handle_storage_failure(const std::string& error) {
    if (error != status_.storage_error) {
      spdlog::error("storage failed, so the node is out of service until it works again: {}",
                    error);
    }
    stop_replica(kStorageRetryInterval);
    status_.storage_error = error;
    ++status_.storage_failure_count;
  }

  void handle_restart_request() {
    if (!replica_->is_restart_requested()) return;
    stop_replica(0s);
    spdlog::info("the other nodes have removed this one, so it hands over its shards");
  }

  // Closing and opening wait for the disk, so they run on another thread.
  void reopen_database() {
    retry_time_ = kNever;
    reopening_ = std::async(std::launch::async, [this, storage = std::move(storage_)]() mutable {
      storage.reset();
      try {
        loop_.post([this, opened = open_database()] { restart_replica(*opened); });
      } catch (const std::runtime_error& error) {
        loop_.post([this, text = std::string(error.what())] { handle_storage_failure(text); });
      }
    });
  }

  void restart_replica(OpenedDatabase& opened) {
    try {
      if (is_running_) start_replica(opened);
    } catch (const std::runtime_error& error) {
      handle_storage_failure(error.what());
    }
  }

  // Calls `handle_datagram(now, source, datagram, queue_delay)` while there is a replica.
  void read_socket(io::UdpSocket& socket, const auto& handle_datagram) {
    const TimePoint start_time = io::read_clock();
    for (TimePoint now = start_time; now < start_time + kReadTimeLimit; now = io::read_clock()) {
      const std::span<const ReceivedBatch> batches = socket.receive_batch();
      const WallTime wall_time = io::read_wall_clock();
      for (const ReceivedBatch& batch : batches) {
        split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
          // A batches can hold 2,000 handshakes, so the delay is taken anew for each datagram.
          const Duration queue_delay = wall_time - batch.arrival_time + (io::read_clock() - now);
          if (replica_) handle_datagram(now, batch.source, datagram, queue_delay);
        });
      }
      if (batches.size() < io::UdpSocket::kReceiveBatchSize) return;
    }
    has_unread_datagrams_ = true;
  }

  void report_overflow(TimePoint now) {
    const uint64_t count = client_socket_.read_receive_buffer().overflow_count;
    if (std::exchange(client_overflow_count_, count) != count)
      replica_->handle_client_overflow(now);
  }

  void handle_signal() {
    const std::optional<int> signal = signals_.read_signal();
    if (signal == SIGHUP) {
      reload_config();
    } else if (signal) {
      is_running_ = false;
    }
  }

  void check_next_cluster(const cluster::ClusterConfig& next) const {
    // A removed node has taken that step without its file.
    if (replica_ && replica_->get_status().is_removed &&
        next.directory.generation > config_.cluster->directory.generation) {
      cluster::ClusterConfig current = *config_.cluster;
      cluster::remove_directory(current, options_.name);
      return cluster::check_directory_reload(current, next);
    }
    cluster::check_directory_reload(*config_.cluster, next);
    // While writes fail, the disk may be a step behind the file.
    cluster::check_directory_step(*stored_cluster_, next);
  }

  void reload_config() {
    api_->run_reload(options_.wrap_reload([this] {
      directory::ReplicaOptions config = load_config(options_);
      check_next_cluster(*config.cluster);
      get_own_node(config);
      directory::inherit_token_keys(config_, config);
      cluster::check_start_settings(*config_.cluster, *config.cluster, options_.name);
      const bool needs_restart = replica_ && replica_->needs_restart(config);
      const backend::BackendConfig backend = load_backend_config();
      config.has_webhook = backend.webhook.has_value();
      std::shared_ptr<backend::WebhookTarget> webhook = create_webhook_target(backend, config);
      add_relays(*config.cluster);
      apply_api_config(backend, config);
      webhook_.set_target(std::move(webhook));
      if (needs_restart) {
        webhook_.discard_requests();
        // The next replica adopts the new placement when it loads the disk.
        stop_replica(0s);
      } else if (replica_) {
        replica_->reload_config(io::read_clock(), config);
      }
      api_->set_tokens(cluster::list_directory_tokens(config.keys));
      api_->set_privileged_tokens(cluster::list_peer_tokens(config.keys));
      api_->set_gateway_tokens(cluster::list_gateway_keys(config.keys));
      if (cluster::compute_fingerprint(*config.cluster) != status_.cluster_fingerprint)
        edit_time_ = std::max<WallTime>(edit_time_ + 1ms, io::read_wall_clock());
      config_ = std::move(config);
      describe_config();
    }));
  }

  void describe_config() {
    list_responder_.set_list(
        discovery::sign_node_list(*config_.cluster, edit_time_, config_.keys.directory));
    config_service_.set_running_config(options_.name, config_.cluster, config_.keys);
    status_.name = options_.name;
    status_.site = get_own_node(config_).site;
    status_.cluster_fingerprint = cluster::compute_fingerprint(*config_.cluster);
    status_.directory_fingerprint = cluster::compute_directory_fingerprint(*config_.cluster);
    status_.keys_fingerprint =
        cluster::compute_fingerprint(config_.keys, cluster::KeyRole::kDirectory);
  }

  DirectoryCredentials get_credentials() const {
    return {backend::DirectoryAdmin::from_node(config_, is_admin_token_disputed_), config_.keys};
  }

  DirectoryNodeStatus get_status() const {
    DirectoryNodeStatus status = status_;
    status.client_overflow_count = client_socket_.read_receive_buffer().overflow_count;
    status.peer_overflow_count = peer_socket_.read_receive_buffer().overflow_count;
    if (replica_) status.replica = replica_->get_status();
    status.has_replica = replica_ != nullptr;
    return status;
  }

  void log_availability(TimePoint now, const directory::ReplicaStatus& status) {
    version_warning_.check_count(now, status.counters.unsupported_version_count);
    std::string summary =
        fmt::format("{} of {} shards are recovered and {} have a majority",
                    status.recovered_shard_count, status.shard_count, status.available_shard_count);
    if (status.is_disk_stalled) summary += "; the disk is stalled";
    if (status.is_admin_token_refused) summary += "; most nodes refuse this node's admin token";
    if (status.counters.rollback_count > 0 && status.recovered_shard_count < status.shard_count) {
      summary += "; a peer has seen writes that this node lacks, so it was rolled back";
    }
    for (const directory::PeerStatus& peer : status.peers) {
      if (peer.is_reachable) continue;
      summary += fmt::format("; {} {}", peer.name, describe_peer_problem(peer));
    }
    if (std::exchange(logged_summary_, summary) != summary) spdlog::info("{}", summary);
  }

  const NodeOptions options_;
  const std::filesystem::path backend_file_;
  const bool skips_backend_api_;
  io::SignalReader signals_{SIGHUP, SIGINT, SIGTERM};
  io::EventLoop loop_;
  directory::ReplicaOptions config_;
  // The cluster file of the latest completed write.
  std::shared_ptr<const cluster::ClusterConfig> stored_cluster_ = config_.cluster;
  // Orders the node lists of one revision.
  WallTime edit_time_ = read_installation_time(options_.cluster_file);
  const std::string marker_name_;
  SystemRandom random_;
  io::UdpSocket client_socket_;
  io::UdpSocket peer_socket_;
  RelayQuerySink relay_sink_{client_socket_, get_own_node(config_).client_address.advertised};
  discovery::ListResponder list_responder_{client_socket_};
  DirectoryNodeStatus status_;
  uint64_t storage_generation_ = 0;
  bool is_running_ = true;
  bool is_admin_token_disputed_ = false;
  bool has_unread_datagrams_ = false;
  TimePoint retry_time_;
  TimePoint status_time_;
  uint64_t client_overflow_count_ = 0;
  std::string logged_summary_;
  VersionWarning version_warning_;
  std::unique_ptr<directory::DiskStorage> storage_;
  // Null from stop_replica until the database is open again.
  std::unique_ptr<directory::Replica> replica_;
  const DirectoryAccess access_{
      [this] { return loop_.call([this] { return get_status(); }); },
      [this](const auto& visitor) {
        return loop_.call([&] {
          if (replica_) visitor(*replica_);
          return replica_ != nullptr;
        });
      },
      [this] { return loop_.call([this] { return get_credentials(); }); },
      [this](admin::AdminServer& server) { config_service_.add_routes(server); }};
  ReplicaBlobs blobs_{access_};
  fleet::ConfigService config_service_{blobs_, *options_.config_source};
  std::unique_ptr<admin::AdminServer> api_;
  std::optional<admin::PeriodicTask> config_task_;
  // Each is null unless the backend file has its table.
  backend::WebhookSender webhook_{loop_};
  std::unique_ptr<backend::BackendServer> backend_server_;
  std::future<void> reopening_;
};

}  // namespace

void run_directory(const NodeOptions& options, const DirectoryOptions& directory_options) {
  // A file size limit then fails the write, as a full disk does.
  std::signal(SIGXFSZ, SIG_IGN);
  DirectoryNode(options, directory_options).run();
}

}  // namespace listcast::node
