# Tests liblistcast.so against the processes of `listcast up`.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(sdk_test ${sources})
add_dependencies(sdk_test listcast)
target_compile_definitions(sdk_test PRIVATE LISTCAST_BINARY="$<TARGET_FILE:listcast>")
target_link_libraries(sdk_test PRIVATE
  Listcast::listcast listcast_auth listcast_cluster listcast_io GTest::gmock_main)
set_target_properties(sdk_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
add_test(NAME sdk COMMAND sdk_test)
set_tests_properties(sdk PROPERTIES RUN_SERIAL ON TIMEOUT 300)
