listcast_add_library(lab_layout listcast_lab_scenario listcast_base listcast_io absl::flat_hash_map
  fmt::fmt)
