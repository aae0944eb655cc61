listcast_add_library(gcc_controller listcast_congestion)

add_executable(listcast-compare-controllers main.cc)
target_link_libraries(listcast-compare-controllers PRIVATE
  listcast_bottleneck listcast_gcc_controller CLI11::CLI11 fmt::fmt)
