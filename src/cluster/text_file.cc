#include "cluster/text_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <memory>

#include "cluster/config_error.h"
#include "io/sync_directory.h"

namespace listcast::cluster {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

bool copy_attributes(const std::filesystem::path& path, int descriptor, mode_t default_mode) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) < 0) return ::fchmod(descriptor, default_mode) == 0;
  return ::fchown(descriptor, attributes.st_uid, attributes.st_gid) == 0 &&
         ::fchmod(descriptor, attributes.st_mode & ACCESSPERMS) == 0;
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  std::string text;
  std::array<char, 16384> buffer{};
  while (file && text.size() <= kMaxFileSize) {
    const size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get());
    if (size == 0) break;
    text.append(buffer.data(), size);
  }
  if (!file || std::ferror(file.get()) != 0) {
    throw ConfigError(fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  }
  return text;
}

void check_secret_file_mode(const std::filesystem::path& path) {
  using std::filesystem::perms;
  const perms mode = std::filesystem::status(path).permissions();
  if ((mode & perms::others_all) != perms::none) {
    throw ConfigError(fmt::format("{0}: mode {1:04o} gives other users access; run `chmod 600 {0}`",
                                  path.string(), static_cast<unsigned>(mode)));
  }
}

void write_text_file(const std::filesystem::path& path, std::string_view text,
                     std::filesystem::perms new_file_mode) {
  // Resolved, so that a symbolic link survives the rename.
  auto target = std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  // weakly_canonical stops at a link whose target does not exist yet.
  for (int link_count = 0; std::filesystem::is_symlink(target); ++link_count) {
    if (link_count == MAXSYMLINKS)
      throw std::system_error(ELOOP, std::generic_category(), "cannot write " + path.string());
    target = std::filesystem::weakly_canonical(target.parent_path() /
                                               std::filesystem::read_symlink(target));
  }
  std::string temporary_path = target.string() + ".XXXXXX";
  const int descriptor = ::mkostemp(temporary_path.data(), O_CLOEXEC);
  const File file(descriptor < 0 ? nullptr : ::fdopen(descriptor, "w"), std::fclose);
  if (file && std::fwrite(text.data(), 1, text.size(), file.get()) == text.size() &&
      std::fflush(file.get()) == 0 &&
      copy_attributes(target, descriptor, static_cast<mode_t>(new_file_mode)) &&
      ::fsync(descriptor) == 0 && std::rename(temporary_path.c_str(), target.c_str()) == 0) {
    return io::sync_directory(target.parent_path());
  }
  const int error_number = errno;
  if (descriptor >= 0) ::unlink(temporary_path.c_str());
  throw std::system_error(error_number, std::generic_category(), "cannot write " + path.string());
}

// The lock is on the directory, because replacing the file changes its inode.
EditLock::EditLock(const std::filesystem::path& path)
    : directory_(std::fopen(std::filesystem::canonical(path).parent_path().c_str(), "re"),
                 std::fclose) {
  if (directory_ && ::flock(::fileno(directory_.get()), LOCK_EX) == 0) return;
  throw std::system_error(errno, std::generic_category(), "cannot lock " + path.string());
}

}  // namespace listcast::cluster
