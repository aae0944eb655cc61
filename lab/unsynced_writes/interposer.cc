// Saves what each write under the data directory replaces, and forgets it at the next fsync, so
// that the lab can discard unsynced writes after a kill. Writes through mmap or stdio are not seen.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <optional>
#include <string_view>

#include "lab/unsynced_writes/undo_log.h"

namespace listcast::lab {
namespace {

// As an offset: the descriptor's current position.
constexpr off_t kCurrentOffset = -1;

// Keeps an undo record and its write together, and both out of a concurrent fsync.
std::mutex write_mutex;

struct TrackedFile {
  std::string path;
  std::string undo_log_path;
  uint64_t size = 0;
};

// A missed undo record would make the fault milder than the scenario says.
void require_success(bool is_successful, const std::string& path) {
  if (is_successful) return;
  std::perror(("unsynced-writes interposer: " + path).c_str());
  std::abort();
}

std::optional<TrackedFile> find_tracked_file(int descriptor) {
  static const char* const data_directory = std::getenv(kDataDirectoryVariable);
  static const char* const undo_directory = std::getenv(kUndoDirectoryVariable);
  struct statx status;
  if (data_directory == nullptr || undo_directory == nullptr ||
      !read_file_status(descriptor, status) || !S_ISREG(status.stx_mode)) {
    return {};
  }
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  char target[PATH_MAX];
  const ssize_t length = readlink(link.c_str(), target, sizeof(target));
  if (length < 0 || !std::string_view(target, length).starts_with(data_directory)) return {};
  return TrackedFile{link, std::string(undo_directory) + '/' + get_undo_log_name(status),
                     status.stx_size};
}

void append_undo_record(int descriptor, const TrackedFile& file, uint64_t offset,
                        uint64_t byte_count) {
  const UndoRecord record{file.size, offset,
                          std::min(byte_count, file.size - std::min(offset, file.size))};
  std::string bytes(sizeof(record) + record.byte_count, '\0');
  std::memcpy(bytes.data(), &record, sizeof(record));
  // Closing a second descriptor releases the process's POSIX locks on the file, so one is opened
  // only if the caller's is write-only.
  if (pread(descriptor, &bytes[sizeof(record)], record.byte_count, offset) < 0) {
    const int input = open(file.path.c_str(), O_RDONLY | O_CLOEXEC);
    require_success(pread(input, &bytes[sizeof(record)], record.byte_count, offset) >= 0,
                    file.path);
    close(input);
  }
  const int log = open(file.undo_log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  const auto written_count = syscall(SYS_write, log, bytes.data(), bytes.size());
  require_success(written_count == static_cast<ssize_t>(bytes.size()), file.undo_log_path);
  close(log);
}

// Runs `modify_file`, which replaces up to `byte_count` bytes at `offset`.
template <typename Modification>
auto track_modification(int descriptor, off_t offset, uint64_t byte_count,
                        Modification modify_file) {
  if (!find_tracked_file(descriptor)) return modify_file();
  const std::lock_guard lock(write_mutex);
  const std::optional<TrackedFile> file = find_tracked_file(descriptor);
  const int flags = fcntl(descriptor, F_GETFL);
  if (file && (flags & O_DSYNC) == 0) {
    if (offset == kCurrentOffset) offset = lseek(descriptor, 0, SEEK_CUR);
    append_undo_record(descriptor, *file, offset, byte_count);
  }
  return modify_file();
}

int track_sync(int descriptor, int system_call) {
  const std::optional<TrackedFile> file = find_tracked_file(descriptor);
  if (!file) return syscall(system_call, descriptor);
  const std::lock_guard lock(write_mutex);
  const int result = syscall(system_call, descriptor);
  if (result == 0) unlink(file->undo_log_path.c_str());
  return result;
}

uint64_t sum_lengths(const iovec* vectors, int count) {
  uint64_t total = 0;
  for (int i = 0; i < count; ++i) total += vectors[i].iov_len;
  return total;
}

}  // namespace
}  // namespace listcast::lab

using listcast::lab::kCurrentOffset;
using listcast::lab::sum_lengths;
using listcast::lab::track_modification;
using listcast::lab::track_sync;

extern "C" {

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return track_modification(descriptor, kCurrentOffset, size,
                            [&] { return syscall(SYS_write, descriptor, bytes, size); });
}

ssize_t writev(int descriptor, const iovec* vectors, int count) {
  return track_modification(descriptor, kCurrentOffset, sum_lengths(vectors, count),
                            [&] { return syscall(SYS_writev, descriptor, vectors, count); });
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return track_modification(descriptor, offset, size,
                            [&] { return syscall(SYS_pwrite64, descriptor, bytes, size, offset); });
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) {
  return pwrite(descriptor, bytes, size, offset);
}

ssize_t pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  return track_modification(descriptor, offset, sum_lengths(vectors, count), [&] {
    return syscall(SYS_pwritev, descriptor, vectors, count, offset, 0);
  });
}

ssize_t pwritev64(int descriptor, const iovec* vectors, int count, off64_t offset) {
  return pwritev(descriptor, vectors, count, offset);
}

int ftruncate(int descriptor, off_t length) noexcept {
  return track_modification(descriptor, length, UINT64_MAX,
                            [&] { return syscall(SYS_ftruncate, descriptor, length); });
}

int ftruncate64(int descriptor, off64_t length) noexcept {
  return ftruncate(descriptor, length);
}

int fsync(int descriptor) {
  return track_sync(descriptor, SYS_fsync);
}

int fdatasync(int descriptor) {
  return track_sync(descriptor, SYS_fdatasync);
}

}  // extern "C"
