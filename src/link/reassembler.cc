#include "link/reassembler.h"

#include <cstdlib>

namespace listcast::link {
namespace {

// A partial record this many identifiers old is abandoned, long before its identifier recurs.
constexpr uint16_t kMaxRecordAge = 4096;

}  // namespace

std::optional<Record> Reassembler::add_fragment(ByteView body, size_t max_record_size) {
  ByteReader reader(body);
  const auto header = reader.read<FragmentHeader>();
  const ByteView data = reader.read_remainder();
  if (data.empty() || header.record_size > max_record_size ||
      header.offset + data.size() > header.record_size || header.record_type < kFirstRecordType ||
      header.record_type > kLastRecordType) {
    return std::nullopt;
  }
  Slot& slot = select_slot(header);
  const MutableBytes record = slot.payload.get_mutable_bytes();
  if (record.size() != header.record_size || data.size() > slot.missing_size) return std::nullopt;
  std::memcpy(&record[header.offset], data.data(), data.size());
  slot.missing_size -= data.size();
  if (slot.missing_size > 0) return std::nullopt;
  return Record{header.record_type, std::move(slot.payload)};
}

Reassembler::Slot& Reassembler::select_slot(const FragmentHeader& header) {
  // Prefers a free slot, and then the oldest record.
  Slot* selected = nullptr;
  int selected_age = INT16_MIN - 1;
  for (Slot& slot : slots_) {
    int age = static_cast<int16_t>(header.record_id - slot.record_id);
    if (std::abs(age) > kMaxRecordAge) slot.missing_size = 0;
    if (slot.missing_size == 0) age = INT16_MAX;
    if (age == 0) return slot;
    if (age > selected_age) {
      selected = &slot;
      selected_age = age;
    }
  }
  selected->record_id = header.record_id;
  selected->missing_size = header.record_size;
  selected->payload = Payload::allocate(header.record_size);
  // Overlapping fragments would leave holes, which must not show another session's data.
  std::memset(selected->payload.get_mutable_bytes().data(), 0, header.record_size);
  return *selected;
}

}  // namespace listcast::link
