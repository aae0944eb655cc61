listcast_add_library(base fmt::fmt PkgConfig::sodium)
