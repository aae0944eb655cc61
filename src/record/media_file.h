// The interface of the module that writes recordings with FFmpeg's libraries. Only `listcast
// record` loads it, because those libraries would cost every node memory and start-up time.
#pragma once

#include <filesystem>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::record {

// A file fills a paused audio stream with silence up to this much before its other streams.
inline constexpr Duration kMaxAudioLag = 2s;

struct Frame {
  // With the codec, it names a stream of the file.
  std::string label;
  // A name of rtp::kCodecs. H.264 is in the format of its annex B.
  std::string_view codec;
  // Since the start of the file. Within a stream, only a B-frame has an earlier time than its
  // predecessor. Audio that overlaps earlier audio or silence is written after that.
  Duration time{};
  // The first frame of a video stream is one.
  bool is_keyframe = false;
  Bytes data;
};

// A Matroska file that is playable between any two calls. Errors throw std::runtime_error.
class MediaFile {
 public:
  virtual ~MediaFile() = default;

  // Fills the pauses of audio with silence. A new stream makes it copy the file.
  virtual void write_frames(std::span<const Frame> frames) = 0;
  // Adds the duration and the index for seeking, and then throws if a video stream had no valid
  // keyframe. No other call may follow.
  virtual void finish_file() = 0;
};

// The module's only symbol. The first frames create `path`, and the caller owns the result.
extern "C" [[gnu::visibility("default")]] MediaFile* listcast_create_media_file(
    const std::filesystem::path& path, const std::string& title, WallTime start_time);

}  // namespace listcast::record
