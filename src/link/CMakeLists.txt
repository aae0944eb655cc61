listcast_add_library(link listcast_crypto absl::flat_hash_map absl::inlined_vector)
