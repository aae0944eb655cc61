#pragma once

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace listcast::lab::history {

// A file that its own thread writes. A write to the page cache can block for tens of milliseconds,
// which would make the caller's packets late. Thread-safe.
class BackgroundFile {
 public:
  using Encoder = std::function<std::string()>;

  // Throws std::runtime_error on failure, as does flush.
  explicit BackgroundFile(std::filesystem::path path);

  // Appends what `encode_bytes` returns. It runs later, on another thread.
  void append(Encoder encode_bytes);
  void flush();

 private:
  bool write_pending_bytes();

  std::filesystem::path path_;
  std::mutex pending_mutex_;
  std::vector<Encoder> pending_encoders_;
  // Held during a write, and never by append.
  std::mutex file_mutex_;
  std::vector<Encoder> running_encoders_;
  std::ofstream file_;
  std::jthread thread_;
};

}  // namespace listcast::lab::history
