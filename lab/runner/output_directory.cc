#include "lab/runner/output_directory.h"

#include <fstream>
#include <sstream>

#include "lab/nodes/node_disk.h"

namespace listcast::lab {

void prepare_output_directory(const std::filesystem::path& directory,
                              const std::filesystem::path& scenario_file) {
  // Its presence also marks the subdirectories as the lab's own.
  const std::filesystem::path copy = directory / "lab-scenario.json";
  const auto names = {"history", "logs", "nodes"};
  for (const char* name : names) {
    if (std::filesystem::exists(directory / name) && !std::filesystem::exists(copy)) {
      throw std::runtime_error((directory / name).string() +
                               " exists and is not from an earlier run; choose another --output");
    }
  }
  // Read first, because `scenario_file` may be the earlier run's copy.
  std::ostringstream text;
  text << std::ifstream(scenario_file).rdbuf();
  std::filesystem::create_directories(directory);
  std::ofstream(copy) << text.str();
  for (const char* name : names) clear_directory(directory / name);
}

}  // namespace listcast::lab
