listcast_add_subdirectories(*)
