# Adds every directory that matches one of the glob patterns and has a CMakeLists.txt.
function(listcast_add_subdirectories)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt)
  file(GLOB list_files CONFIGURE_DEPENDS ${ARGN})
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Adds the directory in src/ that defines `target`, and those of the libraries that it links.
function(listcast_add_with_dependencies target)
  if(TARGET ${target} OR NOT target MATCHES "^listcast_(.+)")
    return()
  endif()
  add_subdirectory(src/${CMAKE_MATCH_1})
  get_target_property(libraries ${target} LINK_LIBRARIES)
  foreach(library IN LISTS libraries)
    listcast_add_with_dependencies(${library})
  endforeach()
endfunction()

# Defines the static library listcast_<name> from the .cc and .proto files of the current directory,
# apart from main.cc. RECURSIVE includes subdirectories. The remaining arguments are the libraries it
# links.
function(listcast_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 library RECURSIVE "" "")
  set(glob_mode GLOB)
  if(library_RECURSIVE)
    set(glob_mode GLOB_RECURSE)
  endif()
  file(${glob_mode} sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(listcast_${name} STATIC ${sources})
  target_include_directories(listcast_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR})
  target_link_libraries(listcast_${name} PUBLIC ${library_UNPARSED_ARGUMENTS})

  file(${glob_mode} proto_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  foreach(proto_file IN LISTS proto_files)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${output_directory}/${proto_file})
    file(MAKE_DIRECTORY ${output_directory})
    add_custom_command(OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=${output_directory} -I${PROJECT_SOURCE_DIR}/src ${proto_file}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${proto_file})
    set_source_files_properties(${stem}.cc PROPERTIES COMPILE_OPTIONS -w)
    target_sources(listcast_${name} PRIVATE ${stem}.cc ${stem}.h)
    target_include_directories(listcast_${name} SYSTEM PUBLIC ${output_directory})
    target_link_libraries(listcast_${name} PUBLIC protobuf::libprotobuf-lite)
  endforeach()
endfunction()

include(GoogleTest)
add_custom_target(unit_tests)
add_custom_target(thread_sanitizer_tests)

# Defines the GoogleTest program <name>_test from the .cc files of the current directory. The
# remaining arguments are the libraries it links.
function(listcast_add_unit_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_compile_options(${name}_test PRIVATE -O1)
  target_link_libraries(${name}_test PRIVATE
    ${ARGN} listcast_emulation GTest::gmock_main ${RAPIDCHECK_LIBRARY})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  add_dependencies(unit_tests ${name}_test)
  # These two are long and single-threaded.
  if(NOT name MATCHES "^(client|sim_scripted)$")
    add_dependencies(thread_sanitizer_tests ${name}_test)
  endif()
  # One CTest test per case, so that the slow cases of one program run in parallel.
  gtest_discover_tests(${name}_test TEST_PREFIX unit.${name}. NO_PRETTY_VALUES
    DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
    PROPERTIES LABELS unit ENVIRONMENT RC_PARAMS=seed=1)
endfunction()
