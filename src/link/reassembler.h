#pragma once

#include <array>
#include <optional>

#include "link/format.h"
#include "link/payload.h"

namespace listcast::link {

struct Record {
  uint8_t type = 0;
  Payload payload;
};

// Joins the fragments of a few records at a time, in buffers from the shared pool, which are
// likely in the cache. The replay window has already removed duplicates, so a record is complete
// when its fragments' sizes add up.
class Reassembler {
 public:
  // Returns the record that the fragment frame `body` completes. Ignores a fragment that is
  // malformed or part of a record above `max_record_size`.
  std::optional<Record> add_fragment(ByteView body, size_t max_record_size);

 private:
  struct Slot {
    Payload payload;
    uint16_t missing_size = 0;  // 0 in a free slot
    uint16_t record_id = 0;
  };

  Slot& select_slot(const FragmentHeader& header);

  std::array<Slot, 8> slots_;
};

}  // namespace listcast::link
