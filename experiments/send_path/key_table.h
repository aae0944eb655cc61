#pragma once

#include <map>
#include <mutex>

#include "link/handshake.h"

namespace listcast::send_path {

// The relay's handshake results. link::Endpoint speaks only protocol 2, so a client needs them to
// convert its datagrams to and from those that protect only headers. Thread-safe.
class KeyTable {
 public:
  void set_keys(uint32_t participant_index, const link::HandshakeResult& keys) {
    const std::lock_guard lock(mutex_);
    keys_[participant_index] = keys;
  }

  link::HandshakeResult get_keys(uint32_t participant_index) const {
    const std::lock_guard lock(mutex_);
    return keys_.at(participant_index);
  }

 private:
  mutable std::mutex mutex_;
  std::map<uint32_t, link::HandshakeResult> keys_;
};

}  // namespace listcast::send_path
