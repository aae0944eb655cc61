listcast_add_library(rtp listcast_base absl::inlined_vector)
