listcast_add_unit_test(link listcast_link)

# QEMU's default processor has no AES-NI. The sanitizers do not run under QEMU, and their builds
# select tests by the prefix "unit.".
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_test(NAME link.without_aes_ni COMMAND qemu-x86_64 -cpu qemu64 $<TARGET_FILE:link_test>
    --gtest_filter=*ConnectsWithAServerKey:*ReplayedAndModified*:RekeyingTest.*)
  set_tests_properties(link.without_aes_ni PROPERTIES LABELS unit)
endif()
