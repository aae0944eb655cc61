// The file of `listcast directory backup`. docs/directory.md has the format.
#pragma once

#include <map>
#include <optional>
#include <stdexcept>

#include "base/bytes.h"
#include "directory/backup.pb.h"
#include "directory/shard.h"

namespace listcast::directory {

inline constexpr std::string_view kBackupSignature = "listcast directory backup\n";

// Where a shard's content comes from. Files store these values.
enum class BackupSource : uint8_t {
  // A running shard. It has every change that was saved before Backup::time_ms.
  kMajority,
  // The disks of a stopped shard.
  kOneTimeline,
  kSeveralTimelines,
  kNoIntactDisk,
};

struct BackupShard {
  BackupSource source{};
  ShardContent content;
};

struct Backup {
  std::string cluster_name;
  uint64_t directory_id = 0;
  // The cluster file's public directory keys.
  std::vector<std::string> signing_keys;
  // The directory's Unix time before the first read.
  int64_t time_ms = 0;
  uint32_t shard_count = 0;
  // By index. The file that a restore saves has only the stopped shards.
  std::map<uint32_t, BackupShard> shards;
};

// Its message is a clause about the file, such as "is truncated".
class BackupError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

proto::RegisterList encode_registers(const ShardContent& content, bool includes_values = true);
// Returns nothing if a value is malformed, or is missing although `needs_values` is set.
std::optional<ShardContent> decode_registers(const proto::RegisterList& list,
                                             bool needs_values = true);

Key compute_checksum(std::string_view bytes);
// Adds the header and the checksum to a serialized proto::Backup.
std::string frame_backup(std::string_view payload);
std::string encode_backup(const Backup& backup);
// Throws BackupError.
Backup decode_backup(std::string_view bytes);

}  // namespace listcast::directory
