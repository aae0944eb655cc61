// Records that several sessions send, such as the media of one call (journal/packet-log.md).
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>

#include "base/payload.h"
#include "link/path_mtu.h"
#include "link/ring_buffer.h"
#include "link/types.h"

namespace listcast::link {

class Session;

// A record is stored once, with the set of sessions that send it. A session writes all its new
// records in one flush, and keeps one LogBatch for their repair, so nothing is stored per record
// and session. A session that cannot send everything at once moves its records to its own queue.
class PacketLog {
 public:
  // One bit per reader.
  using ReaderSet = uint32_t;

  struct Entry {
    Payload record;
    TimePoint time;
    TimePoint expiry_time;
    ReaderSet readers = 0;
    uint16_t size = 0;
    uint8_t type = 0;
    bool is_priority = false;
  };

  // Consecutive entries. Indexes wrap.
  struct Range {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  PacketLog() = default;
  PacketLog(const PacketLog&) = delete;
  PacketLog& operator=(const PacketLog&) = delete;

  // Returns the set of only `session`, or an empty one if the log has its maximum of readers. The
  // session is removed before it or the log is used without the other.
  ReaderSet add_reader(Session& session);
  // The session keeps its unsent and unacknowledged records.
  void remove_reader(TimePoint now, ReaderSet reader);

  // Returns whether `reader` takes records now, and then makes it send them by `deadline`.
  // Otherwise they go to Session::send_record. It reads the session only once per flush.
  bool try_schedule(TimePoint now, ReaderSet reader, TimePoint deadline) {
    return reader != 0 && ((has_unsent_records(reader) && get_state(reader).deadline <= deadline) ||
                           try_schedule_session(now, reader, deadline));
  }
  // If so, its session is responsive and not suspect.
  bool has_unsent_records(ReaderSet reader) const { return (pending_readers_ & reader) != 0; }

  // Adds a kRetransmit media record for `readers`, which try_schedule has accepted. It does not
  // exceed EndpointOptions::max_record_size.
  void append_record(TimePoint now, ReaderSet readers, uint8_t type, Payload record,
                     bool is_priority, TimePoint expiry_time) {
    Entry& entry = entries_.append_item();
    entry.size = record.get_bytes().size();
    // An assignment would read the entry's null payload, and wait for its cache line.
    std::construct_at(&entry.record, std::move(record));
    entry.time = now;
    entry.expiry_time = expiry_time;
    entry.readers = readers;
    entry.type = type;
    entry.is_priority = is_priority;
    if ((readers & ~mtu_readers_) != 0 && PathMtu::gains_from_search(is_priority, entry.size))
      request_mtu_search(now, readers & ~mtu_readers_);
  }

  size_t get_entry_count() const { return entries_.size(); }
  void prefetch_for_append() const { entries_.prefetch_items(entries_.size(), 2); }

 private:
  friend class LogReader;

  struct ReaderState {
    // Null in an unused state.
    Session* session = nullptr;
    // These two are valid for pending_readers_.
    TimePoint deadline;
    uint32_t unsent_index = 0;
    // Valid for retaining_readers_.
    uint32_t oldest_index = 0;
  };

  ReaderState& get_state(ReaderSet reader) { return readers_[std::countr_zero(reader)]; }
  uint32_t get_end_index() const { return begin_index_ + entries_.size(); }
  bool try_schedule_session(TimePoint now, ReaderSet reader, TimePoint deadline);
  void request_mtu_search(TimePoint now, ReaderSet readers);
  void remove_unneeded_entries();

  RingBuffer<Entry> entries_;
  uint32_t begin_index_ = 0;
  // The readers with unsent records, and those with unacknowledged ones.
  ReaderSet pending_readers_ = 0;
  ReaderSet retaining_readers_ = 0;
  // The pending readers whose unsent records have caused request_mtu_search.
  ReaderSet mtu_readers_ = 0;
  // The readers of one round share the prefetch of the records below this index.
  uint32_t prefetched_index_ = 0;
  TimePoint prefetch_time_;
  absl::InlinedVector<ReaderState, 8> readers_;
};

// A session's handle of a PacketLog. Only a default-constructed one is false.
class LogReader {
 public:
  LogReader() = default;
  LogReader(PacketLog& log, PacketLog::ReaderSet reader) : log_(&log), reader_(reader) {}

  explicit operator bool() const { return log_ != nullptr; }

  // These require unsent records.
  PacketLog::Range get_unsent_range() const {
    return {log_->get_state(reader_).unsent_index, log_->get_end_index()};
  }
  // Returns the unsent range, which is sent now and stays in the log until release_entries.
  PacketLog::Range take_unsent_range() const;
  void skip_unsent_range() const;

  // The reader no longer needs the entries below `index`, or without one, any that it has taken.
  void release_entries(std::optional<uint32_t> index) const;

  // Visits the reader's entries of `range`, in the order in which they were appended.
  void visit_appended_entries(PacketLog::Range range, const auto& visit) const {
    for (uint32_t index = range.begin; index != range.end; ++index) {
      const PacketLog::Entry& entry = log_->entries_[index - log_->begin_index_];
      if ((entry.readers & reader_) != 0) visit(entry);
    }
  }
  // Visits those that have the given priority. A branch per entry would be unpredictable.
  void visit_entries(PacketLog::Range range, bool is_priority, const auto& visit) const {
    const PacketLog& log = *log_;
    for (uint32_t begin = range.begin; begin != range.end;) {
      const uint32_t count = std::min(range.end - begin, 64U);
      const uint32_t offset = begin - log.begin_index_;
      uint64_t selection = 0;
      for (uint32_t index = 0; index < count; ++index) {
        const PacketLog::Entry& entry = log.entries_[offset + index];
        selection |= static_cast<uint64_t>(((entry.readers & reader_) != 0) &
                                           (entry.is_priority == is_priority))
                     << index;
      }
      for (; selection != 0; selection &= selection - 1)
        visit(log.entries_[offset + std::countr_zero(selection)]);
      begin += count;
    }
  }
  // Visits all of them, in the order in which they are sent.
  void visit_entries(PacketLog::Range range, const auto& visit) const {
    for (const bool is_priority : {true, false}) visit_entries(range, is_priority, visit);
  }

  // Each of these loads what the next one reads into the cache. The last two require unsent
  // records.
  void prefetch_log() const { prefetch_object(*log_); }
  void prefetch_unsent_entries() const;
  void prefetch_unsent_records(TimePoint now) const;

 private:
  PacketLog* log_ = nullptr;
  PacketLog::ReaderSet reader_ = 0;
};

// The records that one flush took from a log, with what determines how they were cut into
// datagrams.
struct LogBatch {
  TimePoint time;
  PacketLog::Range range;
  // The low bits of the counters of its first and last datagram.
  uint32_t first_counter = 0;
  uint32_t last_counter = 0;
  uint32_t first_record_id = 0;
  uint32_t record_count = 0;
  uint32_t record_byte_count = 0;
  // The room for frames in its first datagram, and in an empty one.
  uint16_t first_free_size = 0;
  uint16_t empty_free_size = 0;
};

}  // namespace listcast::link
