// A summary file is gzipped JSON lines: the machine and its measurements, then one event per line.
#include <fmt/format.h>
#include <zlib.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/history/event_codec.h"
#include "lab/summary/machine_summary.h"

namespace listcast::lab {
namespace timing {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskTimes, durations, limits, first_start_ns, last_end_ns,
                                   last_task, last_node)

}  // namespace timing
namespace {

using nlohmann::json;

[[noreturn]] void throw_file_error(const std::filesystem::path& path, std::string_view reason) {
  throw std::runtime_error(fmt::format("summary file {}: {}", path.string(), reason));
}

gzFile open_file(const std::filesystem::path& path, const char* mode) {
  gzFile file = gzopen(path.c_str(), mode);
  if (file == nullptr) throw_file_error(path, "cannot open");
  return file;
}

std::string read_text(const std::filesystem::path& path) {
  gzFile file = open_file(path, "rb");
  std::string text;
  std::array<char, 65536> buffer;
  int size = 0;
  while ((size = gzread(file, buffer.data(), buffer.size())) > 0) text.append(buffer.data(), size);
  if (gzclose(file) != Z_OK || size < 0) throw_file_error(path, "truncated or corrupt");
  return text;
}

json encode_measurements(const std::vector<check::Measurement>& measurements) {
  json entries = json::array();
  for (const check::Measurement& measurement : measurements) {
    // JSON has no infinity, so the value is text.
    entries.push_back({{"value", measurement.value ? fmt::to_string(*measurement.value) : ""},
                       {"evidence", measurement.evidence},
                       {"is_supported", measurement.is_supported},
                       {"weight", measurement.weight}});
  }
  return entries;
}

std::vector<check::Measurement> decode_measurements(const json& entries) {
  std::vector<check::Measurement> measurements;
  for (const json& entry : entries) {
    const std::string value = entry.at("value");
    measurements.push_back({value.empty() ? std::nullopt : std::optional(std::stod(value)),
                            entry.at("evidence"), entry.at("is_supported"), entry.at("weight")});
  }
  return measurements;
}

}  // namespace

void save_summary(const MachineSummary& summary, const std::filesystem::path& path) {
  json header{{"machine", summary.machine},
              {"measurements", encode_measurements(summary.measurements)},
              {"calls", json::array()},
              {"times", summary.times}};
  for (const CallResult& call : summary.calls) {
    header["calls"].push_back(
        {{"relays", call.relays}, {"measurements", encode_measurements(call.measurements)}});
  }
  std::string text = header.dump() + '\n';
  for (const history::Event& event : summary.events) text += history::encode_event(event) + '\n';
  gzFile file = open_file(path, "wb9");
  const bool is_written = gzfwrite(text.data(), 1, text.size(), file) == text.size();
  if (gzclose(file) != Z_OK || !is_written) throw_file_error(path, "cannot write");
}

MachineSummary load_summary(const std::filesystem::path& path) {
  std::istringstream lines(read_text(path));
  try {
    std::string line;
    std::getline(lines, line);
    const json header = json::parse(line);
    MachineSummary summary{header.at("machine"), decode_measurements(header.at("measurements"))};
    for (const json& call : header.at("calls")) {
      summary.calls.push_back({call.at("relays"), decode_measurements(call.at("measurements"))});
    }
    header.at("times").get_to(summary.times);
    while (std::getline(lines, line)) summary.events.push_back(history::decode_event(line));
    return summary;
  } catch (const std::exception& error) {
    throw_file_error(path, error.what());
  }
}

}  // namespace listcast::lab
