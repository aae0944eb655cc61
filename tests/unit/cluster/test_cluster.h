#pragma once

#include <gmock/gmock.h>

#include "cluster/config_error.h"
#include "cluster/generate.h"

namespace listcast::cluster {

// Three sites of two relays and one directory node, on 10.0.0.1 and up.
inline GeneratedCluster make_test_cluster(uint64_t seed = 1) {
  SeededRandom random(seed);
  return generate_cluster(
      {.sites = {{"a", "eu", 2, 1}, {"b", "eu", 2, 1}, {"c", "", 2, 1}}, .monitor_count = 1},
      make_host_per_node_allocator(0x0a000001), random);
}

inline auto throws_config_error(const std::string& expected_text) {
  return testing::ThrowsMessage<ConfigError>(testing::HasSubstr(expected_text));
}

// Replaces the first occurrence of `old_text`.
inline std::string replace_text(std::string text, std::string_view old_text,
                                std::string_view new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

}  // namespace listcast::cluster
