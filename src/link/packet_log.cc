#include "link/packet_log.h"

#include "link/session.h"

namespace listcast::link {
namespace {

// More records would evict each other from the cache before they are sent.
constexpr uint32_t kMaxPrefetchedEntryCount = 32;

}  // namespace

PacketLog::ReaderSet PacketLog::add_reader(Session& session) {
  const size_t index =
      std::ranges::find(readers_, nullptr, &ReaderState::session) - readers_.begin();
  if (index == std::numeric_limits<ReaderSet>::digits) return 0;
  if (index == readers_.size()) readers_.emplace_back();
  readers_[index].session = &session;
  const ReaderSet reader = ReaderSet{1} << index;
  session.log_reader_ = {*this, reader};
  return reader;
}

void PacketLog::remove_reader(TimePoint /*now*/, ReaderSet reader) {
  if (reader == 0) return;
  Session& session = *std::exchange(get_state(reader).session, nullptr);
  session.take_log_records();
  session.log_reader_ = {};
}

bool PacketLog::try_schedule_session(TimePoint now, ReaderSet reader, TimePoint deadline) {
  ReaderState& state = get_state(reader);
  if (!state.session->try_schedule_log_flush(now, deadline)) return false;
  if (!has_unsent_records(reader)) {
    state.unsent_index = get_end_index();
    mtu_readers_ &= ~reader;
  }
  pending_readers_ |= reader;
  state.deadline = deadline;
  return true;
}

void PacketLog::request_mtu_search(TimePoint now, ReaderSet readers) {
  mtu_readers_ |= readers;
  for (; readers != 0; readers &= readers - 1) get_state(readers).session->request_mtu_search(now);
}

void PacketLog::remove_unneeded_entries() {
  uint32_t count = entries_.size();
  for (ReaderSet readers = pending_readers_ | retaining_readers_; readers != 0;
       readers &= readers - 1) {
    const ReaderState& state = get_state(readers);
    const bool is_retaining = (retaining_readers_ >> std::countr_zero(readers) & 1) != 0;
    count =
        std::min(count, (is_retaining ? state.oldest_index : state.unsent_index) - begin_index_);
  }
  entries_.prefetch_items(0, count);
  entries_.visit_items([](const Entry& entry) { entry.record.prefetch_bytes(0); }, count);
  for (begin_index_ += count; count > 0; --count) {
    entries_[0].record = {};
    entries_.remove_front();
  }
}

PacketLog::Range LogReader::take_unsent_range() const {
  const PacketLog::Range range = get_unsent_range();
  if ((log_->retaining_readers_ & reader_) == 0)
    log_->get_state(reader_).oldest_index = range.begin;
  log_->retaining_readers_ |= reader_;
  log_->pending_readers_ &= ~reader_;
  return range;
}

void LogReader::skip_unsent_range() const {
  log_->pending_readers_ &= ~reader_;
  log_->remove_unneeded_entries();
}

void LogReader::release_entries(std::optional<uint32_t> index) const {
  if (index) {
    log_->get_state(reader_).oldest_index = *index;
  } else {
    log_->retaining_readers_ &= ~reader_;
  }
  log_->remove_unneeded_entries();
}

void LogReader::prefetch_unsent_entries() const {
  const auto [begin, end] = get_unsent_range();
  log_->entries_.prefetch_items(begin - log_->begin_index_,
                                std::min(end - begin, kMaxPrefetchedEntryCount));
}

void LogReader::prefetch_unsent_records(TimePoint now) const {
  auto [begin, end] = get_unsent_range();
  end = begin + std::min(end - begin, kMaxPrefetchedEntryCount);
  if (std::exchange(log_->prefetch_time_, now) == now &&
      log_->prefetched_index_ - begin <= end - begin) {
    begin = log_->prefetched_index_;
  }
  for (log_->prefetched_index_ = end; begin != end; ++begin) {
    const PacketLog::Entry& entry = log_->entries_[begin - log_->begin_index_];
    entry.record.prefetch_bytes(entry.size);
  }
}

}  // namespace listcast::link
