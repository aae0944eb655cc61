listcast_add_library(gateway
  listcast_admin listcast_client listcast_cluster listcast_discovery listcast_http listcast_io listcast_node
  listcast_tunnel listcast_web listcast_webrtc absl::flat_hash_map spdlog::spdlog)
