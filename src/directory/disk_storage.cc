#include "directory/disk_storage.h"

#include <algorithm>

namespace listcast::directory {

DiskStorage::DiskStorage(std::unique_ptr<RecordDatabase> database, Callbacks callbacks)
    : database_(std::move(database)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

void DiskStorage::write_batch(uint64_t sequence, std::vector<StorageWrite> writes) {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(writes, std::back_inserter(waiting_writes_));
    waiting_sequence_ = sequence;
  }
  condition_.notify_one();
}

void DiskStorage::run_writer(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [this] { return waiting_sequence_ != 0; })) return;
    const std::vector<StorageWrite> writes = std::exchange(waiting_writes_, {});
    const uint64_t sequence = std::exchange(waiting_sequence_, 0);
    lock.unlock();
    try {
      database_->write_transaction(writes);
    } catch (const std::exception& error) {
      return callbacks_.handle_failure(error.what());
    }
    callbacks_.handle_completion(sequence);
  }
}

}  // namespace listcast::directory
