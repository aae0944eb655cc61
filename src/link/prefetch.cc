// Cache prefetching for an endpoint with many sessions. Between two uses of a session the kernel
// moves megabytes through the cache, so its state is in main memory. A batch therefore loads each
// level of pointers for all its sessions at once (journal/cache-misses.md).
#include <absl/container/inlined_vector.h>

#include "link/endpoint.h"

namespace listcast::link {

namespace {

// Prefetches the members of `object` that precede `member`.
template <typename Object, typename Member>
void prefetch_members_before(const Object& object, const Member& member) {
  prefetch_memory(&object,
                  reinterpret_cast<const char*>(&member) - reinterpret_cast<const char*>(&object));
}

}  // namespace

void Session::prefetch_for_enqueue() const {
  prefetch_members_before(*this, epoch_);
}

void Session::prefetch_for_flush(TimePoint now) const {
  if (!epoch_) return;
  epoch_->send.cipher.prefetch_key();
  epoch_->repair_buffer.prefetch_free_entries(queue_.get_record_count());
  queue_.prefetch_records();
  if (log_deadline_ != kNever) log_reader_.prefetch_unsent_records(now);
}

void Session::add_to_working_set(WorkingSet& set) const {
  set.add_members(endpoint_, acceptance_);
  if (!epoch_) return;
  set.add_object(*epoch_);
  set.add_for_direction(WorkingSet::Direction::kUplink,
                        [&] { epoch_->send.cipher.add_to_working_set(set); });
  set.add_for_direction(WorkingSet::Direction::kDownlink,
                        [&] { epoch_->receive_cipher.add_to_working_set(set); });
}

void Endpoint::add_to_working_set(WorkingSet& set) const {
  timers_.add_to_working_set(set);
  for (const Session* session : initiated_sessions_) {
    set.add_members(session->endpoint_, session->acceptance_);
    if (!session->epoch_) continue;
    set.add_object(*session->epoch_);
    if (session->epoch_->send.log) session->epoch_->send.log->add_to_working_set(set);
  }
}

void Endpoint::prefetch_senders(std::span<const ReceivedBatch> batches) {
  absl::InlinedVector<const Session*, 64> senders;
  for (const ReceivedBatch& batch : batches) {
    const uint32_t id = ByteReader(batch.bytes).read<DataHeader>().session_id;
    sessions_.prefetch(id);
  }
  for (const ReceivedBatch& batch : batches) {
    if (const Session* session =
            find_session(ByteReader(batch.bytes).read<DataHeader>().session_id)) {
      prefetch_members_before(*session, session->acceptance_);
      senders.push_back(session);
    }
  }
  for (const Session* session : senders) {
    if (!session->is_established()) continue;
    prefetch_object(*session->epoch_);
    handler_.prefetch_state(*session);
  }
  for (const Session* session : senders) {
    if (!session->is_established()) continue;
    session->epoch_->receive_cipher.prefetch_key();
  }
}

void Endpoint::prefetch_due_sessions(TimePoint now) {
  const std::span<const Session* const> sessions = timers_.list_due_items(now);
  for (const Session* session : sessions) prefetch_members_before(*session, session->acceptance_);
  for (const Session* session : sessions) {
    if (!session->epoch_) continue;
    if (session->liveness_.is_feedback_due(now, session->statistics_.smoothed_rtt,
                                           /*has_records=*/true)) {
      prefetch_object(*session->epoch_);
    } else {
      prefetch_members_before(*session->epoch_, session->epoch_->arrivals);
    }
    session->queue_.prefetch_entries();
    if (session->log_deadline_ != kNever) session->log_reader_.prefetch_log();
  }
  for (const Session* session : sessions) {
    if (session->log_deadline_ != kNever) session->log_reader_.prefetch_unsent_entries();
  }
}

}  // namespace listcast::link
