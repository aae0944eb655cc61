#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <string>

namespace listcast::io {

// Returns 0 if the process does not exist.
inline size_t read_resident_bytes(pid_t pid) {
  size_t virtual_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> virtual_page_count >>
      resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

// Raises this process's soft limit on descriptors to the hard limit, and returns it.
inline size_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace listcast::io
