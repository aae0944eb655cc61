#include "membership/roster_codec.h"

#include <algorithm>

#include "listcast/types.h"
#include "membership/messages.pb.h"

namespace listcast::membership {
namespace {

void write_grants(const Grants& grants, proto::Member& message) {
  message.set_can_publish(grants.can_publish);
  message.set_can_subscribe(grants.can_subscribe);
  message.set_can_share_address(grants.can_share_address);
  message.set_denied_sources(kAllSources & ~grants.publish_sources);
  if (grants.data_override) message.set_data_override(*grants.data_override);
  message.set_can_update_profile(grants.can_update_profile);
  message.set_is_hidden(grants.is_hidden);
}

Grants read_grants(const proto::Member& message) {
  return {message.can_publish(),
          message.can_subscribe(),
          message.can_share_address(),
          static_cast<SourceMask>(kAllSources & ~message.denied_sources()),
          message.has_data_override() ? std::optional(message.data_override()) : std::nullopt,
          message.can_update_profile(),
          message.is_hidden()};
}

void encode_member(const Member& member, proto::Member& message) {
  message.set_id(to_integer(member.id));
  message.set_identity(member.identity);
  encode_locators(member.locators, *message.mutable_locators());
  message.set_public_key(member.public_key.data(), member.public_key.size());
  write_grants(member.grants, message);
  if (member.filter != SourceFilter{}) encode_filter(member.filter, *message.mutable_filter());
  message.set_filter_version(member.filter_version);
  if (const Profile& profile = member.profile; profile != Profile{}) {
    encode_profile_update({profile.name, profile.metadata, profile.attributes},
                          *message.mutable_profile());
  }
  message.set_muted_sources(member.muted_sources);
  message.set_join_time_s(member.join_time_s);
  message.set_kind(to_integer(member.kind));
}

std::optional<Member> decode_member(const proto::Member& message) {
  const std::optional<Locators> locators = decode_locators(message.locators());
  const std::optional<Key> public_key = decode_key(message.public_key());
  std::optional<SourceFilter> filter = decode_filter(message.filter());
  std::optional<ProfileUpdate> profile = decode_profile_update(message.profile());
  if (!locators || !public_key || !filter || !profile || !auth::is_valid_name(message.identity())) {
    return std::nullopt;
  }
  return Member{.id = MemberId{message.id()},
                .identity = message.identity(),
                .locators = *locators,
                .public_key = *public_key,
                .grants = read_grants(message),
                .filter = std::move(*filter),
                .filter_version = message.filter_version(),
                .profile = {profile->name.value_or(""), profile->metadata.value_or(""),
                            std::move(profile->attributes)},
                .muted_sources = static_cast<SourceMask>(message.muted_sources() & kAllSources),
                .join_time_s = message.join_time_s(),
                .kind = auth::decode_member_kind(message.kind())};
}

// Adds `entries`, whose ids ascend, and keeps `members` sorted.
bool merge_members(const google::protobuf::RepeatedPtrField<proto::Member>& entries,
                   std::vector<Member>& members) {
  const auto previous_count = std::ssize(members);
  for (const proto::Member& entry : entries) {
    std::optional<Member> member = decode_member(entry);
    if (!member) return false;
    members.push_back(std::move(*member));
  }
  const auto middle = members.begin() + previous_count;
  if (!std::ranges::is_sorted(middle, members.end(), {}, &Member::id)) return false;
  std::ranges::inplace_merge(members, middle, {}, &Member::id);
  return std::ranges::adjacent_find(members, {}, &Member::id) == members.end();
}

}  // namespace

std::string encode_address(const SocketAddress& address) {
  std::array<uint8_t, sizeof(address.ip) + sizeof(address.port)> buffer;
  ByteWriter writer(buffer);
  if (address.is_ipv4()) {
    writer.write(address.get_ipv4());
  } else {
    writer.write(address.ip);
  }
  writer.write(address.port);
  return std::string(as_text(writer.get_written()));
}

std::optional<SocketAddress> decode_address(std::string_view bytes) {
  ByteReader reader(as_bytes(bytes));
  SocketAddress address;
  if (bytes.size() == sizeof(uint32_t) + sizeof(address.port)) {
    address = SocketAddress::from_ipv4(reader.read<uint32_t>(), 0);
  } else {
    address.ip = reader.read<decltype(address.ip)>();
  }
  address.port = reader.read<uint16_t>();
  if (!reader.is_valid() || reader.get_remaining_size() != 0) return std::nullopt;
  return address;
}

std::optional<Key> decode_key(std::string_view bytes) {
  if (bytes.size() != sizeof(Key)) return std::nullopt;
  return ByteReader(as_bytes(bytes)).read<Key>();
}

void encode_locators(const Locators& locators, proto::Locators& message) {
  message.set_version(locators.version);
  message.set_has_home_site(locators.has_home_site);
  message.set_home_relay(to_integer(locators.home_relay));
  for (const RelayId relay : locators.relays) message.add_relays(to_integer(relay));
  if (locators.reflexive_address) {
    message.set_reflexive_address(encode_address(*locators.reflexive_address));
  }
}

std::optional<Locators> decode_locators(const proto::Locators& message) {
  if (message.home_relay() > kMaxRelayId) return std::nullopt;
  Locators locators{.version = message.version(),
                    .home_relay = static_cast<RelayId>(message.home_relay()),
                    .has_home_site = message.has_home_site()};
  if (message.relays_size() != std::ssize(locators.relays)) return std::nullopt;
  for (int index = 0; index < message.relays_size(); ++index) {
    if (message.relays(index) > kMaxRelayId) return std::nullopt;
    locators.relays[index] = static_cast<RelayId>(message.relays(index));
  }
  if (!message.reflexive_address().empty()) {
    locators.reflexive_address = decode_address(message.reflexive_address());
    if (!locators.reflexive_address) return std::nullopt;
  }
  return locators;
}

void encode_filter(const SourceFilter& filter, proto::SourceFilter& message) {
  message.set_is_include(filter.mode == SourceFilter::Mode::kInclude);
  for (const std::string& identity : filter.identities) message.add_identities(identity);
}

std::optional<SourceFilter> decode_filter(const proto::SourceFilter& message) {
  SourceFilter filter{
      message.is_include() ? SourceFilter::Mode::kInclude : SourceFilter::Mode::kExclude,
      {message.identities().begin(), message.identities().end()}};
  if (!filter.is_valid()) return std::nullopt;
  return filter;
}

void encode_profile_update(const ProfileUpdate& update, proto::Profile& message) {
  if (update.name) message.set_name(*update.name);
  if (update.metadata) message.set_metadata(*update.metadata);
  for (const auto& [key, value] : update.attributes) {
    proto::Attribute& attribute = *message.add_attributes();
    attribute.set_key(key);
    attribute.set_value(value);
  }
}

std::optional<ProfileUpdate> decode_profile_update(const proto::Profile& message) {
  ProfileUpdate update;
  if (message.has_name()) update.name = message.name();
  if (message.has_metadata()) update.metadata = message.metadata();
  for (const proto::Attribute& attribute : message.attributes())
    update.attributes[attribute.key()] = attribute.value();
  if (!auth::is_valid_update(update)) return std::nullopt;
  return update;
}

void encode_tracks(const std::vector<TrackSummary>& tracks, TrackSummaries& messages) {
  for (const TrackSummary& track : tracks) {
    proto::TrackSummary& message = *messages.Add();
    message.set_label(track.label);
    message.set_is_video(track.is_video);
    message.set_is_muted(track.is_muted);
  }
}

std::vector<TrackSummary> decode_tracks(const TrackSummaries& messages) {
  std::vector<TrackSummary> tracks;
  for (const proto::TrackSummary& track : messages) {
    if (tracks.size() < kMaxTracksPerMember && track.label().size() <= kMaxTrackLabelBytes &&
        auth::is_valid_utf8(track.label())) {
      tracks.push_back({track.label(), track.is_video(), track.is_muted()});
    }
  }
  return tracks;
}

std::string encode_grants(const Grants& grants) {
  proto::Member message;
  write_grants(grants, message);
  return message.SerializeAsString();
}

std::optional<Grants> decode_grants(const std::string& bytes) {
  proto::Member message;
  if (!message.ParseFromString(bytes)) return std::nullopt;
  return read_grants(message);
}

RemovalReason decode_removal_reason(uint32_t value) {
  return static_cast<RemovalReason>(std::min<uint32_t>(value, to_integer(RemovalReason::kUnknown)));
}

std::vector<const Member*> list_leading_members(const Roster& roster) {
  auto free_count = ptrdiff_t{kMaxVisibleMemberCount} -
                    std::ranges::count(roster.members, false, [](const Member& member) {
                      return member.grants.is_hidden;
                    });
  std::vector<const Member*> members;
  members.reserve(roster.members.size());
  for (const Member& member : roster.members) {
    if (!member.grants.is_hidden || free_count-- > 0) members.push_back(&member);
  }
  return members;
}

size_t compute_variable_size(const Roster& roster) {
  size_t size = roster.settings.metadata.size();
  for (const Member& member : roster.members) {
    if (member.filter.identities.empty() && member.profile == Profile{}) continue;
    proto::Member message;
    encode_member(member, message);
    size += message.filter().ByteSizeLong() + message.profile().ByteSizeLong();
  }
  return size;
}

std::string encode_roster(const Roster& roster) {
  proto::Roster message;
  message.set_call_name(roster.call_name);
  message.set_call_id(to_integer(roster.call_id));
  message.set_version(roster.version);
  const std::vector<const Member*> leading_members = list_leading_members(roster);
  for (const Member& member : roster.members) {
    const bool is_leading = std::ranges::count(leading_members, &member) > 0;
    encode_member(member, is_leading ? *message.add_members() : *message.add_further_members());
  }
  message.set_metadata(roster.settings.metadata);
  message.set_max_member_count(roster.settings.max_member_count);
  message.set_empty_timeout_s(roster.settings.empty_timeout_s);
  message.set_departure_timeout_s(roster.settings.departure_timeout_s);
  message.set_start_time_s(roster.start_time_s);
  for (const Removal& removal : roster.removals) {
    proto::Removal& entry = *message.add_removals();
    entry.set_member_id(to_integer(removal.member));
    entry.set_reason(to_integer(removal.reason));
  }
  return message.SerializeAsString();
}

std::optional<Roster> decode_roster(std::string_view bytes) {
  proto::Roster message;
  if (!message.ParseFromArray(bytes.data(), bytes.size()) ||
      message.members_size() > int{kMaxVisibleMemberCount} ||
      message.further_members_size() > int{kMaxHiddenMemberCount} ||
      !auth::is_valid_utf8(message.metadata())) {
    return std::nullopt;
  }
  Roster roster{.call_name = message.call_name(),
                .call_id = CallId{message.call_id()},
                .version = message.version(),
                .settings = {message.metadata(), message.max_member_count(),
                             message.empty_timeout_s(), message.departure_timeout_s()},
                .start_time_s = message.start_time_s()};
  roster.members.reserve(message.members_size() + message.further_members_size());
  if (!merge_members(message.members(), roster.members) ||
      !merge_members(message.further_members(), roster.members)) {
    return std::nullopt;
  }
  for (const proto::Removal& entry : message.removals()) {
    roster.removals.push_back({MemberId{entry.member_id()}, decode_removal_reason(entry.reason())});
  }
  return roster;
}

}  // namespace listcast::membership
