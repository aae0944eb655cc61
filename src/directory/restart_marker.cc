#include "directory/restart_marker.h"

#include <fmt/format.h>
#include <sys/shm.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <vector>

#include "io/file_descriptor.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

constexpr uint64_t kMagicNumber = 0x747361637473696c;  // "listcast"
constexpr int kMode = 0600;
// A machine has 4,096 segments by default, which short-lived clusters would otherwise use up.
constexpr size_t kMaxUnusedSegmentCount = 1024;

bool is_private(const shmid_ds& status) {
  return status.shm_perm.cuid == ::geteuid() && status.shm_perm.uid == ::geteuid() &&
         (status.shm_perm.mode & 0777) == kMode;
}

// Returns null on failure.
void* attach_segment(int segment_id, int flags) {
  void* address = ::shmat(segment_id, nullptr, flags);
  return reinterpret_cast<intptr_t>(address) == -1 ? nullptr : address;
}

}  // namespace

// The kernel fills a new segment with zeros.
struct RestartMarker::Segment {
  std::atomic<uint64_t> magic_number;
  std::atomic<uint64_t> transaction_id;
  // Null-terminated.
  std::array<char, 3984> data_directory;
  // The size stays that of release 0.5.0, whose segment outlives an upgrade with zeros here.
  std::atomic<uint64_t> disk_id;
  std::atomic<uint64_t> position;
};

// Two nodes whose keys collide overwrite each other's random ids, and so only recover more often.
key_t RestartMarker::compute_key(const std::string& name) {
  return static_cast<key_t>(topology::hash_call_name(fmt::format("{} {}", ::geteuid(), name)) | 1);
}

RestartMarker::RestartMarker(const std::string& name, const std::filesystem::path& data_directory) {
  const key_t key = compute_key(name);
  const int segment_id = ::shmget(key, sizeof(Segment), IPC_CREAT | kMode);
  // EACCES and EINVAL mean that the key's segment is unreadable or too small.
  if (segment_id < 0 && errno != EACCES && errno != EINVAL) {
    error_ = fmt::format("shmget failed: {}", std::strerror(errno));
    return;
  }
  shmid_ds status{};
  if (segment_id < 0 || ::shmctl(segment_id, IPC_STAT, &status) != 0 || !is_private(status)) {
    throw std::runtime_error(fmt::format(
        "the restart marker's shared memory segment is not private to user {}; remove it with "
        "`ipcrm --shmem-key {:#010x}`, or choose another --marker-scope",
        ::geteuid(), static_cast<uint32_t>(key)));
  }
  const std::string path = std::filesystem::absolute(data_directory);
  segment_ = static_cast<Segment*>(attach_segment(segment_id, 0));
  io::check_system_call(segment_ == nullptr ? -1 : 0, "cannot attach the restart marker");
  segment_->data_directory.fill(0);
  path.copy(segment_->data_directory.data(), segment_->data_directory.size() - 1);
  // Only the first segment of an IPC namespace has the id 0. Any other was removed on purpose, or
  // would have outlasted the process.
  if (segment_id == 0) file_.emplace(name, path);
  if (file_ && segment_->magic_number == 0) import_file(*file_);
  segment_->magic_number = kMagicNumber;
  erase_orphaned_segments(kMaxUnusedSegmentCount);
}

void RestartMarker::import_file(const MarkerFile& file) {
  const auto [values, is_copy] = file.read_content();
  segment_->transaction_id = values.transaction_id;
  segment_->disk_id = values.disk_id;
  // No file shows how far the original has got since.
  segment_->position = is_copy ? UINT64_MAX : values.position;
}

void RestartMarker::update_file() {
  if (file_) file_->write_values({segment_->transaction_id, segment_->disk_id, segment_->position});
}

RestartMarker::~RestartMarker() {
  if (segment_ != nullptr) ::shmdt(segment_);
}

std::optional<uint64_t> RestartMarker::read_transaction_id() const {
  const uint64_t id = segment_ != nullptr ? segment_->transaction_id.load() : 0;
  return id != 0 ? std::optional(id) : std::nullopt;
}

void RestartMarker::write_transaction_id(uint64_t id) {
  if (segment_ == nullptr) return;
  segment_->transaction_id = id;
  update_file();
}

void RestartMarker::write_position(uint64_t disk_id, uint64_t position) {
  if (segment_ == nullptr) return;
  // A process that dies between the stores leaves no position of another disk.
  if (segment_->disk_id != disk_id) segment_->position = 0;
  segment_->disk_id = disk_id;
  segment_->position = position;
  update_file();
}

bool RestartMarker::has_later_position(uint64_t disk_id, uint64_t position) const {
  // Releases up to 0.5.0 stored no disk id.
  return segment_ != nullptr && disk_id != 0 && segment_->disk_id == disk_id &&
         segment_->position > position;
}

void RestartMarker::erase_orphaned_segments(size_t kept_count) {
  std::vector<std::pair<time_t, int>> unused_segments;
  shm_info usage{};
  const int last_index = ::shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&usage));
  for (int index = 0; index <= last_index; ++index) {
    shmid_ds status{};
    const int segment_id = ::shmctl(index, SHM_STAT, &status);
    if (segment_id < 0 || !is_private(status) || status.shm_segsz != sizeof(Segment) ||
        status.shm_nattch != 0) {
      continue;
    }
    unused_segments.emplace_back(status.shm_dtime, segment_id);
  }
  std::ranges::sort(unused_segments);
  unused_segments.resize(unused_segments.size() - std::min(kept_count, unused_segments.size()));
  for (const auto& [detach_time, segment_id] : unused_segments) {
    const auto* segment = static_cast<const Segment*>(attach_segment(segment_id, SHM_RDONLY));
    if (segment == nullptr) continue;
    if (segment->magic_number == kMagicNumber &&
        ::access(segment->data_directory.data(), F_OK) != 0 && errno == ENOENT) {
      ::shmctl(segment_id, IPC_RMID, nullptr);
    }
    ::shmdt(segment);
  }
}

}  // namespace listcast::directory
