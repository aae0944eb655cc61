// Backup files on the operator's machine.
#pragma once

#include <filesystem>

#include "cli/directory_nodes.h"
#include "directory/backup_file.h"

namespace listcast::cli {

// Returns a backup without shards. At least one of `reports` has a disk report.
directory::Backup describe_directory(const cluster::ClusterConfig& config,
                                     const std::vector<monitor::NodeReport>& reports);
size_t count_calls(const directory::ShardContent& content);
// Returns a UTC time in the format of RFC 3339.
std::string format_unix_time(int64_t time_ms);

// Throws a CommandError if `path` exists, and is neither empty nor a backup.
void check_backup_destination(const std::filesystem::path& path);
// Replaces the file atomically, and returns its size.
size_t save_backup(const std::filesystem::path& path, const directory::Backup& backup);
// Throws a CommandError if the file cannot be read, and directory::BackupError for its content.
directory::Backup load_backup(const std::filesystem::path& path);

}  // namespace listcast::cli
