add_library(test_interposer MODULE interposer.cc)
set_target_properties(test_interposer PROPERTIES CXX_VISIBILITY_PRESET default)

# One CTest test per test_*.py. Each starts real processes, so it reserves cores.
find_program(PYTHON_EXECUTABLE python3 PATHS /usr/bin NO_DEFAULT_PATH)
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM stem)
  string(REGEX REPLACE "^test_" "e2e." name ${stem})
  add_test(NAME ${name} COMMAND ${PYTHON_EXECUTABLE} -B -m pytest -q ${test_file})
  set_tests_properties(${name} PROPERTIES
    LABELS e2e PROCESSORS 4 TIMEOUT 600 ENVIRONMENT LISTCAST_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
endforeach()
# If its Python proxy stalls for 75 ms, the relays reroute the stream that it measures.
set_tests_properties(e2e.copy_count PROPERTIES RUN_SERIAL TRUE)
# Two browsers and ffmpeg run beside the cluster.
set_tests_properties(e2e.browser e2e.browser_failover e2e.browser_media e2e.browser_moves
  PROPERTIES PROCESSORS 6)
# Several WebRTC stacks encode, and the faults have limits on the wall clock.
set_tests_properties(e2e.data_messages e2e.livekit e2e.livekit_faults PROPERTIES PROCESSORS 8)
# It has limits of 1 and 2 s on the wall clock, and a busy host stalls the browsers' encoders.
set_tests_properties(e2e.browser_promises PROPERTIES RUN_SERIAL TRUE)
# A gateway that lacks CPU time sheds video.
set_tests_properties(e2e.lab_webrtc PROPERTIES RUN_SERIAL TRUE)
# Its load grows with the number of cores.
set_tests_properties(e2e.fault_scenarios PROPERTIES
  RUN_SERIAL TRUE SKIP_REGULAR_EXPRESSION "\n([0-9]+ passed, )?[0-9]+ skipped in")
