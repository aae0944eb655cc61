// Carries a signed roster, which can exceed a relay's payload limit, in control messages.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "client/common/control.pb.h"

namespace listcast::client {

std::vector<proto::RosterChunk> split_roster(ByteView signed_roster);

// Collects chunks per sender, also across retransmissions.
class RosterAssembler {
 public:
  // Returns the roster, not yet verified, once `chunk` completes it.
  std::optional<std::string> add_chunk(MemberId sender, uint64_t roster_version,
                                       const proto::RosterChunk& chunk);
  // Returns the request for the chunks that are missing from `sender`.
  proto::RosterRequest make_request(MemberId sender) const;

 private:
  struct Assembly {
    MemberId sender{};
    uint64_t roster_version = 0;
    std::vector<std::string> chunks;
  };

  std::vector<Assembly> assemblies_;
};

}  // namespace listcast::client
