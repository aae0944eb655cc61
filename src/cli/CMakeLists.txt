# Commands register themselves from static initializers, which a static library would drop.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(listcast ${sources})
target_compile_definitions(listcast PRIVATE LISTCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(listcast PRIVATE
  absl::cleanup
  absl::time
  CLI11::CLI11
  listcast_admin
  listcast_auth
  listcast_bridge
  listcast_cluster
  listcast_crypto
  listcast_fleet
  listcast_gateway
  listcast_io
  listcast_launch
  listcast_monitor
  listcast_membership
  listcast_node
  listcast_record
)
