listcast_add_library(node
  listcast_admin listcast_cluster listcast_io listcast_relay spdlog::spdlog
  $<TARGET_NAME_IF_EXISTS:listcast_directory>)
