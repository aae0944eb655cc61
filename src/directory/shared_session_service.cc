// The part of ClientService that divides a gateway's shared session into its members' channels.
#include <sodium.h>

#include "cluster/key_roles.h"
#include "directory/client_service.h"

namespace listcast::directory {
namespace {

using RecordType = membership::SharedHeader::Type;

}  // namespace

void ClientService::handle_shared_record(ClientSession& carrier, ByteView record) {
  const auto parsed = membership::parse_shared_record(record);
  if (!parsed || parsed->header.type == RecordType::kChunk) {
    ++context_.counters.malformed_message_count;
    return;
  }
  const auto [header, payload] = *parsed;
  if (header.type == RecordType::kHello) return handle_hello(carrier, payload);
  // The gateway repeats its kHello with the request.
  const auto table = channel_tables_.find(carrier.id);
  if (table == channel_tables_.end()) return;
  ChannelTable& channels = table->second;
  const uint32_t channel = header.channel;
  if (header.type == RecordType::kClose) return close_channel(channels, channel);
  const TimePoint now = context_.now;
  if (channels.has_ended(channel)) {
    return send_channel_record(now,
                               {.link = carrier.link,
                                .establishment_time = carrier.establishment_time,
                                .channel = channel},
                               RecordType::kClose);
  }
  const std::optional<uint64_t> id = channels.find_client(channel);
  ClientSession& client =
      id ? clients_.at(*id) : add_client(*carrier.link, carrier.establishment_time);
  channels.open_channel(channel, client.id);
  client.channel = channel;
  client.channel_receive_time = now;
  const auto now_ms = static_cast<uint32_t>((now - carrier.establishment_time) / 1ms);
  client.send_time = now - 1ms * std::max(static_cast<int32_t>(now_ms - header.time_ms), 0);
  client.join_age.reset();
  handle_request(client, payload);
}

void ClientService::handle_hello(const ClientSession& carrier, ByteView proof) {
  const auto is_key_of_proof = [&](const std::string& key) {
    return sodium_memcmp(membership::make_gateway_proof(key).data(), proof.data(), sizeof(Key)) ==
           0;
  };
  // Like an attachment to a relay, a session outlasts the rotation of its key.
  if (!channel_tables_.contains(carrier.id) &&
      (proof.size() != sizeof(Key) ||
       std::ranges::none_of(cluster::list_gateway_keys(context_.options.keys), is_key_of_proof))) {
    return send_channel_record(context_.now, carrier, RecordType::kClose);
  }
  channel_tables_.try_emplace(carrier.id);
  send_channel_record(context_.now, carrier, RecordType::kHello);
  carrier.link->send_feedback(context_.now);
}

void ClientService::close_channel(ChannelTable& channels, uint32_t channel) {
  if (const std::optional<uint64_t> id = channels.find_client(channel)) {
    notifier_.handle_client_close(clients_.at(*id));
    erase_client(clients_.at(*id));
  }
  channels.end_channel(channel);
}

}  // namespace listcast::directory
