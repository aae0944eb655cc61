#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "record/media_file.h"

namespace listcast::record {

// Writes the recordings on its own thread, so that a slow disk delays no packet. A file that fails
// gets no further frames, and the others continue.
class FileWriter {
 public:
  // Throws std::runtime_error if the module of media_file.h cannot be loaded.
  FileWriter();
  // Finishes all files.
  ~FileWriter();

  void open_file(const std::filesystem::path& path, std::string title, WallTime start_time);
  void write_frames(const std::filesystem::path& path, std::vector<Frame> frames);
  void close_file(const std::filesystem::path& path);
  // Whether a file has failed, or the disk is too slow for further frames.
  bool has_failed();
  // Finishes all files, waits for that, and throws the first failure as std::runtime_error. Only
  // the destructor may follow.
  void close_files();

 private:
  struct Task {
    std::filesystem::path path;
    size_t byte_count = 0;
    std::function<void(std::unique_ptr<MediaFile>&)> run;
  };

  void add_task(Task task);
  void run_tasks();
  void run_task(const Task& task);
  void stop_thread();

  decltype(&listcast_create_media_file) create_file_;
  // Only the thread uses it.
  std::map<std::filesystem::path, std::unique_ptr<MediaFile>> files_;
  // Guards the next four.
  std::mutex mutex_;
  std::deque<Task> tasks_;
  size_t queued_byte_count_ = 0;
  std::string error_;
  bool is_stopping_ = false;
  std::condition_variable condition_;
  std::thread thread_;
};

}  // namespace listcast::record
