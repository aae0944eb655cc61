listcast_add_library(node
  listcast_admin listcast_backend listcast_cluster listcast_directory listcast_discovery listcast_fleet listcast_io listcast_relay
  PkgConfig::netlink PkgConfig::uring spdlog::spdlog)
find_package(SQLiteCpp REQUIRED)
target_link_libraries(listcast_node PRIVATE listcast_auth SQLiteCpp)

# coturn loads it, so it has no sanitizer's runtime.
add_library(listcast_turn_filter MODULE turn_filter/turn_filter.cc)
target_include_directories(listcast_turn_filter PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(listcast_turn_filter PRIVATE -fno-sanitize=all)
target_link_options(listcast_turn_filter PRIVATE -fno-sanitize=all)
set_target_properties(listcast_turn_filter PROPERTIES
  PREFIX "" OUTPUT_NAME turn_filter LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/listcast)
add_dependencies(listcast_node listcast_turn_filter)
