#pragma once

#include <cstdlib>
#include <filesystem>

#include "io/file_descriptor.h"

namespace listcast::io {

// Creates a private directory below `parent`, whose name begins with `prefix`, and returns its
// path.
inline std::filesystem::path create_unique_directory(const std::filesystem::path& parent,
                                                     const std::string& prefix) {
  std::string path = parent / (prefix + "XXXXXX");
  check_system_call(mkdtemp(path.data()) == nullptr ? -1 : 0, "create " + path);
  return path;
}

// A private directory that is removed with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : path_(create_unique_directory(parent, "listcast-")) {}
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace listcast::io
