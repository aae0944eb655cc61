#include "directory/relayed_push.h"

#include "auth/member_notice.h"
#include "auth/token.h"
#include "membership/response_chunks.h"
#include "membership/roster_codec.h"
#include "membership/signed_roster.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

// Most members that confirm nothing have crashed. This limits their cost to about 10 Mbit/s.
constexpr double kMaxDatagramsPerSecond = 1000;

}  // namespace

RelayedPush::RelayedPush(NodeContext& context, DatagramSink& sink)
    : context_(context), sink_(sink), limiter_(kMaxDatagramsPerSecond, kMaxDatagramsPerSecond) {}

void RelayedPush::push_commit(const Commit& commit,
                              std::span<const proto::MemberSecret* const> members) {
  if (members.empty() || limiter_.get_tokens(context_.now) < 1) return;
  const auto roster =
      membership::decode_roster(commit.value->roster()).value_or(membership::Roster{});
  MembersByRelay listed_members;
  std::map<CallId, MembersByRelay> removed_members;
  size_t informed_count = roster.members.size();
  for (const proto::MemberSecret* secret : members) {
    const MemberId id{secret->member_id()};
    const CallId call =
        secret->ended_call_id() != 0 ? CallId{secret->ended_call_id()} : roster.call_id;
    if (const membership::Member* member =
            call == roster.call_id ? roster.find_member(id) : nullptr) {
      --informed_count;
      for (const RelayId relay : member->locators.relays) listed_members[relay].push_back(id);
    } else {
      for (const uint32_t relay : secret->relays())
        removed_members[call][static_cast<RelayId>(relay)].push_back(id);
    }
  }
  membership::proto::Response response;
  response.set_signed_roster(commit.get_signed_roster());
  send_notices(roster.call_id, listed_members, response, informed_count > 0);
  if (removed_members.empty()) return;
  response.set_removal_proof(membership::make_removal_proof(as_bytes(response.signed_roster())));
  response.clear_signed_roster();
  for (const auto& [call, receivers] : removed_members)
    send_notices(call, receivers, response, informed_count > 0);
}

void RelayedPush::send_notices(CallId call, const MembersByRelay& receivers,
                               const membership::proto::Response& response,
                               bool has_informed_member) {
  const auto chunks = membership::split_response(response.SerializeAsString());
  auth::MemberNotice notice{topology::get_call_slot(call), call,
                            context_.get_wall_time() + auth::kClockLeeway};
  // A member that has the roster passes it on at the rate of each home link.
  notice.is_only_for_gateways = chunks.size() > 1 && has_informed_member;
  for (const cluster::RelayNode& relay : context_.options.cluster->relays) {
    const auto members = receivers.find(relay.id);
    if (members == receivers.end()) continue;
    notice.members = members->second;
    limiter_.consume(context_.now, static_cast<double>(chunks.size()));
    for (const membership::proto::ResponseChunk& chunk : chunks) {
      const std::string bytes = chunk.SerializeAsString();
      notice.payload.assign(bytes.begin(), bytes.end());
      sink_.send_datagram(relay.client_address.advertised,
                          auth::encode_member_notice(context_.options.keys.ticket.front(), notice,
                                                     context_.random));
    }
  }
}

}  // namespace listcast::directory
