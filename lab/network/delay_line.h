#pragma once

#include <array>
#include <deque>
#include <queue>
#include <vector>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/time.h"

namespace listcast::lab {

// The UDP payload of a 1,500-byte IPv4 packet. No emulated path carries more.
inline constexpr size_t kMaxDatagramSize = 1472;

// A datagram inside an emulated link.
struct Datagram {
  enum class Stage : uint8_t {
    kBeforeSocket,       // Sent from `descriptor` when due.
    kBeforeHomeLink,     // Crosses sites on its way to the participant `owner_index`.
    kBeforeParticipant,  // Given to the participant `owner_index` when due.
  };

  MutableBytes get_bytes() { return {storage.data(), size}; }

  TimePoint due_time;
  SocketAddress source;
  SocketAddress destination;
  int descriptor = -1;
  uint32_t owner_index = 0;
  uint32_t source_endpoint = 0;
  uint16_t size = 0;
  Stage stage = Stage::kBeforeSocket;
  std::array<uint8_t, kMaxDatagramSize> storage;
};

// Holds datagrams until they are due. Datagrams with equal due times keep their order.
class DelayLine {
 public:
  // Copies `bytes`, at most kMaxDatagramSize of them. The caller fills in the remaining fields.
  Datagram& add_datagram(TimePoint due_time, ByteView bytes) {
    if (free_list_.empty()) free_list_.push_back(&pool_.emplace_back());
    Datagram& datagram = *free_list_.back();
    free_list_.pop_back();
    datagram.due_time = due_time;
    datagram.size = bytes.size();
    std::memcpy(datagram.storage.data(), bytes.data(), bytes.size());
    queue_.push({due_time, next_serial_number_++, datagram.size, &datagram});
    return datagram;
  }

  TimePoint get_next_due_time() const { return queue_.empty() ? kNever : queue_.top().due_time; }

  // Removes the earliest datagram, which stays valid until release_datagram.
  Datagram& take_datagram() {
    Datagram& datagram = *queue_.top().datagram;
    queue_.pop();
    // A datagram has usually left the cache while it waited.
    if (!queue_.empty()) {
      const auto* next = reinterpret_cast<const char*>(queue_.top().datagram);
      const size_t used_size = sizeof(Datagram) - kMaxDatagramSize + queue_.top().size;
      for (size_t offset = 0; offset < used_size; offset += kCacheLineSize) {
        __builtin_prefetch(next + offset);
      }
    }
    return datagram;
  }

  void release_datagram(Datagram& datagram) { free_list_.push_back(&datagram); }

 private:
  static constexpr size_t kCacheLineSize = 64;
  struct Entry {
    bool operator>(const Entry& other) const {
      return due_time != other.due_time ? due_time > other.due_time
                                        : serial_number > other.serial_number;
    }

    TimePoint due_time;
    uint64_t serial_number : 48;
    uint64_t size : 16;
    Datagram* datagram;
  };

  std::deque<Datagram> pool_;
  std::vector<Datagram*> free_list_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  uint64_t next_serial_number_ = 0;
};

}  // namespace listcast::lab
