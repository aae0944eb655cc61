#pragma once

#include <filesystem>
#include <functional>

namespace listcast::http {

// Both files are in PEM format. The key is not encrypted.
struct TlsOptions {
  std::filesystem::path certificate_chain_file;
  std::filesystem::path private_key_file;
};

// Runs `task` later, on another thread.
using TaskRunner = std::function<void(std::function<void()> task)>;

}  // namespace listcast::http
