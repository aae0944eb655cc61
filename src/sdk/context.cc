#include <fmt/format.h>

#include <stdexcept>

#include "listcast/client.h"
#include "sdk/driver.h"

namespace listcast {
namespace {

// Longer intervals would look like queueing delay to the bandwidth estimator.
constexpr Duration kMaxBatchInterval = 10ms;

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
    : driver_(sdk::Driver::create_driver(options, validate_batch_interval(options))) {}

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
  driver_->update_cluster(cluster_text);
}

}  // namespace listcast
