#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "directory/record_database.h"
#include "directory/storage.h"

namespace listcast::directory {

// Writes batches to a RecordDatabase on its own thread. Batches that wait share one transaction.
class DiskStorage final : public Storage {
 public:
  // Both are called on the storage thread. After a failure nothing more is written or reported.
  struct Callbacks {
    std::function<void(uint64_t sequence)> handle_completion;
    std::function<void(const std::string& error)> handle_failure;
  };

  DiskStorage(std::unique_ptr<RecordDatabase> database, Callbacks callbacks);

  void write_batch(uint64_t sequence, std::vector<StorageWrite> writes) override;

 private:
  void run_writer(const std::stop_token& stop_token);

  const std::unique_ptr<RecordDatabase> database_;
  const Callbacks callbacks_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<StorageWrite> waiting_writes_;
  // The sequence of the latest waiting batch, or 0.
  uint64_t waiting_sequence_ = 0;
  std::jthread thread_;
};

}  // namespace listcast::directory
