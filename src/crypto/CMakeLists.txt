listcast_add_library(crypto listcast_base OpenSSL::Crypto PkgConfig::sodium)

# Intel IPsec-MB exists only for x86-64, where it is the faster backend (journal/aead-backend.md).
# A processor without AES-NI uses OpenSSL in any build.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set(default_backend ipsec_mb)
else()
  set(default_backend openssl)
endif()
set(LISTCAST_AEAD_BACKEND ${default_backend} CACHE STRING "AES-GCM library: ipsec_mb or openssl")

target_sources(listcast_crypto PRIVATE backends/aead_backend.cc backends/aead_openssl.cc)
if(LISTCAST_AEAD_BACKEND STREQUAL "ipsec_mb")
  target_sources(listcast_crypto PRIVATE backends/aead_ipsec_mb.cc)
  target_compile_definitions(listcast_crypto PRIVATE LISTCAST_HAS_IPSEC_MB)
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(listcast_crypto PRIVATE ${IPSEC_MB_LIBRARY})
endif()
