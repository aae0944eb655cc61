#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

namespace listcast::gateway {

// Becomes an ErrorEvent.
class SignalingError : public std::runtime_error {
 public:
  // `code` has static storage.
  SignalingError(std::string_view code, const std::string& message)
      : std::runtime_error(message), code_(code) {}
  std::string_view get_code() const { return code_; }

 private:
  std::string_view code_;
};

// Returns the HTTP status of a join that is refused with `code`.
inline int choose_refusal_status(std::string_view code) {
  if (code == "invalid_token" || code == "token_expired") return 401;
  if (code == "permission_denied" || code == "call_full") return 403;
  return code == "invalid_sdp" ? 400 : 503;
}

}  // namespace listcast::gateway
