#include "cli/backup_files.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <cstdio>
#include <cstring>

#include "cli/command.h"
#include "cluster/text_file.h"

namespace listcast::cli {
namespace {

namespace fs = std::filesystem;

// Stops after the first block unless that begins with the signature. With `is_prefix_enough`, it
// stops there in any case.
std::string read_backup_bytes(const fs::path& path, bool is_prefix_enough) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  std::string bytes;
  std::vector<char> block(size_t{1} << 16);
  while (file && std::feof(file.get()) == 0 && std::ferror(file.get()) == 0) {
    bytes.append(block.data(), std::fread(block.data(), 1, block.size(), file.get()));
    if (is_prefix_enough || !bytes.starts_with(directory::kBackupSignature)) break;
  }
  if (file && std::ferror(file.get()) == 0) return bytes;
  throw CommandError(ExitCode::kInvalidInput,
                     fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
}

}  // namespace

directory::Backup describe_directory(const cluster::ClusterConfig& config,
                                     const std::vector<monitor::NodeReport>& reports) {
  directory::Backup backup{.cluster_name = config.name,
                           .shard_count = config.directory.shard_count};
  for (const cluster::DirectoryPublicKey& key : config.directory_keys)
    backup.signing_keys.emplace_back(as_text(key.signing_key));
  std::vector<int64_t> times_ms;
  for (const monitor::NodeReport& report : reports) {
    if (!has_disk_report(report)) continue;
    times_ms.push_back(report.status.at("time_ms"));
    backup.directory_id = get_directory_id(report).value_or(backup.directory_id);
  }
  std::ranges::sort(times_ms);
  backup.time_ms = times_ms.at(times_ms.size() / 2);
  return backup;
}

size_t count_calls(const directory::ShardContent& content) {
  return std::ranges::count_if(
      content.values, [](const auto& entry) { return directory::is_active(*entry.second.second); });
}

std::string format_unix_time(int64_t time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
}

void check_backup_destination(const fs::path& path) {
  if (path.empty()) throw CommandError(ExitCode::kInvalidInput, "the backup file's name is empty");
  if (!fs::exists(path) ||
      (fs::is_regular_file(path) &&
       (fs::is_empty(path) || read_backup_bytes(path, /*is_prefix_enough=*/true)
                                  .starts_with(directory::kBackupSignature)))) {
    return;
  }
  throw CommandError(
      ExitCode::kInvalidInput,
      fmt::format("{} exists and is no backup file; choose another file", path.string()));
}

size_t save_backup(const fs::path& path, const directory::Backup& backup) {
  const std::string bytes = directory::encode_backup(backup);
  // It has the members' addresses, and the secrets by which they leave.
  cluster::write_text_file(path, bytes, fs::perms::owner_read | fs::perms::owner_write);
  return bytes.size();
}

directory::Backup load_backup(const fs::path& path) {
  return directory::decode_backup(read_backup_bytes(path, /*is_prefix_enough=*/false));
}

}  // namespace listcast::cli
