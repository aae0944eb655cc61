#include "record/file_writer.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include "io/child_process.h"

namespace listcast::record {
namespace {

// Several minutes of a full call.
constexpr size_t kMaxQueuedByteCount = 512 * 1024 * 1024;

decltype(&listcast_create_media_file) load_module() {
  const std::filesystem::path path =
      io::get_executable_path().parent_path().parent_path() / "lib/listcast/muxer.so";
  void* module = ::dlopen(path.c_str(), RTLD_NOW);
  void* symbol = module != nullptr ? ::dlsym(module, "listcast_create_media_file") : nullptr;
  if (symbol == nullptr) {
    throw std::runtime_error(
        fmt::format("recording needs the package listcast-recorder: {}", ::dlerror()));
  }
  return reinterpret_cast<decltype(&listcast_create_media_file)>(symbol);
}

void finish_file(std::unique_ptr<MediaFile>& file) {
  if (file) std::exchange(file, nullptr)->finish_file();
}

}  // namespace

FileWriter::FileWriter() : create_file_(load_module()), thread_(&FileWriter::run_tasks, this) {}

FileWriter::~FileWriter() {
  stop_thread();
}

void FileWriter::open_file(const std::filesystem::path& path, std::string title,
                           WallTime start_time) {
  add_task({path, 0, [=, this, title = std::move(title)](std::unique_ptr<MediaFile>& file) {
              file.reset(create_file_(path, title, start_time));
            }});
}

void FileWriter::write_frames(const std::filesystem::path& path, std::vector<Frame> frames) {
  size_t byte_count = 0;
  for (const Frame& frame : frames) byte_count += sizeof(frame) + frame.data.size();
  add_task({path, byte_count, [frames = std::move(frames)](std::unique_ptr<MediaFile>& file) {
              if (file) file->write_frames(frames);
            }});
}

void FileWriter::close_file(const std::filesystem::path& path) {
  add_task({path, 0, finish_file});
}

bool FileWriter::has_failed() {
  const std::lock_guard lock(mutex_);
  return !error_.empty();
}

void FileWriter::close_files() {
  stop_thread();
  if (!error_.empty()) throw std::runtime_error(error_);
}

void FileWriter::add_task(Task task) {
  const std::lock_guard lock(mutex_);
  if (error_.empty() && queued_byte_count_ > kMaxQueuedByteCount)
    error_ = fmt::format("the disk is too slow: {} bytes wait to be written", queued_byte_count_);
  queued_byte_count_ += task.byte_count;
  tasks_.push_back(std::move(task));
  condition_.notify_one();
}

void FileWriter::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (tasks_.empty()) break;
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    queued_byte_count_ -= task.byte_count;
    lock.unlock();
    run_task(task);
    lock.lock();
  }
  lock.unlock();
  while (!files_.empty()) run_task({files_.begin()->first, 0, finish_file});
}

void FileWriter::run_task(const Task& task) {
  std::unique_ptr<MediaFile>& file = files_[task.path];
  try {
    task.run(file);
  } catch (const std::exception& error) {
    file.reset();
    const std::lock_guard lock(mutex_);
    if (error_.empty()) error_ = error.what();
  }
  if (!file) files_.erase(task.path);
}

void FileWriter::stop_thread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  if (thread_.joinable()) thread_.join();
}

}  // namespace listcast::record
