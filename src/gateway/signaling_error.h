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

}  // namespace listcast::gateway
