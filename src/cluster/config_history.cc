#include "cluster/config_history.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "cluster/cluster_file.h"
#include "cluster/config_error.h"

namespace listcast::cluster {
namespace {

constexpr const char* kSectionSeparator = "\n\n";
// Every node downloads the records with each revision. They cover about 15 edited nodes.
constexpr size_t kMaxHistoryBytes = 4096;
constexpr size_t kRecordOverhead = 32;

std::vector<std::string> split_sections(ClusterConfig config) {
  config.revision = 0;
  std::string text = format_cluster_config(config);
  // Otherwise the last section would change when another follows it.
  text.pop_back();
  return absl::StrSplit(text, kSectionSeparator);
}

}  // namespace

void record_revision(const ClusterConfig& previous, VersionedConfig& file) {
  const std::vector<std::string> before = split_sections(previous);
  const std::vector<std::string> after = split_sections(file.config);
  const std::set<std::string_view> before_set(before.begin(), before.end());
  const std::set<std::string_view> after_set(after.begin(), after.end());
  std::vector<UndoRecord>& records = file.undo_records;
  for (uint32_t index = before.size(); index-- > 0;) {
    if (!after_set.contains(before[index]))
      records.push_back({previous.revision, index, before[index]});
  }
  for (uint32_t index = 0; index < after.size(); ++index) {
    if (!before_set.contains(after[index])) records.push_back({previous.revision, index});
  }
  size_t size = 0;
  const auto excess = std::find_if(records.rbegin(), records.rend(), [&](const UndoRecord& record) {
    size += record.text.size() + kRecordOverhead;
    return size > kMaxHistoryBytes;
  });
  if (excess == records.rend()) return;
  std::erase_if(records, [revision = excess->revision](const UndoRecord& record) {
    return record.revision <= revision;
  });
}

std::optional<ClusterConfig> find_earlier_config(const VersionedConfig& file,
                                                 const ConfigVersion& version) {
  std::vector<std::string> sections = split_sections(file.config);
  for (auto record = file.undo_records.rbegin();
       record != file.undo_records.rend() && record->revision >= version.revision; ++record) {
    if (size_t{record->section_index} + record->text.empty() > sections.size()) return std::nullopt;
    const auto position = sections.begin() + record->section_index;
    record->text.empty() ? sections.erase(position) : sections.insert(position, record->text);
  }
  try {
    ClusterConfig config = parse_cluster_config(absl::StrJoin(sections, kSectionSeparator), "");
    config.revision = version.revision;
    if (compute_version(config) == version) return config;
    return std::nullopt;
  } catch (const ConfigError&) {
    return std::nullopt;
  }
}

}  // namespace listcast::cluster
