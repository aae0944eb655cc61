#include "sdk/c_listener.h"

#include <algorithm>

#include "base/ids.h"
#include "base/thread_instance.h"

namespace listcast::sdk {
namespace {

// The C structures list elements by pointer, so that the element types can grow.
template <typename Element>
std::vector<const Element*> list_addresses(const std::vector<Element>& elements) {
  std::vector<const Element*> addresses;
  addresses.reserve(elements.size());
  for (const Element& element : elements) addresses.push_back(&element);
  return addresses;
}

// Returns a NUL-terminated copy of `identity` that lasts until this thread's next call. Callbacks
// do not nest, and the reused buffer avoids an allocation per packet.
const char* terminate_identity(std::string_view identity) {
  return get_thread_instance<std::string, struct IdentityTag>().assign(identity).c_str();
}

}  // namespace

void invoke_roster_callback(ListcastRosterCallback callback, void* user_data,
                            const RosterInfo& roster) {
  std::vector<ListcastMember> members;
  members.reserve(roster.members.size());
  std::vector<std::vector<ListcastAttribute>> attribute_lists(roster.members.size());
  for (const MemberInfo& member : roster.members) {
    std::vector<ListcastAttribute>& attributes = attribute_lists[members.size()];
    for (const auto& [key, value] : member.profile.attributes)
      attributes.push_back({key.c_str(), value.c_str()});
    members.push_back({.identity = member.identity.c_str(),
                       .member_id = member.member_id,
                       .name = member.profile.name.c_str(),
                       .metadata = member.profile.metadata.c_str(),
                       .attributes = attributes.data(),
                       .attribute_count = attributes.size(),
                       .publish_sources = member.grants.publish_sources,
                       .muted_sources = member.muted_sources,
                       .can_publish = member.grants.can_publish,
                       .can_subscribe = member.grants.can_subscribe,
                       .can_publish_data = member.grants.can_publish_data(),
                       .can_update_profile = member.grants.can_update_profile,
                       .is_hidden = member.grants.is_hidden});
  }
  const auto addresses = list_addresses(members);
  const ListcastRoster converted{.call_id = roster.call_id,
                                 .version = roster.version,
                                 .members = addresses.data(),
                                 .member_count = addresses.size(),
                                 .metadata = roster.metadata.c_str()};
  callback(user_data, &converted);
}

void CListener::on_request_completed(const RequestResult& result) {
  if (!callbacks_.on_request_completed) return;
  const ListcastRequestResult converted{.request_id = result.request_id,
                                        .call_id = result.call_id,
                                        .roster_version = result.roster_version,
                                        .message = result.message.c_str(),
                                        .member_id = result.member_id,
                                        .kind = to_integer(result.kind),
                                        .outcome = to_integer(result.outcome),
                                        .error = to_integer(result.error)};
  callbacks_.on_request_completed(callbacks_.user_data, &converted);
}

void CListener::on_roster_changed(const RosterInfo& roster) {
  if (!callbacks_.on_roster_changed) return;
  invoke_roster_callback(callbacks_.on_roster_changed, callbacks_.user_data, roster);
}

void CListener::on_removed(RemovalReason reason) {
  if (callbacks_.on_removed) callbacks_.on_removed(callbacks_.user_data, to_integer(reason));
}

void CListener::on_packet(const PacketView& packet) {
  if (!callbacks_.on_packet) return;
  uint32_t flags = 0;
  if (packet.flags.is_keyframe) flags |= LISTCAST_PACKET_KEYFRAME;
  if (!packet.flags.is_end_of_frame) flags |= LISTCAST_PACKET_FRAME_CONTINUES;
  const ListcastPacket converted{.payload = packet.payload.data(),
                                 .payload_size = packet.payload.size(),
                                 .sender_identity = terminate_identity(packet.sender_identity),
                                 .sequence = packet.sequence,
                                 .sender_id = packet.sender_id,
                                 .kind = to_integer(packet.kind),
                                 .flags = flags,
                                 .track_id = packet.track_id};
  callbacks_.on_packet(callbacks_.user_data, &converted);
}

void CListener::on_gap(const Gap& gap) {
  if (!callbacks_.on_gap) return;
  const ListcastGap converted{.sender_identity = terminate_identity(gap.sender_identity),
                              .first_sequence = gap.first_sequence,
                              .count = gap.count,
                              .sender_id = gap.sender_id,
                              .reason = to_integer(gap.reason),
                              .track_id = gap.track_id,
                              .next_sequence = gap.next_sequence};
  callbacks_.on_gap(callbacks_.user_data, &converted);
}

void CListener::on_track_event(TrackEvent event, const TrackInfo& track) {
  if (!callbacks_.on_track_event) return;
  const ListcastTrackConfig config{.struct_size = sizeof(config),
                                   .codec = track.config.codec.c_str(),
                                   .label = track.config.label.c_str(),
                                   .kind = to_integer(track.config.kind),
                                   .simulcast_group = track.config.simulcast_group,
                                   .layer = track.config.layer};
  const ListcastTrack converted{.config = &config,
                                .member_id = track.member_id,
                                .track_id = track.track_id,
                                .is_muted = track.is_muted};
  callbacks_.on_track_event(callbacks_.user_data, to_integer(event), &converted);
}

void CListener::on_keyframe_request(uint8_t track_id) {
  if (!callbacks_.on_keyframe_request) return;
  callbacks_.on_keyframe_request(callbacks_.user_data, track_id);
}

void CListener::on_target_bit_rate(uint64_t bits_per_second) {
  if (!callbacks_.on_target_bit_rate) return;
  callbacks_.on_target_bit_rate(callbacks_.user_data, bits_per_second);
}

void CListener::on_transport_changed(const TransportStatus& status) {
  if (!callbacks_.on_transport_changed) return;
  std::vector<ListcastWithheldTrack> tracks;
  tracks.reserve(status.withheld_tracks.size());
  for (const WithheldTrack& track : status.withheld_tracks) {
    tracks.push_back({.receiver_id = track.receiver_id,
                      .reason = to_integer(track.reason),
                      .track_id = track.track_id});
  }
  const auto addresses = list_addresses(tracks);
  const ListcastTransport converted{.withheld_tracks = addresses.data(),
                                    .withheld_track_count = addresses.size(),
                                    .mode = to_integer(status.mode)};
  callbacks_.on_transport_changed(callbacks_.user_data, &converted);
}

void CListener::on_data(const DataMessage& message) {
  if (!callbacks_.on_data) return;
  const ListcastDataMessage converted{.payload = message.payload.data(),
                                      .payload_size = message.payload.size(),
                                      .topic = message.topic.c_str(),
                                      .sender_identity = message.sender_identity.c_str(),
                                      .message_id = message.message_id,
                                      .sender_id = message.sender_id,
                                      .is_reliable = message.is_reliable};
  callbacks_.on_data(callbacks_.user_data, &converted);
}

void CListener::on_data_result(const DataResult& result) {
  if (!callbacks_.on_data_result) return;
  std::vector<const char*> identities(result.unconfirmed_recipients.size());
  std::ranges::transform(result.unconfirmed_recipients, identities.begin(), &std::string::c_str);
  const ListcastDataResult converted{result.message_id, identities.data(), identities.size()};
  callbacks_.on_data_result(callbacks_.user_data, &converted);
}

void CListener::on_diagnostic(const Diagnostic& diagnostic) {
  if (!callbacks_.on_diagnostic) return Listener::on_diagnostic(diagnostic);
  callbacks_.on_diagnostic(callbacks_.user_data, to_integer(diagnostic.kind),
                           diagnostic.message.c_str());
}

}  // namespace listcast::sdk
