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

  // `flags` has the kSendIs bits. A packet that the SDK rejected has no sequence number, and counts
  // as lost.
  void record_send(int64_t time_ns, uint32_t incarnation, uint8_t track, uint32_t flags,
                   uint32_t sequence, uint16_t size) {
    append_record({time_ns, incarnation, flags, sequence, size, track, RecordKind::kSend});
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

  // Bytes, with IP and UDP headers, offered to a home link in the at most 20 ms before time_ns.
  // `kind` is kUplinkBytes or kDownlinkBytes. Needed only by the metrics of these bytes.
  void record_link_bytes(int64_t time_ns, uint32_t participant, RecordKind kind,
                         uint32_t byte_count) {
    append_record({time_ns, participant, byte_count, 0, 0, 0, kind});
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
