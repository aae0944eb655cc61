find_package(ZLIB REQUIRED)
listcast_add_library(fleet
  absl::strings listcast_admin listcast_cluster listcast_discovery listcast_membership spdlog::spdlog ZLIB::ZLIB)
