listcast_add_library(lab_scenario listcast_emulation fmt::fmt nlohmann_json::nlohmann_json)
