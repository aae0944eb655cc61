#pragma once

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

namespace listcast::lab::history {

// A file that its own thread writes. A write to the page cache can block for tens of milliseconds,
// which would make the caller's packets late. Thread-safe.
class BackgroundFile {
 public:
  // Throws std::runtime_error on failure, as does flush.
  explicit BackgroundFile(std::filesystem::path path);

  void append(std::string_view bytes);
  void flush();

 private:
  bool write_pending_bytes();

  std::filesystem::path path_;
  std::mutex pending_mutex_;
  std::string pending_bytes_;
  // Held during a write, and never by append.
  std::mutex file_mutex_;
  std::string written_bytes_;
  std::ofstream file_;
  std::jthread thread_;
};

}  // namespace listcast::lab::history
