#pragma once

#include <stdexcept>

namespace listcast::cluster {

// A cluster or keys file, or a requested change to one, is invalid. The message names the file,
// line, key and value where they are known, and never contains a secret.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace listcast::cluster
