listcast_add_subdirectories(*)

add_executable(listcast-lab main.cc)
target_link_libraries(listcast-lab PRIVATE
  CLI11::CLI11 listcast_lab_capacity listcast_lab_check listcast_lab_runner)
# Sanitizers bring their own allocator.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_sources(listcast-lab PRIVATE allocator_options.cc)
  target_link_libraries(listcast-lab PRIVATE PkgConfig::jemalloc)
endif()
add_dependencies(listcast-lab listcast)
