#pragma once

#include <cstddef>

namespace listcast::io {

// Makes huge pages of this process's anonymous memory where it is nearly all resident already, so
// that the process takes hardly any more (journal/relay-cache-misses.md). A thread that uses such a
// range waits while the kernel copies it. One call takes about 10 ms of CPU time at most, and does
// nothing before Linux 6.1. Returns false if ranges remain for another call.
bool collapse_resident_memory();

// Calls collapse_resident_memory only after the process has grown, because a call also costs time
// for the pages that are huge already, and interrupts every processor of the host.
class MemoryCollapser {
 public:
  void collapse_new_memory();

 private:
  // The resident bytes after the last complete collapse, or the fewest since.
  size_t collapsed_size_ = 0;
};

}  // namespace listcast::io
