#include "lab/history/writer.h"

#include <algorithm>

#include "lab/history/event_codec.h"

namespace listcast::lab::history {

EventWriter::EventWriter(const std::filesystem::path& directory, const std::string& name)
    : file_(directory / (name + ".events.jsonl")) {}

void EventWriter::write_event(Event event) {
  file_.append([event = std::move(event)] { return encode_event(event) + '\n'; });
}

void EventWriter::flush() {
  file_.flush();
}

MediaWriter::MediaWriter(const std::filesystem::path& directory, const std::string& name)
    : file_(directory / (name + ".media")) {
  buffer_.reserve(kBufferRecordCount);
  file_.append([] { return std::string(kMediaFileMagic); });
  file_.flush();
}

MediaWriter::~MediaWriter() {
  write_buffer();
}

void MediaWriter::record_gap(int64_t time_ns, uint32_t incarnation, uint32_t sender_member,
                             uint8_t track, uint32_t first_sequence, uint32_t count) {
  while (count > 0) {
    const auto part = static_cast<uint16_t>(std::min<uint32_t>(count, UINT16_MAX));
    append_record(
        {time_ns, incarnation, sender_member, first_sequence, part, track, RecordKind::kGap});
    first_sequence += part;
    count -= part;
  }
}

void MediaWriter::flush() {
  write_buffer();
  file_.flush();
}

void MediaWriter::write_buffer() {
  std::string bytes(reinterpret_cast<const char*>(buffer_.data()),
                    buffer_.size() * sizeof(MediaRecord));
  file_.append([bytes = std::move(bytes)]() mutable { return std::move(bytes); });
  buffer_.clear();
}

}  // namespace listcast::lab::history
