#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace listcast::cluster {

// A cluster file with the maximum of 4,095 relays takes about 1 MiB.
inline constexpr size_t kMaxFileSize = size_t{8} << 20;

// Reads at most kMaxFileSize + 1 bytes, so that the parser can refuse a larger file. Throws
// ConfigError.
std::string read_text_file(const std::filesystem::path& path);

// Throws ConfigError if users outside the file's owner and group have access to it.
void check_secret_file_mode(const std::filesystem::path& path);

// Replaces the file atomically and durably. An existing file keeps its mode and ownership; a new
// one gets `new_file_mode`. Throws std::system_error.
void write_text_file(const std::filesystem::path& path, std::string_view text,
                     std::filesystem::perms new_file_mode);

// Serializes the commands that read, change and replace a file in the same directory as `path`.
class EditLock {
 public:
  explicit EditLock(const std::filesystem::path& path);

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> directory_;
};

}  // namespace listcast::cluster
