#pragma once

#include <filesystem>

namespace listcast::lab {

// Creates the empty subdirectories `history`, `logs` and `nodes`, replacing those of an earlier
// run, and copies the scenario file. Throws std::runtime_error rather than replace anything else.
void prepare_output_directory(const std::filesystem::path& directory,
                              const std::filesystem::path& scenario_file);

}  // namespace listcast::lab
