listcast_add_library(node
  listcast_admin listcast_backend listcast_cluster listcast_directory listcast_discovery listcast_fleet listcast_io listcast_relay
  PkgConfig::netlink PkgConfig::uring spdlog::spdlog)
