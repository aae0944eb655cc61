#include "backend/room_service.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <semaphore>

#include "admin/admin_server.h"
#include "admin/visit_concurrently.h"
#include "backend/call_reader.h"
#include "backend/member_polls.h"
#include "io/clock.h"
#include "listcast/types.h"
#include "livekit/descriptions.h"
#include "livekit/identifiers.h"
#include "livekit/json_message.h"
#include "livekit/room_service.pb.h"

namespace listcast::backend {
namespace {

namespace api = livekit::proto;

using directory::AdminRequest;
using http::HttpError;
using membership::Member;
using membership::Roster;
using Action = AdminRequest::Action;

constexpr std::string_view kServicePrefix = "livekit.RoomService/";
constexpr auto kProtobufContentType = "application/protobuf";

// Of one list. The directory saves no tracks, so counting a room's publishers asks its members.
constexpr size_t kMaxPolledRoomCount = 16;
// A list of all calls holds their rosters in memory.
std::counting_semaphore<2> list_permits{2};

struct TwirpError : std::runtime_error {
  TwirpError(const char* error_code, const std::string& message)
      : std::runtime_error(message), code(error_code) {}

  const char* code;
};

const char* select_error_code(const HttpError& error) {
  switch (error.get_status()) {
    case 400:
      return "invalid_argument";
    case 404:
      return "not_found";
    case 409:
      return "failed_precondition";
    case 504:
      return "deadline_exceeded";
    default:
      return "unavailable";
  }
}

SourceMask get_source_mask(const membership::TrackSummary& track) {
  return to_mask(
      classify_source(track.is_video ? TrackKind::kVideo : TrackKind::kAudio, track.label));
}

api::TrackInfo describe_track(const Member& member, const membership::TrackSummary& track) {
  api::TrackInfo info;
  info.set_sid(livekit::format_track_sid(to_integer(member.id), track.label, track.is_video));
  info.set_type(track.is_video ? api::VIDEO : api::AUDIO);
  info.set_name(track.label);
  info.set_source(livekit::get_label_source(track.label));
  info.set_muted(track.is_muted ||
                 (member.get_undelivered_sources() & get_source_mask(track)) != 0);
  return info;
}

api::ParticipantInfo describe_participant(const Roster& roster, const Member& member,
                                          const CallTracks& tracks) {
  api::ParticipantInfo participant =
      livekit::describe_participant(to_integer(roster.call_id), member);
  const auto entry = tracks.find(member.id);
  if (entry == tracks.end() || !member.grants.can_publish) return participant;
  for (const membership::TrackSummary& track : entry->second.tracks)
    *participant.add_tracks() = describe_track(member, track);
  participant.set_is_publisher(participant.tracks_size() > 0);
  return participant;
}

const Member& get_member(const Roster& roster, const std::string& identity) {
  const Member* member = roster.find_identity(identity);
  if (member != nullptr) return *member;
  throw HttpError(404, fmt::format("call {:?} has no member {:?}", roster.call_name, identity));
}

// LiveKit's requests cannot tell an absent text from an empty one.
std::optional<std::string> read_optional_text(const std::string& text) {
  return text.empty() ? std::nullopt : std::optional(text);
}

// The methods, for one authenticated request.
class RoomService {
 public:
  RoomService(const DirectoryAdmin& directory, auth::ServiceGrants grants)
      : directory_(directory), grants_(std::move(grants)) {}

  api::Room create_room(const api::CreateRoomRequest& request) const {
    require_grant(grants_.can_create_calls, "roomCreate");
    AdminRequest creation{Action::kCreate, request.name()};
    directory::CallUpdate& update = creation.update.call;
    update = {read_optional_text(request.metadata()), std::nullopt, request.empty_timeout(),
              request.departure_timeout()};
    if (request.max_participants() != 0) {
      update.max_member_count =
          std::min<uint32_t>(request.max_participants(), kMaxVisibleMemberCount);
    }
    return describe_room(fetch_roster(directory_, creation));
  }

  api::ListRoomsResponse list_rooms(const api::ListRoomsRequest& request) const {
    require_grant(grants_.can_list_calls, "roomList");
    api::ListRoomsResponse response;
    std::vector<Roster> polled_rosters;
    const auto add_room = [&](const Roster& roster) {
      *response.add_rooms() = livekit::describe_room(roster);
      if (polled_rosters.size() < kMaxPolledRoomCount) polled_rosters.push_back(roster);
    };
    request.names().empty() ? visit_all_rooms(add_room) : visit_named_rooms(request, add_room);
    admin::visit_concurrently(polled_rosters.size(), [&](size_t index) {
      *response.mutable_rooms(static_cast<int>(index)) = describe_room(polled_rosters[index]);
    });
    return response;
  }

  api::DeleteRoomResponse delete_room(const api::DeleteRoomRequest& request) const {
    require_grant(grants_.can_create_calls, "roomCreate");
    spdlog::info("the RoomService ends call {:?}", request.room());
    send_call_request(directory_, {Action::kEnd, request.room()});
    return {};
  }

  api::Room update_room_metadata(const api::UpdateRoomMetadataRequest& request) const {
    require_admin_grant(request.room());
    return describe_room(fetch_roster(
        directory_, {Action::kUpdateCall, request.room(), "", {.call = {request.metadata()}}}));
  }

  api::ListParticipantsResponse list_participants(
      const api::ListParticipantsRequest& request) const {
    require_admin_grant(request.room());
    api::ListParticipantsResponse response;
    try {
      const Roster roster = fetch_roster(directory_, {Action::kShow, request.room()});
      const CallTracks tracks = read_tracks(directory_, roster);
      for (const Member& member : roster.members)
        *response.add_participants() = describe_participant(roster, member, tracks);
    } catch (const HttpError& error) {
      if (error.get_status() != 404) throw;
    }
    return response;
  }

  api::ParticipantInfo get_participant(const api::RoomParticipantIdentity& request) const {
    require_admin_grant(request.room());
    const Roster roster = fetch_roster(directory_, {Action::kShow, request.room()});
    return describe_participant(roster, get_member(roster, request.identity()),
                                read_tracks(directory_, roster));
  }

  api::RemoveParticipantResponse remove_participant(
      const api::RoomParticipantIdentity& request) const {
    require_admin_grant(request.room());
    spdlog::info("the RoomService kicks {:?} from call {:?}", request.identity(), request.room());
    kick_with_whole_second_tokens(directory_, request.room(), request.identity(),
                                  grants_.backdating);
    return {};
  }

  api::MuteRoomTrackResponse mute_track(const api::MuteRoomTrackRequest& request) const {
    require_admin_grant(request.room());
    const auto [member_id, tracks] = find_tracks(request);
    directory::MemberUpdate update;
    for (const membership::TrackSummary& track : tracks)
      (request.muted() ? update.muted_sources : update.unmuted_sources) |= get_source_mask(track);
    const Roster roster = fetch_roster(
        directory_, {Action::kUpdateMember, request.room(), request.identity(), {update}});
    // The roster may have later changes, such as the member's leave.
    const Member updated{.id = member_id, .muted_sources = update.muted_sources};
    const Member* member = roster.find_member(member_id);
    api::MuteRoomTrackResponse response;
    *response.mutable_track() =
        describe_track(member != nullptr ? *member : updated, tracks.front());
    return response;
  }

  api::ParticipantInfo update_participant(const api::UpdateParticipantRequest& request) const {
    require_admin_grant(request.room());
    directory::MemberUpdate update{
        .profile = {read_optional_text(request.name()),
                    read_optional_text(request.metadata()),
                    {request.attributes().begin(), request.attributes().end()}}};
    if (request.has_permission()) {
      const api::ParticipantPermission& permission = request.permission();
      update.grants = {permission.can_publish(),
                       permission.can_subscribe(),
                       livekit::read_publish_sources(permission),
                       permission.can_publish_data(),
                       permission.can_update_metadata(),
                       permission.hidden()};
    }
    const Roster roster = fetch_roster(
        directory_, {Action::kUpdateMember, request.room(), request.identity(), {update}});
    if (const Member* member = roster.find_identity(request.identity()))
      return describe_participant(roster, *member, read_tracks(directory_, roster));
    // The update is saved, and the member has left since.
    api::ParticipantInfo participant;
    participant.set_identity(request.identity());
    participant.set_state(api::ParticipantInfo::DISCONNECTED);
    return participant;
  }

  api::SendDataResponse send_message(const api::SendDataRequest& request) const {
    require_admin_grant(request.room());
    const auto& identities = request.destination_identities();
    DataRequest data{request.room(),
                     request.topic(),
                     request.data(),
                     {identities.begin(), identities.end()},
                     request.kind() == api::DataPacket::RELIABLE};
    std::set<std::string> unknown_sids(request.destination_sids().begin(),
                                       request.destination_sids().end());
    if (!unknown_sids.empty()) {
      const Roster roster = fetch_roster(directory_, {Action::kShow, request.room()});
      for (const Member& member : roster.members) {
        const auto is_member = [&](const std::string& sid) {
          return livekit::is_participant_sid(sid, to_integer(roster.call_id),
                                             to_integer(member.id));
        };
        if (std::erase_if(unknown_sids, is_member) > 0) data.recipients.insert(member.identity);
      }
    }
    DataOutcome outcome;
    if (!data.recipients.empty() || unknown_sids.empty()) outcome = send_data(directory_, data);
    outcome.unconfirmed.merge(unknown_sids);
    if (!data.is_reliable || outcome.unconfirmed.empty()) return {};
    throw TwirpError(
        outcome.has_silent_member ? "deadline_exceeded" : "not_found",
        fmt::format("all recipients have the message except {}, who {}",
                    fmt::join(outcome.unconfirmed, ", "),
                    outcome.has_silent_member ? "may lack it" : "are no participants"));
  }

 private:
  static void require_grant(bool is_granted, std::string_view name) {
    if (!is_granted)
      throw TwirpError("unauthenticated", fmt::format("the token lacks the grant {}", name));
  }

  void require_admin_grant(const std::string& call_name) const {
    require_grant(!call_name.empty() && grants_.administered_call == call_name,
                  fmt::format("roomAdmin for room {:?}", call_name));
  }

  void visit_named_rooms(const api::ListRoomsRequest& request,
                         const std::function<void(const Roster&)>& visit) const {
    std::set<std::string> names(request.names().begin(), request.names().end());
    std::erase_if(names, [](const std::string& name) { return !auth::is_valid_name(name); });
    for (const auto& roster : read_calls(directory_, std::vector(names.begin(), names.end()))) {
      if (!roster) throw HttpError(503, "no directory majority could read one of the rooms");
      if (roster->is_active()) visit(*roster);
    }
  }

  void visit_all_rooms(const std::function<void(const Roster&)>& visit) const {
    list_permits.acquire();
    const absl::Cleanup release_permit = [] { list_permits.release(); };
    for (std::optional<std::string> after_name = ""; after_name;) {
      CallPage page = list_calls(directory_, *after_name, kMaxPageSize);
      if (page.error) throw HttpError(*page.error);
      for (const Roster& roster : page.calls) visit(roster);
      after_name = std::move(page.next_after);
    }
  }

  api::Room describe_room(const Roster& roster) const {
    api::Room room = livekit::describe_room(roster);
    if (roster.members.empty()) return room;
    const CallTracks tracks = read_tracks(directory_, roster);
    room.set_num_publishers(std::ranges::count_if(roster.members, [&](const Member& member) {
      return !member.grants.is_hidden &&
             describe_participant(roster, member, tracks).is_publisher();
    }));
    return room;
  }

  // An SDK's tracks with one label can share a sid.
  std::pair<MemberId, std::vector<membership::TrackSummary>> find_tracks(
      const api::MuteRoomTrackRequest& request) const {
    const Roster roster = fetch_roster(directory_, {Action::kShow, request.room()});
    const MemberId member_id = get_member(roster, request.identity()).id;
    const std::optional<livekit::TrackKey> key = livekit::parse_track_sid(request.track_sid());
    if (key && MemberId{key->member_id} == member_id) {
      // A mute needs no answer from the member if the sid shows the kind.
      std::vector<membership::TrackSummary> tracks;
      if (!key->is_video || !request.muted())
        tracks = read_tracks(directory_, roster)[member_id].tracks;
      std::erase_if(tracks, [&](const membership::TrackSummary& track) {
        return track.label != key->label || key->is_video == !track.is_video;
      });
      if (tracks.empty() && key->is_video) tracks.push_back({key->label, *key->is_video});
      if (!tracks.empty()) return {member_id, tracks};
    }
    throw HttpError(
        404, fmt::format("member {:?} has no track {:?}", request.identity(), request.track_sid()));
  }

  const DirectoryAdmin& directory_;
  const auth::ServiceGrants grants_;
};

using MethodHandler = std::function<http::HttpResponse(const RoomService&, const TwirpRequest&)>;

template <typename Response, typename Request>
MethodHandler make_handler(Response (RoomService::*method)(const Request&) const) {
  return [method](const RoomService& service, const TwirpRequest& twirp) -> http::HttpResponse {
    Request request;
    if (twirp.is_protobuf ? !request.ParseFromString(twirp.body)
                          : !livekit::parse_json_message(twirp.body, request)) {
      throw TwirpError("malformed", "the body is no " + request.GetDescriptor()->name());
    }
    const Response response = (service.*method)(request);
    if (twirp.is_protobuf)
      return {.body = response.SerializeAsString(), .content_type = kProtobufContentType};
    return {.body = livekit::serialize_json_message(response, /*is_twirp_response=*/true),
            .content_type = "application/json"};
  };
}

const MethodHandler& get_handler(std::string_view method) {
  static const std::map<std::string_view, MethodHandler> kHandlers = {
      {"CreateRoom", make_handler(&RoomService::create_room)},
      {"ListRooms", make_handler(&RoomService::list_rooms)},
      {"DeleteRoom", make_handler(&RoomService::delete_room)},
      {"UpdateRoomMetadata", make_handler(&RoomService::update_room_metadata)},
      {"ListParticipants", make_handler(&RoomService::list_participants)},
      {"GetParticipant", make_handler(&RoomService::get_participant)},
      {"RemoveParticipant", make_handler(&RoomService::remove_participant)},
      {"MutePublishedTrack", make_handler(&RoomService::mute_track)},
      {"SendData", make_handler(&RoomService::send_message)},
      {"UpdateParticipant", make_handler(&RoomService::update_participant)}};
  const auto entry = method.starts_with(kServicePrefix)
                         ? kHandlers.find(method.substr(kServicePrefix.size()))
                         : kHandlers.end();
  if (entry != kHandlers.end()) return entry->second;
  throw TwirpError("unimplemented", fmt::format("Listcast does not implement {:?}", method));
}

void reject_revoked_token(const DirectoryAdmin& directory, const auth::TokenClaims& claims) {
  if (!is_token_revoked(directory, claims)) return;
  throw TwirpError("unauthenticated",
                   "invalid_token: " + describe_refusal(membership::RefusalReason::kInvalidToken));
}

void check_join_token(const DirectoryAdmin& directory, const std::vector<cluster::TokenKey>& keys,
                      const std::string& text) {
  const auth::TokenResult token = auth::verify_token(
      keys, text, io::read_wall_clock(), directory.cluster->directory.max_token_lifetime);
  if (token.claims) return reject_revoked_token(directory, *token.claims);
  throw TwirpError(
      "unauthenticated",
      fmt::format("{}: {}", token.is_expired ? "token_expired" : "invalid_token", token.error));
}

auth::ServiceGrants read_grants(const DirectoryAdmin& directory,
                                const std::vector<cluster::TokenKey>& keys,
                                const std::string& token) {
  try {
    auth::ServiceGrants grants = auth::verify_service_token(
        keys, token, io::read_wall_clock(), directory.cluster->directory.max_token_lifetime);
    if (grants.member) reject_revoked_token(directory, *grants.member);
    return grants;
  } catch (const std::invalid_argument& error) {
    throw TwirpError("unauthenticated", error.what());
  }
}

}  // namespace

TwirpRequest TwirpRequest::from_http(const http::HttpRequest& request) {
  return {request.path_parameters.at(0), std::string(admin::get_bearer_token(request)),
          request.get_header_field("content-type").starts_with(kProtobufContentType), request.body};
}

http::HttpResponse make_twirp_error(std::string_view code, const std::string& message) {
  static const std::map<std::string_view, int> kStatuses = {
      {"invalid_argument", 400},    {"malformed", 400},         {"unauthenticated", 401},
      {"not_found", 404},           {"deadline_exceeded", 408}, {"unimplemented", 501},
      {"failed_precondition", 412}, {"unavailable", 503}};
  return {.status = kStatuses.at(code),
          .body = http::serialize_json({{"code", code}, {"msg", message}}),
          .content_type = "application/json"};
}

http::HttpResponse run_twirp_request(const DirectoryAdmin& directory,
                                     const std::vector<cluster::TokenKey>& keys,
                                     const TwirpRequest& request) {
  try {
    if (request.method == kCheckTokenMethod) {
      check_join_token(directory, keys, request.token);
      return {.body = "{}", .content_type = "application/json"};
    }
    const RoomService service(directory, read_grants(directory, keys, request.token));
    return get_handler(request.method)(service, request);
  } catch (const TwirpError& error) {
    return make_twirp_error(error.code, error.what());
  } catch (const HttpError& error) {
    return make_twirp_error(select_error_code(error), error.what());
  }
}

}  // namespace listcast::backend
