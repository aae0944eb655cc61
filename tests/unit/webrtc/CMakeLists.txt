listcast_add_unit_test(webrtc listcast_webrtc absl::strings OpenSSL::SSL)
