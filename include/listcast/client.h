// The C++ interface of the Listcast SDK. It depends on the standard library only.
//
// Threads. Every method may be called from any thread. The callbacks of a Context run one at a
// time, on the thread that processes its events, with no lock held. They may call any method of any
// Client of any Context, and create and destroy clients, their own included. They must not destroy
// a Context, and process_events, update_cluster and wait_for_request throw std::logic_error there.
//
// A Client's destructor waits for a callback of that client that another thread is running. Outside
// callbacks, so do leave and the source filter methods. That callback must not wait for their
// caller. If two callbacks destroy each other's client, the later destructor returns at once, and
// the other callback continues afterwards, like one that has destroyed its own client.
//
// After fork, the child's copies of a Context and its clients are inert: their methods throw
// std::logic_error, and their destructors do nothing. The child can create a Context of its own.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "listcast/export.h"
#include "listcast/listener.h"
#include "listcast/types.h"

namespace listcast {

namespace sdk {
class Driver;
class HostedClient;
}  // namespace sdk

enum class Threading : std::uint8_t {
  // The Context processes events on a thread of its own.
  kOwnThread,
  // The application calls process_events whenever get_descriptor is readable.
  kApplicationLoop,
};

struct ContextOptions {
  // The path of the public cluster file, or its content. Set exactly one of these and `urls`.
  std::string cluster_file;
  std::string cluster_text;
  Threading threading = Threading::kOwnThread;
  // The least time between two socket reads of the Context's own thread, at most 10 ms. Wakeups are
  // most of the SDK's CPU time. Set it where CPU time matters more than delay; it is off by default
  // because it delays each packet by up to its value (journal/sdk-cpu.md).
  std::chrono::microseconds batch_interval{0};
  // Up to 64 gateway URLs, the nearest first, such as "https://east.example.com". The Context gets
  // the signed list of nodes from any of them, and then follows the cluster by itself.
  std::vector<std::string> urls;
  // A PEM file of the certificates to trust for gateways. If empty, the system's.
  std::string ca_file;
};

// The event loop of any number of clients of one cluster. It uses at most one core.
class LISTCAST_EXPORT Context {
 public:
  // With `urls`, blocks until one of them has answered, and throws std::system_error if none does.
  // Throws std::invalid_argument for an invalid URL, and for an unreadable or invalid file.
  explicit Context(const ContextOptions& options);
  // Makes every client leave, and waits up to 1 s for the directory to save that. A Client that
  // outlives its Context stays safe to use, but no longer communicates. If a callback calls exit(),
  // it sends each leave once and does not wait.
  ~Context();
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  // Returns a descriptor that is readable while process_events has work, timers included. It is
  // level-triggered. Do not read or close it.
  int get_descriptor() const;

  // Waits up to `timeout` for work, does it and runs the callbacks. Throws std::logic_error with
  // Threading::kOwnThread.
  void process_events(std::chrono::milliseconds timeout = {});

  // Gives all clients a newer cluster file, with added or removed nodes or rotated keys. Throws
  // std::invalid_argument if it is invalid, or is a change that a running cluster cannot make, and
  // std::logic_error if the Context has `urls`.
  void update_cluster(std::string_view cluster_text);

 private:
  friend class Client;
  std::shared_ptr<sdk::Driver> driver_;
};

struct ClientOptions {
  // The JWT from the backend. It names the call and the identity.
  std::string token;
  // The name of the nearest site. If empty, the client measures the round-trip time to each site.
  std::string site;
  // The UDP address to bind, such as "192.0.2.1:0" or "[::]:5004". If empty, any address and port.
  std::string local_address;
  AudioDuplication audio_duplication = AudioDuplication::kOnSuspicion;
  // While it or a receiver has no relay, the client withholds direct video to send at most this
  // many bits per second over any 2 s, headers included. Audio and the video for its relay are
  // never withheld for it, and can add to it. Must not be 0.
  std::uint64_t max_direct_bit_rate = kDefaultMaxDirectBitRate;
};

// One participant: one identity in one call, on one UDP socket. While no node answers there, it
// sends through a gateway over TLS.
class LISTCAST_EXPORT Client {
 public:
  // `listener` must outlive the client. Throws std::invalid_argument for a malformed token or
  // address or an unknown site, and std::system_error if the socket cannot be opened.
  Client(Context& context, const ClientOptions& options, Listener& listener);
  // No callback starts after this returns. The Context completes the leave in the background.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Membership. Every request ends in Listener::on_request_completed, which on another thread can
  // run before the request's method has returned.

  // After a leave, a refusal or a removal, starts a new incarnation. A refused join is not retried.
  RequestId join();
  // Nothing is delivered once this returns. Retried until it is saved. Only a leave before the join
  // is saved can be refused, if the token is not acceptable; the join then never took effect.
  RequestId leave();
  // Reads the roster from a directory majority; get_roster then returns it or a newer one.
  RequestId read_membership();
  // Nothing from an excluded sender is delivered once these return. Retried until saved. Later
  // joins of this client keep the filter.
  RequestId set_source_filter(const SourceFilter& filter);
  RequestId leave_source(std::string_view identity);
  RequestId join_source(std::string_view identity);
  // Whether the filter that the client applies now, saved or not, excludes `identity`.
  bool is_source_excluded(std::string_view identity) const;

  // Blocks until one of the latest 64 requests is saved or refused. After `timeout` the outcome is
  // kUnknown. With Threading::kApplicationLoop it processes events meanwhile. Throws
  // std::invalid_argument for any other `request_id`.
  RequestResult wait_for_request(RequestId request_id, std::chrono::milliseconds timeout);

  // Presents a new token for the same call and identity to the directory. If that refuses it, the
  // previous token stays in use. A client that is not joined keeps it for its next join, and
  // reports kNotJoined.
  RequestId request_token_refresh(std::string_view token);
  // The same without a request id. Returns kInvalidToken unless `token` is a JWT for the same call
  // and identity. Only the directory can check the signature and the expiry, so its verdict arrives
  // in on_request_completed.
  ErrorCode refresh_token(std::string_view token);
  // Changes the member's own profile, which needs Grants::can_update_profile.
  RequestId update_profile(const ProfileUpdate& update);

  // Sending. Tracks can be published in any state and persist across incarnations.

  PublishResult publish_track(const TrackConfig& config);
  ErrorCode set_track_muted(std::uint8_t track_id, bool is_muted);
  ErrorCode unpublish_track(std::uint8_t track_id);
  // Copies `payload` (1 to kMaxPayloadBytes bytes) and never blocks on the network. Returns
  // kNotJoined until the join is saved. A packet waits up to 1 ms for the end of its frame.
  SendResult send(std::uint8_t track_id, std::span<const std::uint8_t> payload,
                  PacketFlags flags = {});

  // Sends a data message of up to kMaxDataBytes, which needs no track. Returns kQueueFull while
  // 1 MiB of reliable messages await Listener::on_data_result.
  DataSendResult send_data(std::span<const std::uint8_t> payload, const DataOptions& options = {});
  // For a listener whose own queue is full: while paused, it gets no reliable messages. They wait
  // unconfirmed, which slows their senders. A sender gives up after 15 s.
  void set_data_paused(bool is_paused);

  // Receiving. Every track of every sender that the source filter admits is delivered by default.

  // The client does this by itself after a gap. Call it when a decoder fails for another reason.
  ErrorCode request_keyframe(std::uint32_t sender_id, std::uint8_t track_id);
  // Limits how long a packet of the track waits for the repair of an earlier one, from 0 to the
  // default of 800 ms.
  ErrorCode set_repair_timeout(std::uint32_t sender_id, std::uint8_t track_id,
                               std::chrono::milliseconds timeout);
  void set_video_preference(std::string_view identity, VideoPreference preference);

  MembershipState get_state() const;
  // Both come from the token and never change.
  const std::string& get_call_name() const;
  const std::string& get_identity() const;
  // Absent unless the state is kJoined.
  std::optional<std::uint32_t> get_member_id() const;
  // Empty unless the state is kJoined.
  RosterInfo get_roster() const;
  ClientStatistics get_statistics() const;
  // After RemovalReason::kRemoved: whether the backend has removed the member or ended the call.
  // Otherwise it has expired or the directory has lost it, and the call may continue.
  bool is_removed_by_backend() const;

 private:
  std::shared_ptr<sdk::Driver> driver_;
  sdk::HostedClient* hosted_;
};

}  // namespace listcast
