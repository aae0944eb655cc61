listcast_add_library(send_path listcast_io listcast_lab_load listcast_lab_scenario listcast_link
  listcast_wire)

add_executable(listcast-compare-send-paths main.cc)
target_link_libraries(listcast-compare-send-paths PRIVATE listcast_send_path CLI11::CLI11 fmt::fmt)
