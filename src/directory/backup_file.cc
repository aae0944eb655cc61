#include "directory/backup_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/ids.h"
#include "crypto/keys.h"

namespace listcast::directory {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kHeaderSize = kBackupSignature.size() + sizeof(uint32_t) + sizeof(uint64_t);

// Returns the payload. Every format version has this header and checksum, so that damage is not
// taken for a later version.
std::string_view unframe_backup(std::string_view bytes) {
  if (bytes.empty()) throw BackupError("is empty");
  if (!kBackupSignature.starts_with(bytes.substr(0, kBackupSignature.size())))
    throw BackupError("is no file of `listcast directory backup`");
  if (bytes.size() < kHeaderSize + sizeof(Key))
    throw BackupError(fmt::format("is truncated: it has only {} bytes", bytes.size()));
  ByteReader header(as_bytes(bytes.substr(kBackupSignature.size())));
  const auto version = header.read<uint32_t>();
  const auto file_size = header.read<uint64_t>();
  if (bytes.size() != file_size) {
    throw BackupError(fmt::format("is {}: it has {} bytes, and its header says {}",
                                  bytes.size() < file_size ? "truncated" : "damaged", bytes.size(),
                                  file_size));
  }
  const std::string_view content = bytes.substr(0, bytes.size() - sizeof(Key));
  if (as_text(compute_checksum(content)) != bytes.substr(content.size()))
    throw BackupError("is damaged: its checksum does not match");
  if (version != kFormatVersion) {
    throw BackupError(fmt::format("has format version {}, and this release reads version {}",
                                  version, kFormatVersion));
  }
  return content.substr(kHeaderSize);
}

}  // namespace

proto::RegisterList encode_registers(const ShardContent& content, bool includes_values) {
  proto::RegisterList list;
  list.set_purge_floor(content.purge_floor);
  list.set_min_issue_time_ms(content.min_issue_time_ms);
  for (const auto& [name, accepted] : content.values) {
    proto::RegisterList::Entry& entry = *list.add_entries();
    entry.set_name(name);
    accepted.first.encode(*entry.mutable_ballot());
    if (includes_values) entry.set_value(accepted.second->SerializeAsString());
  }
  return list;
}

std::optional<ShardContent> decode_registers(const proto::RegisterList& list, bool needs_values) {
  ShardContent content{.purge_floor = list.purge_floor(),
                       .min_issue_time_ms = list.min_issue_time_ms()};
  for (const proto::RegisterList::Entry& entry : list.entries()) {
    ValuePointer value = parse_value(entry.value());
    // Every stored value has a version.
    if (needs_values && (value == nullptr || value->version() == 0)) return std::nullopt;
    content.values.try_emplace(content.values.end(), entry.name(), Ballot::decode(entry.ballot()),
                               std::move(value));
  }
  return content;
}

Key compute_checksum(std::string_view bytes) {
  return crypto::compute_hmac({}, as_bytes(bytes));
}

std::string frame_backup(std::string_view payload) {
  const uint64_t file_size = kHeaderSize + payload.size() + sizeof(Key);
  std::array<uint8_t, kHeaderSize - kBackupSignature.size()> fields{};
  ByteWriter writer(fields);
  writer.write(kFormatVersion);
  writer.write(file_size);
  std::string bytes(kBackupSignature);
  bytes.reserve(file_size);
  bytes.append(as_text(fields)).append(payload);
  bytes.append(as_text(compute_checksum(bytes)));
  return bytes;
}

std::string encode_backup(const Backup& backup) {
  proto::Backup message;
  message.set_cluster_name(backup.cluster_name);
  message.set_directory_id(backup.directory_id);
  message.mutable_signing_keys()->Assign(backup.signing_keys.begin(), backup.signing_keys.end());
  message.set_time_ms(backup.time_ms);
  message.set_shard_count(backup.shard_count);
  for (const auto& [index, shard] : backup.shards) {
    proto::Backup::Shard& stored = *message.add_shards();
    stored.set_index(index);
    stored.set_source(to_integer(shard.source));
    *stored.mutable_registers() = encode_registers(shard.content);
  }
  std::string payload;
  if (!message.SerializeToString(&payload)) throw BackupError("would exceed 2 GiB");
  message = {};
  return frame_backup(payload);
}

Backup decode_backup(std::string_view bytes) {
  const std::string_view payload = unframe_backup(bytes);
  proto::Backup message;
  if (payload.size() > INT_MAX || !message.ParseFromArray(payload.data(), payload.size()))
    throw BackupError("is malformed: its payload is no Backup message");
  Backup backup{.cluster_name = message.cluster_name(),
                .directory_id = message.directory_id(),
                .signing_keys = {message.signing_keys().begin(), message.signing_keys().end()},
                .time_ms = message.time_ms(),
                .shard_count = message.shard_count()};
  for (const proto::Backup::Shard& stored : message.shards()) {
    std::optional<ShardContent> content = decode_registers(stored.registers());
    if (!content || stored.index() >= backup.shard_count ||
        backup.shards.contains(stored.index()) ||
        stored.source() > to_integer(BackupSource::kNoIntactDisk)) {
      throw BackupError(fmt::format("is malformed in shard {}", stored.index()));
    }
    backup.shards[stored.index()] = {static_cast<BackupSource>(stored.source()),
                                     std::move(*content)};
  }
  return backup;
}

}  // namespace listcast::directory
