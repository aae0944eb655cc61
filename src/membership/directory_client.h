#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "auth/ticket.h"
#include "base/datagram_sink.h"
#include "base/random.h"
#include "base/working_set.h"
#include "cluster/cluster_config.h"
#include "membership/request_result.h"
#include "membership/roster.h"
#include "membership/shared_access.h"

namespace listcast::membership {

// get_roster() has a higher version. Reported only while the roster lists this member.
struct RosterChanged {};
// get_ticket() was renewed. Use it for later attachments and reconnections.
struct TicketChanged {};
// The replica that takes this member's requests has validated a new address of this host.
struct AddressChanged {};
// The directory no longer lists this member, for a reason other than its own leave().
struct MemberRemoved {
  RemovalReason reason{};
  // Whether get_removal_proof shows that no member is left who could tell the others.
  bool has_call_ended = false;
};
// Two of the watched replicas, or all, have not answered for 25 s. Send something to every other
// member, so that their polls keep this one from expiring.
struct DirectoryUnreachable {};
// A data message from the backend, reported once. See DirectoryClient::confirm_backend_message.
struct BackendMessage {
  uint64_t id = 0;
  // How long ago the backend first sent it, without the time in transit.
  Duration age{};
  std::string topic;
  std::string payload;
};

// A saved join reports RequestResult, then RosterChanged. If the member was removed before the
// answer arrived, it has no ticket and MemberRemoved follows instead.
using DirectoryEvent = std::variant<RequestResult, RosterChanged, TicketChanged, AddressChanged,
                                    MemberRemoved, DirectoryUnreachable, BackendMessage>;

struct JoinParameters {
  // Names the call and the identity.
  std::string token;
  Key public_key{};
  Locators locators;
  SourceFilter filter;
  // Equal for all clients whose `now` values are comparable. See io::read_clock_id.
  uint64_t clock_id = 0;
  // Orders the joins that several hosts make for one requester: the upper 32 bits identify it, and
  // the lower ones count its joins. 0 if the client joins for itself.
  uint64_t join_order = 0;
  // Within kRejoinPeriod of its leave or expiry, the token may have expired.
  std::optional<Predecessor> predecessor;
};

// What lets another DirectoryClient continue a membership.
struct MemberCredentials {
  std::string token;
  uint64_t secret_id = 0;
  MemberId member_id{};
  Bytes signed_roster;
  auth::Ticket ticket;
  uint32_t ticket_key_id = 0;
  // No request's sequence and no locator version has been higher.
  uint32_t highest_sequence = 0;
  // A serialized proto::CommitReceipt, or empty.
  std::string commit_receipt;
};

struct HeardMember {
  MemberId id{};
  // When anything, media or control, last arrived from the member.
  TimePoint receive_time;
};

using TrackSummarySource = std::function<std::vector<TrackSummary>()>;
using HeardMemberSource = std::function<std::vector<HeardMember>()>;

// Beyond it, requests other than leaves and source filters are refused as overload.
inline constexpr size_t kMaxPendingRequestCount = 1024;

class MembershipSession;

// One member incarnation's connection to the directory: it joins once, watches the roster until it
// leaves or is removed, and is then finished. A rejoin uses a new object. Sans-I/O and
// single-threaded. Drain poll_event() and reread get_next_deadline() after any non-const call.
class DirectoryClient {
 public:
  // `sink` and `random` outlive the client.
  DirectoryClient(std::shared_ptr<const cluster::ClusterConfig> cluster, DatagramSink& sink,
                  Random& random, SharedAccess shared_access = {});
  ~DirectoryClient();

  // Reports an outcome within 3 s. Only the first call can succeed.
  RequestId join(TimePoint now, JoinParameters parameters);
  // Instead of join: becomes that member at once, without a request, and reports RosterChanged.
  // Returns false if the token is malformed or the roster does not list the member.
  bool resume(TimePoint now, const MemberCredentials& credentials);
  MemberCredentials get_credentials() const;
  // Retries until it is saved. It also cancels a join that is not saved yet, and then removes the
  // member that the join would have replaced, for which the token must be acceptable.
  RequestId leave(TimePoint now);
  // Replaces the whole filter, and retries until it or a later one is saved. Like the three
  // requests below, it waits for a pending join.
  RequestId set_source_filter(TimePoint now, const SourceFilter& filter);
  // A linearizable read: on kSaved, get_roster() is at least as new as the directory's roster was
  // at the time of this call.
  RequestId read_membership(TimePoint now);
  // Sends the join again with its idempotency key. It changes nothing, and renews the ticket.
  RequestId repeat_join(TimePoint now);
  // Presents a new token for the same call and identity, applies its grants and renews the ticket.
  // A token is checked only when presented: its expiry never removes a member.
  RequestId refresh_token(TimePoint now, const std::string& token);
  // Changes the member's own profile, which needs Grants::can_update_profile.
  RequestId update_profile(TimePoint now, const ProfileUpdate& update);
  // `source` answers a replica that asks for the member's tracks, on behalf of the backend.
  void set_track_source(TrackSummarySource source);
  // Tells the backend that the member's endpoint has the BackendMessage with `id`.
  void confirm_backend_message(TimePoint now, uint64_t id);
  // The endpoint does not get that message. A repetition is reported again.
  void forget_backend_message(uint64_t id);

  // Updates the directory's copy later, coalesced and with jitter, so that a relay or site failure
  // causes no burst. Tell current members in-band. `locators.version` must increase.
  void set_locators(TimePoint now, const Locators& locators);
  // Sends a pending set_locators update at once. Use it only when a member cannot be told in-band.
  void expedite_locator_update(TimePoint now);
  // Each poll carries the answer of `source`, which may be null. A member that any peer still hears
  // never expires.
  void set_heard_member_source(HeardMemberSource source);
  // Call it when this host's address has changed (NAT rebinding), so that pushes reach it again.
  void handle_address_change(TimePoint now);
  // Leaves the shared sessions, so that the replicas see the address of this client's socket.
  void use_own_sessions(TimePoint now);
  // A client that reaches a relay backs off from silent replicas. Returns whether `has_relay` is a
  // change, which moves the deadline.
  bool set_has_relay(TimePoint now, bool has_relay);
  // Sends one unanswered datagram, which causes AddressChanged after a NAT rebinding.
  void send_keepalive(TimePoint now);
  // The longest to a replica in use. It is link::kMaxRtt while none is.
  Duration get_round_trip_time() const;
  // Replaces node addresses and directory keys.
  void set_cluster(TimePoint now, std::shared_ptr<const cluster::ClusterConfig> cluster);

  // The current roster with its signature, for in-band gossip. At most kMaxSignedRosterSize bytes,
  // typically 100 per member. After a saved leave it is the roster without this member.
  ByteView get_signed_roster() const;
  // Adopts a gossiped roster if it is authentic, names this call and is newer. Returns whether it
  // did. An older one is rejected before its signature is checked.
  bool accept_signed_roster(TimePoint now, ByteView signed_roster);
  // Reports MemberRemoved if `proof` (see make_removal_proof) is authentic, newer and lacks this
  // member.
  void accept_removal_proof(TimePoint now, ByteView proof);
  // Takes a part of a roster or of a removal proof that a replica has sent through a relay.
  void handle_relayed_push(TimePoint now, ByteView chunk);
  // Returns the proof of the latest roster, which may be one that only a proof has told of.
  std::string get_removal_proof() const;

  // Takes the datagrams for which link::get_channel() is kDirectory, and decrypts them in place.
  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay = {});
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  std::optional<DirectoryEvent> poll_event();
  // Adds the memory that polls use.
  void add_to_working_set(WorkingSet& set) const;

  // Whether the join is saved and the member has since been neither removed nor saved as left.
  bool is_member() const;
  // The next three are valid once the join is saved. The roster's version never decreases.
  const Roster& get_roster() const;
  MemberId get_member_id() const;
  const auth::Ticket& get_ticket() const;
  // Requests and polls sent, retries included.
  uint64_t get_sent_request_count() const;

 private:
  std::unique_ptr<MembershipSession> session_;
};

inline constexpr size_t kMaxSignedRosterSize = 25'000;

}  // namespace listcast::membership
