find_package(ZLIB REQUIRED)
listcast_add_library(fleet
  absl::strings listcast_admin listcast_cluster listcast_discovery listcast_membership spdlog::spdlog ZLIB::ZLIB)
# Asio has memory fences, which GCC's ThreadSanitizer warns about.
target_compile_options(listcast_fleet PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
