#include "webrtc/sdp.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "rtp/packet.h"

namespace listcast::webrtc {
namespace {

// What a one-byte header extension can carry.
constexpr size_t kMaxIdentifierSize = 16;
// At its default of 300, Chromium scales a camera down to 180p, and takes 10 s to scale it up.
// Every format has the value, because a section without it makes the next with it reset the
// estimate.
constexpr int kStartKbps = 700;
// A browser's section with all of its codecs has about 150 lines and 40 formats.
constexpr size_t kMaxSectionLineCount = 512;
constexpr size_t kMaxFormatCount = 128;

// "a=name:key value". The views are of the description's text.
struct Attribute {
  std::string_view name;
  std::string_view key;
  std::string_view value;
};

// The lines of the session, or those from one "m=" line on (RFC 8866, section 5).
struct Description {
  std::vector<Attribute> list_attributes(std::string_view name) const {
    std::vector<Attribute> matches;
    std::ranges::copy_if(attributes, std::back_inserter(matches),
                         [name](const Attribute& entry) { return entry.name == name; });
    return matches;
  }
  bool has_attribute(std::string_view name) const {
    return std::ranges::find(attributes, name, &Attribute::name) != attributes.end();
  }

  std::string_view media;
  std::string_view port;
  std::string_view protocol;
  std::vector<std::string_view> formats;
  std::vector<Attribute> attributes;
  size_t line_count = 0;
};

// Removes the text up to the first `delimiter`, and that, and returns the text.
std::string_view take_field(std::string_view& text, char delimiter) {
  const std::string_view field = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

Description read_media_line(std::string_view line) {
  Description media{take_field(line, ' '), take_field(line, ' '), take_field(line, ' ')};
  while (!line.empty()) {
    if (const auto format = take_field(line, ' '); !format.empty()) media.formats.push_back(format);
    if (media.formats.size() > kMaxFormatCount)
      throw SdpError(fmt::format("a section of sdp has more than {} formats", kMaxFormatCount));
  }
  if (media.formats.empty())
    throw SdpError(fmt::format("the line m={} has no port, protocol or format", media.media));
  return media;
}

// Returns the session's description, and then one for each media section.
std::vector<Description> split_descriptions(std::string_view text) {
  constexpr const char* kSyntaxError = "sdp is not a session description (RFC 8866)";
  if (!text.starts_with("v=0")) throw SdpError(kSyntaxError);
  std::vector<Description> descriptions(1);
  while (!text.empty()) {
    std::string_view line = take_field(text, '\n');
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.empty()) continue;
    // The answer repeats parts of lines, which must not add any.
    if (line.size() < 2 || line[1] != '=' || line.find('\r') != line.npos ||
        line.find('\0') != line.npos) {
      throw SdpError(kSyntaxError);
    }
    const char type = line[0];
    line.remove_prefix(2);
    if (type == 'm') descriptions.push_back(read_media_line(line));
    if (descriptions.size() - 1 > kMaxSectionCount)
      throw SdpError(fmt::format("sdp has more than {} media sections", kMaxSectionCount));
    if (++descriptions.back().line_count > kMaxSectionLineCount)
      throw SdpError(fmt::format("a section of sdp has more than {} lines", kMaxSectionLineCount));
    if (type == 'a')
      descriptions.back().attributes.push_back(
          {take_field(line, ':'), take_field(line, ' '), line});
  }
  return descriptions;
}

uint32_t parse_number(std::string_view text, std::string_view name, uint32_t maximum) {
  uint32_t value = 0;
  if (absl::SimpleAtoi({text.data(), text.size()}, &value) && value <= maximum) return value;
  throw SdpError(fmt::format("expected {} from 0 to {}, found {:?}", name, maximum, text));
}

uint8_t parse_payload_type(std::string_view text) {
  return parse_number(text, "a payload type", 127);
}

void check_identifier(std::string_view name, std::string_view text) {
  const bool is_token = std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  });
  if (is_token && !text.empty() && text.size() <= kMaxIdentifierSize) return;
  throw SdpError(fmt::format("expected a {} of 1 to {} letters or digits, found {:?}", name,
                             kMaxIdentifierSize, text));
}

// Debian's Abseil has a string view type of its own.
bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

std::string_view strip_whitespace(std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {stripped.data(), stripped.size()};
}

// Returns the value of `name` in an fmtp line (RFC 4855, section 3), or an empty string.
std::string_view find_parameter(std::string_view parameters, std::string_view name) {
  while (!parameters.empty()) {
    std::string_view parameter = take_field(parameters, ';');
    if (equals_ignoring_case(strip_whitespace(take_field(parameter, '=')), name))
      return strip_whitespace(parameter);
  }
  return "";
}

// RFC 6184, section 8.1. Returns profile_idc and the constraint flags, or 0 for an invalid value.
uint16_t read_profile_id(const std::string& parameters) {
  const std::string text(find_parameter(parameters, "profile-level-id"));
  uint32_t value = 0x42000a;
  return text.empty() || (text.size() == 6 && absl::SimpleHexAtoi(text, &value)) ? value >> 8 : 0;
}

// Leaves one H.264 format per profile. A browser sends the first, which most receivers decode.
void select_h264_formats(std::vector<PayloadFormat>& formats) {
  const auto is_h264 = [](const PayloadFormat& format) { return format.codec->has_parameter_sets; };
  const auto first = std::ranges::find_if(formats, is_h264);
  const auto last = std::stable_partition(first, formats.end(), is_h264);
  std::ranges::stable_sort(first, last, {}, [](const PayloadFormat& format) {
    constexpr uint16_t kConstrainedBaselineFlag = 0x40;
    return std::pair(format.profile,
                     (read_profile_id(format.parameters) & kConstrainedBaselineFlag) == 0);
  });
  const auto has_same_profile = [](const PayloadFormat& left, const PayloadFormat& right) {
    return left.profile == right.profile;
  };
  formats.erase(std::unique(first, last, has_same_profile), last);
}

std::vector<PayloadFormat> read_formats(const Description& media, std::string_view h264_mode) {
  std::array<std::string_view, 128> encodings;
  std::array<std::string_view, 128> parameters;
  for (const auto& [_, type, value] : media.list_attributes("rtpmap")) {
    encodings[parse_payload_type(type)] = value;
  }
  std::array<std::optional<uint8_t>, 128> rtx_payload_types;
  for (const auto& [_, type, value] : media.list_attributes("fmtp")) {
    if (rtp::collides_with_rtcp(parse_payload_type(type))) continue;
    parameters[parse_payload_type(type)] = value;
    if (const std::string_view original = find_parameter(value, "apt"); !original.empty())
      rtx_payload_types[parse_payload_type(original)] = parse_payload_type(type);
  }
  std::vector<PayloadFormat> formats;
  std::optional<uint8_t> colliding_type;
  for (const std::string_view text : media.formats) {
    const uint8_t type = parse_payload_type(text);
    const auto* codec = std::ranges::find_if(rtp::kCodecs, [&](const rtp::Codec& candidate) {
      // GStreamer can omit the number of channels.
      return equals_ignoring_case(encodings[type], candidate.rtp_map) ||
             (candidate.kind == TrackKind::kAudio &&
              equals_ignoring_case(fmt::format("{}/2", encodings[type]), candidate.rtp_map));
    });
    if (codec == rtp::kCodecs.end()) continue;
    if (rtp::collides_with_rtcp(type)) {
      colliding_type = type;
      continue;
    }
    PayloadFormat format{codec, type, rtx_payload_types[type], std::string(parameters[type])};
    if (codec->has_parameter_sets) {
      const uint16_t profile_id = read_profile_id(format.parameters);
      format.profile = rtp::classify_h264_profile(profile_id >> 8, profile_id);
      const std::string_view mode = find_parameter(format.parameters, "packetization-mode");
      if (format.profile == rtp::H264Profile::kOther || (mode.empty() ? "0" : mode) != h264_mode)
        continue;
    } else if (std::ranges::count(formats, codec, &PayloadFormat::codec) > 0) {
      continue;
    }
    if (codec->kind == TrackKind::kAudio) {
      format.parameters = "minptime=10;useinbandfec=1;usedtx=1";
      // RFC 7587, section 7. Stereo doubles the bit rate, so only a stereo source is asked for it.
      if (find_parameter(parameters[type], "sprop-stereo") == "1") format.parameters += ";stereo=1";
      const auto* red = std::ranges::find(parameters, fmt::format("{0}/{0}", type));
      if (red != parameters.end()) format.red_payload_type = red - parameters.begin();
    }
    formats.push_back(std::move(format));
  }
  if (formats.empty() && colliding_type) {
    throw SdpError(fmt::format("payload type {} collides with RTCP; expected 0 to 63, or 96 to 127",
                               *colliding_type));
  }
  select_h264_formats(formats);
  return formats;
}

// Adds to `ids`, because a section inherits the session's attributes.
void read_extension_ids(const Description& description, ExtensionIds& ids) {
  for (const auto& [_, key, value] : description.list_attributes("extmap")) {
    const std::string_view uri = value.substr(0, value.find(' '));
    const auto* type = std::ranges::find(kExtensionTypes, uri, &ExtensionType::uri);
    const uint32_t id = parse_number(key.substr(0, key.find('/')), "an extension id", UINT16_MAX);
    if (type != std::end(kExtensionTypes) && id <= UINT8_MAX) ids.*type->id = id;
  }
  ids.allows_mixed_forms |= description.has_attribute("extmap-allow-mixed");
}

std::string describe_first_format(const Description& media, const std::string& first_format) {
  std::string text;
  for (const char* name : {"rtpmap", "fmtp"}) {
    for (const auto& [_, type, value] : media.list_attributes(name)) {
      if (type == first_format) text += fmt::format("a={}:{} {}\r\n", name, type, value);
    }
  }
  for (const auto& [_, port, value] : media.list_attributes("sctpmap"))
    text += fmt::format("a=sctpmap:{} {}\r\n", port, value);
  if (media.has_attribute("sctp-port")) text += "a=sctp-port:5000\r\n";
  return text;
}

MediaSection read_section(const Description& media, const ExtensionIds& session_extension_ids) {
  MediaSection section{std::string(media.media), std::string(media.protocol),
                       std::string(media.formats.front())};
  for (const Attribute& attribute : media.list_attributes("mid")) section.mid = attribute.key;
  check_identifier("mid", section.mid);
  section.is_stopped = media.port == "0" && !media.has_attribute("bundle-only");
  section.first_format_attributes = describe_first_format(media, section.first_format);
  if (section.is_stopped || (section.media != "audio" && section.media != "video")) return section;

  section.can_send = !media.has_attribute("recvonly") && !media.has_attribute("inactive");
  section.can_receive = !media.has_attribute("sendonly") && !media.has_attribute("inactive");
  section.measures_round_trip = std::ranges::any_of(
      media.list_attributes("rtcp-xr"),
      [](const Attribute& attribute) { return attribute.key.starts_with("rcvr-rtt"); });
  section.formats = read_formats(media, "1");
  if (section.formats.empty() && section.can_send) {
    // H.264 in mode 0 is valid in mode 1, but not the reverse.
    section.formats = read_formats(media, "0");
    section.can_receive &= section.formats.empty();
  }
  std::erase_if(section.formats, [&](const PayloadFormat& format) {
    return (format.codec->kind == TrackKind::kAudio) != (section.media == "audio");
  });
  section.extension_ids = session_extension_ids;
  read_extension_ids(media, section.extension_ids);
  if (section.formats.empty()) return section;
  for (const auto& [_, rid, direction] : media.list_attributes("rid")) {
    check_identifier("rid", rid);
    if (direction.starts_with("send")) section.rids.emplace_back(rid);
  }
  const size_t max_layer_count = section.media == "video" ? kMaxLayerCount : 1;
  if (section.rids.size() > max_layer_count) {
    throw SdpError(fmt::format("section {} has {} simulcast layers; the limit is {}", section.mid,
                               section.rids.size(), max_layer_count));
  }
  for (const Attribute& group : media.list_attributes("ssrc-group")) {
    if (group.key == "SIM" && section.rids.empty())
      throw SdpError(fmt::format("section {} has simulcast layers without RIDs", section.mid));
  }
  for (const Attribute& attribute : media.list_attributes("msid"))
    section.track_id = attribute.value;
  for (const Attribute& attribute : media.list_attributes("ssrc")) {
    section.ssrcs.push_back(parse_number(attribute.key, "an SSRC", UINT32_MAX));
  }
  return section;
}

void read_fingerprint(const Description& description, Offer& offer) {
  for (const auto& [_, algorithm, value] : description.list_attributes("fingerprint")) {
    if (offer.fingerprint.empty() && equals_ignoring_case(algorithm, "sha-256")) {
      offer.fingerprint = absl::AsciiStrToUpper({value.data(), value.size()});
    }
  }
}

// Returns why the gateway's one transport cannot answer, or an empty string.
std::string_view find_transport_defect(const std::vector<Description>& descriptions) {
  std::set<std::string_view> username_fragments;
  for (const Description& description : descriptions) {
    for (const Attribute& attribute : description.attributes) {
      if (attribute.name == "ice-ufrag") username_fragments.insert(attribute.key);
    }
  }
  if (username_fragments.size() <= 1 || descriptions.front().has_attribute("group")) return "";
  return "the offer has several transports; set the bundle policy to max-bundle";
}

// With FMT_COMPILE, no format is parsed at run time. Each join makes all members negotiate.
void append_text(std::string& text, const auto& format, const auto&... arguments) {
  fmt::format_to(std::back_inserter(text), format, arguments...);
}

void append_payload(std::string& text, const PayloadFormat& format, const MediaSection& section) {
  const unsigned type = format.payload_type;
  append_text(text,
              FMT_COMPILE("a=rtpmap:{0} {1}\r\na=fmtp:{0} {2}{3}x-google-start-bitrate={4}\r\n"),
              type, format.codec->rtp_map, format.parameters, format.parameters.empty() ? "" : ";",
              kStartKbps);
  if (section.extension_ids.transport_sequence != 0)
    append_text(text, FMT_COMPILE("a=rtcp-fb:{} transport-cc\r\n"), type);
  if (format.codec->kind == TrackKind::kVideo) {
    for (const std::string_view feedback : {"nack", "nack pli", "ccm fir", "goog-remb"})
      append_text(text, FMT_COMPILE("a=rtcp-fb:{} {}\r\n"), type, feedback);
  }
  if (format.rtx_payload_type) {
    append_text(text, FMT_COMPILE("a=rtpmap:{0} rtx/{1}\r\na=fmtp:{0} apt={2}\r\n"),
                *format.rtx_payload_type, format.codec->clock_rate, type);
  }
  if (format.red_payload_type) {
    append_text(text, FMT_COMPILE("a=rtpmap:{0} red/{1}/2\r\na=fmtp:{0} {2}/{2}\r\n"),
                *format.red_payload_type, format.codec->clock_rate, type);
  }
}

void append_direction(std::string& text, const MediaSection& section, const SectionAnswer& answer) {
  if (answer.send_ssrc) {
    const uint32_t ssrc = *answer.send_ssrc;
    append_text(text, FMT_COMPILE("a=sendonly\r\na=msid:{0} {2}\r\na=ssrc:{1} cname:{0}\r\n"),
                answer.stream_id, ssrc,
                answer.track_id.empty() ? "track-" + std::to_string(ssrc) : answer.track_id);
    if (!section.formats.front().rtx_payload_type) return;
    return append_text(text, FMT_COMPILE("a=ssrc:{2} cname:{0}\r\na=ssrc-group:FID {1} {2}\r\n"),
                       answer.stream_id, ssrc, ssrc + 1);
  }
  text += answer.is_receiving ? "a=recvonly\r\n" : "a=inactive\r\n";
  // Chromium removes the layers of an inactive section for good unless the answer repeats them.
  if (section.rids.empty()) return;
  for (const std::string& rid : section.rids)
    append_text(text, FMT_COMPILE("a=rid:{} recv\r\n"), rid);
  text += fmt::format("a=simulcast:recv {}\r\n", fmt::join(section.rids, ";"));
}

void append_section(std::string& text, const MediaSection& section, const SectionAnswer& answer,
                    std::string_view setup) {
  if (answer.max_message_size != 0) {
    text += fmt::format(
        "m=application 9 {} {}\r\nc=IN IP4 0.0.0.0\r\na=mid:{}\r\na=setup:{}\r\n"
        "a=sctp-port:5000\r\na=max-message-size:{}\r\n",
        section.protocol, section.first_format, section.mid, setup, answer.max_message_size);
    return;
  }
  // A browser sends the first format.
  const auto formats =
      std::span(section.formats)
          .first(std::min(section.formats.size(), answer.is_receiving ? 1 : SIZE_MAX));
  append_text(text, FMT_COMPILE("m={} 9 {}"), section.media, section.protocol);
  for (const PayloadFormat& format : formats) {
    for (const auto& type :
         {format.red_payload_type, std::optional(format.payload_type), format.rtx_payload_type}) {
      if (type) append_text(text, FMT_COMPILE(" {}"), *type);
    }
  }
  if (formats.empty()) text += ' ' + section.first_format;
  append_text(text,
              FMT_COMPILE("\r\nc=IN IP4 0.0.0.0\r\na=mid:{}\r\na=setup:{}\r\n"
                          "a=rtcp-mux\r\na=rtcp-rsize\r\n"),
              section.mid, setup);
  for (const PayloadFormat& format : formats) append_payload(text, format, section);
  if (formats.empty()) text += section.first_format_attributes;
  if (section.measures_round_trip) text += "a=rtcp-xr:rcvr-rtt=all\r\n";
  // Chromium omits from its later sections any extension that an answer has omitted.
  for (const ExtensionType& type : kExtensionTypes) {
    if (const uint8_t id = section.extension_ids.*type.id)
      append_text(text, FMT_COMPILE("a=extmap:{} {}\r\n"), id, type.uri);
  }
  append_direction(text, section, answer);
}

// RFC 8839, section 5.1. Every UDP candidate outranks every TCP one.
std::string format_candidates(const LocalTransport& transport) {
  std::vector<SocketAddress> addresses = transport.alternative_addresses;
  addresses.insert(addresses.begin(), transport.address);
  std::string text;
  for (size_t index = 0; index < addresses.size(); ++index) {
    text += fmt::format(
        "a=candidate:{2} 1 udp {4} {0} {1} typ host\r\n"
        "a=candidate:{3} 1 tcp {5} {0} {1} typ host tcptype passive\r\n",
        addresses[index].get_host(), addresses[index].port, 2 * index + 1, 2 * index + 2,
        2130706431 - 256 * index, 1010827263 - 256 * index);
  }
  return text + "a=end-of-candidates\r\n";
}

}  // namespace

const MediaSection& Offer::get_section(std::string_view mid) const {
  const auto section = std::ranges::find(sections, mid, &MediaSection::mid);
  if (section == sections.end() || section->formats.empty()) {
    throw SdpError(fmt::format("the offer has no section {:?} with Opus, VP8 or H.264", mid));
  }
  return *section;
}

Offer parse_offer(const std::string& text) {
  const std::vector<Description> descriptions = split_descriptions(text);
  if (descriptions.size() == 1)
    throw SdpError(fmt::format("expected 1 to {} media sections, found 0", kMaxSectionCount));
  Offer offer{.transport_defect = find_transport_defect(descriptions)};
  for (const Description& description : descriptions) {
    for (const Attribute& setup : description.list_attributes("setup"))
      offer.is_passive |= setup.key == "passive";
  }
  read_fingerprint(descriptions.front(), offer);
  read_extension_ids(descriptions.front(), offer.extension_ids);
  const ExtensionIds session_extension_ids = offer.extension_ids;
  for (const Description& media : std::span(descriptions).subspan(1)) {
    read_fingerprint(media, offer);
    MediaSection section = read_section(media, session_extension_ids);
    if (std::ranges::count(offer.sections, section.mid, &MediaSection::mid) > 0) {
      throw SdpError(fmt::format("two sections have the mid {}", section.mid));
    }
    for (const ExtensionType& type : kExtensionTypes) {
      if (const uint8_t id = section.extension_ids.*type.id) offer.extension_ids.*type.id = id;
    }
    offer.extension_ids.allows_mixed_forms |= section.extension_ids.allows_mixed_forms;
    offer.sections.push_back(std::move(section));
  }
  if (offer.fingerprint.empty()) throw SdpError("the offer has no sha-256 fingerprint");
  return offer;
}

std::string format_answer(const Offer& offer, std::span<const SectionAnswer> answers,
                          const LocalTransport& transport, uint64_t version, bool is_offer) {
  std::string sections;
  std::string bundle;
  const std::string role = transport.is_dtls_client ? "active" : "passive";
  for (size_t index = 0; index < offer.sections.size(); ++index) {
    const MediaSection& section = offer.sections[index];
    // The first section carries the bundled transport, and Chromium refuses an answer that rejects
    // it. Without a supported format it is inactive instead.
    const bool is_used = !section.formats.empty() || answers[index].max_message_size != 0;
    if (!is_used && (section.is_stopped || !bundle.empty())) {
      sections += fmt::format("m={} 0 {} {}\r\nc=IN IP4 0.0.0.0\r\na=mid:{}\r\na=inactive\r\n",
                              section.media, section.protocol, section.first_format, section.mid);
      // aiortc refuses an answer in which any section lacks these.
      if (!section.is_stopped && !is_offer) {
        sections += "a=setup:" + role + "\r\n" + section.first_format_attributes;
        if (section.media != "application") sections += "a=rtcp-mux\r\n";
      }
      continue;
    }
    append_section(sections, section, answers[index], is_offer ? "actpass" : role);
    if (bundle.empty()) sections += format_candidates(transport);
    bundle += ' ' + section.mid;
  }
  // Without it, Chromium restarts its encoders, with a keyframe, at every negotiation.
  const char* mixing = offer.extension_ids.allows_mixed_forms ? "a=extmap-allow-mixed\r\n" : "";
  return fmt::format(
      "v=0\r\no=- 1 {} IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE{}\r\n"
      "a=msid-semantic: WMS *\r\na=ice-ufrag:{}\r\na=ice-pwd:{}\r\na=fingerprint:sha-256 "
      "{}\r\n{}{}",
      version, bundle, transport.username_fragment, transport.password, transport.fingerprint,
      mixing, sections);
}

}  // namespace listcast::webrtc
