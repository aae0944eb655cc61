// The parsers of binary network input.
#include <algorithm>

#include "auth/member_notice.h"
#include "auth/ticket.h"
#include "client/receive/reorder_buffer.h"
#include "link/handshake.h"
#include "membership/response_chunks.h"
#include "membership/roster_codec.h"
#include "membership/signed_roster.h"
#include "telemetry/probe.h"
#include "telemetry/receiver_log.h"
#include "tests/fuzz/fuzz_target.h"
#include "wire/records.h"

namespace listcast::fuzz {
namespace {

constexpr uint8_t kMediaRecordTypes[] = {wire::kUplinkMediaRecord, wire::kTransitMediaRecord,
                                         wire::kDownlinkMediaRecord, wire::kSharedMediaRecord,
                                         wire::kHeldMediaRecord};

std::vector<Bytes> make_records() {
  wire::MediaHeader header{.sender = MemberId{1}, .hop_limit = 3};
  header.receivers.push_back({MemberId{2}, RelayId{1}, RelayId{2}});
  header.receivers.push_back({MemberId{70000}, RelayId{4095}, kNoRelay});
  std::vector<Bytes> records = {
      wire::encode_attachment_status({.reflexive_address = SocketAddress::from_ipv4(1, 2)}),
      wire::encode_downlink_control({1000, 1200}),
      wire::encode_denied_senders({{MemberId{3}}}),
      wire::encode_ticket_renewal({{1, 2, 3}}),
      wire::encode_attachment_status({.displaced_members = {{MemberId{3}, 1}}}),
      wire::encode_member_list({{MemberId{3}, 1, {{1, 2, 3}}}, {MemberId{4}, 0, {{4}}}}),
      wire::encode_route_advertisement({1, {RelayId{1}, RelayId{9}}})};
  for (const uint8_t type : kMediaRecordTypes) {
    wire::MediaHeaderBuffer buffer;
    records.push_back(copy_bytes(wire::encode_media_header(type, header, buffer)));
    records.back().push_back(1);
  }
  return records;
}

void parse_records(ByteView input) {
  wire::parse_attachment_status(input);
  wire::parse_downlink_control(input);
  wire::parse_placement(input);
  wire::parse_assignment(input);
  wire::parse_denied_senders(input);
  wire::parse_ticket_renewal(input);
  wire::parse_route_advertisement(input);
  if (const auto members = wire::parse_member_list(input)) {
    const Bytes encoded = wire::encode_member_list(*members);
    check_property(members->size() <= wire::kMaxSharedMemberCount &&
                       std::ranges::equal(encoded, input.first(encoded.size())),
                   "a member list is bounded, and has one encoding");
  }
  for (const uint8_t type : kMediaRecordTypes) {
    const auto record = wire::parse_media_record(type, input);
    if (!record) continue;
    const wire::ReceiverList& receivers = record->header.receivers;
    for (const wire::Receiver& receiver : receivers) {
      check_property(std::ranges::count(receivers, receiver.member, &wire::Receiver::member) == 1,
                     "a list names each member once");
    }
    wire::MediaHeaderBuffer buffer;
    Bytes encoded = copy_bytes(wire::encode_media_header(type, record->header, buffer));
    encoded.insert(encoded.end(), record->payload.begin(), record->payload.end());
    const auto reparsed = wire::parse_media_record(type, encoded);
    check_property(reparsed && std::ranges::equal(reparsed->header.receivers, receivers),
                   "a parsed media record can be forwarded");
  }
}

class CoverageChecker final : public client::ReorderBuffer::Output {
 public:
  void deliver_packet(const client::PacketHeader& header, ByteView /*payload*/,
                      const Payload& /*storage*/) override {
    report_gap({header.sequence, header.sequence + 1}, GapReason::kLost);
  }
  void report_gap(client::SequenceRange range, GapReason /*reason*/) override {
    check_property(range.begin == next_sequence_ && !range.is_empty(),
                   "packets and gaps cover each sequence number once, in order");
    next_sequence_ = range.end;
  }

 private:
  uint64_t next_sequence_ = 0;
};

std::vector<Bytes> make_packets() {
  Bytes input;
  for (const uint64_t sequence : {0ULL, 2ULL, 1ULL, 9ULL, 1ULL << 33}) {
    const client::SkipNotice notice{MemberId{1}, {4, 9}};
    client::PacketHeaderBuffer buffer;
    wire::MediaHeaderBuffer header_buffer;
    const ByteView header = wire::encode_media_header(
        wire::kDownlinkMediaRecord, {.media_class = wire::MediaClass::kAudio, .sequence = sequence},
        header_buffer);
    append_part(input, header,
                std::string(as_text(client::encode_packet_header(
                    {sequence}, {&notice, sequence == 9 ? 1U : 0U}, buffer))) +
                    "x");
    append_part(input, client::encode_repair_message({.range = {sequence + 3, sequence + 5}}), "");
  }
  return {input};
}

void receive_packets(ByteView input) {
  client::ReorderBuffer buffer;
  CoverageChecker checker;
  TimePoint now;
  split_parts(input, [&](ByteView part) {
    now += 10ms;
    if (part.empty()) buffer.abandon_first_range(checker);
    if (const auto message = client::parse_repair_message(part)) {
      buffer.add_gap(message->range, GapReason::kLost, checker);
    }
    const auto record = wire::parse_media_record(wire::kDownlinkMediaRecord, part);
    const auto packet = record ? client::parse_packet(*record, MemberId{1}) : std::nullopt;
    if (!packet) return;
    buffer.add_gap(packet->skipped, GapReason::kSkipped, checker);
    buffer.insert_packet(now, packet->header, packet->payload, checker);
    check_property(buffer.is_waiting() != buffer.list_missing_ranges().empty(),
                   "a packet waits only for missing ones");
  });
}

const cluster::SecretKey kTicketKey{1, {7}};

std::vector<Bytes> make_handshakes() {
  SeededRandom random(1);
  const auth::Ticket ticket = auth::issue_ticket(kTicketKey, {CallId{1}, MemberId{2}});
  const link::HandshakeInitiator initiator(link::Channel::kMedia,
                                           link::HandshakePattern::kPreSharedKey, ticket.credential,
                                           ticket.secret, 1, random);
  return {copy_bytes(initiator.get_request())};
}

void answer_handshake(ByteView input) {
  link::parse_response_session_id(input);
  const auto request = link::parse_handshake_request(input);
  if (!request) return;
  const auto ticket = auth::open_ticket({kTicketKey}, request->credential);
  auto responder = link::HandshakeResponder::authenticate(
      ticket ? link::HandshakePattern::kPreSharedKey : link::HandshakePattern::kServerKey, *request,
      ticket ? ticket->secret : kTicketKey.secret);
  SeededRandom random(1);
  Bytes response;
  if (responder && responder->write_response(link::Channel::kMedia, 1, random, response)) {
    check_property(response.size() <= input.size(), "a response is no larger than its request");
  }
}

std::vector<Bytes> make_probes() {
  const telemetry::ProbeBlock blocks[] = {{RelayId{1}}, {RelayId{2}}};
  telemetry::ProbeBuffer buffer;
  return {copy_bytes(telemetry::encode_probe({5, 1, true}, blocks, buffer))};
}

void parse_probe(ByteView input) {
  const auto probe = telemetry::parse_probe(input);
  check_property(!probe || probe->block_count <= probe->blocks.size(), "blocks fit their array");
  telemetry::parse_client_failover(input);
}

std::vector<Bytes> make_loss_reports() {
  return {telemetry::encode_loss_report(
      {7,
       300,
       {{MemberId{1}, TrackId{2}, {600, 20}, {600, 250}, {900, 300}, 20s, 2s},
        {MemberId{70000}, TrackId{0}, {600, 1}}}})};
}

void receive_loss_report(ByteView input) {
  const auto report = telemetry::parse_loss_report(input);
  if (!report) return;
  check_property(telemetry::parse_loss_report(telemetry::encode_loss_report(*report)) == report,
                 "a loss report survives encoding");
  telemetry::ReceiverLog log(RelayId{1});
  const TimePoint now(1s);
  log.add_report(now, telemetry::Hop::for_client(CallId{1}, MemberId{2}), *report);
  for (const telemetry::Degradation& episode : log.list_degradations(now, {})) {
    check_property(episode.period.start <= episode.period.end && episode.period.end <= now,
                   "a degradation lies in the past");
    check_property(!episode.detail.find_lossy_hop(), "a report alone names no hop");
  }
}

std::vector<Bytes> make_rosters() {
  const membership::Member member{.id = MemberId{1},
                                  .identity = "a",
                                  .locators = {1, {RelayId{1}}, SocketAddress::from_ipv4(1, 2)},
                                  .filter = {.identities = {"b"}}};
  const std::string encoded =
      membership::encode_roster({"call", CallId{1}, 2, {member}, {{MemberId{2}}}});
  return {copy_bytes(membership::RosterSigner({}).make_signature_header(encoded) + encoded)};
}

void parse_roster(ByteView input) {
  const auto roster = membership::parse_signed_roster(input);
  if (!roster) return;
  check_property(roster->members.size() <= kMaxCallSize, "a roster has at most 16 members");
  check_property(membership::decode_roster(membership::encode_roster(*roster)) == roster,
                 "a roster survives encoding");
}

std::vector<Bytes> make_member_notices() {
  SeededRandom random(1);
  membership::proto::Response response;
  response.set_signed_roster(std::string(as_text(make_rosters().front())));
  const auto chunks = membership::split_response(response.SerializeAsString());
  return {auth::encode_member_notice(
      kTicketKey, {.members = {MemberId{1}}, .payload = copy_bytes(chunks[0].SerializeAsString())},
      random)};
}

void receive_member_notice(ByteView input) {
  const auto notice = auth::decode_member_notice({kTicketKey}, input);
  if (!notice) return;
  check_property(notice->members.size() <= kMaxCallSize && notice->payload.size() < input.size(),
                 "a member notice is bounded");
  if (const auto response = membership::ResponseAssembler().add_chunk(notice->payload))
    parse_roster(as_bytes(response->signed_roster()));
}

[[maybe_unused]] const bool kAreRegistered[] = {
    register_target("wire_records", {make_records, parse_records}),
    register_target("media_packets", {make_packets, receive_packets}),
    register_target("handshake", {make_handshakes, answer_handshake}),
    register_target("probe", {make_probes, parse_probe}),
    register_target("loss_report", {make_loss_reports, receive_loss_report}),
    register_target("member_notice", {make_member_notices, receive_member_notice}),
    register_target("roster", {make_rosters, parse_roster})};

}  // namespace
}  // namespace listcast::fuzz
