#include "telemetry/loss_report.h"

#include "telemetry/api_format.h"

namespace listcast::telemetry {
namespace {

constexpr size_t kMaxHeaderSize = 2 * kMaxVarintSize + 2;
constexpr size_t kMaxFlowSize = sizeof(MemberId) + sizeof(TrackId) + 8 * kMaxVarintSize;
// Keeps the counts exact in JSON and SQLite.
constexpr uint64_t kMaxCount = uint64_t{1} << 53;

void write_count(ByteWriter& writer, const LossCount& count) {
  writer.write_varint(count.sent);
  writer.write_varint(count.lost);
}

LossCount read_count(ByteReader& reader) {
  return {reader.read_varint(), reader.read_varint()};
}

Duration read_age(ByteReader& reader) {
  return static_cast<int64_t>(std::min<uint64_t>(reader.read_varint(), kMaxEventAge / kAgeUnit)) *
         kAgeUnit;
}

bool is_valid_flow(const FlowLoss& flow) {
  return flow.end_age <= flow.start_age &&
         std::ranges::all_of(std::array{flow.recent, flow.peak, flow.total}, [](LossCount count) {
           return count.lost <= count.sent && count.sent <= kMaxCount;
         });
}

}  // namespace

Bytes encode_loss_report(const LossReport& report) {
  Bytes record(kMaxHeaderSize + (report.flows.size() + report.video_outages.size()) * kMaxFlowSize);
  ByteWriter writer(record);
  writer.write_varint(report.episode);
  writer.write_varint(report.lost_count);
  writer.write<uint8_t>(report.flows.size());
  for (const FlowLoss& flow : report.flows) {
    writer.write(flow.sender);
    writer.write(flow.track);
    for (const LossCount& count : {flow.recent, flow.peak, flow.total}) write_count(writer, count);
    for (const Duration age : {flow.start_age, flow.end_age}) writer.write_varint(age / kAgeUnit);
  }
  if (!report.video_outages.empty()) writer.write<uint8_t>(report.video_outages.size());
  for (const VideoOutage& outage : report.video_outages) {
    writer.write(outage.sender);
    writer.write(outage.track);
    writer.write_varint(outage.second_count);
  }
  record.resize(writer.get_written().size());
  return record;
}

// Ignores trailing bytes, so that a later version can append fields.
std::optional<LossReport> parse_loss_report(ByteView record) {
  ByteReader reader(record);
  LossReport report{reader.read_varint(), reader.read_varint()};
  const size_t flow_count = reader.read<uint8_t>();
  if (flow_count > kMaxReportedFlowCount || report.lost_count > kMaxCount) return std::nullopt;
  report.flows.resize(flow_count);
  for (FlowLoss& flow : report.flows) {
    flow = {reader.read<MemberId>(), reader.read<TrackId>(), read_count(reader), read_count(reader),
            read_count(reader),      read_age(reader),       read_age(reader)};
  }
  const size_t outage_count = reader.get_remaining_size() > 0 ? reader.read<uint8_t>() : 0;
  if (outage_count > kMaxReportedFlowCount) return std::nullopt;
  report.video_outages.resize(outage_count);
  for (VideoOutage& outage : report.video_outages)
    outage = {reader.read<MemberId>(), reader.read<TrackId>(),
              std::min(reader.read_varint(), kMaxCount)};
  if (!reader.is_valid() || !std::ranges::all_of(report.flows, is_valid_flow)) return std::nullopt;
  return report;
}

}  // namespace listcast::telemetry
