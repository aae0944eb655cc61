#include "io/huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <sstream>
#include <thread>
#include <vector>

#include "io/clock.h"
#include "io/process_resources.h"

namespace listcast::io {
namespace {

constexpr uintptr_t kHugePageSize = 2 << 20;
// A larger mapping is no heap of a relay, but for example a sanitizer's shadow memory.
constexpr uintptr_t kMaxMappingSize = 1 << 30;
// Page faults of all threads wait for a collapse, so a heap that has just grown takes several
// calls.
constexpr Duration kMaxCollapseDuration = 10ms;

bool is_nearly_resident(void* range) {
  std::vector<uint8_t> pages(kHugePageSize / getpagesize());
  return mincore(range, kHugePageSize, pages.data()) == 0 &&
         8 * std::ranges::count_if(pages, [](uint8_t page) { return page % 2 == 1; }) >=
             7 * std::ssize(pages);
}

}  // namespace

bool collapse_resident_memory() {
  const Duration max_cpu_time = read_thread_cpu_time() + kMaxCollapseDuration;
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    std::string ignored;
    uint64_t inode = 0;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> ignored >>
        ignored >> inode;
    if (permissions != "rw-p" || inode != 0 || end - begin > kMaxMappingSize) continue;
    for (begin += -begin % kHugePageSize; begin + kHugePageSize <= end; begin += kHugePageSize) {
      void* range = reinterpret_cast<void*>(begin);  // NOLINT(performance-no-int-to-ptr)
      if (!is_nearly_resident(range) || madvise(range, kHugePageSize, MADV_COLLAPSE) != 0) continue;
      if (read_thread_cpu_time() >= max_cpu_time) return false;
      // A page takes about 1 ms, for which a forwarding thread on this processor has waited.
      std::this_thread::yield();
    }
  }
  return true;
}

void MemoryCollapser::collapse_new_memory() {
  const size_t size = read_resident_bytes(getpid());
  collapsed_size_ = std::min(collapsed_size_, size);
  if (size >= collapsed_size_ + kHugePageSize && collapse_resident_memory())
    collapsed_size_ = read_resident_bytes(getpid());
}

}  // namespace listcast::io
