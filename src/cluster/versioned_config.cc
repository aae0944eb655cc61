#include "cluster/versioned_config.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cluster/cluster_file.h"
#include "cluster/reload.h"
#include "cluster/text_file.h"
#include "cluster/validate.h"

namespace listcast::cluster {
namespace {

constexpr std::string_view kBaseLabel = "listcast-base:";
constexpr std::string_view kMergedLabel = "listcast-merged:";
constexpr std::string_view kUndoLabel = "listcast-undo:";
constexpr std::filesystem::perms kFileMode{0644};

std::vector<std::string> split_lines(std::string_view text) {
  return absl::StrSplit(std::string(text), '\n');
}

// Reads the line "# LABEL REVISION DIGEST".
std::optional<ConfigVersion> parse_version_line(const std::string& line, std::string_view label) {
  if (line.find(label) == std::string::npos) return std::nullopt;
  const std::vector<std::string> words =
      absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  uint32_t revision = 0;
  if (words.size() != 4 || words[0] != "#" || words[1] != label ||
      !absl::SimpleAtoi(words[2], &revision))
    return std::nullopt;
  return ConfigVersion{revision, words[3]};
}

// Its last word is "SECTION_INDEX:TEXT", with the text in base64.
std::optional<UndoRecord> parse_undo_line(const std::string& line) {
  const std::optional<ConfigVersion> fields = parse_version_line(line, kUndoLabel);
  if (!fields) return std::nullopt;
  const std::pair<std::string, std::string> words = absl::StrSplit(fields->digest, ':');
  UndoRecord record{fields->revision};
  if (!absl::SimpleAtoi(words.first, &record.section_index) ||
      !absl::Base64Unescape(words.second, &record.text))
    return std::nullopt;
  return record;
}

std::string format_version_line(const ConfigVersion& version, std::string_view label) {
  return version.digest.empty()
             ? ""
             : fmt::format("# {} {} {}\n", label, version.revision, version.digest);
}

// Returns `text` with the revision and the base of `file`, if those are spelled as usual.
std::string replace_version(std::string_view text, const VersionedConfig& file) {
  std::vector<std::string> lines = split_lines(text);
  std::erase_if(lines, [](const std::string& line) {
    return line.starts_with("revision =") || parse_version_line(line, kBaseLabel) ||
           parse_version_line(line, kMergedLabel) || parse_undo_line(line);
  });
  const auto name = std::ranges::find_if(
      lines, [](const std::string& line) { return line.starts_with("name ="); });
  if (name != lines.end()) {
    lines.insert(name + 1,
                 fmt::format("{}revision = {}", format_version_line(file.base, kBaseLabel),
                             file.config.revision));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

bool has_content(const std::string& text, const VersionedConfig& file) {
  try {
    return parse_versioned_config(text, "") == file;
  } catch (const ConfigError&) {
    return false;
  }
}

}  // namespace

ConfigVersion compute_version(const ClusterConfig& config) {
  ClusterConfig content = config;
  content.revision = 0;
  return {config.revision, compute_fingerprint(content)};
}

VersionedConfig make_base_config(ClusterConfig config, std::vector<ConfigVersion> merged_files) {
  ConfigVersion version = compute_version(config);
  return {std::move(config), std::move(version), std::move(merged_files)};
}

VersionedConfig parse_versioned_config(std::string_view text, std::string_view source_name) {
  VersionedConfig file{parse_cluster_config(text, source_name)};
  file.base.revision = std::max(file.config.revision, 1U) - 1;
  for (const std::string& line : split_lines(text)) {
    if (const auto version = parse_version_line(line, kBaseLabel)) file.base = *version;
    if (const auto version = parse_version_line(line, kMergedLabel))
      file.merged_files.push_back(*version);
    if (const auto record = parse_undo_line(line)) file.undo_records.push_back(*record);
  }
  return file;
}

std::string format_versioned_config(const VersionedConfig& file) {
  std::string history = format_version_line(file.base, kBaseLabel);
  for (const ConfigVersion& version : file.merged_files)
    history += format_version_line(version, kMergedLabel);
  for (const auto& [revision, section_index, section] : file.undo_records) {
    history += fmt::format("# {} {} {}:{}\n", kUndoLabel, revision, section_index,
                           absl::Base64Escape(section));
  }
  std::string text = format_cluster_config(file.config);
  return text.insert(text.find('\n') + 1, history);
}

VersionedConfig load_versioned_config(const std::filesystem::path& path) {
  return parse_versioned_config(read_text_file(path), path.string());
}

void save_versioned_config(const std::filesystem::path& path, const VersionedConfig& file) {
  validate_cluster_config(file.config);
  write_text_file(path, format_versioned_config(file), kFileMode);
}

void save_edited_config(const std::filesystem::path& path, const ClusterConfig& config) {
  save_versioned_config(path, {config, load_versioned_config(path).base});
}

void rebase_config_file(const std::filesystem::path& path, const VersionedConfig& file,
                        const std::filesystem::path& backup_path) {
  const std::string text = read_text_file(path);
  const VersionedConfig previous = parse_versioned_config(text, path.string());
  if (previous == file) return;
  if (text != format_versioned_config(previous)) {
    const std::string patched_text = replace_version(text, file);
    if (has_content(patched_text, file)) return write_text_file(path, patched_text, kFileMode);
    write_text_file(backup_path, text, kFileMode);
  }
  save_versioned_config(path, file);
}

}  // namespace listcast::cluster
