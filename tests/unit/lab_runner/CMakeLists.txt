listcast_add_unit_test(lab_runner listcast_lab_runner)
target_compile_definitions(lab_runner_test PRIVATE
  SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
