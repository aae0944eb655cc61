listcast_add_library(sim_scenario listcast_sim listcast_gateway listcast_lab_runner)

# Runs scenarios/<path>.json on simulated time, so the result does not depend on the machine's load.
# The independent checker reads its history too, apart from the checks that EXCLUDE names.
# SEED replaces the file's seed, and ends the test's name.
function(listcast_add_scenario_test path)
  cmake_parse_arguments(PARSE_ARGV 1 test "" SEED EXCLUDE)
  list(TRANSFORM test_EXCLUDE PREPEND --exclude=)
  string(REPLACE "/" "." name scenario.${path})
  if(test_SEED)
    string(APPEND name .seed_${test_SEED})
    list(APPEND test_UNPARSED_ARGUMENTS --seed ${test_SEED})
  endif()
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m independent_check.simulate ${test_EXCLUDE} --
    $<TARGET_FILE:listcast-sim> --scenario ${PROJECT_SOURCE_DIR}/scenarios/${path}.json
    ${test_UNPARSED_ARGUMENTS})
  set_tests_properties(${name} PROPERTIES
    LABELS scenario ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tools)
endfunction()

# Marks a known issue (docs/known-issues.md): the file's check of that index must fail with a value that
# starts with value_pattern, and no other check.
function(listcast_expect_failed_check name index value_pattern)
  string(REPEAT "{[^}]*\"pass\"}," ${index} passed_checks)
  set_tests_properties(${name} PROPERTIES FAIL_REGULAR_EXPRESSION ": FAIL|Traceback" PASS_REGULAR_EXPRESSION
    "\"valid\":true,\"checks\":.${passed_checks}{[^}]*\"value\":${value_pattern}[^}]*\"fail\"}(,{[^}]*\"pass\"})+]")
endfunction()

file(GLOB fault_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/faults/*.json)
foreach(fault_file IN LISTS fault_files)
  cmake_path(GET fault_file STEM stem)
  listcast_add_scenario_test(faults/${stem} --call-count 12)
endforeach()
listcast_add_scenario_test(every-action)
listcast_add_scenario_test(webrtc-faults)
# These faults nearly stop home links.
listcast_add_scenario_test(shared-link-faults EXCLUDE P5 "C5 offered")
listcast_add_scenario_test(stability/link-stall EXCLUDE P5 "P8 99.9%")
listcast_add_scenario_test(stability/link-stall SEED 14 EXCLUDE P5 "P8 99.9%")
listcast_expect_failed_check(scenario.stability.link-stall.seed_14 0 "0[.]008")
foreach(name failure-after-drain failure-between-stalls muted-uplink-cut site-loss-during-joins
    site-loss-webrtc)
  add_test(NAME scenario.stability.${name} COMMAND listcast-sim
    --scenario ${PROJECT_SOURCE_DIR}/scenarios/stability/${name}.json)
  set_tests_properties(scenario.stability.${name} PROPERTIES LABELS scenario)
endforeach()
listcast_add_scenario_test(relays/failure-series --call-count 4)
listcast_add_scenario_test(relays/slow-relay --call-count 4)
# A lossy link is no failed relay, so the file has its own limit for the gap.
listcast_add_scenario_test(relays/large-datagrams EXCLUDE P5)
# A history does not record the CPU cap of --relay-speed as a fault.
listcast_add_scenario_test(relays/hot-relay --call-count 40 --relay-speed 0.2 EXCLUDE P7 "P8 99.9%")
listcast_add_scenario_test(relays/full-site --call-count 32 --relay-speed 0.2 EXCLUDE P7 "P8 99.9%")
listcast_add_scenario_test(relays/all-overloaded --call-count 9 --relay-speed 0.06
  EXCLUDE P5 P7 "P8 99.9%")
add_test(NAME scenario.relays.failure-at-80-percent COMMAND listcast-sim --call-count 80
  --relay-speed 0.2 --scenario ${PROJECT_SOURCE_DIR}/scenarios/relays/failure-at-80-percent.json)
set_tests_properties(scenario.relays.failure-at-80-percent PROPERTIES LABELS scenario)
# The overloaded relay reports itself as slow, which the checker cannot know to be true. Every other
# check must pass, in ten seeds.
add_test(NAME scenario.relays.distant-overload COMMAND bash -c [[
  for seed in $(seq 10); do "$0" --scenario "$1" --relay-speed 0.016 --seed $seed 2>&1; done |
  grep -Ev '^fail +P7 +false_verdict_count +1 +slow relay perth-relay-0 ' | tee /dev/stderr |
  awk '/^(fail|invalid)/ { failed = 1 } /^pass +Q3/ { count++ } END { exit failed || count != 10 }']]
  $<TARGET_FILE:listcast-sim> ${PROJECT_SOURCE_DIR}/scenarios/relays/distant-overload.json)
set_tests_properties(scenario.relays.distant-overload PROPERTIES LABELS scenario)
listcast_add_scenario_test(relays/all-throttled)
# A known issue (docs/known-issues.md): with downlinks of 10 Mbps, only the check of the recovery must fail.
set(throttled_file ${PROJECT_SOURCE_DIR}/scenarios/relays/all-throttled.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${throttled_file})
file(READ ${throttled_file} scenario_text)
string(JSON scenario_text SET "${scenario_text}" home_links classes 1 down_mbps 10)
file(CONFIGURE OUTPUT narrow-downlinks.json CONTENT "@scenario_text@" @ONLY)
add_test(NAME scenario.relays.all-throttled.narrow-downlinks COMMAND listcast-sim
  --scenario ${CMAKE_CURRENT_BINARY_DIR}/narrow-downlinks.json)
set_tests_properties(scenario.relays.all-throttled.narrow-downlinks PROPERTIES LABELS scenario
  PASS_REGULAR_EXPRESSION "\"valid\":true,\"checks\":.{[^}]*\"pass\"},{[^}]*\"status\":\"fail\"")
# A known issue (docs/known-issues.md): after a stall of 1 s, the check of the delivery must fail, and only Q5.
set(stall_file ${PROJECT_SOURCE_DIR}/scenarios/stability/link-stall.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${stall_file})
file(READ ${stall_file} scenario_text)
string(REPLACE "\"at_s\": 5.4" "\"at_s\": 6" scenario_text "${scenario_text}")
string(REPLACE "[7.4, 20]" "[8, 15]" scenario_text "${scenario_text}")
file(CONFIGURE OUTPUT long-link-stall.json CONTENT "@scenario_text@" @ONLY)
add_test(NAME scenario.stability.link-stall.one-second COMMAND listcast-sim
  --scenario ${CMAKE_CURRENT_BINARY_DIR}/long-link-stall.json)
set_tests_properties(scenario.stability.link-stall.one-second PROPERTIES LABELS scenario
  PASS_REGULAR_EXPRESSION "fail +Q5 +delivery_ratio"
  FAIL_REGULAR_EXPRESSION "fail +P[0-9]|\"valid\":false")
listcast_add_scenario_test(attribution/hidden-loss)
listcast_add_scenario_test(attribution/small-losses)
listcast_add_scenario_test(attribution/many-faults)
listcast_add_scenario_test(attribution/many-faults SEED 2)
# A known issue (docs/known-issues.md): P5 must fail, and no other check.
listcast_add_scenario_test(attribution/no-blame --group video --call-count 8)
set_tests_properties(scenario.attribution.no-blame PROPERTIES
  PASS_REGULAR_EXPRESSION "P5 delivery resumes in 1 s: FAIL"
  FAIL_REGULAR_EXPRESSION "(C[0-9]|P[1-46-9]) [^:]*: FAIL")
listcast_add_scenario_test(independent/lossy-feedback)
# Each simulated relay is sized for its load before the stall, which this churn can double at 10 calls.
listcast_add_scenario_test(stability/host-stall --call-count 30)
# No relay with room is reachable, so audio is shed too.
listcast_add_scenario_test(attribution/one-overloaded EXCLUDE "C5 audio")
listcast_add_scenario_test(attribution/overload --call-count 12 EXCLUDE "C5 audio")
# Their directory gets under 20 requests per second, which vary by more than C4's ratio.
listcast_add_scenario_test(attribution/relay-faults --call-count 12 EXCLUDE C4)
listcast_add_scenario_test(stability/relay-link-lossy EXCLUDE C4)
listcast_add_scenario_test(stability/relay-link-50)
listcast_add_scenario_test(stability/relay-link-95)
add_test(NAME scenario.stability.site-links-85 COMMAND listcast-sim
  --scenario ${PROJECT_SOURCE_DIR}/scenarios/stability/site-links-85.json)
# The network has `multiple` times the rate that the calls need, apart from a dip of 5 s.
function(listcast_add_network_dip_test name stem multiple)
  add_test(NAME ${name} COMMAND listcast-sim
    --scenario ${PROJECT_SOURCE_DIR}/scenarios/stability/${stem}.json
    --network-rate 4 ${multiple} --network-rate 8 0.3 --network-rate 13 ${multiple})
  set_tests_properties(${name} PROPERTIES LABELS scenario)
endfunction()
listcast_add_network_dip_test(scenario.stability.network-dip network-dip 1.75)
listcast_add_network_dip_test(scenario.stability.network-dip.85-percent network-dip 1.176)
listcast_add_network_dip_test(scenario.stability.network-dip.sdk network-dip-sdk 1.176)
set_tests_properties(scenario.stability.site-links-85 PROPERTIES LABELS scenario)
# The file checks C5 during its fallback. Before it, senders probe their uplinks' rates.
listcast_add_scenario_test(independent/degraded-relays EXCLUDE "C5 offered")
foreach(seed 3105 3219 3276 7305 7312 7317 7329 7338)
  listcast_add_scenario_test(independent/overload-${seed})
endforeach()

file(GLOB home_link_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/home-links/*.json)
foreach(home_link_file IN LISTS home_link_files)
  cmake_path(GET home_link_file STEM stem)
  # C4 covers the loss of one site, not of all relays. Each file has its own window for C5's load.
  listcast_add_scenario_test(home-links/${stem} EXCLUDE C4 "C5 offered")
endforeach()
listcast_add_scenario_test(home-links/fallback-small-calls SEED 3 EXCLUDE C4 "C5 offered")
# A known issue (docs/known-issues.md): the first check must fail, and no other one.
set_tests_properties(scenario.home-links.mixed-call PROPERTIES
  PASS_REGULAR_EXPRESSION "\"valid\":true,\"checks\":.{[^}]*\"status\":\"fail\""
  FAIL_REGULAR_EXPRESSION "},{[^}]*\"status\":\"[^p]")
# A known issue (docs/known-issues.md): the independent check of P5 must fail for one flow, and no other check.
set_tests_properties(scenario.home-links.random-loss PROPERTIES
  PASS_REGULAR_EXPRESSION "P5 delivery resumes in 1 s: FAIL, 1 of"
  FAIL_REGULAR_EXPRESSION "(C[0-9]|P[1-46-9]) [^:]*: FAIL|\"status\":\"[^p]|\"valid\":false")
# A queue on a joiner's downlink fails its session with a distant standby, whose datagrams arrive.
add_test(NAME scenario.independent.degraded-relays.seed_3 COMMAND listcast-sim
  --scenario ${PROJECT_SOURCE_DIR}/scenarios/independent/degraded-relays.json --seed 3)
set_tests_properties(scenario.independent.degraded-relays.seed_3 PROPERTIES LABELS scenario)

# Open bugs (docs/known-issues.md). CHECK names an independent check that is expected to fail.
function(listcast_add_known_issue_scenario stem)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" CHECK)
  list(TRANSFORM test_CHECK PREPEND --check=)
  add_test(NAME scenario.known-issues.${stem} COMMAND /usr/bin/python3 -B
    ${CMAKE_CURRENT_SOURCE_DIR}/expect_known_issue.py ${test_CHECK} -- $<TARGET_FILE:listcast-sim>
    --scenario ${PROJECT_SOURCE_DIR}/scenarios/known-issues/${stem}.json ${test_UNPARSED_ARGUMENTS})
  set_tests_properties(scenario.known-issues.${stem} PROPERTIES
    LABELS scenario ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tools)
endfunction()

foreach(stem browser-rebinding direct-path-loss large-datagrams pause-during-drain site-loss-tail)
  listcast_add_known_issue_scenario(${stem})
endforeach()
listcast_add_known_issue_scenario(full-site --relay-speed 0.022)
listcast_add_known_issue_scenario(downlink-rate-fall CHECK "P5 delivery resumes")
listcast_add_known_issue_scenario(site-loss-directory-burst CHECK "C4 relay failures")
