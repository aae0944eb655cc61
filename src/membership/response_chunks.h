// A response of many datagrams travels as records of one datagram each. The link can pace those,
// and a repetition has to deliver only the ones that were lost.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "membership/messages.pb.h"

namespace listcast::membership {

std::vector<proto::ResponseChunk> split_response(const std::string& bytes);

// Collects the chunks of the response that began to arrive last.
class ResponseAssembler {
 public:
  // `record` is a serialized ResponseChunk. Returns the response once it is complete.
  std::optional<proto::Response> add_chunk(ByteView record);

 private:
  uint64_t response_hash_ = 0;
  // Missing ones are empty.
  std::vector<std::string> chunks_;
};

}  // namespace listcast::membership
