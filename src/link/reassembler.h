#pragma once

#include <optional>
#include <vector>

#include "base/payload.h"
#include "link/format.h"
#include "link/sequence_set.h"

namespace listcast::link {

struct Record {
  uint8_t type = 0;
  // Points into the frame or into `storage`.
  ByteView bytes;
  Payload storage;
  // A later record was complete first.
  bool is_late = false;
};

// Turns one epoch's record frames into records: it joins fragments, which may overlap, and removes
// duplicates and outdated latest values.
class Reassembler {
 public:
  // Partial records use up to `max_size` bytes.
  Reassembler(size_t max_record_size, size_t max_size, size_t max_gap_count)
      : record_ids_(max_gap_count), max_record_size_(max_record_size), max_size_(max_size) {}

  // Returns the record that the frame completes, if it is new. Sets `is_malformed` if the frame is
  // malformed or its record is too large.
  std::optional<Record> add_frame(TimePoint now, uint64_t frame_type, ByteView body,
                                  bool& is_malformed);

  // Gives up on old records, and updates the record counts in `counters`.
  void update_counters(TimePoint now, DirectionCounters& counters);

  // Returns how many record ids were missing when a higher one was complete. The count wraps.
  uint32_t get_skipped_count() const { return skipped_count_; }

 private:
  struct Range {
    uint16_t begin = 0;
    uint16_t end = 0;
  };

  struct PartialRecord {
    uint64_t id = 0;
    TimePoint time;
    Payload payload;
    // The bytes before this offset have arrived.
    uint16_t prefix_size = 0;
    // Those that have arrived beyond it, by ascending begin.
    std::vector<Range> later_ranges;

    // Returns whether the record is complete.
    bool add_bytes(uint16_t offset, ByteView data);
  };

  struct LatestValue {
    uint8_t type = 0;
    // The id of the newest delivered record, plus one.
    uint64_t id_end = 0;
  };

  // Returns the complete record, or a null payload.
  Payload add_fragment(TimePoint now, uint64_t id, const FragmentHeader& header, ByteView data);
  void remove_oldest_partial_records(size_t count);
  LatestValue& get_latest_value(uint8_t type);

  SequenceSet record_ids_;
  uint32_t skipped_count_ = 0;
  // By ascending id. Without loss it has at most one.
  std::vector<PartialRecord> partial_records_;
  size_t size_ = 0;
  size_t max_record_size_;
  size_t max_size_;
  std::vector<LatestValue> latest_values_;
};

}  // namespace listcast::link
