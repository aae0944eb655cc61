listcast_add_library(bench_peer listcast_admin listcast_auth listcast_client listcast_cluster
  listcast_io listcast_lab_browser listcast_launch listcast_topology nlohmann_json::nlohmann_json)
add_executable(listcast-bench main.cc)
target_link_libraries(listcast-bench PRIVATE listcast_bench_peer CLI11::CLI11)
add_dependencies(listcast-bench listcast)
