#pragma once

#include <fcntl.h>

#include <filesystem>

#include "io/file_descriptor.h"

namespace listcast::io {

// Makes the creations and renames in the directory `path` durable. Throws std::system_error.
inline void sync_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(check_system_call(
      ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "cannot open " + path.string()));
  check_system_call(::fsync(directory.get()), "cannot sync " + path.string());
}

}  // namespace listcast::io
