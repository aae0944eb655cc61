#include "io/clock_id.h"

#include <filesystem>
#include <fstream>
#include <string>

#include "base/random.h"

namespace listcast::io {

uint64_t read_clock_id() {
  static const uint64_t kClockId = []() -> uint64_t {
    std::string boot_id;
    if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id)) return SystemRandom()();
    // A kernel without time namespaces has no such link.
    std::error_code ignored_error;
    return std::hash<std::string>()(
        boot_id + std::filesystem::read_symlink("/proc/self/ns/time", ignored_error).string());
  }();
  return kClockId;
}

}  // namespace listcast::io
