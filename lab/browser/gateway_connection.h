// A port of web/client/gateway_connection.ts.
#pragma once

#include "lab/browser/liveness.h"
#include "lab/browser/network.h"
#include "lab/browser/peer_connection.h"
#include "lab/browser/room.h"
#include "lab/browser/socket_race.h"

namespace listcast::browser {

// A stall of the page is no evidence against a connection.
inline constexpr Duration kMaxTickDuration = 250ms;

// The signaling and media connections to one gateway. At most one offer and one state await their
// answers.
class GatewayConnection final : private MediaListener {
 public:
  // The references outlive the connection. `tick_time` is the clock of `liveness`.
  GatewayConnection(Page& page, const Room& room, const TimePoint& tick_time,
                    MediaListener& listener, const Candidates& candidates,
                    nlohmann::json first_message);

  bool is_open() const { return is_open_; }
  // Whether the media connection is established, and no offer is pending.
  bool is_negotiated() const {
    return media.is_connected() && negotiation_ == Negotiation::kStable;
  }
  bool has_answer() const { return has_answer_; }
  uint16_t get_port_number() const { return port_->get_number(); }
  // Returns the newest Room::filter_version that the gateway has applied.
  uint64_t get_applied_filter_version() const { return applied_filter_version_; }

  // How long the gateway may be silent between the opening of the socket and `joined`.
  Duration get_join_timeout() const;
  std::vector<SocketRace::Skip> take_skips() { return race_.take_skips(); }

  // Sends `request`, a join or a resumption, and from then on the state.
  void activate_connection(nlohmann::json request);
  // Returns false if the WebSocket is not open.
  bool send_message(const nlohmann::json& message);
  // Sends whatever differs from the room, now or after the pending answer.
  void synchronize_room();
  // Ends the delivery of the tracks that the room no longer has, which needs no gateway.
  void stop_unused_receivers();
  // Each track of `predecessor`, which may be null, ends with its first packet here.
  void set_predecessor(GatewayConnection* predecessor) { predecessor_ = predecessor; }
  // Returns the next message for the session, after it has been applied here. A failure of the
  // connection is an `error` that is `fatal`, and the opening of its socket has the type `open`.
  std::optional<nlohmann::json> take_message();
  void handle_datagram(TimePoint now, TimePoint arrival_time, const SocketAddress& source,
                       ByteView datagram);
  void handle_tick();
  // The connection is unusable afterwards.
  std::unique_ptr<WebSocket> release_websocket() { return std::move(websocket_); }

 private:
  enum class Negotiation : uint8_t { kInitial, kPending, kStable };

  void handle_packet(const ReceivedPacket& packet) override;
  void handle_keyframe_request() override { listener_.handle_keyframe_request(); }
  void handle_video_start() override { listener_.handle_video_start(); }
  void handle_target_bit_rate(uint64_t bits_per_second) override {
    listener_.handle_target_bit_rate(bits_per_second);
  }

  void adopt_socket(SocketRace::Attempt attempt);
  void apply_message(nlohmann::json& message);
  void send_state();
  void stop_receiver(const RemoteTrack& track);
  void send_offer();

  Page& page_;
  const Room& room_;
  const TimePoint& tick_time_;
  MediaListener& listener_;
  nlohmann::json first_message_;
  SocketRace race_;
  // Null until it has opened.
  std::unique_ptr<WebSocket> websocket_;
  Duration open_duration_{};
  std::unique_ptr<UdpPort> port_;
  GatewayConnection* predecessor_ = nullptr;
  bool is_open_ = false;
  bool is_active_ = false;
  bool has_dtls_failed_ = false;
  bool has_answer_ = false;

  Negotiation negotiation_ = Negotiation::kInitial;
  TimePoint offer_time_;
  // By receiving section. A section without a track is free for another of its kind.
  std::vector<TrackKind> section_kinds_;
  std::vector<std::optional<RemoteTrack>> section_tracks_;
  nlohmann::json offered_subscriptions_;

  nlohmann::json sent_state_;
  uint64_t state_version_ = 0;
  uint64_t applied_state_version_ = 0;
  uint64_t sent_filter_version_ = 0;
  uint64_t applied_filter_version_ = 0;

 public:
  // Until the socket opens, it is that of the first candidate.
  std::string url;
  // Whether another gateway gets the join if this one stays silent for about a second.
  bool has_short_timeout = false;
  PeerConnection media;
  Liveness liveness;
  // Whether the gateway has made this connection the member.
  bool is_joined = false;
  bool has_sent_request = false;
  // The join that was sent, until the gateway has issued a record or has ended it. Otherwise null.
  nlohmann::json open_join;
  // How long to wait before another request, if the gateway has refused this one for its load.
  std::optional<Duration> retry_delay;
};

}  // namespace listcast::browser
