#include "telemetry/probe.h"

namespace listcast::telemetry {
namespace {

constexpr uint8_t kCountedFlag = 1;
constexpr uint8_t kCongestionFlag = 4;
constexpr Duration kDelayUnit = 50us;
constexpr size_t kClientFailoverSize = 5;

void write_loss_count(ByteWriter& writer, const LossCount& count) {
  writer.write(static_cast<uint32_t>(std::min<uint64_t>(count.sent, UINT32_MAX)));
  writer.write(static_cast<uint32_t>(std::min<uint64_t>(count.lost, UINT32_MAX)));
}

LossCount read_loss_count(ByteReader& reader) {
  return {reader.read<uint32_t>(), reader.read<uint32_t>()};
}

void write_age(ByteWriter& writer, Duration age) {
  writer.write(static_cast<uint8_t>(std::clamp<int64_t>(age / kAgeUnit, 0, UINT8_MAX)));
}

}  // namespace

Bytes encode_client_failover(const ClientFailover& failover) {
  Bytes payload(kClientFailoverSize);
  ByteWriter writer(payload);
  writer.write(failover.from);
  writer.write(failover.to);
  write_age(writer, failover.age);
  return payload;
}

std::optional<ClientFailover> parse_client_failover(ByteView payload) {
  // In release 0.5.0, nine bytes of loss counts may precede it, or stand alone.
  if (payload.size() % 9 != kClientFailoverSize) return std::nullopt;
  ByteReader reader(payload.last(kClientFailoverSize));
  return ClientFailover{reader.read<RelayId>(), reader.read<RelayId>(),
                        reader.read<uint8_t>() * kAgeUnit};
}

ByteView encode_probe(const BranchCounters& branch, std::span<const ProbeBlock> blocks,
                      ProbeBuffer& buffer) {
  ByteWriter writer(buffer);
  writer.write<uint8_t>((branch.is_counted ? kCountedFlag : 0) |
                        (branch.is_congested ? kCongestionFlag : 0));
  writer.write(branch.generation);
  writer.write(branch.sent_count);
  for (const ProbeBlock& block : blocks) {
    writer.write(block.relay);
    write_loss_count(writer, block.link);
    writer.write(
        static_cast<uint16_t>(std::clamp<int64_t>(block.link_delay / kDelayUnit, 0, UINT16_MAX)));
    write_loss_count(writer, block.inside_relay);
    write_loss_count(writer, block.link_residual);
    write_age(writer, block.loss_age);
  }
  return writer.get_written();
}

std::optional<ProbePayload> parse_probe(ByteView payload) {
  if (payload.size() > kMaxProbeSize) return std::nullopt;
  ByteReader reader(payload);
  ProbePayload probe;
  const auto flags = reader.read<uint8_t>();
  probe.branch.is_counted = (flags & kCountedFlag) != 0;
  probe.branch.is_congested = (flags & kCongestionFlag) != 0;
  probe.branch.generation = reader.read<uint16_t>();
  probe.branch.sent_count = reader.read<uint32_t>();
  do {
    probe.blocks[probe.block_count++] = {.relay = reader.read<RelayId>(),
                                         .link = read_loss_count(reader),
                                         .link_delay = reader.read<uint16_t>() * kDelayUnit,
                                         .inside_relay = read_loss_count(reader),
                                         .link_residual = read_loss_count(reader),
                                         .loss_age = reader.read<uint8_t>() * kAgeUnit};
  } while (reader.get_remaining_size() > 0);
  if (!reader.is_valid()) return std::nullopt;
  return probe;
}

}  // namespace listcast::telemetry
