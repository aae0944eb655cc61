#include "gateway/handshake_worker.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "io/clock.h"

namespace listcast::gateway {
namespace {

// Linux then gives the thread a quarter of a processor that the media thread saturates.
constexpr int kNiceIncrement = 5;
constexpr Duration kHoldPollInterval = 10ms;

// Both calls affect only the calling thread, and need no privilege.
void lower_thread_priority() {
  // A batch thread that wakes preempts no other.
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
  std::ignore = nice(kNiceIncrement);
}

}  // namespace

struct HandshakeWorker::StrandState {
  // Guarded by the worker's mutex.
  RequestClass request_class = RequestClass::kJoin;
  // Only the media thread uses these two.
  size_t pending_count = 0;
  bool is_cancelled = false;
};

HandshakeWorker::Strand::Strand(HandshakeWorker& worker)
    : worker_(worker), state_(std::make_shared<StrandState>()) {}

HandshakeWorker::Strand::~Strand() {
  state_->is_cancelled = true;
  const std::lock_guard lock(worker_.mutex_);
  std::erase_if(worker_.entries_, [&](const Entry& entry) { return entry.strand == state_; });
}

void HandshakeWorker::Strand::post_job(Job job) {
  ++state_->pending_count;
  worker_.add_entry(state_, std::move(job));
}

void HandshakeWorker::Strand::set_request_class(RequestClass request_class) {
  const std::lock_guard lock(worker_.mutex_);
  state_->request_class = request_class;
}

size_t HandshakeWorker::Strand::get_pending_count() const {
  return state_->pending_count;
}

RequestClass HandshakeWorker::Entry::get_request_class() const {
  return strand ? strand->request_class : RequestClass::kJoin;
}

HandshakeWorker::HandshakeWorker(std::function<void(Task)> post_result)
    : post_result_(std::move(post_result)),
      thread_([this](const std::stop_token& stop) { run_jobs(stop); }) {}

void HandshakeWorker::post_task(Task task) {
  add_entry(nullptr, [task = std::move(task)] {
    task();
    return Task();
  });
}

void HandshakeWorker::set_media_behind(bool is_behind) {
  const std::lock_guard lock(mutex_);
  is_media_behind_ = is_behind;
}

size_t HandshakeWorker::count_waiting_jobs(RequestClass request_class) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(
      entries_, [&](const Entry& entry) { return entry.get_request_class() <= request_class; });
}

void HandshakeWorker::add_entry(std::shared_ptr<StrandState> strand, Job job) {
  {
    const std::lock_guard lock(mutex_);
    entries_.push_back({io::read_clock(), std::move(strand), std::move(job)});
  }
  condition_.notify_one();
}

std::optional<HandshakeWorker::Entry> HandshakeWorker::take_entry(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop, [this] { return !entries_.empty(); }) &&
         !stop.stop_requested()) {
    const TimePoint now = io::read_clock();
    const auto is_held = [&](const Entry& entry) {
      return is_media_behind_ && entry.get_request_class() == RequestClass::kStandby &&
             now < entry.get_due_time();
    };
    const auto next = std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
      return std::pair(is_held(entry), entry.get_due_time());
    });
    if (is_held(*next)) {
      condition_.wait_for(lock, kHoldPollInterval);
      continue;
    }
    Entry entry = std::move(*next);
    entries_.erase(next);
    return entry;
  }
  return std::nullopt;
}

void HandshakeWorker::run_jobs(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "handshakes");
  lower_thread_priority();
  while (const std::optional<Entry> entry = take_entry(stop)) {
    Task result = entry->job();
    if (!entry->strand) continue;
    post_result_([strand = entry->strand, result = std::move(result)] {
      --strand->pending_count;
      if (!strand->is_cancelled) result();
    });
  }
}

}  // namespace listcast::gateway
