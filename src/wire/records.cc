#include "wire/records.h"

#include <algorithm>
#include <cmath>

namespace listcast::wire {
namespace {

constexpr uint8_t kClassMask = 0x03;
constexpr uint8_t kProbeFlag = 0x04;
constexpr uint8_t kKeyframeFlag = 0x08;
constexpr uint8_t kEndOfFrameFlag = 0x10;
constexpr uint8_t kDroppedCountFlag = 0x20;
constexpr uint8_t kResentFlag = 0x40;
constexpr uint8_t kDrainingFlag = 0x01;
constexpr uint8_t kIsolatedFlag = 0x02;
constexpr uint8_t kStartingFlag = 0x04;
constexpr uint8_t kBusyFlag = 0x08;
constexpr uint8_t kLossReportFlag = 0x10;
constexpr uint8_t kHeldMediaFlag = 0x20;
constexpr Duration kHeldTimeUnit = 100us;
constexpr double kLoadScale = UINT16_MAX;
static_assert(sizeof(Receiver) == 8, "a list entry is copied to the wire as it is");

bool has_held_time(uint8_t record_type) {
  return record_type == kTransitMediaRecord || record_type == kHeldMediaRecord;
}

bool read_receivers(ByteReader& reader, ReceiverList& receivers) {
  const auto count = reader.read<uint8_t>();
  if (count == 0 || count > kMaxReceiverCount) return false;
  for (size_t index = 0; index < count; ++index) {
    const auto receiver = reader.read<Receiver>();
    if (std::ranges::count(receivers, receiver.member, &Receiver::member) > 0) return false;
    receivers.push_back(receiver);
  }
  return true;
}

template <typename Value>
void write_list(ByteWriter& writer, const std::vector<Value>& values) {
  writer.write<uint16_t>(values.size());
  for (const Value value : values) writer.write(value);
}

template <typename Value>
bool read_list(ByteReader& reader, std::vector<Value>& values) {
  const size_t count = reader.read<uint16_t>();
  if (!reader.is_valid() || count * sizeof(Value) > reader.get_remaining_size()) return false;
  values.resize(count);
  for (Value& value : values) value = reader.read<Value>();
  return true;
}

template <typename... Values>
Bytes encode_values(const Values&... values) {
  Bytes bytes((sizeof(Values) + ...));
  ByteWriter writer(bytes);
  (writer.write(values), ...);
  return bytes;
}

}  // namespace

ByteView encode_media_header(uint8_t record_type, const MediaHeader& header,
                             MediaHeaderBuffer& buffer) {
  ByteWriter writer(buffer);
  writer.write<uint8_t>(
      to_integer(header.media_class) | (header.is_probe ? kProbeFlag : 0) |
      (header.is_keyframe ? kKeyframeFlag : 0) | (header.is_end_of_frame ? kEndOfFrameFlag : 0) |
      (header.dropped_count != 1 ? kDroppedCountFlag : 0) | (header.is_resent ? kResentFlag : 0));
  writer.write(header.track);
  writer.write_varint(header.sequence);
  if (header.dropped_count != 1) writer.write(header.dropped_count);
  if (record_type != kUplinkMediaRecord) writer.write(header.sender);
  if (record_type == kTransitMediaRecord) {
    writer.write(header.call);
    writer.write(header.hop_limit);
    writer.write(header.weight);
  }
  if (has_held_time(record_type)) {
    writer.write<uint8_t>(
        std::min<int64_t>((header.held_time + kHeldTimeUnit - 1ns) / kHeldTimeUnit, 255));
  }
  if (record_type != kDownlinkMediaRecord) {
    writer.write<uint8_t>(header.receivers.size());
    for (const Receiver& receiver : header.receivers) writer.write(receiver);
  }
  return writer.get_written();
}

std::optional<MediaRecord> parse_media_record(uint8_t record_type, ByteView record) {
  if ((record_type < kUplinkMediaRecord || record_type > kDownlinkMediaRecord) &&
      !is_shared_media(record_type)) {
    return std::nullopt;
  }
  ByteReader reader(record);
  std::optional<MediaRecord> result(std::in_place);
  MediaHeader& header = result->header;
  const auto flags = reader.read<uint8_t>();
  header.media_class = MediaClass(flags & kClassMask);
  header.is_probe = (flags & kProbeFlag) != 0;
  header.is_keyframe = (flags & kKeyframeFlag) != 0;
  header.is_end_of_frame = (flags & kEndOfFrameFlag) != 0;
  header.is_resent = (flags & kResentFlag) != 0;
  header.track = reader.read<TrackId>();
  header.sequence = reader.read_varint();
  if ((flags & kDroppedCountFlag) != 0) header.dropped_count = reader.read<uint8_t>();
  if (record_type != kUplinkMediaRecord) header.sender = reader.read<MemberId>();
  if (record_type == kTransitMediaRecord) {
    header.call = reader.read<CallId>();
    header.hop_limit = reader.read<uint8_t>();
    header.weight = std::min(reader.read<uint8_t>(), kMaxWeight);
  }
  if (has_held_time(record_type)) header.held_time = reader.read<uint8_t>() * kHeldTimeUnit;
  const bool has_valid_list =
      record_type == kDownlinkMediaRecord || read_receivers(reader, header.receivers);
  result->payload = reader.read_remainder();
  if (!has_valid_list || !reader.is_valid() || header.media_class > MediaClass::kVideo ||
      header.sequence > kMaxSequence || header.dropped_count == 0 ||
      result->payload.size() > kMaxMediaPayloadSize) {
    result.reset();
  }
  return result;
}

// The parsers below ignore trailing bytes, so that a later version can append fields.

Bytes encode_attachment_status(const AttachmentStatus& status) {
  Bytes bytes = encode_values<uint8_t>(
      (status.is_draining ? kDrainingFlag : 0) | (status.is_isolated ? kIsolatedFlag : 0) |
          (status.is_starting ? kStartingFlag : 0) | (status.is_busy ? kBusyFlag : 0) |
          (status.accepts_loss_reports ? kLossReportFlag : 0) |
          (status.accepts_held_media ? kHeldMediaFlag : 0),
      status.reflexive_address.ip, status.reflexive_address.port, status.load_percent,
      status.move_to);
  if (status.displaced_members.empty()) return bytes;
  const size_t offset = bytes.size();
  bytes.resize(offset + sizeof(uint16_t) +
               status.displaced_members.size() * sizeof(DisplacedMember));
  ByteWriter writer(MutableBytes(bytes).subspan(offset));
  write_list(writer, status.displaced_members);
  return bytes;
}

std::optional<AttachmentStatus> parse_attachment_status(ByteView record) {
  ByteReader reader(record);
  const auto flags = reader.read<uint8_t>();
  AttachmentStatus status{(flags & kDrainingFlag) != 0,
                          (flags & kIsolatedFlag) != 0,
                          {reader.read<std::array<uint8_t, 16>>(), reader.read<uint16_t>()},
                          (flags & kStartingFlag) != 0,
                          reader.read<uint8_t>(),
                          reader.read<RelayId>(),
                          (flags & kBusyFlag) != 0,
                          (flags & kLossReportFlag) != 0};
  status.accepts_held_media = (flags & kHeldMediaFlag) != 0;
  if (!reader.is_valid()) return std::nullopt;
  if (reader.get_remaining_size() >= sizeof(uint16_t) &&
      !read_list(reader, status.displaced_members)) {
    return std::nullopt;
  }
  return status;
}

Bytes encode_downlink_control(const DownlinkControl& control) {
  return encode_values(control.pacing_rate_kbps, control.probe_rate_kbps,
                       control.probe_duration_ms);
}

std::optional<DownlinkControl> parse_downlink_control(ByteView record) {
  ByteReader reader(record);
  const DownlinkControl control{reader.read<uint32_t>(), reader.read<uint32_t>(),
                                reader.read<uint16_t>()};
  return reader.is_valid() ? std::optional(control) : std::nullopt;
}

Bytes encode_denied_senders(const DeniedSenders& denied) {
  Bytes bytes(sizeof(uint16_t) + denied.members.size() * sizeof(MemberId));
  ByteWriter writer(bytes);
  write_list(writer, denied.members);
  return bytes;
}

std::optional<DeniedSenders> parse_denied_senders(ByteView record) {
  ByteReader reader(record);
  DeniedSenders denied;
  if (!read_list(reader, denied.members) || denied.members.size() > kMaxDeniedSenderCount)
    return {};
  return denied;
}

Bytes encode_ticket_renewal(const TicketRenewal& renewal) {
  Bytes bytes(sizeof(Key) + renewal.credential.size());
  ByteWriter writer(bytes);
  writer.write(renewal.secret);
  writer.write_bytes(renewal.credential);
  return bytes;
}

std::optional<TicketRenewal> parse_ticket_renewal(ByteView record) {
  ByteReader reader(record);
  const auto secret = reader.read<Key>();
  const ByteView credential = reader.read_remainder();
  if (credential.empty()) return std::nullopt;
  return TicketRenewal{{credential.begin(), credential.end()}, secret};
}

Bytes encode_member_list(const MemberList& members) {
  Bytes bytes{static_cast<uint8_t>(members.size())};
  for (const auto& [member, epoch, ticket] : members) {
    const Bytes fields =
        encode_values(member, epoch, ticket.secret, static_cast<uint8_t>(ticket.credential.size()));
    bytes.insert(bytes.end(), fields.begin(), fields.end());
    bytes.insert(bytes.end(), ticket.credential.begin(), ticket.credential.end());
  }
  return bytes;
}

std::optional<MemberList> parse_member_list(ByteView record) {
  ByteReader reader(record);
  const size_t count = reader.read<uint8_t>();
  if (count > kMaxSharedMemberCount) return std::nullopt;
  MemberList members;
  while (members.size() < count) {
    ListedMember entry{reader.read<MemberId>(), reader.read<uint32_t>()};
    entry.ticket.secret = reader.read<Key>();
    const ByteView credential = reader.read_bytes(reader.read<uint8_t>());
    entry.ticket.credential.assign(credential.begin(), credential.end());
    if (std::ranges::count(members, entry.member, &ListedMember::member) > 0) return std::nullopt;
    members.push_back(std::move(entry));
  }
  if (!reader.is_valid()) return std::nullopt;
  return members;
}

Bytes encode_assignment(const Assignment& assignment) {
  return encode_values(assignment.home_relay, assignment.pin_duration_ms);
}

std::optional<Assignment> parse_assignment(ByteView record) {
  ByteReader reader(record);
  const Assignment assignment{reader.read<RelayId>(), reader.read<uint16_t>()};
  return reader.is_valid() ? std::optional(assignment) : std::nullopt;
}

Bytes encode_placement(const Placement& placement) {
  const auto encode_load = [](double load) {
    return static_cast<uint16_t>(std::lround(std::clamp(load, 0.0, 1.0) * kLoadScale));
  };
  return encode_values(placement.kind, encode_load(placement.relay_load), placement.call,
                       encode_load(placement.call_load), uint8_t{placement.is_urgent});
}

std::optional<Placement> parse_placement(ByteView record) {
  ByteReader reader(record);
  Placement placement{reader.read<PlacementKind>(), reader.read<uint16_t>() / kLoadScale,
                      reader.read<CallId>(), reader.read<uint16_t>() / kLoadScale};
  if (!reader.is_valid() || placement.kind > PlacementKind::kRefusal) return std::nullopt;
  placement.is_urgent = reader.get_remaining_size() > 0 && reader.read<uint8_t>() != 0;
  return placement;
}

Bytes encode_route_advertisement(const RouteAdvertisement& advertisement) {
  const size_t count = advertisement.neighbors.size() + advertisement.suspects.size() +
                       advertisement.congested_neighbors.size();
  Bytes bytes(sizeof(uint32_t) + 4 * sizeof(uint16_t) + sizeof(uint8_t) + count * sizeof(RelayId));
  ByteWriter writer(bytes);
  writer.write(advertisement.version);
  write_list(writer, advertisement.neighbors);
  write_list(writer, advertisement.suspects);
  writer.write(advertisement.idle_interval_ms);
  const std::vector<RelayId>& congested = advertisement.congested_neighbors;
  if (advertisement.is_draining || !congested.empty())
    writer.write<uint8_t>(advertisement.is_draining ? kDrainingFlag : 0);
  if (!congested.empty()) write_list(writer, congested);
  bytes.resize(writer.get_written().size());
  return bytes;
}

std::optional<RouteAdvertisement> parse_route_advertisement(ByteView record) {
  ByteReader reader(record);
  RouteAdvertisement advertisement{.version = reader.read<uint32_t>()};
  if (!read_list(reader, advertisement.neighbors) || !read_list(reader, advertisement.suspects)) {
    return {};
  }
  advertisement.idle_interval_ms = reader.read<uint16_t>();
  if (!reader.is_valid()) return {};
  advertisement.is_draining =
      reader.get_remaining_size() > 0 && (reader.read<uint8_t>() & kDrainingFlag) != 0;
  if (reader.get_remaining_size() > 0 && !read_list(reader, advertisement.congested_neighbors))
    return {};
  return advertisement;
}

}  // namespace listcast::wire
