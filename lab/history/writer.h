// Writes a history. A history is every *.events.jsonl and *.media file below one directory, so
// merging the histories of several machines is copying their files together.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "lab/history/background_file.h"
#include "lab/history/events.h"
#include "lab/history/media_record.h"

namespace listcast::lab::history {

// Thread-safe. The caller does not wait for the encoding. Events may be written in any order.
class EventWriter {
 public:
  // Creates directory/NAME.events.jsonl. Throws std::runtime_error on failure, as does flush.
  EventWriter(const std::filesystem::path& directory, const std::string& name);

  void write_event(Event event);
  void flush();

 private:
  BackgroundFile file_;
};

// One per generator thread; not thread-safe. All records of an incarnation go to one writer, in
// the order in which they happened. Sequence numbers are the SDK's, truncated to 32 bits.
class MediaWriter {
 public:
  // Creates directory/NAME.media. Throws std::runtime_error on failure, as does flush.
  MediaWriter(const std::filesystem::path& directory, const std::string& name);
  ~MediaWriter();

  void record_send(int64_t time_ns, uint32_t incarnation, uint8_t track, bool is_video,
                   uint32_t sequence, uint16_t size) {
    append_record({time_ns, incarnation, is_video ? kSendIsVideo : 0, sequence, size, track,
                   RecordKind::kSend});
  }

  // The SDK dropped the packet without giving it a sequence number. It counts as lost.
  void record_rejected_send(int64_t time_ns, uint32_t incarnation, uint8_t track, bool is_video,
                            uint16_t size) {
    append_record({time_ns, incarnation, kSendIsRejected | (is_video ? kSendIsVideo : 0), 0, size,
                   track, RecordKind::kSend});
  }

  // `sender_member`, `track` and `sequence` are what the SDK reported. `is_valid` says that the
  // payload is the one that this sender of this call submitted under this track and sequence.
  void record_delivery(int64_t time_ns, uint32_t incarnation, uint32_t sender_member, uint8_t track,
                       uint32_t sequence, uint16_t size, bool is_valid) {
    append_record({time_ns, incarnation, sender_member, sequence, size, track,
                   is_valid ? RecordKind::kDelivery : RecordKind::kInvalidDelivery});
  }

  // A gap report of any reason: lost, late or skipped on purpose.
  void record_gap(int64_t time_ns, uint32_t incarnation, uint32_t sender_member, uint8_t track,
                  uint32_t first_sequence, uint32_t count);

  // Bytes, with IP and UDP headers, offered to an uplink in the at most 20 ms before time_ns.
  // Needed only when the scenario expects uplink_offered_load_ratio_max.
  void record_uplink_bytes(int64_t time_ns, uint32_t participant, uint32_t byte_count) {
    append_record({time_ns, participant, byte_count, 0, 0, 0, RecordKind::kUplinkBytes});
  }

  void flush();

 private:
  // Amortizes the lock in BackgroundFile::append.
  static constexpr size_t kBufferRecordCount = 256;

  void append_record(const MediaRecord& record) {
    buffer_.push_back(record);
    if (buffer_.size() == kBufferRecordCount) write_buffer();
  }
  void write_buffer();

  BackgroundFile file_;
  std::vector<MediaRecord> buffer_;
};

}  // namespace listcast::lab::history
