option(LISTCAST_LIBFUZZER "Build listcast-fuzz, which needs clang" OFF)

# An object library, so that the linker keeps the registrations and prefers the null cipher.
file(GLOB target_sources CONFIGURE_DEPENDS *_target.cc *_targets.cc)
add_library(fuzz_targets OBJECT ${target_sources} null_aead.cc)
target_link_libraries(fuzz_targets PUBLIC listcast_bridge listcast_fleet listcast_gateway listcast_http listcast_record listcast_sim listcast_telemetry)
target_compile_definitions(fuzz_targets PRIVATE
  EVERY_KEY_PATH="${PROJECT_SOURCE_DIR}/tests/unit/lab_scenario/every_key.json")

add_executable(fuzz_test mutation_test.cc)
target_link_libraries(fuzz_test PRIVATE fuzz_targets GTest::gtest_main)
set_target_properties(fuzz_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
add_test(NAME fuzz.mutations COMMAND fuzz_test)
set_tests_properties(fuzz.mutations PROPERTIES LABELS unit)

# Compiled in every build, so that it is linted.
add_library(libfuzzer_main OBJECT libfuzzer_main.cc)
target_link_libraries(libfuzzer_main PRIVATE listcast_base)
if(LISTCAST_LIBFUZZER)
  add_executable(listcast-fuzz)
  target_link_libraries(listcast-fuzz PRIVATE libfuzzer_main fuzz_targets)
  target_link_options(listcast-fuzz PRIVATE -fsanitize=fuzzer)
endif()
