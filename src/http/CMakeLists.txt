# Static, so that an application that uses the SDK can link any version of Boost.
set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 CONFIG REQUIRED COMPONENTS url)
listcast_add_library(http absl::strings fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
target_link_libraries(listcast_http PRIVATE absl::any_invocable absl::cleanup absl::flat_hash_map listcast_io Boost::url OpenSSL::SSL)
# Asio has memory fences, which GCC's ThreadSanitizer warns about.
target_compile_options(listcast_http PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
