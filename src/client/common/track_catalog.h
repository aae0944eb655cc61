#pragma once

#include <optional>
#include <vector>

#include "listcast/types.h"
#include "membership/roster.h"

namespace listcast::client {

// The tracks that the application has published. They outlive an incarnation.
class TrackCatalog {
 public:
  struct Entry {
    bool is_published = false;
    bool is_muted = false;
    // Orders the latest publication or release of each id.
    uint32_t generation = 0;
    TrackConfig config;
    // `is_muted` is also set while the roster blocks the track's source.
    bool is_muted_by_application = is_muted;
  };

  PublishResult publish_track(TrackConfig config, std::optional<uint8_t> track_id = {});
  ErrorCode set_muted(uint8_t track_id, bool is_muted);
  ErrorCode unpublish_track(uint8_t track_id);
  void set_blocked_sources(SourceMask sources);
  // For the directory.
  std::vector<membership::TrackSummary> summarize_tracks() const;

  // Returns null unless the track is published.
  const Entry* find_track(uint8_t track_id) const {
    return track_id < entries_.size() && entries_[track_id].is_published ? &entries_[track_id]
                                                                         : nullptr;
  }
  // Every published track has a lower id.
  size_t get_id_limit() const { return entries_.size(); }
  // Indexed by track id.
  const std::vector<Entry>& get_entries() const { return entries_; }
  void set_entries(std::vector<Entry> entries) { entries_ = std::move(entries); }

 private:
  uint32_t get_next_generation() const;

  std::vector<Entry> entries_;  // Indexed by track id
  SourceMask blocked_sources_ = 0;
};

}  // namespace listcast::client
