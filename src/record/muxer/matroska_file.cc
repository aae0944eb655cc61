#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "io/file_descriptor.h"
#include "record/media_file.h"
#include "record/opus_packet.h"

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/intreadwrite.h>
}

namespace listcast::record {
namespace {

// Matroska's time base.
constexpr AVRational kMillisecond{1, 1000};
constexpr int kOpusSampleRate = 48000;
// RFC 7845, section 5.1: stereo, without pre-skip or gain.
constexpr std::array<uint8_t, 19> kOpusHeader{'O', 'p', 'u',  's',  'H', 'e', 'a', 'd', 1, 2,
                                              0,   0,   0x80, 0xbb, 0,   0,   0,   0,   0};
constexpr std::array<uint8_t, 3> kOpusSilence{0xf8, 0xff, 0xfe};
constexpr Duration kSilenceDuration = 20ms;
// Audio is contiguous, so it may precede its time by this much. Over half of kSilenceDuration, so
// that jitter alone adds no silence.
constexpr Duration kMaxAudioError = 15ms;
constexpr std::array<uint8_t, 4> kStartCode{0, 0, 0, 1};

template <typename Object, void (*kFree)(Object**)>
using Owner = std::unique_ptr<Object, decltype([](Object* object) { kFree(&object); })>;

void close_output(AVFormatContext** context) {
  avio_closep(&(*context)->pb);
  avformat_free_context(*context);
}

template <typename Object>
Object* check_allocation(Object* object) {
  if (object == nullptr) throw std::bad_alloc();
  return object;
}

// Returns the parameter sets that precede the first slice of `frame`.
ByteView find_parameter_sets(ByteView frame) {
  for (ByteView rest = frame; rest.size() > kStartCode.size();) {
    const int type = rest[kStartCode.size()] & 0x1f;
    if (type >= 1 && type <= 5) return frame.first(frame.size() - rest.size());
    rest = {std::search(rest.begin() + 1, rest.end(), kStartCode.begin(), kStartCode.end()),
            rest.end()};
  }
  return {};
}

void set_extradata(AVCodecParameters& parameters, ByteView data) {
  parameters.extradata = static_cast<uint8_t*>(
      check_allocation(av_mallocz(data.size() + AV_INPUT_BUFFER_PADDING_SIZE)));
  parameters.extradata_size = static_cast<int>(data.size());
  std::ranges::copy(data, parameters.extradata);
}

// Returns false unless `frame` is a keyframe with a valid header.
bool describe_video(const Frame& frame, AVCodecParameters& parameters) {
  parameters.codec_type = AVMEDIA_TYPE_VIDEO;
  parameters.codec_id = frame.codec == "vp8" ? AV_CODEC_ID_VP8 : AV_CODEC_ID_H264;
  const Owner<AVCodecContext, avcodec_free_context> context(
      check_allocation(avcodec_alloc_context3(nullptr)));
  const std::unique_ptr<AVCodecParserContext, void (*)(AVCodecParserContext*)> parser(
      check_allocation(av_parser_init(parameters.codec_id)), av_parser_close);
  context->codec_id = parameters.codec_id;
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  Bytes padded = frame.data;
  padded.resize(padded.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  uint8_t* output = nullptr;
  int output_size = 0;
  av_parser_parse2(parser.get(), context.get(), &output, &output_size, padded.data(),
                   static_cast<int>(frame.data.size()), AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0);
  parameters.width = parser->width;
  parameters.height = parser->height;
  if (parameters.codec_id == AV_CODEC_ID_H264)
    set_extradata(parameters, find_parameter_sets(frame.data));
  return frame.is_keyframe && parameters.width > 0 && parameters.height > 0;
}

void describe_audio(AVCodecParameters& parameters) {
  parameters.codec_type = AVMEDIA_TYPE_AUDIO;
  parameters.codec_id = AV_CODEC_ID_OPUS;
  parameters.sample_rate = kOpusSampleRate;
  av_channel_layout_default(&parameters.ch_layout, 2);
  set_extradata(parameters, kOpusHeader);
}

// Undoes the muxer's conversion of H.264 to units with lengths.
void restore_start_codes(MutableBytes frame) {
  while (frame.size() > kStartCode.size()) {
    const size_t size = AV_RB32(frame.data()) + kStartCode.size();
    std::ranges::copy(kStartCode, frame.begin());
    frame = frame.subspan(std::min(size, frame.size()));
  }
}

void sync_file(const std::filesystem::path& path) {
  const std::string operation = "cannot write " + path.string();
  const io::FileDescriptor file(
      io::check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  io::check_system_call(::fsync(file.get()), operation);
}

class MatroskaFile final : public MediaFile {
 public:
  MatroskaFile(std::filesystem::path path, std::string title, WallTime start_time)
      : path_(std::move(path)), title_(std::move(title)), start_time_(start_time) {}

  void write_frames(std::span<const Frame> frames) override {
    const size_t previous_count = streams_.size();
    for (const Frame& frame : frames) {
      if (find_stream(frame) == nullptr) add_stream(frame);
    }
    if (streams_.empty()) return;
    if (streams_.size() > previous_count) rewrite_file();
    for (const Frame& frame : frames) {
      if (Stream* stream = find_stream(frame))
        write_frame(*stream, frame.time, frame.is_keyframe, frame.data);
    }
    flush_output();
  }

  void finish_file() override {
    close_file();
    sync_file(path_);
    if (refused_labels_.empty()) return;
    throw std::runtime_error(fmt::format("{} lacks track {:?}, because it had no valid keyframe",
                                         path_.string(), *refused_labels_.begin()));
  }

 private:
  struct Stream {
    std::string label;
    std::string_view codec;
    Owner<AVCodecParameters, avcodec_parameters_free> parameters;
    // No frame starts earlier.
    Duration next_time{};
    // The largest Frame::time of a video so far.
    Duration latest_time = Duration::min();

    bool is_audio() const { return parameters->codec_type == AVMEDIA_TYPE_AUDIO; }
  };

  void check_result(int result) const {
    if (result >= 0) return;
    std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
    throw std::runtime_error(fmt::format("cannot write {}: {}", path_.string(),
                                         av_make_error_string(text.data(), text.size(), result)));
  }

  void close_file() {
    if (!output_) return;
    check_result(av_write_trailer(output_.get()));
    check_result(avio_closep(&output_->pb));
  }

  Stream* find_stream(const Frame& frame) {
    const auto stream = std::ranges::find_if(streams_, [&](const Stream& candidate) {
      return candidate.label == frame.label && candidate.codec == frame.codec;
    });
    return stream != streams_.end() ? &*stream : nullptr;
  }

  void add_stream(const Frame& frame) {
    Stream stream{frame.label, frame.codec};
    stream.parameters.reset(check_allocation(avcodec_parameters_alloc()));
    if (frame.codec == "opus") {
      describe_audio(*stream.parameters);
    } else if (!describe_video(frame, *stream.parameters)) {
      refused_labels_.insert(frame.label);
      return;
    } else {
      refused_labels_.erase(frame.label);
    }
    streams_.push_back(std::move(stream));
  }

  // The header lists all streams. The previous file stays in place until its copy is complete.
  void rewrite_file() {
    const bool has_frames = output_ != nullptr;
    close_file();
    const std::filesystem::path copy_path = path_.parent_path() / ("." + path_.filename().string());
    // A partial copy on a full disk would leave no space to finish the other files.
    const absl::Cleanup remove_copy = [&] { ::unlink(copy_path.c_str()); };
    open_output(copy_path);
    if (has_frames) copy_frames();
    flush_output();
    // Otherwise a power loss could leave neither of the two.
    if (has_frames) sync_file(copy_path);
    std::filesystem::rename(copy_path, path_);
  }

  void open_output(const std::filesystem::path& path) {
    AVFormatContext* context = nullptr;
    check_result(avformat_alloc_output_context2(&context, nullptr, "matroska", nullptr));
    output_.reset(context);
    const auto start_seconds = std::chrono::floor<std::chrono::seconds>(start_time_);
    const std::string creation_time = fmt::format(
        "{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(start_seconds)),
        (start_time_ - start_seconds) / 1ms);
    av_dict_set(&context->metadata, "creation_time", creation_time.c_str(), 0);
    av_dict_set(&context->metadata, "title", title_.c_str(), 0);
    for (Stream& stream : streams_) {
      AVStream* added = check_allocation(avformat_new_stream(context, nullptr));
      check_result(avcodec_parameters_copy(added->codecpar, stream.parameters.get()));
      added->time_base = kMillisecond;
      av_dict_set(&added->metadata, "title", stream.label.c_str(), 0);
      stream.next_time = {};
      stream.latest_time = Duration::min();
    }
    check_result(avio_open(&context->pb, ("file:" + path.string()).c_str(), AVIO_FLAG_WRITE));
    check_result(avformat_write_header(context, nullptr));
  }

  void copy_frames() {
    AVFormatContext* context = nullptr;
    check_result(avformat_open_input(&context, ("file:" + path_.string()).c_str(),
                                     av_find_input_format("matroska"), nullptr));
    const Owner<AVFormatContext, avformat_close_input> input(context);
    context->flags |= AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
    const Owner<AVPacket, av_packet_free> packet(check_allocation(av_packet_alloc()));
    int result = 0;
    for (; (result = av_read_frame(context, packet.get())) >= 0; av_packet_unref(packet.get())) {
      Stream& stream = streams_.at(packet->stream_index);
      Bytes data(packet->data, packet->data + packet->size);
      if (stream.parameters->codec_id == AV_CODEC_ID_H264) restore_start_codes(data);
      write_frame(stream, 1ms * packet->pts, (packet->flags & AV_PKT_FLAG_KEY) != 0, data);
    }
    if (result != AVERROR_EOF) check_result(result);
  }

  void write_frame(Stream& stream, Duration time, bool is_keyframe, ByteView data) {
    for (Stream& other : streams_) {
      const Duration end_time = time - (&other == &stream ? kMaxAudioError : kMaxAudioLag);
      while (other.is_audio() && other.next_time <= end_time)
        write_audio_packet(other, kSilenceDuration, kOpusSilence);
    }
    if (!stream.is_audio()) {
      if (time < stream.latest_time)
        return write_packet(stream, std::max<Duration>(time, 0s), 0s, is_keyframe, data);
      stream.latest_time = time;
      const Duration start_time = std::max(stream.next_time, time);
      stream.next_time = start_time + 1ms;
      return write_packet(stream, start_time, 0s, is_keyframe, data);
    }
    write_audio_packet(stream, read_opus_duration(data), data);
  }

  void write_audio_packet(Stream& stream, Duration duration, ByteView data) {
    write_packet(stream, stream.next_time, duration, true, data);
    stream.next_time += duration;
  }

  void write_packet(const Stream& stream, Duration time, Duration duration, bool is_keyframe,
                    ByteView data) {
    const Owner<AVPacket, av_packet_free> packet(check_allocation(av_packet_alloc()));
    check_result(av_new_packet(packet.get(), static_cast<int>(data.size())));
    std::ranges::copy(data, packet->data);
    packet->stream_index = static_cast<int>(&stream - streams_.data());
    packet->pts = time / 1ms;
    // Matroska stores none. The muxer only requires that it never decreases or exceeds the pts.
    packet->dts = 0;
    packet->duration = duration / 1ms;
    packet->flags = is_keyframe ? AV_PKT_FLAG_KEY : 0;
    check_result(av_write_frame(output_.get(), packet.get()));
  }

  // Ends the cluster, which the muxer keeps in memory until then.
  void flush_output() {
    check_result(av_write_frame(output_.get(), nullptr));
    avio_flush(output_->pb);
    check_result(output_->pb->error);
  }

  const std::filesystem::path path_;
  const std::string title_;
  const WallTime start_time_;
  std::vector<Stream> streams_;
  // Of the videos that have frames, and no stream.
  std::set<std::string> refused_labels_;
  Owner<AVFormatContext, close_output> output_;
};

}  // namespace

MediaFile* listcast_create_media_file(const std::filesystem::path& path, const std::string& title,
                                      WallTime start_time) {
  av_log_set_level(AV_LOG_QUIET);
  return new MatroskaFile(path, title, start_time);
}

}  // namespace listcast::record
