#include <fmt/format.h>

#include <stdexcept>

#include "cluster/cluster_file.h"
#include "listcast/client.h"
#include "sdk/driver.h"

namespace listcast {
namespace {

// Longer intervals would look like queueing delay to the bandwidth estimator.
constexpr Duration kMaxBatchInterval = 10ms;

// The internal exception types are not exported, so the application could not catch them.
template <typename Function>
auto convert_config_error(Function function) {
  try {
    return function();
  } catch (const std::runtime_error& error) {
    throw std::invalid_argument(error.what());
  }
}

cluster::ClusterConfig load_config(const ContextOptions& options) {
  if (options.cluster_file.empty() == options.cluster_text.empty()) {
    throw std::invalid_argument("exactly one of cluster_file and cluster_text must be set");
  }
  return convert_config_error([&] {
    return options.cluster_file.empty()
               ? cluster::parse_cluster_config(options.cluster_text, "cluster_text")
               : cluster::load_cluster_config(options.cluster_file);
  });
}

Duration validate_batch_interval(const ContextOptions& options) {
  const Duration limit = options.threading == Threading::kOwnThread ? kMaxBatchInterval : 0ms;
  if (options.batch_interval < 0ms || options.batch_interval > limit) {
    throw std::invalid_argument(
        fmt::format("batch_interval is {} us; with this threading its range is 0 to {} us",
                    options.batch_interval.count(), to_microseconds(limit)));
  }
  return options.batch_interval;
}

}  // namespace

Context::Context(const ContextOptions& options)
    : driver_(sdk::Driver::create_driver(load_config(options), options.threading,
                                         validate_batch_interval(options))) {}

Context::~Context() {
  driver_->shut_down();
}

int Context::get_descriptor() const {
  return driver_->get_descriptor();
}

void Context::process_events(std::chrono::milliseconds timeout) {
  driver_->process_events(timeout);
}

void Context::update_cluster(std::string_view cluster_text) {
  convert_config_error([&] {
    driver_->update_cluster(cluster::parse_cluster_config(cluster_text, "cluster_text"));
  });
}

}  // namespace listcast
