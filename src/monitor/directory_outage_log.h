#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "monitor/link_log.h"
#include "monitor/shard_health.h"

namespace listcast::monitor {

// The periods in which shards of the directory refused joins. Sans-I/O.
class DirectoryOutageLog {
 public:
  // Takes one assessment per poll interval. Returns the events of the outages that it extends or
  // ends.
  nlohmann::json add_sample(double now, const ShardHealth& health);

 private:
  // Shards that were blocked together. It ends when any of them is not.
  struct ShardOutage {
    std::set<uint32_t> shards;
    Period period;
    std::string cause;
    bool is_reported = false;
  };

  std::vector<ShardOutage> outages_;
  bool was_available_ = false;
};

}  // namespace listcast::monitor
