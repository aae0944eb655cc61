#include "livekit/connect_request.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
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

AccessToken remove_record(const AccessToken& token) {
  AccessToken result{token.jwt};
  result.state.set_restricts_subscribers(token.state.restricts_subscribers());
  result.state.mutable_data()->set_may_lose_messages(true);
  return result;
}

std::string format_access_token(const AccessToken& token) {
  if (token.record.empty() && token.state.ByteSizeLong() == 0) return token.jwt;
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

proto::JoinRequest parse_join_query(const std::map<std::string, std::string>& query) {
  const auto get_value = [&](const char* name, const char* default_value) {
    return query.contains(name) ? query.at(name) : default_value;
  };
  const auto read_flag = [&](const char* name, const char* default_value) {
    bool value = false;
    if (absl::SimpleAtob(get_value(name, default_value), &value)) return value;
    throw std::invalid_argument(fmt::format("{} must be 0 or 1", name));
  };
  const auto read_number = [&](const char* name) {
    int32_t value = 0;
    if (absl::SimpleAtoi(get_value(name, "0"), &value)) return value;
    throw std::invalid_argument(fmt::format("{} must be an integer", name));
  };
  proto::JoinRequest request;
  request.set_reconnect(read_flag("reconnect", "0"));
  request.mutable_connection_settings()->set_auto_subscribe(read_flag("auto_subscribe", "1"));
  proto::ClientInfo& client = *request.mutable_client_info();
  client.set_protocol(read_number("protocol"));
  client.set_client_protocol(read_number("client_protocol"));
  static const std::map<std::string, proto::ClientInfo::SDK> kSdks = {
      {"js", proto::ClientInfo::JS},
      {"swift", proto::ClientInfo::SWIFT},
      {"android", proto::ClientInfo::ANDROID},
      {"node", proto::ClientInfo::NODE},
      {"flutter", proto::ClientInfo::FLUTTER},
      {"reactnative", proto::ClientInfo::REACT_NATIVE},
      {"unityweb", proto::ClientInfo::UNITY_WEB}};
  if (const auto sdk = kSdks.find(get_value("sdk", "")); sdk != kSdks.end())
    client.set_sdk(sdk->second);
  return request;
}

}  // namespace listcast::livekit
