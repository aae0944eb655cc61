#include "directory/commit_receipts.h"

#include <algorithm>

#include "crypto/keys.h"
#include "directory/timeline.h"

namespace listcast::directory {
namespace {

using membership::proto::CommitReceipt;

uint64_t compute_tag(const cluster::SecretKey& key, const char* label,
                     std::initializer_list<uint64_t> numbers, const std::string& call_name) {
  Bytes fields(numbers.size() * sizeof(uint64_t) + call_name.size());
  ByteWriter writer(fields);
  for (const uint64_t number : numbers) writer.write<uint64_t>(number);
  writer.write_bytes(as_bytes(call_name));
  return ByteReader(crypto::derive_key(key.secret, label, fields)).read<uint64_t>();
}

void set_tags(const cluster::SecretKey& key, const std::string& call_name, CommitReceipt& receipt) {
  const uint64_t id = receipt.timeline_id();
  receipt.set_tag(
      compute_tag(key, "listcast commit receipt 1", {id, receipt.version()}, call_name));
  if (receipt.origin_id() == 0) return;
  receipt.set_origin_tag(compute_tag(
      key, "listcast commit receipt 2",
      {id, receipt.version(), receipt.origin_id(), receipt.inherited_counter()}, call_name));
}

// Returns the cold start that had to find the commit of `receipt`, or null.
const proto::ColdStart* find_cold_start(const proto::Timeline& timeline,
                                        const CommitReceipt& receipt) {
  const auto has_id = [&](const auto& ids) {
    return std::ranges::count(ids, receipt.timeline_id()) > 0;
  };
  if (has_id(timeline.ids()) || timeline.cold_starts().empty()) return nullptr;
  const auto& cold_starts = timeline.cold_starts();
  for (auto entry = cold_starts.rbegin(); entry != cold_starts.rend(); ++entry) {
    if (has_id(entry->previous_ids())) return &*entry;
  }
  // The disks predate that timeline. If they have more than it inherited, it was the one that began
  // on old copies, and the right disks have returned.
  const bool is_later_timeline = !has_id(timeline.ended_ids()) && receipt.origin_id() != 0 &&
                                 receipt.origin_id() == timeline.origin_id() &&
                                 receipt.inherited_counter() >= get_inherited_counter(timeline);
  return is_later_timeline ? &*cold_starts.rbegin() : nullptr;
}

bool is_commit_lost(Shard& shard, const std::string& call_name, const CommitReceipt& receipt) {
  const proto::ColdStart* cold_start = find_cold_start(shard.timeline, receipt);
  if (cold_start == nullptr) return false;
  const Register* entry = shard.find_register(call_name);
  const uint64_t version =
      entry != nullptr && entry->value ? entry->value->version() : shard.purge_floor;
  // A change since the cold start can have a higher version than the lost one.
  return receipt.version() > std::min(version, cold_start->max_counter());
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
  receipt.set_origin_id(shard.timeline.origin_id());
  receipt.set_inherited_counter(get_inherited_counter(shard.timeline));
  set_tags(context_.options.keys.ticket.front(), client.call_name, receipt);
  // A push that is lost is repeated, and needs the receipt again.
  if (client.roster_version >= receipt.version()) client.receipt_version = receipt.version();
}

void CommitReceipts::check_receipt(ClientSession& client) {
  if (!client.presented_receipt || !client.shard->is_recovered) return;
  const std::unique_ptr<CommitReceipt> receipt = std::move(client.presented_receipt);
  const auto has_made_tag = [&](const cluster::SecretKey& key) {
    CommitReceipt expected = *receipt;
    set_tags(key, client.call_name, expected);
    return expected.tag() == receipt->tag() && expected.origin_tag() == receipt->origin_tag();
  };
  if (is_commit_lost(*client.shard, client.call_name, *receipt) &&
      std::ranges::any_of(context_.options.keys.ticket, has_made_tag)) {
    stop_shard_(*client.shard);
  }
}

bool must_await_witnesses(const Shard& shard, TimePoint now) {
  return shard.is_recovered && shard.timeline.awaits_witnesses() && now < shard.witness_deadline;
}

}  // namespace listcast::directory
