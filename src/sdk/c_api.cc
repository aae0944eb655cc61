#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

#include "base/ids.h"
#include "base/thread_instance.h"
#include "listcast/client.h"
#include "listcast/listcast.h"
#include "sdk/c_listener.h"
#include "sdk/driver.h"

using namespace listcast;

struct ListcastContext {
  Context context;
};

struct ListcastClient {
  ListcastClient(Context& context, const ClientOptions& options, const ListcastCallbacks& callbacks)
      : listener(callbacks), client(context, options, listener) {}

  sdk::CListener listener;
  Client client;
};

namespace {

// The C and C++ enumerations are converted by value. Each assertion checks the last enumerator.
static_assert(LISTCAST_MAX_PAYLOAD_BYTES == kMaxPayloadBytes);
static_assert(LISTCAST_MAX_DATA_BYTES == kMaxDataBytes);
static_assert(LISTCAST_UNLIMITED_BIT_RATE == kUnlimitedBitRate);
static_assert(LISTCAST_UNCONFIRMED == to_integer(ErrorCode::kUnconfirmed));
static_assert(LISTCAST_THREADING_APPLICATION_LOOP == to_integer(Threading::kApplicationLoop));
static_assert(LISTCAST_REQUEST_UPDATE_PROFILE == to_integer(RequestKind::kUpdateProfile));
static_assert(LISTCAST_SOURCE_SCREEN_AUDIO == to_mask(TrackSource::kScreenAudio));
static_assert(LISTCAST_DIAGNOSTIC_NODE_LIST == to_integer(DiagnosticKind::kNodeList));
static_assert(LISTCAST_OUTCOME_UNCONFIRMED == to_integer(RequestOutcome::kUnconfirmed));
static_assert(LISTCAST_FILTER_INCLUDE == to_integer(SourceFilter::Mode::kInclude));
static_assert(LISTCAST_STATE_LEAVING == to_integer(MembershipState::kLeaving));
static_assert(LISTCAST_REMOVAL_FAILED == to_integer(RemovalReason::kFailed));
static_assert(LISTCAST_TRACK_VIDEO == to_integer(TrackKind::kVideo));
static_assert(LISTCAST_TRACK_UNPUBLISHED == to_integer(TrackEvent::kUnpublished));
static_assert(LISTCAST_DUPLICATE_ALWAYS == to_integer(AudioDuplication::kAlways));
static_assert(LISTCAST_UNKNOWN_PACKET_COUNT == kUnknownPacketCount);
static_assert(LISTCAST_GAP_INTERRUPTED == to_integer(GapReason::kInterrupted));
static_assert(LISTCAST_MODE_DIRECT == to_integer(TransportMode::kDirect));
static_assert(LISTCAST_WITHHELD_UNREACHABLE == to_integer(WithholdReason::kUnreachable));

std::string& get_error_message() {
  return get_thread_instance<std::string, struct ErrorMessageTag>();
}

ListcastStatus report_failure(ListcastStatus status, std::string message) {
  get_error_message() = std::move(message);
  return status;
}

// Runs `function`, which returns a status or nothing, and converts its exception to a status.
template <typename Function>
ListcastStatus convert_exceptions(Function function) noexcept {
  try {
    if constexpr (std::is_void_v<decltype(function())>) {
      function();
      return LISTCAST_OK;
    } else {
      return function();
    }
  } catch (const std::invalid_argument& error) {
    return report_failure(LISTCAST_INVALID_ARGUMENT, error.what());
  } catch (const std::logic_error& error) {
    return report_failure(LISTCAST_INVALID_STATE, error.what());
  } catch (const std::exception& error) {
    return report_failure(LISTCAST_SYSTEM_ERROR, error.what());
  }
}

// Converts `error`. The format describes the arguments that caused it.
template <typename... Arguments>
ListcastStatus convert_error(ErrorCode error, fmt::format_string<Arguments...> format,
                             Arguments&&... arguments) {
  if (error == ErrorCode::kOk) return LISTCAST_OK;
  return report_failure(to_integer(error),
                        fmt::format("{}: {}", to_string(error),
                                    fmt::format(format, std::forward<Arguments>(arguments)...)));
}

template <typename Value>
Value* require_pointer(Value* pointer, std::string_view name) {
  if (!pointer) throw std::invalid_argument(fmt::format("{} is NULL", name));
  return pointer;
}

template <typename Enum>
Enum require_enumerator(uint32_t value, Enum last, std::string_view name) {
  if (value > to_integer(last)) {
    throw std::invalid_argument(fmt::format("{} {} is out of range", name, value));
  }
  return static_cast<Enum>(value);
}

// Returns how many bytes of the application's structure this version of the library knows.
template <typename Struct>
size_t get_common_size(const Struct* structure, std::string_view name) {
  const size_t size = require_pointer(structure, name)->struct_size;
  if (size <= sizeof(size_t)) {
    throw std::invalid_argument(
        fmt::format("{}->struct_size is {}; set it to the structure's size", name, size));
  }
  return std::min(size, sizeof(Struct));
}

// Copies a structure of any version. Members that the application does not know are zero.
template <typename Struct>
Struct read_struct(const Struct* structure, std::string_view name) {
  Struct copy{};
  std::memcpy(&copy, structure, get_common_size(structure, name));
  return copy;
}

std::string read_optional_text(const char* text) {
  return text ? text : "";
}

std::vector<std::string> read_texts(const char* const* texts, size_t count, std::string_view name) {
  std::vector<std::string> copies;
  copies.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    copies.emplace_back(
        require_pointer(require_pointer(texts, name)[index], fmt::format("{}[{}]", name, index)));
  }
  return copies;
}

Client& get_client(ListcastClient* client) {
  return require_pointer(client, "client")->client;
}

template <typename Value>
void write_optional_output(Value* output, Value value) {
  if (output) *output = value;
}

}  // namespace

const char* listcast_get_version() {
  return LISTCAST_VERSION;
}

const char* listcast_get_status_name(ListcastStatus status) {
  if (status == LISTCAST_TIMEOUT) return "timeout";
  if (status == LISTCAST_INVALID_STATE) return "invalid_state";
  if (status == LISTCAST_SYSTEM_ERROR) return "system_error";
  if (status < 0 || status > LISTCAST_UNCONFIRMED) return "unknown";
  return to_string(static_cast<ErrorCode>(status)).data();  // A view of a whole string literal
}

const char* listcast_get_error_message() {
  return get_error_message().c_str();
}

ListcastStatus listcast_create_context(const ListcastContextOptions* options,
                                       ListcastContext** context) {
  return convert_exceptions([&] {
    *require_pointer(context, "context") = nullptr;
    const auto copy = read_struct(options, "options");
    *context = new ListcastContext{Context(
        {.cluster_file = read_optional_text(copy.cluster_file),
         .cluster_text = read_optional_text(copy.cluster_text),
         .threading = require_enumerator(copy.threading, Threading::kApplicationLoop, "threading"),
         .batch_interval = std::chrono::microseconds(copy.batch_interval_us),
         .urls = read_texts(copy.urls, copy.url_count, "options->urls"),
         .ca_file = read_optional_text(copy.ca_file)})};
  });
}

ListcastStatus listcast_destroy_context(ListcastContext* context) {
  return convert_exceptions([&] {
    sdk::Driver::check_outside_callback("listcast_destroy_context");
    delete context;
  });
}

ListcastStatus listcast_get_descriptor(ListcastContext* context, int* descriptor) {
  return convert_exceptions([&] {
    *require_pointer(descriptor, "descriptor") =
        require_pointer(context, "context")->context.get_descriptor();
  });
}

ListcastStatus listcast_process_events(ListcastContext* context, uint32_t timeout_ms) {
  return convert_exceptions([&] {
    require_pointer(context, "context")
        ->context.process_events(std::chrono::milliseconds(timeout_ms));
  });
}

ListcastStatus listcast_update_cluster(ListcastContext* context, const char* cluster_text) {
  return convert_exceptions([&] {
    require_pointer(context, "context")
        ->context.update_cluster(require_pointer(cluster_text, "cluster_text"));
  });
}

ListcastStatus listcast_create_client(ListcastContext* context,
                                      const ListcastClientOptions* options,
                                      const ListcastCallbacks* callbacks, ListcastClient** client) {
  return convert_exceptions([&] {
    *require_pointer(client, "client") = nullptr;
    const auto copy = read_struct(options, "options");
    *client = new ListcastClient(
        require_pointer(context, "context")->context,
        {.token = require_pointer(copy.token, "options->token"),
         .site = read_optional_text(copy.site),
         .local_address = read_optional_text(copy.local_address),
         .audio_duplication = require_enumerator(copy.audio_duplication, AudioDuplication::kAlways,
                                                 "audio_duplication"),
         .max_direct_bit_rate =
             copy.max_direct_bit_rate != 0 ? copy.max_direct_bit_rate : kDefaultMaxDirectBitRate},
        callbacks ? read_struct(callbacks, "callbacks") : ListcastCallbacks{});
  });
}

void listcast_destroy_client(ListcastClient* client) {
  delete client;
}

ListcastStatus listcast_join(ListcastClient* client, uint64_t* request_id) {
  return convert_exceptions([&] { write_optional_output(request_id, get_client(client).join()); });
}

ListcastStatus listcast_leave(ListcastClient* client, uint64_t* request_id) {
  return convert_exceptions([&] { write_optional_output(request_id, get_client(client).leave()); });
}

ListcastStatus listcast_read_membership(ListcastClient* client, uint64_t* request_id) {
  return convert_exceptions(
      [&] { write_optional_output(request_id, get_client(client).read_membership()); });
}

ListcastStatus listcast_set_source_filter(ListcastClient* client, uint32_t mode,
                                          const char* const* identities, size_t identity_count,
                                          uint64_t* request_id) {
  return convert_exceptions([&] {
    const SourceFilter filter{require_enumerator(mode, SourceFilter::Mode::kInclude, "mode"),
                              read_texts(identities, identity_count, "identities")};
    write_optional_output(request_id, get_client(client).set_source_filter(filter));
  });
}

ListcastStatus listcast_leave_source(ListcastClient* client, const char* identity,
                                     uint64_t* request_id) {
  return convert_exceptions([&] {
    write_optional_output(request_id,
                          get_client(client).leave_source(require_pointer(identity, "identity")));
  });
}

ListcastStatus listcast_join_source(ListcastClient* client, const char* identity,
                                    uint64_t* request_id) {
  return convert_exceptions([&] {
    write_optional_output(request_id,
                          get_client(client).join_source(require_pointer(identity, "identity")));
  });
}

ListcastStatus listcast_is_source_excluded(ListcastClient* client, const char* identity,
                                           bool* is_excluded) {
  return convert_exceptions([&] {
    *require_pointer(is_excluded, "is_excluded") =
        get_client(client).is_source_excluded(require_pointer(identity, "identity"));
  });
}

ListcastStatus listcast_wait_for_request(ListcastClient* client, uint64_t request_id,
                                         uint32_t timeout_ms) {
  return convert_exceptions([&] {
    const RequestResult result =
        get_client(client).wait_for_request(request_id, std::chrono::milliseconds(timeout_ms));
    if (result.outcome != RequestOutcome::kUnknown) {
      return convert_error(result.error, "{}", result.message);
    }
    return report_failure(
        LISTCAST_TIMEOUT,
        fmt::format("the outcome of request {} is unknown after {} ms", request_id, timeout_ms));
  });
}

ListcastStatus listcast_refresh_token(ListcastClient* client, const char* token) {
  return convert_exceptions([&] {
    return convert_error(get_client(client).refresh_token(require_pointer(token, "token")),
                         "token must be a JWT for the client's call and identity");
  });
}

ListcastStatus listcast_request_token_refresh(ListcastClient* client, const char* token,
                                              uint64_t* request_id) {
  return convert_exceptions([&] {
    write_optional_output(
        request_id, get_client(client).request_token_refresh(require_pointer(token, "token")));
  });
}

ListcastStatus listcast_update_profile(ListcastClient* client, const char* name,
                                       const char* metadata, const ListcastAttribute* attributes,
                                       size_t attribute_count, uint64_t* request_id) {
  return convert_exceptions([&] {
    ProfileUpdate update;
    if (name) update.name = name;
    if (metadata) update.metadata = metadata;
    for (size_t index = 0; index < attribute_count; ++index) {
      const ListcastAttribute& attribute = require_pointer(attributes, "attributes")[index];
      update.attributes[require_pointer(attribute.key, "an attribute's key")] =
          require_pointer(attribute.value, "an attribute's value");
    }
    write_optional_output(request_id, get_client(client).update_profile(update));
  });
}

ListcastStatus listcast_publish_track(ListcastClient* client, const ListcastTrackConfig* config,
                                      uint8_t* track_id) {
  return convert_exceptions([&] {
    require_pointer(track_id, "track_id");
    const auto copy = read_struct(config, "config");
    const TrackConfig converted{.kind = require_enumerator(copy.kind, TrackKind::kVideo, "kind"),
                                .codec = read_optional_text(copy.codec),
                                .label = read_optional_text(copy.label),
                                .simulcast_group = copy.simulcast_group,
                                .layer = copy.layer};
    const PublishResult result = get_client(client).publish_track(converted);
    *track_id = result.track_id;
    return convert_error(result.error,
                         "codec of {} bytes, label of {} bytes (limits: {} bytes each, {} bytes "
                         "over all tracks, {} tracks)",
                         converted.codec.size(), converted.label.size(), kMaxTrackLabelBytes,
                         kMaxTotalTrackLabelBytes, kMaxTracksPerMember);
  });
}

ListcastStatus listcast_set_track_muted(ListcastClient* client, uint8_t track_id, bool is_muted) {
  return convert_exceptions([&] {
    return convert_error(get_client(client).set_track_muted(track_id, is_muted), "track_id {}",
                         track_id);
  });
}

ListcastStatus listcast_unpublish_track(ListcastClient* client, uint8_t track_id) {
  return convert_exceptions([&] {
    return convert_error(get_client(client).unpublish_track(track_id), "track_id {}", track_id);
  });
}

ListcastStatus listcast_send(ListcastClient* client, uint8_t track_id, const void* payload,
                             size_t payload_size, uint32_t flags, uint64_t* sequence) {
  return convert_exceptions([&] {
    if (flags & ~uint32_t{LISTCAST_PACKET_KEYFRAME | LISTCAST_PACKET_FRAME_CONTINUES}) {
      throw std::invalid_argument(fmt::format("flags {:#x} has an unknown bit", flags));
    }
    const SendResult result = get_client(client).send(
        track_id, {static_cast<const uint8_t*>(require_pointer(payload, "payload")), payload_size},
        {.is_keyframe = (flags & LISTCAST_PACKET_KEYFRAME) != 0,
         .is_end_of_frame = (flags & LISTCAST_PACKET_FRAME_CONTINUES) == 0});
    write_optional_output(sequence, result.sequence);
    return convert_error(result.error, "track_id {}, payload_size {} (range: 1 to {})", track_id,
                         payload_size, kMaxPayloadBytes);
  });
}

ListcastStatus listcast_send_data(ListcastClient* client, const void* payload, size_t payload_size,
                                  const ListcastDataOptions* options, uint64_t* message_id) {
  return convert_exceptions([&] {
    const ListcastDataOptions fields =
        options ? read_struct(options, "options") : ListcastDataOptions{};
    if (payload_size > 0) require_pointer(payload, "payload");
    const DataOptions converted{read_optional_text(fields.topic),
                                read_texts(fields.recipients, fields.recipient_count, "recipients"),
                                !fields.is_lossy};
    const DataSendResult result = get_client(client).send_data(
        {static_cast<const uint8_t*>(payload), payload_size}, converted);
    write_optional_output(message_id, result.message_id);
    return convert_error(
        result.error,
        "payload_size {} (limit: {}), topic of {} bytes (limit: {}), {} recipients (limit: {})",
        payload_size, kMaxDataBytes, converted.topic.size(), kMaxDataTopicBytes,
        fields.recipient_count, kMaxDataRecipientCount);
  });
}

ListcastStatus listcast_request_keyframe(ListcastClient* client, uint32_t sender_id,
                                         uint8_t track_id) {
  return convert_exceptions([&] {
    return convert_error(get_client(client).request_keyframe(sender_id, track_id),
                         "sender_id {}, track_id {}", sender_id, track_id);
  });
}

ListcastStatus listcast_set_data_paused(ListcastClient* client, bool is_paused) {
  return convert_exceptions([&] { get_client(client).set_data_paused(is_paused); });
}

ListcastStatus listcast_set_repair_timeout(ListcastClient* client, uint32_t sender_id,
                                           uint8_t track_id, uint32_t timeout_ms) {
  return convert_exceptions([&] {
    return convert_error(get_client(client).set_repair_timeout(
                             sender_id, track_id, std::chrono::milliseconds(timeout_ms)),
                         "sender_id {}, track_id {}, timeout_ms {}", sender_id, track_id,
                         timeout_ms);
  });
}

ListcastStatus listcast_set_video_preference(ListcastClient* client, const char* identity,
                                             bool is_enabled, uint8_t max_layer, uint8_t priority) {
  return convert_exceptions([&] {
    get_client(client).set_video_preference(
        require_pointer(identity, "identity"),
        {.is_enabled = is_enabled, .max_layer = max_layer, .priority = priority});
  });
}

ListcastStatus listcast_get_state(ListcastClient* client, uint32_t* state) {
  return convert_exceptions(
      [&] { *require_pointer(state, "state") = to_integer(get_client(client).get_state()); });
}

ListcastStatus listcast_get_call_name(ListcastClient* client, const char** name) {
  return convert_exceptions(
      [&] { *require_pointer(name, "name") = get_client(client).get_call_name().c_str(); });
}

ListcastStatus listcast_get_identity(ListcastClient* client, const char** identity) {
  return convert_exceptions(
      [&] { *require_pointer(identity, "identity") = get_client(client).get_identity().c_str(); });
}

ListcastStatus listcast_get_member_id(ListcastClient* client, uint32_t* member_id) {
  return convert_exceptions([&] {
    const std::optional<uint32_t> value = get_client(client).get_member_id();
    *require_pointer(member_id, "member_id") = value.value_or(0);
    return convert_error(value ? ErrorCode::kOk : ErrorCode::kNotJoined,
                         "only a joined client has a member_id");
  });
}

ListcastStatus listcast_get_roster(ListcastClient* client, ListcastRosterCallback callback,
                                   void* user_data) {
  return convert_exceptions([&] {
    sdk::invoke_roster_callback(require_pointer(callback, "callback"), user_data,
                                get_client(client).get_roster());
  });
}

ListcastStatus listcast_get_statistics(ListcastClient* client, ListcastStatistics* statistics) {
  return convert_exceptions([&] {
    const size_t size = get_common_size(statistics, "statistics");
    const ClientStatistics values = get_client(client).get_statistics();
    const ListcastStatistics converted{
        .struct_size = statistics->struct_size,
        .sent_packet_count = values.sent_packet_count,
        .sent_payload_bytes = values.sent_payload_bytes,
        .withheld_packet_count = values.withheld_packet_count,
        .delivered_packet_count = values.delivered_packet_count,
        .delivered_payload_bytes = values.delivered_payload_bytes,
        .lost_packet_count = values.lost_packet_count,
        .skipped_packet_count = values.skipped_packet_count,
        .late_or_duplicate_packet_count = values.late_or_duplicate_packet_count,
        .filtered_packet_count = values.filtered_packet_count,
        .malformed_record_count = values.malformed_record_count,
        .forwarded_packet_count = values.forwarded_packet_count,
        .failover_count = values.failover_count,
        .uplink_estimate_bps = values.uplink_estimate_bps.value_or(0),
        .downlink_estimate_bps = values.downlink_estimate_bps.value_or(0),
        .round_trip_time_us = static_cast<uint64_t>(values.round_trip_time.count()),
        .mode = to_integer(values.mode),
        .primary_relay = values.relays.primary.value_or(0),
        .backup_relay = values.relays.backup.value_or(0),
        .remote_relay = values.relays.remote.value_or(0),
        .cluster_revision = values.cluster_revision,
        .is_tunneled = values.is_tunneled};
    std::memcpy(statistics, &converted, size);
  });
}
