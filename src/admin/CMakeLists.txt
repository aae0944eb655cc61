find_package(prometheus-cpp REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
listcast_add_library(admin
  listcast_http PkgConfig::sodium PkgConfig::systemd prometheus-cpp::core spdlog::spdlog)
