listcast_add_library(congestion listcast_base absl::inlined_vector)
