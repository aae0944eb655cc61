# The install rules of the library, its headers, its CMake package and its pkg-config file.
include(CMakePackageConfigHelpers)

set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})
set(cmake_package_directory ${library_directory}/cmake/Listcast)

install(TARGETS listcast_shared EXPORT ListcastConfig
  LIBRARY DESTINATION ${library_directory} COMPONENT library NAMELINK_COMPONENT development
  INCLUDES DESTINATION include)
install(DIRECTORY include/listcast TYPE INCLUDE COMPONENT development)
install(DIRECTORY examples DESTINATION share/doc/liblistcast-dev COMPONENT development)
install(EXPORT ListcastConfig NAMESPACE Listcast:: DESTINATION ${cmake_package_directory}
  COMPONENT development)
write_basic_package_version_file(ListcastConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/ListcastConfigVersion.cmake
  DESTINATION ${cmake_package_directory} COMPONENT development)
configure_file(cmake/listcast.pc.in listcast.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/listcast.pc DESTINATION ${library_directory}/pkgconfig
  COMPONENT development)
