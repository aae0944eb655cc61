#pragma once

#include <stdexcept>
#include <string>

namespace listcast::cluster {

// A cluster or keys file, or a requested change to one, is invalid. The message names the file,
// line, key and value where they are known, and never contains a secret.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A ConfigError about one key, to which a parser can add the file and line.
class KeyError : public ConfigError {
 public:
  // `key_path` is such as "relays[3].site".
  KeyError(const std::string& key_path, const std::string& problem)
      : ConfigError(key_path + ": " + problem), key_path_(key_path) {}

  const std::string& get_key_path() const { return key_path_; }

 private:
  std::string key_path_;
};

}  // namespace listcast::cluster
