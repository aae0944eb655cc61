# Loaded into directory nodes with LD_PRELOAD.
add_library(listcast_unsynced_writes MODULE interposer.cc)
target_include_directories(listcast_unsynced_writes PRIVATE ${PROJECT_SOURCE_DIR})
set_target_properties(listcast_unsynced_writes PROPERTIES CXX_VISIBILITY_PRESET default)
# A sanitizer's runtime cannot be preloaded into a program that was built without it.
target_compile_options(listcast_unsynced_writes PRIVATE -fno-sanitize=all)
target_link_options(listcast_unsynced_writes PRIVATE -fno-sanitize=all)
