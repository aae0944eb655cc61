#include "rtp/transport_feedback.h"

#include <algorithm>

#include "rtp/byte_order.h"

namespace listcast::rtp {
namespace {

constexpr Duration kReferenceUnit = 64ms;
constexpr Duration kDeltaUnit = 250us;
constexpr size_t kSymbolsPerChunk = 7;
// Bounds the memory that a few run-length chunks can claim.
constexpr size_t kMaxPacketCount = 8192;

enum Symbol : uint8_t { kMissing, kSmallDelta, kLargeDelta };

void append_symbols(uint16_t chunk, Bytes& symbols) {
  if ((chunk & 0x8000) == 0) return symbols.resize(symbols.size() + (chunk & 0x1fff), chunk >> 13);
  const int width = (chunk & 0x4000) != 0 ? 2 : 1;
  for (int shift = 14 - width; shift >= 0; shift -= width) {
    symbols.push_back(chunk >> shift & ((1 << width) - 1));
  }
}

}  // namespace

std::optional<TransportFeedback> parse_transport_feedback(ByteView body) {
  ByteReader reader(body);
  TransportFeedback feedback{read_big_endian_16(reader)};
  const size_t packet_count = read_big_endian_16(reader);
  if (packet_count > kMaxPacketCount) return std::nullopt;
  const uint32_t reference = read_big_endian_32(reader);
  feedback.feedback_count = reference;
  Bytes symbols;
  symbols.reserve(packet_count + 2 * kSymbolsPerChunk);
  feedback.arrival_times.reserve(packet_count);
  while (symbols.size() < packet_count && reader.is_valid()) {
    append_symbols(read_big_endian_16(reader), symbols);
  }
  symbols.resize(packet_count);
  Duration time = (reference >> 8) * kReferenceUnit;
  for (const uint8_t symbol : symbols) {
    if (symbol == kSmallDelta) time += reader.read<uint8_t>() * kDeltaUnit;
    if (symbol == kLargeDelta)
      time += static_cast<int16_t>(read_big_endian_16(reader)) * kDeltaUnit;
    feedback.arrival_times.push_back(symbol == kMissing ? std::nullopt : std::optional(time));
  }
  return reader.is_valid() ? std::optional(std::move(feedback)) : std::nullopt;
}

Bytes encode_transport_feedback(const TransportFeedback& feedback) {
  const auto& times = feedback.arrival_times;
  const auto first = std::ranges::find_if(times, [](const auto& time) { return time.has_value(); });
  const int64_t reference = first == times.end() ? 0 : first->value_or(0ns) / kReferenceUnit;
  std::vector<uint16_t> chunks((times.size() + kSymbolsPerChunk - 1) / kSymbolsPerChunk, 0xc000);
  Bytes deltas;
  deltas.reserve(2 * times.size());
  Duration time = reference * kReferenceUnit;
  for (size_t index = 0; index < times.size(); ++index) {
    const std::optional<Duration> arrival_time = times[index];
    if (!arrival_time) continue;
    const auto delta =
        std::clamp<int64_t>((*arrival_time - time) / kDeltaUnit, INT16_MIN, INT16_MAX);
    time += delta * kDeltaUnit;
    const Symbol symbol = delta >= 0 && delta <= UINT8_MAX ? kSmallDelta : kLargeDelta;
    chunks[index / kSymbolsPerChunk] |= symbol << (12 - 2 * (index % kSymbolsPerChunk));
    if (symbol == kLargeDelta) deltas.push_back(delta >> 8);
    deltas.push_back(delta);
  }
  Bytes body(8 + 2 * chunks.size() + deltas.size());
  ByteWriter writer(body);
  writer.write(htobe16(feedback.base_sequence));
  writer.write(htobe16(times.size()));
  writer.write(htobe32(reference << 8 | feedback.feedback_count));
  for (const uint16_t chunk : chunks) writer.write(htobe16(chunk));
  writer.write_bytes(deltas);
  return body;
}

}  // namespace listcast::rtp
