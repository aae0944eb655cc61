// A directory node's side of fleet changes: it stores the cluster file, and serves it to the nodes.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "admin/admin_server.h"
#include "cluster/cluster_keys.h"
#include "fleet/config_store.h"

namespace listcast::fleet {

inline constexpr const char* kRevisionPath = "/v1/cluster-revision";
inline constexpr const char* kConfigPath = "/v1/cluster";
// The code of the error for a file that was derived from another revision than the current one.
inline constexpr const char* kConflictCode = "revision_conflict";

// A request for a change is answered with 202 until run_batch has decided it, so its sender repeats
// it. A batch is one revision, and no HTTP thread waits for it. Thread-safe.
class ConfigService {
 public:
  // `registers` outlives the service.
  explicit ConfigService(BlobRegisters& registers) : store_(registers, random_) {}

  // Call it before add_routes, and after each reload.
  void set_running_config(const std::string& node_name,
                          std::shared_ptr<const cluster::ClusterConfig> config,
                          const cluster::ClusterKeys& keys);
  void add_routes(admin::AdminServer& server);
  // Saves the waiting changes, and reads those of other nodes. One thread calls it several times
  // per second. It blocks.
  void run_batch(TimePoint now);

 private:
  using Config = std::shared_ptr<const cluster::ClusterConfig>;
  // Throws to refuse the change.
  using Edit = std::function<void(cluster::ClusterConfig&)>;

  struct Request {
    Edit edit;
    // A whole file goes first, while its base is still the current revision.
    bool is_whole_file = false;
    // The revision that has the change.
    std::optional<uint32_t> revision;
    std::optional<admin::HttpError> error;
    // kNever while it is undecided.
    TimePoint decision_time = kNever;
  };

  // These require `mutex_`. A file that was installed by hand can be newer than the stored one.
  Config get_current_config() const;
  void check_replica() const;

  admin::HttpResponse serve_config();
  admin::HttpResponse submit_request(const admin::HttpRequest& http_request, Request&& request);
  admin::HttpResponse submit_file(const admin::HttpRequest& http_request);
  void read_stored_config();
  // Returns false if another node has changed the file meanwhile.
  bool try_commit_requests(std::map<std::string, Request>& requests);

  // Only run_batch uses these three.
  SystemRandom random_;
  ConfigStore store_;
  TimePoint commit_time_;

  std::mutex mutex_;
  Config running_config_;
  Config stored_config_;
  cluster::ClusterKeys keys_;
  bool is_replica_ = false;
  // Of get_current_config. Empty until it is requested.
  std::string signed_config_;
  std::map<std::string, Request> requests_;  // By request_id
};

}  // namespace listcast::fleet
