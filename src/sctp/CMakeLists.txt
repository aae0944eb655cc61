pkg_check_modules(usrsctp REQUIRED IMPORTED_TARGET usrsctp)
listcast_add_library(sctp listcast_base)
target_link_libraries(listcast_sctp PRIVATE PkgConfig::usrsctp Threads::Threads)
