find_package(SQLiteCpp REQUIRED)
listcast_add_library(monitor
  listcast_admin listcast_backend listcast_cluster listcast_io listcast_membership listcast_telemetry
  spdlog::spdlog SQLiteCpp)

find_program(TSC_EXECUTABLE tsc HINTS /usr/bin REQUIRED)
find_path(NODE_MODULE_DIRECTORY react-dom/umd PATHS /usr/share/nodejs REQUIRED NO_CMAKE_FIND_ROOT_PATH)
set(source_directory ${CMAKE_CURRENT_SOURCE_DIR}/dashboard)
file(GLOB dashboard_sources CONFIGURE_DEPENDS dashboard/*)
add_custom_command(OUTPUT dashboard_assets.inc
  COMMAND ${CMAKE_COMMAND} -E rm -rf dist
  COMMAND ${TSC_EXECUTABLE} --project ${source_directory} --outDir dist
  COMMAND ${CMAKE_COMMAND} -E copy ${source_directory}/index.html ${source_directory}/style.css
    ${NODE_MODULE_DIRECTORY}/react/umd/react.production.min.js
    ${NODE_MODULE_DIRECTORY}/react-dom/umd/react-dom.production.min.js dist
  COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/embed_dashboard.cmake
  DEPENDS ${dashboard_sources} embed_dashboard.cmake)
target_sources(listcast_monitor PRIVATE dashboard_assets.inc)
target_include_directories(listcast_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
