listcast_add_unit_test(gateway listcast_gateway listcast_directory listcast_lab_browser listcast_relay OpenSSL::SSL)
target_sources(gateway_test PRIVATE ../client/call_fixture.cc ../client/participant.cc)
