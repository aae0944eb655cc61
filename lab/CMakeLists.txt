listcast_add_subdirectories(*)

add_executable(listcast-lab main.cc)
target_link_libraries(listcast-lab PRIVATE
  CLI11::CLI11 listcast_lab_capacity listcast_lab_check listcast_lab_runner)
add_dependencies(listcast-lab listcast)
