#pragma once

namespace listcast::io {

// Makes huge pages of this process's anonymous memory where it is nearly all resident already, so
// that the process takes hardly any more (journal/relay-cache-misses.md). A thread that uses such a
// range waits while the kernel copies it. One call takes about 10 ms of CPU time at most, and does
// nothing before Linux 6.1.
void collapse_resident_memory();

}  // namespace listcast::io
