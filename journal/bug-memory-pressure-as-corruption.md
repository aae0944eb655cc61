# Drops from memory pressure counted as corruption

**Found by** reading. A socket's drop counter has overflows, wrong checksums and failed memory charges. A drop beside a buffer with room counted as a wrong checksum, so its gap blamed a link.

**Not reproduced with real pressure:** `udp_mem` is a setting of the whole machine. A socket filter's drops look the same, and `DropsWithoutAChecksumErrorAreTheHostsOwn` uses them.

**Fix.** Such a drop is corruption only if the network namespace's `InCsumErrors` has changed. The files are read only after such a drop. `MemErrors` would be more direct, but no test could raise it.

**Limit.** While wrong checksums arrive at any socket of the host, and for two readings afterwards, drops from memory pressure still count as corruption.
