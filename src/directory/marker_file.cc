#include "directory/marker_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fstream>

#include "base/time.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

// A write changes the inode within this time of reading the clock. A later change is another's.
constexpr Duration kMaxWriteDuration = 100ms;
// A copy that overwrites the file in place then meets another birth time.
constexpr Duration kMaxFileAge = 1s;

struct Record {
  uint64_t scope_hash = 0;
  int64_t birth_time_ns = 0;
  int64_t write_time_ns = 0;
  MarkerValues values;
};

struct InodeTimes {
  // 0 if the file system has none.
  int64_t birth_ns = 0;
  int64_t change_ns = INT64_MAX;
};

InodeTimes read_inode_times(const std::filesystem::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_CTIME, &status) != 0) return {};
  const auto to_nanoseconds = [](const statx_timestamp& time) {
    return time.tv_sec * (1s / 1ns) + time.tv_nsec;
  };
  return {(status.stx_mask & STATX_BTIME) != 0 ? to_nanoseconds(status.stx_btime) : 0,
          to_nanoseconds(status.stx_ctime)};
}

// Returns 0 if the kernel's boot id is unreadable.
uint64_t compute_scope_hash(const std::string& marker_name) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id.empty() ? 0 : topology::hash_call_name(boot_id + marker_name);
}

bool is_in_page_cache(int descriptor) {
  void* address = ::mmap(nullptr, sizeof(Record), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return false;
  unsigned char residency = 0;
  const bool is_cached =
      ::mincore(address, sizeof(Record), &residency) == 0 && (residency & 1) != 0;
  ::munmap(address, sizeof(Record));
  return is_cached;
}

int64_t read_unix_time_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ns;
}

}  // namespace

MarkerFile::MarkerFile(const std::string& marker_name, const std::filesystem::path& data_directory)
    : path_(data_directory / "restart-marker"), scope_hash_(compute_scope_hash(marker_name)) {}

MarkerFile::~MarkerFile() {
  if (written_values_) write_values(*written_values_);
}

MarkerFile::Content MarkerFile::read_content() const {
  const io::FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
  if (file.get() < 0) return {};
  // The read caches the page, so the change time has to keep this finding.
  const bool is_cached = is_in_page_cache(file.get());
  if (!is_cached && ::futimens(file.get(), nullptr) != 0) return {};
  Record record;
  if (::pread(file.get(), &record, sizeof(record), 0) != sizeof(record) || scope_hash_ == 0 ||
      record.scope_hash != scope_hash_) {
    return {};
  }
  const InodeTimes times = read_inode_times(path_);
  Content content{record.values, times.birth_ns != record.birth_time_ns};
  // The directory's time shows that it was moved aside, perhaps while the node used another.
  const int64_t change_ns =
      std::max(times.change_ns, read_inode_times(path_.parent_path()).change_ns);
  if (!is_cached || content.is_copy || change_ns - kMaxWriteDuration / 1ns > record.write_time_ns)
    content.values.transaction_id = 0;
  return content;
}

void MarkerFile::write_values(const MarkerValues& values) {
  written_values_ = values;
  if (file_.get() < 0 || std::abs(read_unix_time_ns() - birth_time_ns_) > kMaxFileAge / 1ns) {
    ::unlink(path_.c_str());
    file_ = io::FileDescriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    birth_time_ns_ = read_inode_times(path_).birth_ns;
  }
  const Record record{scope_hash_, birth_time_ns_, read_unix_time_ns(), values};
  if (::pwrite(file_.get(), &record, sizeof(record), 0) == sizeof(record)) return;
  ::unlink(path_.c_str());
  file_ = {};
}

}  // namespace listcast::directory
