listcast_add_unit_test(lab_scenario listcast_lab_scenario)
target_compile_definitions(lab_scenario_test PRIVATE
  SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios"
  EVERY_KEY_PATH="${CMAKE_CURRENT_SOURCE_DIR}/every_key.json")
