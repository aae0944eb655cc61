add_executable(listcast-directory-bench client_pool.cc flood.cc main.cc node_group.cc)
target_link_libraries(listcast-directory-bench PRIVATE
  CLI11::CLI11 listcast_lab_network listcast_lab_nodes listcast_membership)
add_dependencies(listcast-directory-bench listcast)
