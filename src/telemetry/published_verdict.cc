#include "telemetry/published_verdict.h"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <span>

namespace listcast::telemetry {
namespace {

template <typename Enum>
Enum parse_enumerator(std::span<const std::string_view> names, const std::string& name) {
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    throw std::invalid_argument(fmt::format("'{}' is none of {}", name, fmt::join(names, ", ")));
  }
  return static_cast<Enum>(match - names.begin());
}

}  // namespace

PublishedHop parse_hop(const nlohmann::json& hop) {
  return {.hop_type = parse_enumerator<HopType>(kHopTypeNames, hop.at("type")),
          .relay = hop.at(hop.contains("from") ? "to" : "relay"),
          .from_relay = hop.value("from", ""),
          .call = parse_call_id(hop.value("call_id", "0")),
          .member = MemberId{hop.value("member", uint32_t{0})},
          .client_address = hop.value("address", "")};
}

std::vector<PublishedVerdict> parse_verdicts(const nlohmann::json& response) {
  std::vector<PublishedVerdict> verdicts;
  for (const nlohmann::json& verdict : response.at("verdicts")) {
    verdicts.push_back({parse_hop(verdict.at("hop")),
                        parse_enumerator<VerdictKind>(kVerdictKindNames, verdict.at("kind")),
                        verdict.value("loss_percent", 0.0),
                        verdict.value("/evidence/drops/overload"_json_pointer, uint64_t{0}) +
                            verdict.value("/evidence/drops/expired"_json_pointer, uint64_t{0})});
  }
  return verdicts;
}

std::string format_call_id(CallId call) {
  return fmt::format("{:016x}", to_integer(call));
}

CallId parse_call_id(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, 16);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw std::invalid_argument(
        fmt::format("call_id must be at most 16 hexadecimal digits, got '{}'", text));
  }
  return CallId{value};
}

}  // namespace listcast::telemetry
