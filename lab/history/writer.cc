#include "lab/history/writer.h"

#include <algorithm>

#include "lab/history/event_codec.h"

namespace listcast::lab::history {
namespace {

void flush_file(std::ofstream& file, const std::filesystem::path& path) {
  if (!file.flush()) throw std::runtime_error("cannot write history file " + path.string());
}

}  // namespace

EventWriter::EventWriter(const std::filesystem::path& directory, const std::string& name)
    : path_(directory / (name + ".events.jsonl")), file_(path_) {
  flush_file(file_, path_);
}

void EventWriter::write_event(const Event& event) {
  const std::string line = encode_event(event);
  const std::lock_guard lock(mutex_);
  file_ << line << '\n';
}

void EventWriter::flush() {
  const std::lock_guard lock(mutex_);
  flush_file(file_, path_);
}

MediaWriter::MediaWriter(const std::filesystem::path& directory, const std::string& name)
    : path_(directory / (name + ".media")), file_(path_, std::ios::binary) {
  buffer_.reserve(kBufferRecordCount);
  file_ << kMediaFileMagic;
  flush_file(file_, path_);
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
  flush_file(file_, path_);
}

void MediaWriter::write_buffer() {
  file_.write(reinterpret_cast<const char*>(buffer_.data()),
              static_cast<std::streamsize>(buffer_.size() * sizeof(MediaRecord)));
  buffer_.clear();
}

}  // namespace listcast::lab::history
