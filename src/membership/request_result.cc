#include "membership/request_result.h"

namespace listcast::membership {

const char* to_string(Operation operation) {
  constexpr std::array kNames = {
      "join", "leave", "set_source_filter", "read_membership", "repeat_join", "refresh_token"};
  return kNames.at(to_integer(operation));
}

const char* to_string(Outcome outcome) {
  constexpr std::array kNames = {"saved", "refused", "unknown"};
  return kNames.at(to_integer(outcome));
}

const char* to_string(RefusalReason reason) {
  constexpr std::array kNames = {"none",        "invalid_token", "expired_token",   "call_full",
                                 "no_majority", "overloaded",    "invalid_request", "not_member"};
  return kNames.at(to_integer(reason));
}

}  // namespace listcast::membership
