add_executable(relay_flooder relay_flooder.cc)
target_link_libraries(relay_flooder PRIVATE
  CLI11::CLI11 listcast_cluster listcast_io listcast_relay)
set_target_properties(relay_flooder PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
