listcast_add_library(lab_scenario fmt::fmt nlohmann_json::nlohmann_json)
