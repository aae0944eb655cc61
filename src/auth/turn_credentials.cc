#include "auth/turn_credentials.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "crypto/keys.h"

namespace listcast::auth {

std::string derive_turn_secret(std::string_view gateway_key) {
  return fmt::format(
      "{:02x}", fmt::join(crypto::derive_key({}, "listcast turn 1", as_bytes(gateway_key)), ""));
}

TurnCredentials issue_turn_credentials(std::string_view gateway_key, std::string_view user,
                                       WallTime now) {
  const std::string secret = derive_turn_secret(gateway_key);
  std::string username =
      fmt::format("{}:{}", (now + kTurnCredentialLifetime).time_since_epoch() / 1s, user);
  std::array<uint8_t, SHA_DIGEST_LENGTH> digest{};
  HMAC(EVP_sha1(), secret.data(), static_cast<int>(secret.size()), as_bytes(username).data(),
       username.size(), digest.data(), nullptr);
  return {std::move(username), absl::Base64Escape(std::string(as_text(digest)))};
}

}  // namespace listcast::auth
