# Profile-guided and link-time optimization of the data path in the program `listcast`. It saves 1 to
# 5% of a relay's CPU time (journal/relay-cache-misses.md). `make build` and `make package` turn it
# on. It is off otherwise, because the data path is then compiled three times.
option(LISTCAST_PROFILE_GUIDED "Optimize the relay with the profile of a training run" OFF)

# Defines an object library of the data path. Its objects take the place of the static libraries'.
function(listcast_add_data_path name)
  file(GLOB sources CONFIGURE_DEPENDS src/link/*.cc src/relay/*.cc src/wire/*.cc src/base/payload.cc
    src/crypto/aead.cc src/telemetry/relay_telemetry.cc src/telemetry/stream_table.cc)
  add_library(${name} OBJECT ${sources})
  target_link_libraries(${name} PUBLIC listcast_relay)
  # Without these two, the profile would name files and local functions by their object's path.
  target_compile_options(${name} PRIVATE ${ARGN} --param=profile-func-internal-id=1
    -fprofile-prefix-path=${PROJECT_BINARY_DIR}/CMakeFiles/${name}.dir)
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endfunction()

add_executable(relay_training bench/training/main.cc)
target_link_libraries(relay_training PRIVATE listcast_relay)
set_target_properties(relay_training PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
if(NOT LISTCAST_PROFILE_GUIDED OR NOT CMAKE_CXX_COMPILER_ID STREQUAL "GNU" OR CMAKE_CROSSCOMPILING)
  return()
endif()

set(profile_directory ${PROJECT_BINARY_DIR}/profile)
listcast_add_data_path(instrumented_data_path -fprofile-generate=${profile_directory})
target_link_libraries(relay_training PRIVATE instrumented_data_path)
target_link_options(relay_training PRIVATE -fprofile-generate)
add_custom_command(OUTPUT ${profile_directory}/complete
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${profile_directory}
  COMMAND relay_training
  COMMAND ${CMAKE_COMMAND} -E touch ${profile_directory}/complete
  DEPENDS relay_training COMMENT "Training the relay's data path")
add_custom_target(relay_profile DEPENDS ${profile_directory}/complete)

# Code that the training has not run is optimized as without a profile.
listcast_add_data_path(optimized_data_path -fprofile-use=${profile_directory}
  -fprofile-partial-training -flto=auto -Wno-error)
add_dependencies(optimized_data_path relay_profile)
target_link_libraries(listcast PRIVATE optimized_data_path)
target_link_options(listcast PRIVATE -flto=auto -Wno-error)
