# Loaded into directory nodes with LD_PRELOAD.
add_library(listcast_unsynced_writes MODULE interposer.cc)
target_include_directories(listcast_unsynced_writes PRIVATE ${PROJECT_SOURCE_DIR})
set_target_properties(listcast_unsynced_writes PROPERTIES CXX_VISIBILITY_PRESET default)
