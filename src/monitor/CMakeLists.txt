find_package(SQLiteCpp REQUIRED)
listcast_add_library(monitor
  listcast_admin listcast_cluster listcast_io listcast_membership listcast_telemetry spdlog::spdlog SQLiteCpp)

# The dashboard's files are compiled into the binary as raw string literals.
file(GLOB asset_files CONFIGURE_DEPENDS dashboard/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_files})
foreach(asset_file IN LISTS asset_files)
  cmake_path(GET asset_file FILENAME name)
  file(READ ${asset_file} content)
  string(APPEND asset_list "{\"${name}\", R\"asset(${content})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT generated/dashboard_assets.inc CONTENT "@asset_list@" @ONLY)
target_include_directories(listcast_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
