#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace listcast::monitor {

// Which members are browsers, and which gateway served each of them when. A relay names a gateway
// only in its verdicts. Times are Unix seconds on the monitor's
// clock. Thread-safe.
class BrowserIndex {
 public:
  // Takes the `connections` of a gateway's GET /v1/events, which it answered at `now`.
  // `process_id` changes when the gateway restarts.
  void add_connections(const std::string& gateway, double process_id, double now,
                       const nlohmann::json& connections);
  // For a gateway that has left the cluster file, and reports no further end of a connection.
  void remove_gateway(const std::string& gateway, double now);
  // Returns the gateway of the member that `hop` names at `time`. Nothing for any other hop.
  std::optional<std::string> find_gateway(const nlohmann::json& hop, double time) const;
  // Returns the ids of the calls in which a browser left `gateway` for another at about `time`.
  std::set<std::string> list_moved_calls(const std::string& gateway, double time) const;

 private:
  struct Connection {
    std::string gateway;
    double started_at = 0;
    std::optional<double> ended_at;
  };

  // By call id and member, in the order of started_at.
  using Connections = std::map<std::pair<std::string, uint32_t>, std::vector<Connection>>;

  void end_connections(const std::string& gateway, double now);
  void remove_old_connections(double now);

  mutable std::mutex mutex_;
  Connections connections_;
  // By gateway: the entries of connections_ that name it, some more than once.
  std::map<std::string, std::vector<Connections::value_type*>> gateway_members_;
  std::map<std::string, double> process_ids_;
  double next_removal_at_ = 0;
};

}  // namespace listcast::monitor
