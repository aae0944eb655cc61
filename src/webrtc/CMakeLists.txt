pkg_check_modules(webrtc_libraries REQUIRED IMPORTED_TARGET GLOBAL libre libsrtp2)
listcast_add_library(webrtc listcast_congestion listcast_rtp absl::flat_hash_map absl::flat_hash_set)
target_link_libraries(listcast_webrtc PRIVATE
  listcast_crypto absl::strings fmt::fmt OpenSSL::SSL PkgConfig::webrtc_libraries)
