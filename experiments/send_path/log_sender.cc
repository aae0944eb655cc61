#include "experiments/send_path/log_sender.h"

namespace listcast::send_path {

void LogSender::write_records(SendState& state, BatchWriter& writer) {
  if (has_lost_parts()) write_repairs(writer);
  // A batch whose first record has expired cannot be recomputed, and is never acknowledged if the
  // receiver is gone.
  while (!batches_.empty() && batches_[0].begin_index < log_.get_begin_index()) {
    batches_.remove_front();
  }
  next_index_ = std::max(next_index_, log_.get_begin_index());
  while (next_index_ < log_.get_end_index()) {
    SentBatch batch{0, next_index_, state.next_record_id, writer.get_cursor()};
    for (const uint32_t end_index = std::min(log_.get_end_index(), next_index_ + 64);
         next_index_ < end_index; ++next_index_) {
      const PacketLog::Entry& entry = log_.get_entry(next_index_);
      if ((entry.receiver_mask & receiver_bit_) == 0) continue;
      batch.entry_mask |= uint64_t{1} << (next_index_ - batch.begin_index);
      writer.add_part({next_index_, state.next_record_id++, 0, entry.size},
                      {entry.bytes, entry.size}, [](const RecordPart& /*piece*/) {});
    }
    batch.last_counter = writer.get_cursor().counter;
    if (batch.entry_mask != 0) batches_.append_item() = batch;
  }
}

void LogSender::write_repairs(BatchWriter& writer) {
  for (const RecordPart& part : lost_parts_) {
    if (part.log_index < log_.get_begin_index()) continue;
    const PacketLog::Entry& entry = log_.get_entry(part.log_index);
    writer.add_part(part, {entry.bytes, entry.size}, [&](const RecordPart& piece) {
      repairs_.append_item() = {piece, writer.get_cursor().counter};
    });
  }
  lost_parts_.clear();
}

void LogSender::handle_acknowledgement(const link::Acknowledgement& acknowledgement) {
  for (; !batches_.empty() && batches_[0].last_counter < acknowledgement.end;
       batches_.remove_front()) {
    if (!acknowledgement.lost_ranges.empty() ||
        batches_[0].first_cursor.counter < acknowledgement.begin) {
      find_lost_parts(batches_[0], acknowledgement);
    }
  }
  for (; !repairs_.empty() && repairs_[0].counter < acknowledgement.end; repairs_.remove_front()) {
    if (!acknowledgement.is_received(repairs_[0].counter)) lost_parts_.push_back(repairs_[0].part);
  }
}

void LogSender::find_lost_parts(SentBatch batch, const link::Acknowledgement& acknowledgement) {
  if (batch.begin_index < log_.get_begin_index()) return;
  LayoutCursor& cursor = batch.first_cursor;
  for (uint64_t mask = batch.entry_mask; mask != 0; mask &= mask - 1) {
    const uint32_t index = batch.begin_index + std::countr_zero(mask);
    const uint16_t size = log_.get_entry(index).size;
    cursor.place_part({index, batch.first_record_id++, 0, size}, size,
                      [&](const RecordPart& piece) {
                        if (!acknowledgement.is_received(cursor.counter))
                          lost_parts_.push_back(piece);
                      });
  }
}

uint32_t LogSender::get_first_unresolved(uint32_t next_counter) const {
  return std::min(batches_.empty() ? next_counter : batches_[0].first_cursor.counter,
                  repairs_.empty() ? next_counter : repairs_[0].counter);
}

uint32_t LogSender::get_first_needed_index() const {
  uint32_t index = batches_.empty() ? next_index_ : batches_[0].begin_index;
  repairs_.visit_items(
      [&](const SentRepair& repair) { index = std::min(index, repair.part.log_index); });
  for (const RecordPart& part : lost_parts_) index = std::min(index, part.log_index);
  return index;
}

}  // namespace listcast::send_path
