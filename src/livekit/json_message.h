// Protobuf's JSON mapping, with the options of LiveKit's server.
#pragma once

#include <google/protobuf/util/json_util.h>

#include <string>

namespace listcast::livekit {

// Skips the fields that Listcast does not declare.
inline bool parse_json_message(const std::string& text, google::protobuf::Message& message) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  return google::protobuf::util::JsonStringToMessage(text, &message, options).ok();
}

// Twirp's responses have every field, under its declared name. Webhooks have the camel-case names
// of those that are set.
inline std::string serialize_json_message(const google::protobuf::Message& message,
                                          bool is_twirp_response) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = is_twirp_response;
  options.preserve_proto_field_names = is_twirp_response;
  std::string text;
  return google::protobuf::util::MessageToJsonString(message, &text, options).ok() ? text : "{}";
}

}  // namespace listcast::livekit
