// A directory node's side of fleet changes: it stores the cluster file, and serves it to the nodes.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "admin/admin_server.h"
#include "cluster/cluster_keys.h"
#include "cluster/config_source.h"
#include "fleet/config_change.h"
#include "fleet/config_protocol.h"
#include "fleet/config_store.h"

namespace listcast::fleet {

// A request for a change is answered with 202 until run_batch has decided it, so its sender repeats
// it. A batch is one revision, and no HTTP thread waits for it. Thread-safe.
class ConfigService {
 public:
  // A request is void once its sender has not been heard for this long, by this node's clock.
  static constexpr Duration kRequestLifetime = 3s;

  // Both outlive the service.
  ConfigService(BlobRegisters& registers, const cluster::ConfigSource& source)
      : registers_(registers), source_(source), store_(registers, random_) {}

  // Call it before add_routes, and after each reload.
  void set_running_config(const std::string& node_name,
                          std::shared_ptr<const cluster::ClusterConfig> config,
                          const cluster::ClusterKeys& keys);
  void add_routes(admin::AdminServer& server);
  // Saves the waiting changes, and reads those of other nodes. One thread calls it several times
  // per second. It blocks.
  void run_batch(TimePoint now);

 private:
  struct Request {
    void decide(ChangeOutcome new_outcome, uint32_t new_revision) {
      change.reset();
      outcome = std::move(new_outcome);
      revision = new_revision;
    }

    // Nothing once it is decided.
    std::optional<ConfigChange> change;
    TimePoint arrival_time;
    // A request may have waited in a socket, so only its repetition shows that the sender was still
    // there at `arrival_time`. It has no effect before that, nor after this time.
    TimePoint deadline;
    ChangeOutcome outcome;
    // The revision that has the change.
    uint32_t revision = 0;
  };

  // These require `mutex_`. The first returns null if this node knows of no stored file.
  cluster::FilePointer get_stored_file() const;
  void check_replica() const;

  admin::HttpResponse serve_revision();
  admin::HttpResponse serve_config();
  admin::HttpResponse submit_request(const admin::HttpRequest& http_request, ConfigChange change);
  std::vector<std::string> list_waiting_requests();
  const StoredState* read_stored_state();
  void set_stored_file(const cluster::VersionedConfig* file);
  // Returns whether the registers lack a revision that this node has followed.
  bool update_confirmation();
  // Returns false if another node has changed the file meanwhile.
  bool try_commit_requests();

  BlobRegisters& registers_;
  const cluster::ConfigSource& source_;
  // Only run_batch uses these three.
  SystemRandom random_;
  ConfigStore store_;
  TimePoint commit_time_;

  std::mutex mutex_;
  ChangeContext context_;
  bool is_replica_ = false;
  // Of the latest read or write.
  cluster::FilePointer stored_file_;
  // The latest time at which that was current, as far as this node could tell.
  TimePoint confirmation_time_;
  // Of `signed_file_`, which is null for the running file. Empty until it is requested.
  std::string signed_config_;
  cluster::FilePointer signed_file_;
  std::map<std::string, Request> requests_;  // By request_id
};

}  // namespace listcast::fleet
