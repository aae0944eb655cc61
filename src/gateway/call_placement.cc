#include "gateway/call_placement.h"

#include <algorithm>

#include "base/ids.h"

namespace listcast::gateway {
namespace {

// The measured load lacks the calls that are starting, and those of the standbys. So each call also
// counts by its size, and a new one as if it had grown to kMinCallSize.
constexpr size_t kMinCallSize = 4;
// The share of a core for audio and video from one member to another.
constexpr double kFlowUtilization = 0.001;

size_t count_flows(size_t session_count) {
  const size_t size = std::clamp(session_count, kMinCallSize, kMaxCallSize);
  return session_count == 0 ? 0 : size * size;
}

}  // namespace

void CallPlacement::set_load(size_t thread_index, double utilization, bool admits_joins) {
  const std::lock_guard lock(mutex_);
  threads_[thread_index].utilization = utilization;
  threads_[thread_index].is_full = !admits_joins;
}

size_t CallPlacement::add_session(uint64_t session_id, const std::string& call_name) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = calls_.try_emplace(call_name);
  Call& call = entry->second;
  if (is_new) {
    const auto get_rank = [](const Thread& thread) {
      return std::pair(thread.is_full, thread.utilization + kFlowUtilization * thread.flow_count);
    };
    call.thread_index = std::ranges::min_element(threads_, {}, get_rank) - threads_.begin();
  }
  set_session_count(call, call.session_count + 1);
  sessions_[session_id] = entry;
  return call.thread_index;
}

void CallPlacement::remove_session(uint64_t session_id) {
  const std::lock_guard lock(mutex_);
  const auto session = sessions_.extract(session_id);
  if (!session) return;
  Call& call = session.mapped()->second;
  set_session_count(call, call.session_count - 1);
  if (call.session_count == 0) calls_.erase(session.mapped());
}

void CallPlacement::set_session_count(Call& call, size_t session_count) {
  size_t& flow_count = threads_[call.thread_index].flow_count;
  flow_count = flow_count - count_flows(call.session_count) + count_flows(session_count);
  call.session_count = session_count;
}

}  // namespace listcast::gateway
