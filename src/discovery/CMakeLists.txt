listcast_add_library(discovery listcast_cluster listcast_http listcast_io listcast_membership
  spdlog::spdlog)
