#include "test_cluster.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "auth/token.h"
#include "cluster/keys_file.h"
#include "io/clock.h"
#include "io/temporary_directory.h"

namespace listcast::sdk {

TestCluster::TestCluster(const std::vector<std::string>& extra_arguments) {
  directory_ = io::create_unique_directory(testing::TempDir(), "listcast-sdk-");
  cluster_file_ = directory_ / "state/cluster.toml";
  io::SpawnOptions options{
      .arguments = {LISTCAST_BINARY, "up", "--json", "--state-directory", directory_ / "state"},
      .log_file = directory_ / "up.log"};
  options.arguments.insert(options.arguments.end(), extra_arguments.begin(), extra_arguments.end());
  process_.emplace(options);
  std::string output;
  const bool is_ready = wait_until([&] {
    output = (std::stringstream() << std::ifstream(directory_ / "up.log").rdbuf()).str();
    return output.find("\"cluster_file\"") != std::string::npos;
  });
  if (!is_ready) throw std::runtime_error("the cluster did not start: " + output);
  token_key_ = cluster::load_cluster_keys(directory_ / "state/keys.toml").token.front();
}

TestCluster::~TestCluster() {
  if (process_) process_->stop_process(SIGINT, kTestTimeout);
  std::filesystem::remove_all(directory_);
}

std::string TestCluster::create_token(const std::string& identity, size_t call_index) const {
  const std::string test_name = testing::UnitTest::GetInstance()->current_test_info()->name();
  return auth::create_token(token_key_, {.call = test_name + std::to_string(call_index),
                                         .identity = identity,
                                         .expiry = io::read_wall_clock() + 1h,
                                         .issue_time = io::read_wall_clock()});
}

const TestCluster& get_shared_cluster() {
  static const TestCluster cluster;
  return cluster;
}

bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = io::read_clock() + kTestTimeout;
  while (!condition()) {
    if (io::read_clock() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

bool join_call(Client& client) {
  return client.wait_for_request(client.join(), kTestTimeout).outcome == RequestOutcome::kSaved;
}

}  // namespace listcast::sdk
