#pragma once

#include <srtp2/cipher.h>

namespace listcast::webrtc {

// Makes libsrtp2 use the AES-128-GCM of src/crypto, after checking it against its test vectors.
// Debian's libsrtp2 uses NSS, which takes several locks and allocations per packet. Call it once,
// after srtp_init.
srtp_err_status_t replace_gcm_cipher();

}  // namespace listcast::webrtc
