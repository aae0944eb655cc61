// A cluster file with its history. That is in comments, which clients and earlier releases skip.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster_config.h"

namespace listcast::cluster {

struct ConfigVersion {
  uint32_t revision = 0;
  // Covers everything but the revision.
  std::string digest;

  bool operator==(const ConfigVersion&) const = default;
};

ConfigVersion compute_version(const ClusterConfig& config);

// One step back in the history of a stored file. A section is a paragraph of its formatted text.
struct UndoRecord {
  // The records with this revision lead back to it, the last one first.
  uint32_t revision = 0;
  uint32_t section_index = 0;
  // The section to insert. If it is empty, the one at `section_index` is removed.
  std::string text;

  bool operator==(const UndoRecord&) const = default;
};

struct VersionedConfig {
  ClusterConfig config;
  // The stored or generated file that this one is, or was edited from. If the text names none, it
  // is the revision before that of `config`, with an empty digest.
  ConfigVersion base;
  // Of a stored file: the latest edited files that the directory has merged, the oldest first.
  std::vector<ConfigVersion> merged_files;
  // Of a stored file, the oldest first. See config_history.h.
  std::vector<UndoRecord> undo_records;

  bool is_edited() const { return base.digest != compute_version(config).digest; }
  bool operator==(const VersionedConfig&) const = default;
};

// Returns a file that is its own base.
VersionedConfig make_base_config(ClusterConfig config,
                                 std::vector<ConfigVersion> merged_files = {});

// Like their counterparts in cluster_file.h.
VersionedConfig parse_versioned_config(std::string_view text, std::string_view source_name);
std::string format_versioned_config(const VersionedConfig& file);
VersionedConfig load_versioned_config(const std::filesystem::path& path);
void save_versioned_config(const std::filesystem::path& path, const VersionedConfig& file);

// Replaces the content of an existing file, which keeps its base.
void save_edited_config(const std::filesystem::path& path, const ClusterConfig& config);
// Replaces an operator's existing file. It keeps its comments and layout if only the revision and
// the base change. Otherwise a text with any of its own moves to `backup_path`.
void rebase_config_file(const std::filesystem::path& path, const VersionedConfig& file,
                        const std::filesystem::path& backup_path);

}  // namespace listcast::cluster
