#pragma once

#include <cstddef>

namespace listcast::io {

// Makes huge pages of this process's anonymous memory where it is nearly all resident already, so
// that the process takes hardly any more (journal/relay-cache-misses.md). A thread that uses such a
// range waits while the kernel copies it. Returns the bytes of those ranges that are huge pages
// now, which is 0 before Linux 6.1.
size_t collapse_resident_memory();

}  // namespace listcast::io
