#pragma once

#include <memory>
#include <vector>

#include "base/time.h"
#include "link/ring_buffer.h"

namespace listcast::send_path {

using Chunk = std::array<uint8_t, 16 * 1024>;
// The free chunks of one thread. The one that was freed last is used first.
using ChunkPool = std::vector<std::unique_ptr<Chunk>>;

// The downlink records of one slot, in the order of their arrival. Indexes never repeat.
class PacketLog {
 public:
  struct Entry {
    const uint8_t* bytes = nullptr;
    uint16_t size = 0;
    // Bit i stands for member i of the slot.
    uint16_t receiver_mask = 0;
  };

  uint32_t get_begin_index() const { return begin_index_; }
  uint32_t get_end_index() const { return begin_index_ + entries_.size(); }
  const Entry& get_entry(uint32_t index) const { return entries_[index - begin_index_]; }

  // The record is `header` followed by `payload`.
  void append_record(TimePoint now, ByteView header, ByteView payload, uint16_t receiver_mask,
                     ChunkPool& pool) {
    const size_t size = header.size() + payload.size();
    if (size > free_bytes_.size()) add_segment(now, pool);
    ByteWriter writer(free_bytes_);
    writer.write_bytes(header);
    writer.write_bytes(payload);
    entries_.append_item() = {free_bytes_.data(), static_cast<uint16_t>(size), receiver_mask};
    free_bytes_ = free_bytes_.subspan(size);
  }

  // Frees the full chunks whose records all precede `index`, or all arrived before `time`.
  void free_chunks(uint32_t index, TimePoint time, ChunkPool& pool) {
    while (segments_.size() > 1 &&
           (segments_[1].begin_index <= index || segments_[1].begin_time < time)) {
      pool.push_back(segments_.pop_front().chunk);
      for (; begin_index_ < segments_[0].begin_index; ++begin_index_) entries_.remove_front();
    }
  }

 private:
  struct Segment {
    std::unique_ptr<Chunk> chunk;
    uint32_t begin_index = 0;
    TimePoint begin_time;
  };

  void add_segment(TimePoint now, ChunkPool& pool) {
    if (pool.empty()) pool.push_back(std::make_unique<Chunk>());
    free_bytes_ = *pool.back();
    segments_.append_item() = {std::move(pool.back()), get_end_index(), now};
    pool.pop_back();
  }

  link::RingBuffer<Entry> entries_;
  uint32_t begin_index_ = 0;
  MutableBytes free_bytes_;
  link::RingBuffer<Segment> segments_;
};

}  // namespace listcast::send_path
