#include "directory/restart_marker.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstring>
#include <fstream>

namespace listcast::directory {

RestartMarker::RestartMarker(const std::filesystem::path& path)
    : file_(io::check_system_call(
          ::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600),
          "cannot open the restart marker " + path.string())) {
  struct stat status {};
  io::check_system_call(::fstat(file_.get(), &status), "fstat " + path.string());
  if (status.st_uid != ::geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw std::runtime_error("other users can write the restart marker " + path.string());
  }
  std::ifstream("/proc/sys/kernel/random/boot_id") >> machine_boot_id_;
}

std::optional<uint64_t> RestartMarker::read_transaction_id() const {
  std::array<char, 128> buffer{};
  const ssize_t size = ::pread(file_.get(), buffer.data(), buffer.size(), 0);
  uint64_t id = 0;
  if (size < static_cast<ssize_t>(sizeof(id)) ||
      std::string_view(buffer.data(), size).substr(sizeof(id)) != machine_boot_id_) {
    return std::nullopt;
  }
  std::memcpy(&id, buffer.data(), sizeof(id));
  return id;
}

void RestartMarker::write_transaction_id(uint64_t id) {
  const std::string content =
      std::string(reinterpret_cast<const char*>(&id), sizeof(id)) + machine_boot_id_;
  if (io::check_system_call(::pwrite(file_.get(), content.data(), content.size(), 0),
                            "cannot write the restart marker") != std::ssize(content)) {
    throw std::runtime_error("cannot write the restart marker: short write");
  }
}

void RestartMarker::clear() {
  io::check_system_call(::ftruncate(file_.get(), 0), "cannot clear the restart marker");
}

}  // namespace listcast::directory
