listcast_add_library(io listcast_base Threads::Threads)
