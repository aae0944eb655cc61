listcast_add_library(sim
  listcast_client listcast_cluster listcast_directory listcast_relay listcast_lab_check
  listcast_lab_load)
add_subdirectory(scenario)
add_library(sim_main OBJECT main.cc)
target_link_libraries(sim_main PUBLIC listcast_sim_scenario CLI11::CLI11)

function(listcast_add_simulator name)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE sim_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endfunction()

listcast_add_simulator(listcast-sim)
add_test(NAME sim.batch COMMAND listcast-sim --count 200)
# A paused replica stores an address from before a NAT rebinding; a site is cut just after its return.
# Relayed video follows direct copies that have filled the uplink's bound.
foreach(seed 13482 58216 1338 921255 1007942 1016073)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# A downlink's drop from before a pause is reported after it.
add_test(NAME sim.seed_930719 COMMAND listcast-sim --seed 930719)
add_test(NAME sim.seed_930669 COMMAND listcast-sim --seed 930669)
# MTU probes, jitter, random loss, a false fall and the end of a fallback have exceeded an uplink.
foreach(seed 5388 11384 6018690 6022103 6031515 6032252 11030421)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# Excess traffic, video gaps, late loss and a second move have failed these seeds.
foreach(seed 13021546 6008352 6013214 6030894 7005576 7023803 7031182 7060523 7096146)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# A reordered datagram is reported as missing together with those of an old partition.
add_test(NAME sim.seed_16010165 COMMAND listcast-sim --seed 16010165)
# A NAT rebinds just after all relays were cut off.
add_test(NAME sim.seed_13001913 COMMAND listcast-sim --seed 13001913)
# An old disk tells a node of the old disk from which that one has recovered.
add_test(NAME sim.seed_50004816 COMMAND listcast-sim --seed 50004816)
# A disturbance multiplied the relays' traffic by five.
add_test(NAME sim.seed_13021892 COMMAND listcast-sim --seed 13021892)
# A client leaves during a partition of 3 s, so its relay misses the close frame.
add_test(NAME sim.seed_40003942 COMMAND listcast-sim --seed 40003942)
# A join has no answer for longer than its call's history.
add_test(NAME sim.seed_40093414 COMMAND listcast-sim --seed 40093414)
# Extra traffic or loss outlasted a disturbance.
foreach(seed 13007342 40045141 22002537)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# A site's fault has stopped media for 1.9 s.
add_test(NAME sim.seed_60003282 COMMAND listcast-sim --seed 60003282)
# A fallback has exceeded a slow uplink.
add_test(NAME sim.seed_16009302 COMMAND listcast-sim --seed 16009302)
# Known issues (docs/known-issues.md).
set(failing_seeds 16033217 12002604 71001157 92007119 92013416 60016166)
set(failed_promises C5 C5 Q5 Q5 Q5 P5)
foreach(seed promise IN ZIP_LISTS failing_seeds failed_promises)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed} --expect-failure ${promise})
endforeach()
# Behind a policer, a sender joins again during a fallback, or its relays return.
foreach(seed 1852 2853 1204151 1204403)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# Loss or a relay's failure has stopped a video for over 1 s.
foreach(seed 799 3006274 6011706 11024829)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# A full home link drops nothing, but delays video in the relay's queue, or is silent for a second.
foreach(seed 3009037 7009245 7089047)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# Two successive sessions of one client drop video in their queues.
foreach(seed 13024816 14016883)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# The probes of an avoided link have suppressed its keepalive.
add_test(NAME sim.seed_7049004 COMMAND listcast-sim --seed 7049004)
# A replay expires at once; a relay's pause hides the age of an idle session's gaps.
foreach(seed 6003652 9107622 1012)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
# Queues and pauses that have caused verdicts on other hops.
foreach(seed 1240346 3002046 3001317 1240620 3002562 3006388)
  add_test(NAME sim.seed_${seed} COMMAND listcast-sim --seed ${seed})
endforeach()
add_test(NAME sim.replay COMMAND listcast-sim --seed 1000 --count 12 --check-replay)
# A browser's NAT rebinds; its downlink reorders; its receive buffer overflows in a pause.
foreach(seed 1202 1275 31801 31039 205642 2001608 1012093 1012937 123 257 253)
  add_test(NAME sim.gateways.seed_${seed} COMMAND listcast-sim --gateways --seed ${seed})
endforeach()
# A sender's first packets reach an SDK member before the roster that names it; a whole call moves;
# a browser subscribes again between two join attempts; it reuses a section after a late answer.
foreach(seed 785 5151 35867 37376 39945)
  add_test(NAME sim.gateways.seed_${seed} COMMAND listcast-sim --gateways --seed ${seed})
endforeach()
# A gateway does not hear its browsers; it loses its relays twice; it lacks the directory during a
# source join, and during a leave; unpaced audio exceeds a downlink's rate after heavy loss.
foreach(seed 892 20370 183 34121 201583 101740)
  add_test(NAME sim.gateways.seed_${seed} COMMAND listcast-sim --gateways --seed ${seed})
endforeach()
# All members are on a gateway without the directory, and another one joins and leaves at once.
foreach(seed 409336 408802)
  add_test(NAME sim.gateways.seed_${seed} COMMAND listcast-sim --gateways --seed ${seed})
endforeach()
# The members of a call leave a gateway without relays at different times, or as its relays return.
# A sender moves in the middle of a frame, after its receivers, or after lost packets.
foreach(seed 101927 301449 202430 1004647 1014425 408803)
  add_test(NAME sim.gateways.seed_${seed} COMMAND listcast-sim --gateways --seed ${seed})
endforeach()
# A sender moves just after a keyframe; a standby stays in a distant site; a keyframe request is lost.
foreach(seed 406275 1010589 2007771)
  add_test(NAME sim.gateways.seed_${seed} COMMAND listcast-sim --gateways --seed ${seed})
endforeach()
# A gateway answers a direct session's datagram at once with a close frame.
add_test(NAME sim.gateways.seed_6003101 COMMAND listcast-sim --gateways --seed 6003101)
# A browser stops a receiver, and subscribes to its track again before the pending answer.
add_test(NAME sim.gateways.seed_6005210 COMMAND listcast-sim --gateways --seed 6005210)
# A known issue (docs/known-issues.md).
add_test(NAME sim.gateways.seed_6010847
  COMMAND listcast-sim --gateways --seed 6010847 --expect-failure P5)
add_test(NAME sim.gateways.batch COMMAND listcast-sim --gateways --count 200)
foreach(profile drains faulty_drains)
  add_test(NAME sim.gateways.${profile} COMMAND listcast-sim --gateways --profile ${profile} --count 30)
endforeach()
# A standby drains just before `resume`; a large call moves; the new gateway prefers a dead relay.
foreach(seed 72 124 294)
  add_test(NAME sim.gateways.drains_seed_${seed}
    COMMAND listcast-sim --gateways --profile drains --seed ${seed})
endforeach()
# Both hosts of a handover get the same packets: without an echo, and at the start of a keyframe.
# The run ends while two gateways have a direct session.
foreach(seed 3998 4101 11114)
  add_test(NAME sim.gateways.faulty_drains_seed_${seed}
    COMMAND listcast-sim --gateways --profile faulty_drains --seed ${seed})
endforeach()
add_test(NAME sim.gateways.overload
  COMMAND listcast-sim --gateways --profile overload --seed 2 --count 23)
# Known issues (docs/known-issues.md).
foreach(seed 1 70)
  add_test(NAME sim.gateways.overload_seed_${seed}
    COMMAND listcast-sim --gateways --profile overload --seed ${seed} --expect-failure Q5)
endforeach()
add_test(NAME sim.gateways.replay COMMAND listcast-sim --gateways --seed 2 --count 8 --check-replay)

# Each planted bug must make some seed fail with the promise that it breaks.
function(listcast_add_planted_bug_test name expected_failure)
  add_test(NAME sim.planted.${name}
    COMMAND ${ARGN} --count 3000 --expect-failure ${expected_failure})
endfunction()

# Builds a simulator in which one text of the client's `source` is replaced. The patched object
# takes the place of the library's.
function(listcast_add_patched_simulator name source old_text new_text)
  set(path ${PROJECT_SOURCE_DIR}/src/client/${source})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} text)
  string(REPLACE "${old_text}" "${new_text}" patched_text "${text}")
  if(patched_text STREQUAL text)
    message(WARNING "The test of ${name} will fail: ${source} no longer contains ${old_text}")
  endif()
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "@patched_text@" @ONLY)
  listcast_add_simulator(${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
endfunction()

listcast_add_patched_simulator(sim_no_duplicate_filter receive/reorder_buffer.cc
  "if (header.sequence < next_sequence_) return false"
  "if (header.sequence < next_sequence_) return output.deliver_packet(header, payload, {}), true")
listcast_add_patched_simulator(sim_no_leave_filter delivery_filter.cc
  " && peer->is_accepted" "")
listcast_add_planted_bug_test(no_duplicate_filter P4 sim_no_duplicate_filter)
listcast_add_planted_bug_test(no_leave_filter "P3 delivery_after_leave" sim_no_leave_filter)
listcast_add_planted_bug_test(ack_before_fsync P1 listcast-sim --disk-defect early_completion)
listcast_add_planted_bug_test(vote_before_recovery P1 listcast-sim --disk-defect always_current)

# They use every core, which would disturb the tests on real processes.
get_property(tests DIRECTORY PROPERTY TESTS)
set_tests_properties(${tests} PROPERTIES LABELS sim RUN_SERIAL ON)

add_subdirectory(scripted)
