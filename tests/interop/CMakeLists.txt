add_executable(link_echo_server link_echo_server.cc)
target_link_libraries(link_echo_server PRIVATE listcast_io listcast_link)
set_target_properties(link_echo_server PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

add_test(NAME interop.noise
  COMMAND /usr/bin/python3 -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(interop.noise PROPERTIES
  ENVIRONMENT LINK_ECHO_SERVER=$<TARGET_FILE:link_echo_server>)
