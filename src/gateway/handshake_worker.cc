#include "gateway/handshake_worker.h"

#include <unistd.h>

#include <algorithm>

#include "io/clock.h"
#include "io/thread_priority.h"

namespace listcast::gateway {
namespace {

// Linux then gives the thread a quarter of a processor that the media thread saturates.
constexpr int kNiceIncrement = 5;
constexpr Duration kHoldPollInterval = 10ms;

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
  worker_.add_entry({.strand = state_, .job = std::move(job)});
}

void HandshakeWorker::Strand::set_request_class(RequestClass request_class) {
  const std::lock_guard lock(worker_.mutex_);
  state_->request_class = request_class;
}

size_t HandshakeWorker::Strand::get_pending_count() const {
  return state_->pending_count;
}

RequestClass HandshakeWorker::Entry::get_request_class() const {
  return strand ? strand->request_class : tls_class;
}

HandshakeWorker::HandshakeWorker(std::function<void(std::function<void()>)> post_result)
    : post_result_(std::move(post_result)),
      thread_([this](const std::stop_token& stop) { run_jobs(stop); }) {}

void HandshakeWorker::post_tls_step(http::HandshakeStep step, bool is_first) {
  add_entry({.tls_step = std::move(step),
             .tls_class = is_first ? RequestClass::kUnknown : RequestClass::kJoin});
}

void HandshakeWorker::set_media_behind(bool is_behind) {
  const std::lock_guard lock(mutex_);
  is_media_behind_ = is_behind;
}

size_t HandshakeWorker::count_waiting_jobs(RequestClass request_class) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(entries_, [&](const Entry& entry) {
    return entry.strand && entry.get_request_class() <= request_class;
  });
}

void HandshakeWorker::add_entry(Entry entry) {
  entry.post_time = io::read_clock();
  {
    const std::lock_guard lock(mutex_);
    entries_.push_back(std::move(entry));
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
             now < entry.post_time + kMaxStandbyHold;
    };
    const auto oldest = std::ranges::find_if_not(entries_, is_held);
    if (oldest == entries_.end()) {
      condition_.wait_for(lock, kHoldPollInterval);
      continue;
    }
    const auto next =
        overtaking_count_ == kMaxOvertakingCount
            ? oldest
            : std::ranges::min_element(oldest, entries_.end(), {}, &Entry::get_request_class);
    overtaking_count_ = next == oldest ? 0 : overtaking_count_ + 1;
    Entry entry = std::move(*next);
    entries_.erase(next);
    return entry;
  }
  return std::nullopt;
}

void HandshakeWorker::run_jobs(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "handshakes");
  io::disable_wakeup_preemption();
  // It affects only this thread.
  std::ignore = nice(kNiceIncrement);
  while (const std::optional<Entry> entry = take_entry(stop)) {
    if (entry->strand) {
      post_result_([strand = entry->strand, result = entry->job()] {
        --strand->pending_count;
        if (!strand->is_cancelled) result(io::read_clock());
      });
    } else {
      entry->tls_step(/*is_refused=*/false);
    }
    cpu_time_ = io::read_thread_cpu_time();
  }
}

}  // namespace listcast::gateway
