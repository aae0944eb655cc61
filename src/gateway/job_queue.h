#pragma once

#include <functional>

#include "base/time.h"
#include "gateway/request_class.h"

namespace listcast::gateway {

// One connection's steps that take too long for a media thread. They run and complete in order.
// The destructor discards the waiting jobs and all results.
class JobQueue {
 public:
  // Runs on the media thread, outside of every other call into the core.
  using Task = std::function<void(TimePoint now)>;
  // Runs on any thread, and returns what the media thread does with its result. It must not throw.
  using Job = std::function<Task()>;

  virtual ~JobQueue() = default;
  virtual void post_job(Job job) = 0;
  // Applies to the waiting jobs too.
  virtual void set_request_class(RequestClass request_class) = 0;
  // The jobs whose results have not been handled.
  virtual size_t get_pending_count() const = 0;
};

}  // namespace listcast::gateway
