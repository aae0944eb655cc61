#pragma once

#include <sys/sysinfo.h>

#include <nlohmann/json.hpp>

#include "io/cpu_affinity.h"

namespace listcast::admin {

// Returns the fields of /v1/status from which a monitor learns which nodes share processors.
inline nlohmann::json describe_processors() {
  nlohmann::json fields = {{"host_processor_count", ::get_nprocs()},
                           {"allowed_cpus", io::list_allowed_cpus()}};
  if (const std::optional<io::CpuQuota> quota = io::find_cpu_quota()) {
    fields["cpu_quota"] = {{"cgroup_id", quota->cgroup_id},
                           {"processor_count", quota->processor_count}};
  }
  return fields;
}

}  // namespace listcast::admin
