#pragma once

#include <openssl/types.h>

namespace listcast::webrtc {

// Returns an OpenSSL library context with the default provider's algorithms, but only those key
// types, decoders and ciphers that a DTLS peer needs. OpenSSL 3.0 tries to combine all of them for
// each certificate that it reads, which is a third of a handshake (journal/join-cost.md). Returns
// null, which stands for the default context, if OpenSSL cannot create it.
OSSL_LIB_CTX* get_dtls_library();

}  // namespace listcast::webrtc
