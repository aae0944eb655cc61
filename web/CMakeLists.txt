find_program(TSC_EXECUTABLE tsc HINTS /usr/bin REQUIRED)
file(GLOB web_sources CONFIGURE_DEPENDS client/* page/*)
add_custom_command(OUTPUT web_files.inc
  COMMAND ${CMAKE_COMMAND} -E rm -rf dist
  COMMAND ${TSC_EXECUTABLE} --project ${CMAKE_CURRENT_SOURCE_DIR} --outDir dist
  COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/embed_files.cmake
  DEPENDS ${web_sources} tsconfig.json embed_files.cmake)

listcast_add_library(web)
target_sources(listcast_web PRIVATE web_files.inc)
target_include_directories(listcast_web PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
