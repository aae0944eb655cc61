# Commands register themselves from static initializers, which a static library would drop.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
# Until their libraries exist.
if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/membership/CMakeLists.txt)
  list(FILTER sources EXCLUDE REGEX "/(call_command|call_list_command|token_command|directory_requests).cc")
endif()
foreach(node relay directory)
  if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/node/${node}_node.cc OR NOT EXISTS ${PROJECT_SOURCE_DIR}/src/node/CMakeLists.txt)
    list(FILTER sources EXCLUDE REGEX "/${node}_command.cc")
  endif()
endforeach()
add_executable(listcast ${sources})
target_compile_definitions(listcast PRIVATE LISTCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(listcast PRIVATE
  absl::time
  CLI11::CLI11
  listcast_admin
  $<TARGET_NAME_IF_EXISTS:listcast_auth>
  listcast_bridge
  listcast_cluster
  listcast_io
  listcast_monitor
  $<TARGET_NAME_IF_EXISTS:listcast_membership>
  $<TARGET_NAME_IF_EXISTS:listcast_node>
)
