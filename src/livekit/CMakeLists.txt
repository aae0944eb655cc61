find_package(ZLIB REQUIRED)
listcast_add_library(livekit listcast_membership absl::strings fmt::fmt protobuf::libprotobuf ZLIB::ZLIB)
