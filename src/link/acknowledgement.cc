#include "link/acknowledgement.h"

#include <algorithm>

namespace listcast::link {
namespace {

// Datagrams up to 1 ms apart cost one byte each.
constexpr Duration kAgeUnit = 16us;

}  // namespace

void write_acknowledgement(const Acknowledgement& acknowledgement, ByteWriter& writer) {
  writer.write_varint(acknowledgement.end);
  writer.write_varint(acknowledgement.end - acknowledgement.begin);
  writer.write_varint(2 * acknowledgement.lost_ranges.size() +
                      (acknowledgement.is_tail_missing ? 1 : 0));
  uint64_t position = acknowledgement.end;
  for (const Acknowledgement::Range& range : acknowledgement.lost_ranges) {
    writer.write_varint(position - range.end);
    writer.write_varint(range.end - range.begin);
    position = range.begin;
  }
  int64_t previous_age = 0;
  for (const Duration duration : acknowledgement.arrival_ages) {
    const int64_t age = std::max<int64_t>(duration / kAgeUnit, 0);
    writer.write_varint(age >= previous_age ? 2 * (age - previous_age)
                                            : 2 * (previous_age - age) - 1);
    previous_age = age;
  }
}

bool parse_acknowledgement(ByteView body, Acknowledgement& acknowledgement) {
  ByteReader reader(body);
  acknowledgement.end = reader.read_varint();
  const uint64_t count = reader.read_varint();
  const uint64_t range_field = reader.read_varint();
  if (count > acknowledgement.end || range_field / 2 > Acknowledgement::kMaxRangeCount)
    return false;
  acknowledgement.begin = acknowledgement.end - count;
  acknowledgement.is_tail_missing = range_field % 2 == 1;
  uint64_t position = acknowledgement.end;
  while (acknowledgement.lost_ranges.size() < range_field / 2) {
    const uint64_t received_count = reader.read_varint();
    const uint64_t lost_count = reader.read_varint();
    if (received_count + lost_count > position - acknowledgement.begin) return false;
    position -= received_count + lost_count;
    acknowledgement.lost_ranges.push_back({position, position + lost_count});
  }
  int64_t age = 0;
  while (reader.get_remaining_size() > 0 &&
         acknowledgement.arrival_ages.size() < Acknowledgement::kMaxArrivalCount) {
    const uint64_t field = reader.read_varint();
    const auto magnitude = static_cast<int64_t>((field + 1) / 2);
    age += field % 2 == 0 ? magnitude : -magnitude;
    if (age < 0 || age >= (1 << kTimeBits) / to_microseconds(kAgeUnit)) return false;
    acknowledgement.arrival_ages.push_back(age * kAgeUnit);
  }
  return reader.is_valid();
}

}  // namespace listcast::link
