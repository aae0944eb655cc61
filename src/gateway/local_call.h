#pragma once

#include <exception>

#include "client/shared_port.h"
#include "gateway/call_member.h"
#include "gateway/core_resources.h"
#include "gateway/gateway_telemetry.h"

namespace listcast::gateway {

class MemberClient;

// The browsers of one call on this gateway. They share one thread, one socket towards the cluster
// and their relay sessions, and exchange packets without a relay. Sans-I/O.
//
// Only the directory can verify a token. A client that has not joined has therefore only claimed
// the call's name, and joined ones can be in different instances of the call.
class LocalCall {
 public:
  // Returns the call of `name`, which exists as long as it has a client.
  static std::shared_ptr<LocalCall> find_or_create(CoreResources& resources,
                                                   const std::string& name);

  LocalCall(CoreResources& resources, std::string name);
  LocalCall(const LocalCall&) = delete;
  LocalCall& operator=(const LocalCall&) = delete;
  ~LocalCall() { resources_.calls.erase(name_); }

  // Oldest first.
  const std::vector<MemberClient*>& get_clients() const { return clients_; }
  // Appends to `samples`.
  void sample_relay_sessions(std::vector<RelaySessionSample>& samples) const;

 private:
  friend class MemberClient;

  void prefetch_clients(WorkingSet::Direction direction) const;
  void handle_input(TimePoint now, const DatagramList& datagrams) const;
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  TimePoint handle_timeout(TimePoint now);
  // Runs `function`, which uses `shared_port_`, and follows the deadlines that it changes. An
  // exception ends all sessions.
  template <typename Function>
  void run_port(TimePoint now, Function function);

  CoreResources& resources_;
  const std::string name_;
  std::vector<MemberClient*> clients_;
  const std::unique_ptr<ClusterPort> port_;
  const std::shared_ptr<client::SharedPort> shared_port_;
  TimerQueue::Timer timer_;
  InputQueue input_queue_{resources_.input_timers, resources_.hold_policy,
                          [this](TimePoint now, const auto& list) { handle_input(now, list); }};
};

// One browser's client in a LocalCall.
class MemberClient final : private client::PacketSink, private VideoScheduler::Receiver {
 public:
  // All references outlive the client. `timer` calls handle_timeout. Throws SignalingError for an
  // invalid `token`.
  MemberClient(CoreResources& resources, const std::string& token, uint64_t join_order,
               std::optional<membership::Predecessor> predecessor,
               webrtc::PeerConnection& connection, LocalTracks& local_tracks,
               TimerQueue::Timer& timer, CallMember::Handler& handler);
  MemberClient(const MemberClient&) = delete;
  MemberClient& operator=(const MemberClient&) = delete;
  ~MemberClient() override;

  // Call it after each use of `core` or `member`. Rethrows what has failed on behalf of another
  // client or of the socket.
  void handle_timeout(TimePoint now);

  // It outlives the client.
  InputQueue* get_input_queue() const { return &call_->input_queue_; }
  // Returns the cleared list of the memory that the call's packets use for this browser.
  WorkingSet& reset_working_set();
  // The datagrams that the receive buffer of the call's socket has dropped since its creation.
  uint64_t get_drop_count() const { return call_->port_->get_drop_count() - initial_drop_count_; }

 private:
  friend class LocalCall;

  void handle_packet(TimePoint now, const PacketView& packet, const Payload& storage) override;
  void deliver_video(TimePoint now, const rtp::SourcePacket& packet, bool is_shed) override;
  void deliver_gap(const Gap& gap) override;
  // The callers of these three serve other browsers too, so an exception ends only this client.
  template <typename Function>
  void run_guarded(Function function);
  // Call it in a catch block.
  void record_failure();

  const std::shared_ptr<LocalCall> call_;
  TimerQueue::Timer& timer_;
  const uint64_t initial_drop_count_ = call_->port_->get_drop_count();
  std::exception_ptr failure_;
  WorkingSet working_set_;

 public:
  client::ClientCore core;
  CallMember member;
};

// Returns the unverified claims of `token`. Throws SignalingError.
auth::TokenClaims read_claims(const std::string& token);

}  // namespace listcast::gateway
