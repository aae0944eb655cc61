listcast_add_library(auth listcast_base listcast_crypto)
target_link_libraries(listcast_auth PRIVATE absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto)
