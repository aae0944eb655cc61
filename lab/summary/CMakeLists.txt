find_package(ZLIB REQUIRED)
listcast_add_library(lab_summary listcast_lab_timing ZLIB::ZLIB)
