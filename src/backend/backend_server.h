#pragma once

#include <atomic>
#include <mutex>
#include <semaphore>

#include "backend/backend_file.h"
#include "backend/call_request.h"
#include "http/server.h"

namespace listcast::backend {

// The HTTPS API for the application's backend. It serves the calls of every shard, by asking their
// replicas' admin API, so its threads may wait for this node's own.
class BackendServer {
 public:
  // Starts to serve, or throws std::runtime_error.
  BackendServer(const ApiConfig& config, directory::ReplicaOptions node);

  // Applies new credentials, certificates and nodes. Throws std::runtime_error, and changes
  // nothing, if the address differs or the certificate cannot be loaded.
  void reload_config(const ApiConfig& config, directory::ReplicaOptions node);
  // Selects the token of forwarded requests, and the answer of /healthz.
  void set_replica_status(const directory::ReplicaStatus& status);

 private:
  // A list holds up to 50,000 rosters in memory.
  static constexpr ptrdiff_t kMaxConcurrentListCount = 4;

  void add_route(http::Method method, const std::string& pattern, const std::string& scope,
                 http::RequestHandler handler);
  // Returns the credential's name.
  std::string authorize_request(const http::HttpRequest& request, const std::string& scope) const;
  DirectoryAdmin get_directory() const;
  std::vector<cluster::TokenKey> get_token_keys() const;
  http::HttpResponse run_call_request(const directory::AdminRequest& request) const;
  http::HttpResponse run_list_request(const http::HttpRequest& request);

  const SocketAddress address_;
  const bool has_tls_;
  // Guards the next two.
  mutable std::mutex mutex_;
  std::vector<Credential> credentials_;
  directory::ReplicaOptions node_;
  std::counting_semaphore<kMaxConcurrentListCount> list_permits_{kMaxConcurrentListCount};
  std::atomic<bool> is_admin_token_refused_ = false;
  std::atomic<bool> is_admin_token_disputed_ = false;
  std::atomic<bool> is_isolated_ = false;
  http::Server server_;
};

}  // namespace listcast::backend
