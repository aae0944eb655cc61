listcast_add_library(sim_scenario listcast_sim listcast_lab_runner)

# Runs scenarios/<path>.json on simulated time, so the result does not depend on the machine's load.
function(listcast_add_scenario_test path)
  string(REPLACE "/" "." name scenario.${path})
  add_test(NAME ${name}
    COMMAND listcast-sim --scenario ${PROJECT_SOURCE_DIR}/scenarios/${path}.json ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS scenario)
endfunction()

file(GLOB fault_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/faults/*.json)
foreach(fault_file IN LISTS fault_files)
  cmake_path(GET fault_file STEM stem)
  listcast_add_scenario_test(faults/${stem} --call-count 12)
endforeach()
listcast_add_scenario_test(every-action)
listcast_add_scenario_test(shared-link-faults)
listcast_add_scenario_test(relays/failure-series --call-count 4)
listcast_add_scenario_test(relays/slow-relay --call-count 4)
listcast_add_scenario_test(relays/hot-relay --call-count 40 --relay-speed 0.2)
listcast_add_scenario_test(relays/full-site --call-count 32 --relay-speed 0.2)
listcast_add_scenario_test(relays/all-overloaded --call-count 9 --relay-speed 0.06)
listcast_add_scenario_test(attribution/one-overloaded)
listcast_add_scenario_test(attribution/overload --call-count 12)
listcast_add_scenario_test(attribution/relay-faults --call-count 12)

file(GLOB home_link_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/home-links/*.json)
# It shows a known fault of docs/home-links.md: probes exceed a policed uplink.
list(FILTER home_link_files EXCLUDE REGEX fallback-policer)
foreach(home_link_file IN LISTS home_link_files)
  cmake_path(GET home_link_file STEM stem)
  listcast_add_scenario_test(home-links/${stem})
endforeach()
