#include "lab/nodes/node_disk.h"

#include <fstream>
#include <vector>

#include "io/child_process.h"
#include "lab/unsynced_writes/undo_log.h"

namespace listcast::lab {
namespace {

namespace fs = std::filesystem;

void apply_undo_log(const fs::path& data_file, const fs::path& undo_directory) {
  const std::string operation = "roll back " + data_file.string();
  const io::FileDescriptor file(
      io::check_system_call(open(data_file.c_str(), O_WRONLY | O_CLOEXEC), operation));
  struct statx status;
  io::check_system_call(read_file_status(file.get(), status) ? 0 : -1, operation);

  std::vector<std::pair<UndoRecord, std::string>> records;
  std::ifstream log(undo_directory / get_undo_log_name(status), std::ios::binary);
  for (UndoRecord record; log.read(reinterpret_cast<char*>(&record), sizeof(record));) {
    std::string bytes(record.byte_count, '\0');
    // The write that follows an incomplete record has not happened.
    if (log.read(bytes.data(), bytes.size())) records.emplace_back(record, std::move(bytes));
  }
  for (; !records.empty(); records.pop_back()) {
    const auto& [record, bytes] = records.back();
    io::check_system_call(pwrite(file.get(), bytes.data(), bytes.size(), record.offset), operation);
    io::check_system_call(ftruncate(file.get(), record.file_size), operation);
  }
}

}  // namespace

void clear_directory(const fs::path& directory) {
  fs::remove_all(directory);
  fs::create_directories(directory);
}

NodeDisk::NodeDisk(const fs::path& root_directory)
    : root_directory_(fs::weakly_canonical(fs::absolute(root_directory))),
      data_directory_(root_directory_ / "data"),
      undo_directory_(root_directory_ / "undo") {
  erase_data();
}

std::map<std::string, std::string> NodeDisk::get_tracking_environment() const {
  const fs::path library =
      io::get_executable_path().parent_path().parent_path() / "lib/liblistcast_unsynced_writes.so";
  // The dynamic loader would only warn about a missing library.
  if (!fs::exists(library)) {
    throw std::runtime_error("drop_unsynced_writes needs " + library.string());
  }
  return {{"LD_PRELOAD", library},
          {kDataDirectoryVariable, data_directory_ / ""},
          {kUndoDirectoryVariable, undo_directory_}};
}

void NodeDisk::discard_unsynced_writes() {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(data_directory_)) {
    if (entry.is_regular_file()) apply_undo_log(entry.path(), undo_directory_);
  }
  clear_directory(undo_directory_);
}

void NodeDisk::erase_data() {
  clear_directory(data_directory_);
  clear_directory(undo_directory_);
}

void NodeDisk::save_snapshot(const std::string& name) {
  fs::copy(data_directory_, root_directory_ / ("snapshot-" + name), fs::copy_options::recursive);
}

void NodeDisk::restore_snapshot(const std::string& name) {
  erase_data();
  fs::copy(root_directory_ / ("snapshot-" + name), data_directory_, fs::copy_options::recursive);
}

}  // namespace listcast::lab
