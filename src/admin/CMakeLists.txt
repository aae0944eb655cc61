find_package(prometheus-cpp REQUIRED)
listcast_add_library(admin
  fmt::fmt nlohmann_json::nlohmann_json PkgConfig::httplib PkgConfig::sodium prometheus-cpp::core
  Threads::Threads absl::strings)
