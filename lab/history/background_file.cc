#include "lab/history/background_file.h"

namespace listcast::lab::history {
namespace {

// Keeps the two buffers of a busy generator thread near 200 KB each.
constexpr std::chrono::milliseconds kWriteInterval{50};

}  // namespace

BackgroundFile::BackgroundFile(std::filesystem::path path)
    : path_(std::move(path)), file_(path_, std::ios::binary) {
  flush();
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    std::mutex sleep_mutex;
    std::unique_lock lock(sleep_mutex);
    std::condition_variable_any stop_signal;
    // The last pass follows the stop request. A failure stays set in file_ for flush to report.
    for (bool is_stopped = false; !is_stopped; write_pending_bytes()) {
      is_stopped = stop_signal.wait_for(lock, stop_token, kWriteInterval,
                                        [&] { return stop_token.stop_requested(); });
    }
  });
}

void BackgroundFile::append(std::string_view bytes) {
  const std::lock_guard lock(pending_mutex_);
  pending_bytes_ += bytes;
}

void BackgroundFile::flush() {
  if (!write_pending_bytes())
    throw std::runtime_error("cannot write history file " + path_.string());
}

bool BackgroundFile::write_pending_bytes() {
  const std::lock_guard file_lock(file_mutex_);
  written_bytes_.clear();
  {
    const std::lock_guard lock(pending_mutex_);
    written_bytes_.swap(pending_bytes_);
  }
  return static_cast<bool>(file_ << written_bytes_ << std::flush);
}

}  // namespace listcast::lab::history
