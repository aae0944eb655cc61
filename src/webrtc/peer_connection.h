#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "base/tick_phase.h"
#include "rtp/source_packet.h"
#include "webrtc/arrival_log.h"
#include "webrtc/layer_activity.h"
#include "webrtc/layer_order.h"
#include "webrtc/receive_stream.h"
#include "webrtc/send_stream.h"
#include "webrtc/srtp_transport.h"
#include "webrtc/stream_loss_counter.h"

namespace listcast::webrtc {

// A data message of the largest size, with its topic, its recipients and their encoding.
inline constexpr size_t kMaxDataChannelMessageBytes = 2 * kMaxDataBytes + 4096;

// A track of another member. A simulcast group has the id of its lowest layer.
struct SourceId {
  uint32_t member_id = 0;
  uint8_t track_id = 0;

  friend auto operator<=>(const SourceId&, const SourceId&) = default;
};

// Only the first packets of a simulcast layer name it.
struct SimulcastStream {
  uint32_t ssrc = 0;
  std::string mid;
  std::string rid;

  friend auto operator<=>(const SimulcastStream&, const SimulcastStream&) = default;
};

struct SubscriptionOptions {
  // A browser synchronizes a member's audio with only one of its videos, and not with these.
  std::set<SourceId> unsynchronized_sources;
  // Whether a lossy downlink without RED may get each audio frame twice.
  bool accepts_duplicates = true;
  // The stream id and the track id in a source's msid, instead of the default ones.
  std::map<SourceId, std::pair<std::string, std::string>> media_stream_ids;
  bool accepts_data_channels = false;
  // Whether the browser gets the result as an offer. Its answer is then applied like an offer.
  bool is_local_offer = false;
  // For a browser that continues its RTCPeerConnection: what another gateway has received.
  std::vector<SimulcastStream> simulcast_streams;
};

// The sans-I/O counterpart of one browser's RTCPeerConnection, above ICE and DTLS. It exchanges the
// payloads of tracks (docs/rtp-bridge.md) with its owner.
class PeerConnection {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Returns false if the track refuses `payload`, as a muted one does.
    virtual bool handle_media(TimePoint now, const std::string& mid, size_t layer, ByteView payload,
                              PacketFlags flags) = 0;
    // `track` names the layer.
    virtual void handle_keyframe_request(TimePoint now, SourceId track) = 0;
    // A result of is_layer_paused has changed. It precedes the media of a layer that resumes.
    virtual void handle_layer_change(TimePoint now) = 0;
    // The browser cannot play `source`, for the reason `cause`. Called once per subscription.
    virtual void handle_undecodable_video(SourceId /*source*/, const std::string& /*cause*/) {}
    // The browser has to turn the pictures of `source` clockwise by `degrees` itself, because it
    // has not negotiated the orientation extension. A subscription starts at 0.
    virtual void handle_rotation(SourceId /*source*/, int /*degrees*/) {}
  };

  PeerConnection(LocalTransport transport, BatchSink sink, Handler& handler, Counters& counters);

  // Receives the sections of `published_mids`, sends `subscriptions` in theirs, and returns the
  // answer. Throws SdpError, having changed nothing.
  std::string apply_offer(const Offer& offer, const std::set<std::string>& published_mids,
                          const std::map<SourceId, std::string>& subscriptions,
                          const SubscriptionOptions& options = {});
  // The browser has applied the last answer. New subscriptions start only now: a browser discards a
  // packet that overtakes the answer, or guesses its section.
  void confirm_answer();
  // The browser shows their videos so small that half of the frames suffice.
  void set_thumbnail_members(std::set<uint32_t> member_ids);
  // Their subscriptions stay, but carry no media.
  void set_disabled_sources(std::set<SourceId> sources);
  // Of the offers. The DTLS handshake has to check it.
  const std::string& get_remote_fingerprint() const { return remote_fingerprint_; }
  // Takes the place of the endpoint that has made the handshake. It precedes the first offer. No
  // SSRC from `first_ssrc` on has been used with its keys.
  void continue_session(std::string local_fingerprint, uint32_t first_ssrc);
  // Takes the keys of such a session.
  void restore_keys(const SrtpKeys& keys, RolloverCounts counts);
  void set_ice_password(std::string password) { local_transport_.password = std::move(password); }
  // Whether the first remote description has required that role.
  bool is_dtls_client() const { return local_transport_.is_dtls_client; }
  uint32_t get_highest_ssrc() const { return last_send_ssrc_ + 1; }
  // Requires is_connected.
  RolloverCounts list_rollover_counts() { return transport_.get_session().list_rollover_counts(); }
  // Sorted by SSRC.
  std::vector<SimulcastStream> list_simulcast_streams() const;
  // The DTLS handshake has completed.
  void set_keys(const SrtpKeys& keys) { transport_.set_keys(keys); }
  bool is_connected() const { return transport_.is_connected(); }

  // Returns whether `datagram` is authentic SRTP or SRTCP.
  bool handle_datagram(TimePoint now, TimePoint arrival_time, ByteView datagram);
  // The other methods queue packets, and may advance the deadline.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  // Of the transport-wide feedback.
  void set_tick_phase(TickPhase phase) { tick_phase_ = phase; }
  // Sends an empty receiver report, which shows the browser that an idle path works.
  void send_keepalive();
  void request_keyframe(TimePoint now, const std::string& mid, size_t layer);
  // Whether the browser publishes any.
  bool receives_video() const;
  bool is_layer_paused(const std::string& mid, size_t layer) const;
  // Limits the sum of the browser's encoders, or lifts the limit with kUnlimitedBitRate.
  void set_uplink_limit(TimePoint now, uint64_t bits_per_second);
  // Tells the receivers of all tracks.
  void announce_uplink_loss(double loss_ratio);
  // The browser has proved a new address. Its uplink has not lost the packets that came from there
  // before, which the gateway had to discard.
  void handle_new_route(TimePoint arrival_time) {
    arrivals_.restart_log(arrival_time);
    stream_loss_.restart_logs(arrival_time);
  }
  LossCount get_uplink_loss() const {
    return {arrivals_.get_loss().packet_count + stream_loss_.get_count().packet_count,
            arrivals_.get_loss().lost_count + stream_loss_.get_count().lost_count};
  }

  // Both ignore a source without a subscription. A packet leaves with handle_timeout.
  void send_packet(TimePoint now, SourceId source, const rtp::SourcePacket& packet,
                   const rtp::Codec& codec);
  void send_packet(TimePoint now, SourceId source, const PacketView& packet,
                   const rtp::Codec& codec) {
    send_packet(now, source, rtp::SourcePacket(packet), codec);
  }
  void handle_gap(SourceId source, const Gap& gap);
  // Whether SendStream::has_idle_requests_left holds for one of the member's sources.
  bool has_idle_requests_left(uint32_t member_id) const;
  // See SendStream::admit_idle_keyframe_request. False without a subscription that is ready.
  bool admit_idle_keyframe_request(TimePoint now, SourceId source);
  Downlink& get_downlink() { return downlink_; }
  void add_to_working_set(WorkingSet& set) const;

 private:
  struct Receiver {
    // Lets the sinks of `layers` fit a std::function without an allocation.
    PeerConnection* connection = nullptr;
    MediaSection section;
    // Both are indexed like `section.rids`.
    std::deque<ReceiveStream> layers;
    LayerActivity activity{1};
    LayerOrder order;
  };

  struct LayerId {
    Receiver* receiver = nullptr;
    size_t index = 0;

    ReceiveStream& get_stream() const { return receiver->layers[index]; }
  };

  struct Sender {
    std::string mid;
    std::unique_ptr<SendStream> stream;
    std::string stream_id;
    bool is_confirmed = false;
  };

  // Browsers name these only in the first packets of an SSRC.
  struct StreamName {
    std::string mid;
    std::string rid;
    // The result of find_layer, until the names or the offer change.
    std::optional<LayerId> layer;
  };

  void update_receivers(const Offer& offer, const std::set<std::string>& mids);
  bool forward_media(LayerId layer, ByteView payload, PacketFlags flags);
  void update_senders(const Offer& offer, const std::map<SourceId, std::string>& subscriptions,
                      const SubscriptionOptions& options);
  void handle_rtp(TimePoint arrival_time, const rtp::Packet& packet);
  void handle_rtcp(TimePoint arrival_time, const rtp::RtcpContent& content);
  // `mid` and `rid` are empty if the packet lacks them.
  std::optional<LayerId> learn_stream_name(const rtp::Packet& packet, std::string_view mid,
                                           std::string_view rid);
  std::optional<LayerId> find_layer(const StreamName& name);
  void update_activity(LayerId layer, const rtp::Packet& packet);
  void update_layer_order(LayerId layer, ByteView payload);
  void remove_ended_streams(const Offer& offer);
  void list_confirmed_streams();
  SendStream* find_stream(uint32_t ssrc);
  SendStream* find_ready_stream(SourceId source);
  void repair_packet(uint32_t ssrc, uint16_t sequence);
  SharedPacket create_padding();
  void send_requests_and_reports();
  void send_transport_feedback();

  LocalTransport local_transport_;
  Handler& handler_;
  Counters& counters_;
  SrtpTransport transport_;
  Downlink downlink_;
  ArrivalLog arrivals_;
  // In units of rtp::estimate_rtcp_work, of which one datagram can have 400,000. The rate is
  // several times what a full call needs, and takes about 1% of a core.
  TokenBucket rtcp_budget_{/*tokens_per_second=*/300'000, /*capacity=*/300'000};
  // The time of the call in progress, for the streams' sinks.
  TimePoint now_;

  std::string remote_fingerprint_;
  ExtensionIds extension_ids_;
  uint64_t answer_version_ = 0;
  // Whether the last description was a local offer.
  bool awaits_answer_ = false;
  std::map<std::string, Receiver> receivers_;                      // By mid
  boost::container::flat_map<uint32_t, StreamName> stream_names_;  // By SSRC
  std::map<SourceId, Sender> senders_;
  // Indexes of `senders_`. The first fits a few cache lines, and the second is a part of it.
  absl::InlinedVector<std::pair<SourceId, SendStream*>, 12> confirmed_streams_;
  std::vector<SendStream*> video_streams_;
  uint32_t feedback_ssrc_ = 2;
  uint32_t last_send_ssrc_ = 1000;
  std::set<uint32_t> thumbnail_member_ids_;
  std::set<SourceId> disabled_sources_;
  uint32_t last_received_ssrc_ = 0;

  // Absent until there has been a limit.
  std::optional<uint64_t> uplink_limit_;
  TickPhase tick_phase_;
  TimePoint feedback_time_ = kNever;
  TimePoint request_time_ = kNever;
  TimePoint report_time_;
  StreamLossCounter stream_loss_;
};

}  // namespace listcast::webrtc
