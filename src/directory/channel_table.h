#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

namespace listcast::directory {

// The channels of one shared session. One that has ended never opens again, so a delayed attempt of
// a join cannot follow that join's refusal.
class ChannelTable {
 public:
  // Returns the id of the channel's ClientSession.
  std::optional<uint64_t> find_client(uint32_t channel) const;
  bool has_ended(uint32_t channel) const;
  void open_channel(uint32_t channel, uint64_t client_id) { client_ids_[channel] = client_id; }
  // The channel need not have been open.
  void end_channel(uint32_t channel);
  const std::map<uint32_t, uint64_t>& get_client_ids() const { return client_ids_; }

 private:
  std::map<uint32_t, uint64_t> client_ids_;
  // Every channel up to the first has ended unless it is open, and so have the second's.
  uint32_t last_ended_channel_ = 0;
  std::set<uint32_t> later_ended_channels_;
};

}  // namespace listcast::directory
