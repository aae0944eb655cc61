#pragma once

#include "client/rate/rate_controller.h"
#include "client/send/media_sender.h"
#include "client/send/uplink_allocation.h"

namespace listcast::client {

// Applies the uplink allocation to the local tracks, chooses a forwarding member while no relay is
// reachable, and offers spare capacity to members that need one.
class UplinkPlanner {
 public:
  using Tracks = google::protobuf::RepeatedPtrField<proto::Track>;

  UplinkPlanner(const PeerTable& peers, MediaSender& sender, Router& router,
                RateController& rate_controller)
      : peers_(peers), sender_(sender), router_(router), rate_controller_(rate_controller) {}

  // `tracks` is the local catalog. Sets the peers' withheld_tracks, pauses and
  // forwarding_offer_kbps.
  Demand update_plan(TimePoint now, MemberId member, const Tracks& tracks);

  std::optional<MemberId> get_forwarder() const { return forwarder_; }
  uint32_t get_forwarded_kbps() const { return forwarded_kbps_; }
  const std::vector<WithheldTrack>& get_withheld_tracks() const { return withheld_tracks_; }
  uint64_t get_target_bit_rate() const { return target_bit_rate_; }

 private:
  UplinkRequest build_request(TimePoint now, const Tracks& tracks,
                              const std::vector<Peer*>& ordered_peers) const;
  UplinkTrack describe_track(uint8_t track_id, bool is_video) const;
  // Replaces `allocation` if a forwarding member lets more video through.
  void select_forwarder(const UplinkRequest& request, const std::vector<Peer*>& ordered_peers,
                        UplinkAllocation& allocation);
  void offer_forwarding(MemberId member, const std::vector<Peer*>& ordered_peers, double budget);
  void append_video_sources(const Tracks& tracks, absl::FunctionRef<bool(uint8_t)> is_included,
                            UplinkRequest& request) const;
  UplinkAllocation allocate_paused_sources(TimePoint now, const Tracks& tracks,
                                           UplinkRequest request) const;
  void apply_allocation(TimePoint now, const Tracks& tracks, const UplinkAllocation& allocation,
                        const UplinkAllocation& paused_allocation);
  void list_withheld_tracks(TimePoint now, const UplinkRequest& request,
                            const UplinkAllocation& allocation);
  // Returns the video rate that the receivers' downlinks allow, which may be infinite.
  double find_receiver_limit(const UplinkRequest& request) const;
  void update_target_bit_rate(const UplinkRequest& request, const UplinkAllocation& allocation);

  const PeerTable& peers_;
  MediaSender& sender_;
  Router& router_;
  RateController& rate_controller_;
  std::optional<MemberId> forwarder_;
  uint32_t forwarded_kbps_ = 0;
  std::vector<WithheldTrack> withheld_tracks_;
  uint64_t target_bit_rate_ = kUnlimitedBitRate;
};

}  // namespace listcast::client
