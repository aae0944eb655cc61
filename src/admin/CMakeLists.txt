find_package(prometheus-cpp REQUIRED)
listcast_add_library(admin listcast_http PkgConfig::sodium prometheus-cpp::core)
