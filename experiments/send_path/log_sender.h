#pragma once

#include "experiments/send_path/batch_writer.h"
#include "experiments/send_path/packet_log.h"
#include "link/acknowledgement.h"

namespace listcast::send_path {

// One receiver's cursor into its slot's log, and its repair state, which has one entry per batch.
class LogSender {
 public:
  // The receiver is member `member_index` of the slot.
  LogSender(const PacketLog& log, size_t member_index)
      : log_(log), next_index_(log.get_end_index()), receiver_bit_(1 << member_index) {}

  // Writes the repairs and all new records into the batch that `writer` has begun for `state`.
  void write_records(SendState& state, BatchWriter& writer);
  void handle_acknowledgement(const link::Acknowledgement& acknowledgement);

  bool has_lost_parts() const { return !lost_parts_.empty(); }
  // The oldest datagram whose result is needed, or `next_counter`.
  uint32_t get_first_unresolved(uint32_t next_counter) const;
  // The oldest log index that may still be sent.
  uint32_t get_first_needed_index() const;

  void prefetch_batches() const { batches_.prefetch_items(0, batches_.size() + 1); }

 private:
  // The first transmission of up to 64 consecutive entries of the log.
  struct SentBatch {
    // Bit i stands for the entry at begin_index + i.
    uint64_t entry_mask = 0;
    uint32_t begin_index = 0;
    uint32_t first_record_id = 0;
    LayoutCursor first_cursor;
    uint32_t last_counter = 0;
  };

  struct SentRepair {
    RecordPart part;
    uint32_t counter = 0;
  };

  void write_repairs(BatchWriter& writer);
  void find_lost_parts(SentBatch batch, const link::Acknowledgement& acknowledgement);

  const PacketLog& log_;
  uint32_t next_index_;
  uint16_t receiver_bit_;
  link::RingBuffer<SentBatch> batches_;
  link::RingBuffer<SentRepair> repairs_;
  std::vector<RecordPart> lost_parts_;
};

}  // namespace listcast::send_path
