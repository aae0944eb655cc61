#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "telemetry/types.h"

namespace listcast::telemetry {

// What an event of the operator API names (docs/monitoring-api.md).
struct PublishedHop {
  HopType hop_type = HopType::kRelay;
  // The relay itself, the receiving end of a relay link, or the relay of a home link.
  std::string relay;
  // The sending end of a relay link.
  std::string from_relay;
  // The client of a home link. The address is as the relay sees it.
  CallId call{};
  MemberId member{};
  std::string client_address;
};

struct PublishedVerdict : PublishedHop {
  VerdictKind kind = VerdictKind::kLoss;
  double loss_percent = 0;
  // The packets of its evidence that a relay has shed or found expired.
  uint64_t discarded_count = 0;
};

// Parses the `hop` of an event. Throws if it is malformed.
PublishedHop parse_hop(const nlohmann::json& hop);
// Parses the response to GET /v1/verdicts, of a monitor or of a relay. Throws if it is malformed.
std::vector<PublishedVerdict> parse_verdicts(const nlohmann::json& response);

// The API writes a CallId as 16 hexadecimal digits, because JSON numbers lose 64-bit precision.
std::string format_call_id(CallId call);
// Throws std::invalid_argument.
CallId parse_call_id(std::string_view text);

}  // namespace listcast::telemetry
