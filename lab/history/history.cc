#include "lab/history/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <span>
#include <utility>

#include "lab/history/event_codec.h"
#include "lab/history/parallel.h"

namespace listcast::lab::history {
namespace {

constexpr size_t kBatchSize = 65536;

[[noreturn]] void throw_file_error(const std::filesystem::path& path, std::string_view reason) {
  throw std::runtime_error(fmt::format("history file {}: {}", path.string(), reason));
}

void merge_records(History::RecordsByOwner& source, History::RecordsByOwner& destination) {
  destination.merge(source);
  for (const auto& [owner, records] : source) {
    std::vector<MediaRecord>& merged = destination[owner];
    merged.insert(merged.end(), records.begin(), records.end());
    std::ranges::stable_sort(merged, {}, &MediaRecord::time_ns);
  }
}

}  // namespace

History History::read_directory(const std::filesystem::path& directory, size_t thread_count) {
  std::vector<std::filesystem::path> event_paths;
  std::vector<std::filesystem::path> media_paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.path().native().ends_with(".events.jsonl")) event_paths.push_back(entry.path());
    if (entry.path().native().ends_with(".media")) media_paths.push_back(entry.path());
  }
  if (event_paths.empty()) throw_file_error(directory / "*.events.jsonl", "not found");
  std::ranges::sort(event_paths);
  std::ranges::sort(media_paths);

  History history;
  bool has_shared_events = false;
  for (const auto& path : event_paths) {
    if (path.stem().stem() == kSharedFileStem && std::exchange(has_shared_events, true)) continue;
    history.read_events(path, thread_count);
  }
  history.sort_events();
  std::vector<History> parts(media_paths.size());
  run_in_parallel(thread_count, parts.size(),
                  [&](size_t index) { parts[index].read_records(media_paths[index]); });
  for (History& part : parts) {
    merge_records(part.media_records_, history.media_records_);
    merge_records(part.uplink_records_, history.uplink_records_);
    merge_records(part.downlink_records_, history.downlink_records_);
  }
  return history;
}

void History::add_event(Event event) {
  std::visit([&]<typename Type>(
                 Type& value) { std::get<std::vector<Type>>(events_).push_back(std::move(value)); },
             event);
}

void History::add_record(const MediaRecord& record) {
  RecordsByOwner& records = record.kind == RecordKind::kUplinkBytes     ? uplink_records_
                            : record.kind == RecordKind::kDownlinkBytes ? downlink_records_
                                                                        : media_records_;
  records[record.owner].push_back(record);
}

void History::sort_events() {
  const auto sort_list = []<typename Type>(std::vector<Type>& list) {
    if constexpr (requires { &Type::time_ns; }) std::ranges::stable_sort(list, {}, &Type::time_ns);
  };
  std::apply([&](auto&... lists) { (sort_list(lists), ...); }, events_);
}

void History::read_events(const std::filesystem::path& path, size_t thread_count) {
  std::ifstream file(path);
  if (!file) throw_file_error(path, "cannot open");
  for (size_t line_count = 0; file; line_count += kBatchSize) {
    std::vector<std::string> lines;
    for (std::string line; lines.size() < kBatchSize && std::getline(file, line);) {
      lines.push_back(std::move(line));
    }
    std::vector<Event> events(lines.size());
    run_in_parallel(thread_count, lines.size(), [&](size_t index) {
      try {
        events[index] = decode_event(lines[index]);
      } catch (const std::runtime_error& error) {
        throw_file_error(path, fmt::format("line {}: {}", line_count + index + 1, error.what()));
      }
    });
    for (Event& event : events) add_event(std::move(event));
  }
}

void History::read_records(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string magic(kMediaFileMagic.size(), '\0');
  file.read(magic.data(), static_cast<std::streamsize>(magic.size()));
  if (magic != kMediaFileMagic) {
    throw_file_error(path, fmt::format("does not start with {}", kMediaFileMagic));
  }
  std::vector<MediaRecord> batch(kBatchSize);
  while (file) {
    file.read(reinterpret_cast<char*>(batch.data()), kBatchSize * sizeof(MediaRecord));
    const auto byte_count = static_cast<size_t>(file.gcount());
    if (byte_count % sizeof(MediaRecord) != 0) throw_file_error(path, "ends inside a record");
    for (const MediaRecord& record : std::span(batch).first(byte_count / sizeof(MediaRecord))) {
      if (record.kind < RecordKind::kSend || record.kind > RecordKind::kDownlinkBytes) {
        throw_file_error(path,
                         fmt::format("unknown record kind {}", static_cast<int>(record.kind)));
      }
      add_record(record);
    }
  }
}

}  // namespace listcast::lab::history
