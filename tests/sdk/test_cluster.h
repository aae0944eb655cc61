#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "cluster/cluster_keys.h"
#include "io/child_process.h"
#include "listcast/client.h"

namespace listcast::sdk {

// Generous, because it only ends a test that has already failed.
inline constexpr std::chrono::milliseconds kTestTimeout = std::chrono::seconds(30);

// A running `listcast up`.
class TestCluster {
 public:
  explicit TestCluster(const std::vector<std::string>& extra_arguments = {});
  ~TestCluster();

  const std::string& get_cluster_file() const { return cluster_file_; }
  // The call is named after the running test and `call_index`.
  std::string create_token(const std::string& identity, size_t call_index = 0) const;

 private:
  std::filesystem::path directory_;
  std::string cluster_file_;
  std::optional<io::ChildProcess> process_;
  cluster::TokenKey token_key_;
};

// Returns the IPv4 cluster that the tests share.
const TestCluster& get_shared_cluster();

// Polls `condition` every few milliseconds. Returns false after kTestTimeout.
bool wait_until(const std::function<bool()>& condition);

// Returns whether the join was saved.
bool join_call(Client& client);

}  // namespace listcast::sdk
