listcast_add_library(bridge listcast_sdk listcast_io listcast_rtp absl::strings fmt::fmt nlohmann_json::nlohmann_json)
