// The file that connects a directory node to the application's backend (docs/backend.md).
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "http/tls_options.h"
#include "http/url.h"

namespace listcast::backend {

inline constexpr std::array kScopes = {"read", "kick", "end", "moderate", "manage"};

// A bearer token, and the scopes of the requests that it may make.
struct Credential {
  std::string name;
  std::string secret;
  std::set<std::string> scopes;
};

struct ApiConfig {
  SocketAddress address;
  // Absent only on a loopback address.
  std::optional<http::TlsOptions> tls;
  std::vector<Credential> credentials;
};

struct WebhookConfig {
  http::Url url;
  // Empty for the system's certificates.
  std::filesystem::path ca_file;
  // LiveKit's events, which the token key signs, instead of Listcast's.
  bool is_livekit = false;
  // Decoded. Each one signs every request of Listcast's format.
  std::vector<std::string> keys;
};

struct BackendConfig {
  std::optional<ApiConfig> api;
  std::optional<WebhookConfig> webhook;
};

// Throws cluster::ConfigError.
BackendConfig load_backend_config(const std::filesystem::path& path);

}  // namespace listcast::backend
