pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

listcast_add_library(cluster listcast_base)
target_link_libraries(listcast_cluster PRIVATE listcast_crypto listcast_http listcast_io absl::cleanup absl::strings spdlog::spdlog PkgConfig::tomlplusplus)
