#include "directory/client_session.h"

#include "directory/call_record.h"
#include "membership/protocol.h"
#include "membership/response_chunks.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

// Two datagrams fit any queue. The largest roster has twenty.
constexpr size_t kMaxBurstSize = 2400;
// The largest roster takes 50 to 800 ms.
constexpr double kMaxBitRate = 4e6;
constexpr double kMinBitRate = 250e3;
constexpr Duration kMaxPacingBacklog = 200ms;
// The largest backend message then takes less than that backlog, so it displaces no roster.
constexpr double kMessageBitRate = 1e6;

bool needs_pacing(const ClientSession& client, size_t response_size) {
  return response_size > kMaxBurstSize && client.accepts_chunks && client.channel == 0;
}

// A gateway's link needs no pacing.
void send_channel_response(TimePoint now, const ClientSession& client, const std::string& bytes) {
  using enum membership::SharedHeader::Type;
  if (bytes.size() <= kMaxBurstSize)
    return send_channel_record(now, client, kMessage, as_bytes(bytes));
  for (const auto& chunk : membership::split_response(bytes))
    send_channel_record(now, client, kChunk, as_bytes(chunk.SerializeAsString()));
  // The copies for a whole call would overflow the queue.
  client.link->flush_priority_records(now);
}

// Judges the rate by one roster at a time. Returns whether that roster's outcome is known.
bool update_pacing_rate(TimePoint now, ClientSession& client, bool is_repetition) {
  const bool is_confirmed = !is_repetition && client.roster_version >= client.probe_version;
  // In a burst of changes, a roster whose tail was dropped is replaced instead of repeated.
  if (!is_confirmed && !is_repetition && now < client.probe_deadline) return false;
  client.bits_per_second = client.bits_per_second == 0
                               ? kMaxBitRate
                               : std::clamp(client.bits_per_second * (is_confirmed ? 1.25 : 0.25),
                                            kMinBitRate, kMaxBitRate);
  return true;
}

void send_chunks(TimePoint now, ClientSession& client, const std::string& bytes,
                 double bits_per_second) {
  client.pacing_end =
      std::max(client.pacing_end, now) +
      std::chrono::duration_cast<Duration>(1.0s * (8.0 * bytes.size() / bits_per_second));
  client.link->set_pacing_rate(now, bits_per_second);
  for (const auto& chunk : membership::split_response(bytes)) {
    client.link->send_record(now, membership::kChunkRecordType, {},
                             Payload(as_bytes(chunk.SerializeAsString())), {.is_priority = false});
  }
}

}  // namespace

membership::proto::Response describe_commit(const Commit& commit, uint64_t incarnation,
                                            uint64_t known_version) {
  const proto::CallValue& value = *commit.value;
  membership::proto::Response response;
  response.set_roster_version(value.version());
  if (const proto::MemberSecret* member = find_member(value, incarnation)) {
    response.set_member_id(member->member_id());
    if (value.version() > known_version) {
      response.set_signed_roster(commit.get_signed_roster());
    }
    return response;
  }
  membership::proto::Removal& removal = *response.mutable_removal();
  removal.set_reason(to_integer(membership::RemovalReason::kUnknown));
  if (const proto::Departure* departure = find_departure(value, incarnation)) {
    removal.set_member_id(departure->member_id());
    removal.set_reason(departure->reason());
    response.set_is_join_forgotten(departure->member_id() == 0 && !is_refusal(*departure));
    if (departure->has_profile_sequence())
      response.set_final_profile_sequence(departure->profile_sequence());
    // A former member may see the roster that removed it, and no later one.
    if (departure->member_id() != 0 && !departure->is_of_ended_call() &&
        departure->version() == value.version()) {
      response.set_signed_roster(commit.get_signed_roster());
    }
  }
  return response;
}

void request_reconnection(DatagramSink& sink, const Register& entry,
                          const proto::MemberSecret& member) {
  const auto send_to = [&](const std::string& bytes) {
    if (const std::optional<SocketAddress> address = membership::decode_address(bytes))
      sink.send_datagram(*address, membership::make_reconnect_datagram(member.incarnation()));
  };
  send_to(member.address());
  const auto watcher = entry.watcher_addresses.find(member.incarnation());
  if (watcher != entry.watcher_addresses.end()) send_to(watcher->second);
}

void send_channel_record(TimePoint now, const ClientSession& client,
                         membership::SharedHeader::Type type, ByteView payload) {
  const auto time_ms = static_cast<uint32_t>((now - client.establishment_time) / 1ms);
  membership::send_shared_record(now, *client.link, {{type, client.channel, time_ms}, payload});
}

void send_response(TimePoint now, ClientSession& client,
                   const membership::proto::Response& response) {
  const std::string bytes = response.SerializeAsString();
  if (client.channel != 0) return send_channel_response(now, client, bytes);
  if (!needs_pacing(client, bytes.size())) {
    client.link->send_record(now, membership::kMessageRecordType, as_bytes(bytes));
    return;
  }
  const bool is_repetition = response.roster_version() == client.paced_version;
  if (now + (is_repetition ? 0s : kMaxPacingBacklog) < client.pacing_end) return;
  client.paced_version = response.roster_version();
  const bool starts_probe = update_pacing_rate(now, client, is_repetition);
  send_chunks(now, client, bytes, client.bits_per_second);
  if (starts_probe) {
    client.probe_version = client.paced_version;
    client.probe_deadline =
        client.pacing_end + client.link->get_statistics().smoothed_rtt + kMaxPacingBacklog;
  }
}

bool send_message_response(TimePoint now, ClientSession& client,
                           const membership::proto::Response& response) {
  if (!needs_pacing(client, response.ByteSizeLong())) {
    send_response(now, client, response);
    return true;
  }
  if (now < client.pacing_end) return false;
  send_chunks(now, client, response.SerializeAsString(), kMessageBitRate);
  return true;
}

void send_acknowledgement(TimePoint now, ClientSession& client,
                          membership::proto::Response response) {
  const bool is_roster_due = response.roster_version() != client.paced_version &&
                             now + kMaxPacingBacklog >= client.pacing_end;
  if (is_roster_due || !needs_pacing(client, response.ByteSizeLong()))
    return send_response(now, client, response);
  response.clear_signed_roster();
  client.link->send_record(now, membership::kMessageRecordType, {},
                           Payload(as_bytes(response.SerializeAsString())), {.is_priority = false});
}

}  // namespace listcast::directory
