listcast_add_unit_test(http listcast_http listcast_io OpenSSL::SSL)
target_compile_options(http_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
