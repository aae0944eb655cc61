#pragma once

#include <list>

#include "bridge/rtp_output.h"

namespace listcast::bridge {

// The outputs of a call's members. An identity that joins again gets its previous output back.
class OutputTable {
 public:
  // By member_id.
  using Outputs = std::map<uint32_t, RtpOutput>;

  // The most recently departed identities that keep their ports.
  static constexpr size_t kMaxDepartureCount = 16;

  // `socket` outlives the table. A member's streams end `rejoin_timeout` after it has left.
  OutputTable(DatagramSink& socket, std::filesystem::path sdp_directory, Duration rejoin_timeout)
      : socket_(socket),
        sdp_directory_(std::move(sdp_directory)),
        rejoin_timeout_(rejoin_timeout) {}

  // Returns whether a member has joined or left.
  bool update_members(TimePoint now, const std::vector<MemberInfo>& members);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  Outputs& get_outputs() { return outputs_; }
  // Returns null for an id that is not in the roster.
  RtpOutput* find_output(uint32_t member_id);

 private:
  struct Departure {
    Outputs::node_type entry;
    // kNever once the streams have ended.
    TimePoint end_time;
  };

  void add_member(const MemberInfo& member);

  DatagramSink& socket_;
  const std::filesystem::path sdp_directory_;
  const Duration rejoin_timeout_;
  Outputs outputs_;
  std::list<Departure> departures_;  // The oldest first
};

}  // namespace listcast::bridge
