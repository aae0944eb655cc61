listcast_add_library(lab_scenario listcast_emulation listcast_topology
  fmt::fmt nlohmann_json::nlohmann_json)
