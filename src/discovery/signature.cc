#include "discovery/signature.h"

#include <sodium.h>

namespace listcast::discovery {

void add_signatures(std::string_view message, const std::vector<cluster::DirectoryKey>& keys,
                    Signatures& signatures) {
  for (const cluster::DirectoryKey& key : keys) {
    if (signatures.size() == kMaxSignatureCount) break;
    Key public_key;
    std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret_key;
    crypto_sign_seed_keypair(public_key.data(), secret_key.data(), key.signing_seed.data());
    std::array<uint8_t, crypto_sign_BYTES> signature;
    crypto_sign_detached(signature.data(), nullptr, as_bytes(message).data(), message.size(),
                         secret_key.data());
    signatures.Add(std::string(as_text(signature)));
  }
}

bool has_signature(std::string_view message, const Signatures& signatures,
                   const std::vector<Key>& public_keys) {
  if (signatures.size() > kMaxSignatureCount) return false;
  for (const std::string& signature : signatures) {
    for (const Key& key : public_keys) {
      if (signature.size() == crypto_sign_BYTES &&
          crypto_sign_verify_detached(as_bytes(signature).data(), as_bytes(message).data(),
                                      message.size(), key.data()) == 0) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace listcast::discovery
