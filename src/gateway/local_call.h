#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/call_member.h"
#include "gateway/core_resources.h"

namespace listcast::gateway {

class MemberClient;

// The browsers of one call on this gateway, which share one thread. Sans-I/O.
//
// Only the directory can verify a token. A client that has not joined has therefore only claimed
// the call's name, and joined ones can be in different instances of the call.
class LocalCall {
 public:
  // Returns the call of `name`, which exists as long as it has a client.
  static std::shared_ptr<LocalCall> find_or_create(CoreResources& resources,
                                                   const std::string& name);

  LocalCall(CoreResources& resources, std::string name)
      : resources_(resources), name_(std::move(name)) {}
  LocalCall(const LocalCall&) = delete;
  LocalCall& operator=(const LocalCall&) = delete;
  ~LocalCall() { resources_.calls.erase(name_); }

  // Oldest first.
  const std::vector<MemberClient*>& get_clients() const { return clients_; }

 private:
  friend class MemberClient;

  CoreResources& resources_;
  const std::string name_;
  std::vector<MemberClient*> clients_;
};

// One browser's client in a LocalCall.
class MemberClient {
 public:
  class Handler : public CallMember::Handler {
   public:
    // Runs `function`, and then makes CallMember::handle_timeout due. An exception ends the session
    // and destroys the client.
    virtual void run_guarded(TimePoint now, absl::FunctionRef<void()> function) = 0;
  };

  // All references outlive the client. Throws SignalingError for an invalid `token`.
  MemberClient(CoreResources& resources, const std::string& token, uint64_t join_order,
               webrtc::PeerConnection& connection, const LocalTracks& local_tracks,
               Handler& handler);
  MemberClient(const MemberClient&) = delete;
  MemberClient& operator=(const MemberClient&) = delete;
  ~MemberClient() { std::erase(call_->clients_, this); }

  // The datagrams that the full buffers of its socket have dropped.
  uint64_t get_drop_count() const { return port_->get_drop_count(); }

 private:
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);

  const std::shared_ptr<LocalCall> call_;
  const std::unique_ptr<ClusterPort> port_;

 public:
  client::ClientCore core;
  CallMember member;
};

// Returns the unverified claims of `token`. Throws SignalingError.
auth::TokenClaims read_claims(const std::string& token);

}  // namespace listcast::gateway
