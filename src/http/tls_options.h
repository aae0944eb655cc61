#pragma once

#include <filesystem>
#include <functional>

namespace listcast::http {

// Both files are in PEM format. The key is not encrypted.
struct TlsOptions {
  std::filesystem::path certificate_chain_file;
  std::filesystem::path private_key_file;
};

// One computation of a TLS handshake. With `is_refused`, it only makes the handshake fail.
using HandshakeStep = std::function<void(bool is_refused)>;
// Calls `step` once, on any thread. `is_first` is whether the server has yet to answer the client.
using HandshakeRunner = std::function<void(HandshakeStep step, bool is_first)>;

}  // namespace listcast::http
