listcast_add_library(record listcast_bridge absl::cleanup ${CMAKE_DL_LIBS})

pkg_check_modules(ffmpeg REQUIRED IMPORTED_TARGET libavformat libavcodec libavutil)
add_library(listcast_muxer MODULE muxer/matroska_file.cc)
target_link_libraries(listcast_muxer PRIVATE listcast_base absl::cleanup fmt::fmt PkgConfig::ffmpeg)
set_target_properties(listcast_muxer PROPERTIES
  PREFIX "" OUTPUT_NAME muxer LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/listcast)
add_dependencies(listcast_record listcast_muxer)
