#include "directory/channel_table.h"

namespace listcast::directory {
namespace {

// A channel whose first request is overtaken by the ends of more later ones has to open again.
constexpr size_t kMaxEndedChannelCount = 32;

}  // namespace

std::optional<uint64_t> ChannelTable::find_client(uint32_t channel) const {
  const auto entry = client_ids_.find(channel);
  return entry != client_ids_.end() ? std::optional(entry->second) : std::nullopt;
}

bool ChannelTable::has_ended(uint32_t channel) const {
  return !client_ids_.contains(channel) &&
         (channel <= last_ended_channel_ || later_ended_channels_.contains(channel));
}

void ChannelTable::end_channel(uint32_t channel) {
  client_ids_.erase(channel);
  if (channel > last_ended_channel_) later_ended_channels_.insert(channel);
  if (later_ended_channels_.size() > kMaxEndedChannelCount)
    last_ended_channel_ = later_ended_channels_.extract(later_ended_channels_.begin()).value();
}

}  // namespace listcast::directory
