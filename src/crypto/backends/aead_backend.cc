#include "crypto/backends/aead_backend.h"

namespace listcast::crypto {

std::unique_ptr<AeadBackend> create_fastest_backend(ByteView key) {
#ifdef LISTCAST_HAS_IPSEC_MB
  if (auto backend = create_ipsec_mb_backend(key)) return backend;
#endif
  return create_openssl_backend(key);
}

}  // namespace listcast::crypto
