// The libFuzzer entry points. LISTCAST_FUZZ_TARGET selects the target; without it, the program
// lists the targets. The last argument is the corpus directory, which gets the target's seeds.
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "tests/fuzz/fuzz_target.h"

namespace {

const listcast::fuzz::FuzzTarget* selected_target = nullptr;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  const auto& targets = listcast::fuzz::get_targets();
  const char* name = std::getenv("LISTCAST_FUZZ_TARGET");
  if (name == nullptr || !targets.contains(name)) {
    for (const auto& entry : targets) std::cout << entry.first << '\n';
    std::exit(name == nullptr ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  selected_target = &targets.at(name);
  const std::filesystem::path corpus = (*argv)[*argc - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  size_t index = 0;
  for (const listcast::Bytes& seed : selected_target->make_seeds()) {
    std::ofstream(corpus / ("seed-" + std::to_string(index++))) << listcast::as_text(seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target->run_input({data, size});
  return 0;
}
