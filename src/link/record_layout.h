// How records are cut into datagrams. Sending and the recomputation of a LogBatch both use it.
#pragma once

#include <algorithm>

#include "link/format.h"

namespace listcast::link {

inline constexpr size_t kRecordOverhead = kFrameHeaderSize + sizeof(RecordHeader);
inline constexpr size_t kFragmentOverhead = kRecordOverhead + sizeof(FragmentHeader);

// One frame of a record.
struct RecordPart {
  size_t offset = 0;
  size_t size = 0;
  bool is_whole = false;

  size_t get_frame_size() const { return (is_whole ? kRecordOverhead : kFragmentOverhead) + size; }
};

// Whether a datagram with `free_size` bytes left takes no further part of a record.
constexpr bool is_datagram_full(size_t free_size) {
  return free_size <= kFragmentOverhead;
}

// Returns the first frame for bytes [offset, end) of a record, in a datagram that is not full.
constexpr RecordPart cut_record(size_t record_size, size_t offset, size_t end, size_t free_size) {
  const bool is_whole = end - offset == record_size && kRecordOverhead + record_size <= free_size;
  return {offset, is_whole ? record_size : std::min(end - offset, free_size - kFragmentOverhead),
          is_whole};
}

}  // namespace listcast::link
