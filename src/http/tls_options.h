#pragma once

#include <filesystem>

namespace listcast::http {

// Both files are in PEM format. The key is not encrypted.
struct TlsOptions {
  std::filesystem::path certificate_chain_file;
  std::filesystem::path private_key_file;
};

}  // namespace listcast::http
