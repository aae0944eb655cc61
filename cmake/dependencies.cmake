find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

if(NOT LISTCAST_SDK_ONLY)
  find_package(CLI11 REQUIRED)
  pkg_check_modules(netlink REQUIRED IMPORTED_TARGET libnl-route-3.0)
  pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing>=2.3)
endif()

# Debian 12's libspdlog exports functions of an older fmt, which abort when they quote truncated
# UTF-8. The dynamic linker takes the first definition, so libfmt precedes every other library.
add_link_options($<TARGET_LINKER_FILE:fmt::fmt>)

if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)
endif()
