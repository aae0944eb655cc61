listcast_add_unit_test(client listcast_client listcast_cluster listcast_directory listcast_relay)

# A known issue (docs/known-issues.md): about one seed in 15 must lack frames of the high layer, and
# nothing else.
set(name scenario.known-issues.rate-after-gateway-link-loss)
add_test(NAME ${name}
  COMMAND client_test --gtest_fail_fast --gtest_brief=1 --gtest_filter=*RandomMovesFiltersAndLoss*)
set_tests_properties(${name} PROPERTIES LABELS scenario ENVIRONMENT LISTCAST_SEED_COUNT=240
  PASS_REGULAR_EXPRESSION ", track 2" FAIL_REGULAR_EXPRESSION ", track [^2]")
