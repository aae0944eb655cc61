#include "livekit/connect_request.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/stubs/logging.h>

#include <utility>

#include "listcast/types.h"

namespace listcast::livekit {
namespace {

// In no JWT and no record, and unreserved in URLs.
constexpr char kSeparator = '~';
// Measuring a parsed message takes longer than parsing a small one.
constexpr size_t kMaxUncheckedBytes = 1024;
constexpr size_t kMaxParsingOverhead = 128 * 1024;

std::string decompress_request(const std::string& compressed) {
  google::protobuf::io::ArrayInputStream input(compressed.data(), compressed.size());
  google::protobuf::io::GzipInputStream stream(&input);
  std::string bytes;
  const void* block = nullptr;
  for (int size = 0; stream.Next(&block, &size);) {
    if (bytes.size() + size > kMaxJoinRequestBytes) {
      throw std::invalid_argument(
          fmt::format("join_request exceeds {} bytes when decompressed", kMaxJoinRequestBytes));
    }
    bytes.append(static_cast<const char*>(block), size);
  }
  if (stream.ZlibErrorCode() != Z_STREAM_END)
    throw std::invalid_argument("join_request has invalid gzip data");
  return bytes;
}

}  // namespace

bool parse_bounded_message(std::string_view bytes, google::protobuf::Message& message) {
  // Invalid UTF-8 would otherwise be logged.
  const google::protobuf::LogSilencer silencer;
  return message.ParseFromArray(bytes.data(), bytes.size()) &&
         (bytes.size() <= kMaxUncheckedBytes ||
          message.SpaceUsedLong() <= 2 * bytes.size() + kMaxParsingOverhead);
}

std::string format_access_token(const AccessToken& token) {
  if (token.record.empty()) return token.jwt;
  return token.jwt + kSeparator + token.record + kSeparator +
         absl::WebSafeBase64Escape(token.state.SerializeAsString());
}

AccessToken parse_access_token(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits(kSeparator, 2));
  AccessToken token{parts[0]};
  if (parts.size() == 1) return token;
  std::string bytes;
  if (parts.size() != 3 || !absl::WebSafeBase64Unescape(parts[2], &bytes) ||
      !parse_bounded_message(bytes, token.state)) {
    throw std::invalid_argument("the refreshed access token is damaged");
  }
  token.record = parts[1];
  return token;
}

proto::JoinRequest parse_join_request(std::string text) {
  // SDKs use either alphabet, and a query's unescaped plus sign reads as a space.
  absl::StrReplaceAll({{"+", "-"}, {" ", "-"}, {"/", "_"}}, &text);
  std::string bytes;
  proto::WrappedJoinRequest wrapper;
  if (!absl::WebSafeBase64Unescape(text, &bytes) || !wrapper.ParseFromString(bytes) ||
      !proto::WrappedJoinRequest::Compression_IsValid(wrapper.compression())) {
    throw std::invalid_argument("join_request is not a WrappedJoinRequest in base64");
  }
  proto::JoinRequest request;
  if (!parse_bounded_message(wrapper.compression() == proto::WrappedJoinRequest::GZIP
                                 ? decompress_request(wrapper.join_request())
                                 : wrapper.join_request(),
                             request)) {
    throw std::invalid_argument("join_request does not contain a JoinRequest");
  }
  if (std::cmp_greater(request.add_track_requests_size(), kMaxTracksPerMember)) {
    throw std::invalid_argument(fmt::format("join_request has {} tracks; the limit is {}",
                                            request.add_track_requests_size(),
                                            kMaxTracksPerMember));
  }
  return request;
}

}  // namespace listcast::livekit
