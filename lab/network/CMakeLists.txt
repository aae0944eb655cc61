listcast_add_library(lab_network listcast_lab_browser listcast_lab_layout listcast_lab_scenario listcast_io listcast_link
  listcast_rtp absl::flat_hash_map absl::node_hash_map Threads::Threads)
