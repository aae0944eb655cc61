#include "lab/history/background_file.h"

namespace listcast::lab::history {
namespace {

// Keeps what a busy generator thread has pending near 200 KB.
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

void BackgroundFile::append(Encoder encode_bytes) {
  const std::lock_guard lock(pending_mutex_);
  pending_encoders_.push_back(std::move(encode_bytes));
}

void BackgroundFile::flush() {
  if (!write_pending_bytes())
    throw std::runtime_error("cannot write history file " + path_.string());
}

bool BackgroundFile::write_pending_bytes() {
  const std::lock_guard file_lock(file_mutex_);
  {
    const std::lock_guard lock(pending_mutex_);
    running_encoders_.swap(pending_encoders_);
  }
  for (const Encoder& encode_bytes : running_encoders_) file_ << encode_bytes();
  running_encoders_.clear();
  return static_cast<bool>(file_ << std::flush);
}

}  // namespace listcast::lab::history
