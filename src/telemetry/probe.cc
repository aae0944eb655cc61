#include "telemetry/probe.h"

namespace listcast::telemetry {
namespace {

constexpr uint8_t kCountedFlag = 1;
constexpr uint8_t kCongestionFlag = 4;
// In the lost count of an OutageLoss.
constexpr uint64_t kDownlinkOutageFlag = uint64_t{1} << 31;
constexpr Duration kDelayUnit = 50us;
constexpr Duration kAgeUnit = 100ms;
// The size of a SenderReport shows which parts it has.
constexpr size_t kOutageLossSize = 9;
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

Bytes encode_sender_report(const SenderReport& report) {
  Bytes payload((report.outage_loss ? kOutageLossSize : 0) +
                (report.failover ? kClientFailoverSize : 0));
  ByteWriter writer(payload);
  if (report.outage_loss) {
    const auto [sent_count, lost_count] = report.outage_loss->count;
    write_loss_count(
        writer,
        {sent_count, lost_count | (report.outage_loss->is_downlink ? kDownlinkOutageFlag : 0)});
    write_age(writer, report.outage_loss->age);
  }
  if (report.failover) {
    writer.write(report.failover->from);
    writer.write(report.failover->to);
    write_age(writer, report.failover->age);
  }
  return payload;
}

SenderReport parse_sender_report(ByteView payload) {
  ByteReader reader(payload);
  SenderReport report;
  if (reader.get_remaining_size() >= kOutageLossSize) {
    report.outage_loss = {read_loss_count(reader), reader.read<uint8_t>() * kAgeUnit};
    report.outage_loss->is_downlink = (report.outage_loss->count.lost & kDownlinkOutageFlag) != 0;
    report.outage_loss->count.lost &= ~kDownlinkOutageFlag;
    if (report.outage_loss->count.lost > report.outage_loss->count.sent) return {};
  }
  if (reader.get_remaining_size() >= kClientFailoverSize) {
    report.failover = {reader.read<RelayId>(), reader.read<RelayId>(),
                       reader.read<uint8_t>() * kAgeUnit};
  }
  return reader.get_remaining_size() == 0 ? report : SenderReport{};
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
