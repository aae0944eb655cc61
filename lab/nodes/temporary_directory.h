#pragma once

#include <cstdlib>
#include <filesystem>

#include "io/file_descriptor.h"

namespace listcast::lab {

// Creates a private directory below `parent` and returns its path.
inline std::filesystem::path create_unique_directory(const std::filesystem::path& parent) {
  std::string path = parent / "listcast-lab-XXXXXX";
  io::check_system_call(mkdtemp(path.data()) == nullptr ? -1 : 0, "create " + path);
  return path;
}

// A private directory that is removed with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent)
      : path_(create_unique_directory(parent)) {}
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

}  // namespace listcast::lab
