// Configures jemalloc. Every event of an idle client misses the TLB without huge pages, and a page
// fault can make an emulator thread late. Freed memory therefore stays mapped, and a large freed
// block may serve small allocations (journal/one-machine.md).
#include <jemalloc/jemalloc.h>

const char* malloc_conf =
    "thp:always,metadata_thp:always,dirty_decay_ms:-1,lg_extent_max_active_fit:64";
