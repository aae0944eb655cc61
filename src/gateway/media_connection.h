#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/core_resources.h"
#include "gateway/dtls_server.h"
#include "gateway/local_tracks.h"
#include "gateway/signaling_events.h"
#include "gateway/transport_handover.h"

namespace listcast::gateway {

// The gateway's end of one RTCPeerConnection: ICE, DTLS, offers and media. Sans-I/O.
class MediaConnection final : private IceServer::Session::Handler {
 public:
  // Of the heartbeats on the WebSocket, and the longest pause of the datagrams to a browser.
  static constexpr Duration kHeartbeatInterval = 100ms;

  class Handler : public webrtc::PeerConnection::Handler {
   public:
    // Runs `function`, and then makes handle_timeout due. An exception ends the session.
    virtual void run_guarded(TimePoint now, absl::FunctionRef<void()> function) = 0;
    // Whether the results of earlier offers still apply.
    virtual bool accepts_offers() const = 0;
    // The publications of the LocalTracks are already those of the offer.
    virtual void handle_answer(TimePoint now, const AnswerEvent& answer) = 0;
    virtual void handle_connected(TimePoint now, const ConnectedEvent& event) = 0;
    virtual void handle_transport_data(const TransportDataEvent& event) = 0;
    virtual void send_error(const SignalingError& error, std::string_view request_type,
                            bool is_fatal) = 0;
  };

  // Both references outlive the connection.
  MediaConnection(TimePoint now, CoreResources& resources, Handler& handler, ConnectionRole role);

  void handle_offer(const OfferMessage& message);
  // Runs `check` on the worker, and then `proceed` unless that has thrown. Needs no membership.
  void check_offer(std::function<void()> check, std::function<void()> proceed);
  // The browser has applied the answer to its latest offer.
  void confirm_answer();
  // Sends a record of DTLS application data.
  void send_data(ByteView data);
  // Returns nothing unless the connection has data channels, and AES-GCM for them and for SRTP.
  std::optional<TransportHandover> export_transport(const std::string& secret);
  // Whether the browser needs a new result of export_transport.
  bool is_handover_outdated();
  // Continues without a handshake. It precedes the first offer. Returns false if `handover` is
  // unusable. The ICE password then ends with `ice_secret`, which opens the keys of a handover
  // without sealed_parameters. The others need unlock_transport.
  bool continue_transport(const TransportHandover& handover, const std::string& ice_secret);
  bool is_transport_locked() const { return continuation_ != nullptr; }
  // Requires is_transport_locked. Returns false if `secret` does not open the keys.
  bool unlock_transport(const std::string& secret);
  // The urgency of its offers and handshake steps.
  void set_request_class(RequestClass request_class) { jobs_->set_request_class(request_class); }
  // It ignores all but ICE checks and alerts from now on.
  void close();
  // Whether the browser has closed its RTCPeerConnection. Known only with data channels.
  bool has_peer_closed() const { return data_ && data_->records.has_peer_closed(); }

  // Also sends what has been queued.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  IceServer::Session& get_ice_session() { return ice_; }
  const IceServer::Session& get_ice_session() const { return ice_; }
  webrtc::PeerConnection& get_peer_connection() { return connection_; }
  const webrtc::PeerConnection& get_peer_connection() const { return connection_; }
  LocalTracks& get_local_tracks() { return local_tracks_; }
  void add_to_working_set(WorkingSet& set) const;

 private:
  bool handle_datagram(TimePoint now, TimePoint arrival_time, ByteView datagram) override;
  void handle_new_route(TimePoint arrival_time) override;
  void handle_dtls_result(TimePoint now, const DtlsServer::Result& result);
  // Runs `job` on the worker, after the earlier offers. It returns what answers the offer.
  void post_negotiation_job(JobQueue::Job job);
  // Reports the refusal of an offer that `finish_job` throws.
  void finish_negotiation_job(TimePoint now, const JobQueue::Task& finish_job);
  void apply_offer(TimePoint now, const OfferRequest& request);

  struct DataTransport {
    TransportKeys keys;
    webrtc::DtlsRecordLayer records;
    // That of the last handover.
    uint16_t transport_sequence = 0;
  };

  struct Continuation {
    TransportHandover handover;
    uint64_t record_sequence = 0;
  };

  CoreResources& resources_;
  Handler& handler_;
  const ConnectionRole role_;
  bool is_closed_ = false;
  bool accepts_data_channels_ = false;
  bool needs_close_notice_ = false;
  // Whether it continues a transport, and ICE has yet to find a route.
  bool awaits_route_ = false;
  bool has_deferred_confirmation_ = false;
  TimePoint keepalive_time_;
  // Whether a datagram has left since keepalive_time_ was set.
  bool has_sent_datagram_ = false;
  // The offers and confirmations that the worker has yet to return.
  size_t pending_negotiation_count_ = 0;
  const std::unique_ptr<JobQueue> jobs_;
  DtlsServer dtls_;
  // Null without data channels and a close notice.
  std::unique_ptr<DataTransport> data_;
  // From continue_transport until its keys are open.
  std::unique_ptr<Continuation> continuation_;
  IceServer::Session ice_;
  webrtc::PeerConnection connection_;
  LocalTracks local_tracks_{connection_};
};

}  // namespace listcast::gateway
