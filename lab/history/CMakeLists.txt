listcast_add_library(lab_history fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
