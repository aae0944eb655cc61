listcast_add_library(node
  listcast_admin listcast_backend listcast_cluster listcast_directory listcast_discovery listcast_fleet listcast_io listcast_relay
  PkgConfig::netlink PkgConfig::uring spdlog::spdlog)
find_package(SQLiteCpp REQUIRED)
target_link_libraries(listcast_node PRIVATE listcast_auth SQLiteCpp)
