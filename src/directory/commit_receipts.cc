#include "directory/commit_receipts.h"

#include "crypto/keys.h"

namespace listcast::directory {
namespace {

using membership::proto::CommitReceipt;

uint64_t compute_tag(const cluster::SecretKey& key, const std::string& call_name,
                     const CommitReceipt& receipt) {
  Bytes fields(2 * sizeof(uint64_t) + call_name.size());
  ByteWriter writer(fields);
  writer.write<uint64_t>(receipt.timeline_id());
  writer.write<uint64_t>(receipt.version());
  writer.write_bytes(as_bytes(call_name));
  return ByteReader(crypto::derive_key(key.secret, "listcast commit receipt 1", fields))
      .read<uint64_t>();
}

bool is_commit_lost(Shard& shard, const std::string& call_name, const CommitReceipt& receipt) {
  const proto::ColdStart& cold_start = shard.timeline.cold_start();
  if (std::ranges::count(cold_start.previous_ids(), receipt.timeline_id()) == 0) return false;
  const Register* entry = shard.find_register(call_name);
  const uint64_t version =
      entry != nullptr && entry->value ? entry->value->version() : shard.purge_floor;
  // A change since the cold start can have a higher version than the lost one.
  return receipt.version() > std::min(version, cold_start.max_counter());
}

}  // namespace

void CommitReceipts::add_receipt(ClientSession& client, membership::proto::Response& response) {
  check_receipt(client);
  Shard& shard = *client.shard;
  const Register* entry = shard.find_register(client.call_name);
  if (!shard.is_recovered || shard.timeline.ids().empty() || entry == nullptr ||
      entry->get_committed_version() <= client.receipt_version ||
      entry->get_committed_version() > std::max(client.roster_version, response.roster_version())) {
    return;
  }
  CommitReceipt& receipt = *response.mutable_receipt();
  receipt.set_timeline_id(shard.timeline.ids(0));
  receipt.set_version(entry->get_committed_version());
  receipt.set_tag(compute_tag(context_.options.keys.ticket.front(), client.call_name, receipt));
  // A push that is lost is repeated, and needs the receipt again.
  if (client.roster_version >= receipt.version()) client.receipt_version = receipt.version();
}

void CommitReceipts::check_receipt(ClientSession& client) {
  if (!client.presented_receipt || !client.shard->is_recovered) return;
  const std::unique_ptr<CommitReceipt> receipt = std::move(client.presented_receipt);
  const auto has_made_tag = [&](const cluster::SecretKey& key) {
    return compute_tag(key, client.call_name, *receipt) == receipt->tag();
  };
  if (is_commit_lost(*client.shard, client.call_name, *receipt) &&
      std::ranges::any_of(context_.options.keys.ticket, has_made_tag)) {
    stop_shard_(*client.shard);
  }
}

}  // namespace listcast::directory
