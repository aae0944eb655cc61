// The C interface of the Listcast SDK (C99). Each function mirrors the method of the same name in
// listcast/client.h, whose rules on threads and callbacks apply.
//
// The ABI is stable: later versions only add functions, enumerators and trailing structure
// members. A structure that the application allocates starts with `struct_size`; set it to the
// structure's sizeof, and zero whatever is unused. Strings are UTF-8 and NUL-terminated. Pointers
// passed to a function are not retained, and those passed to a callback are valid only during it.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "listcast/export.h"

#ifdef __cplusplus
extern "C" {
#endif

#define LISTCAST_MAX_PAYLOAD_BYTES 2048
#define LISTCAST_MAX_DATA_BYTES 16384
#define LISTCAST_UNLIMITED_BIT_RATE UINT64_MAX
#define LISTCAST_UNKNOWN_PACKET_COUNT 0

typedef int32_t ListcastStatus;
enum {
  LISTCAST_OK = 0,
  LISTCAST_INVALID_ARGUMENT = 1,
  LISTCAST_NOT_JOINED = 2,
  LISTCAST_UNKNOWN_TRACK = 3,
  LISTCAST_TRACK_MUTED = 4,
  LISTCAST_TOO_MANY_TRACKS = 5,
  LISTCAST_PAYLOAD_TOO_LARGE = 6,
  LISTCAST_INVALID_TOKEN = 7,
  LISTCAST_TOKEN_EXPIRED = 8,
  LISTCAST_PERMISSION_DENIED = 9,
  LISTCAST_CALL_FULL = 10,
  LISTCAST_DIRECTORY_UNAVAILABLE = 11,
  LISTCAST_SUPERSEDED = 12,
  LISTCAST_QUEUE_FULL = 13,
  LISTCAST_UNCONFIRMED = 14,
  // The request is neither saved nor refused yet, and may still take effect.
  LISTCAST_TIMEOUT = 256,
  // The function is not allowed in a callback, with the context's threading mode, or after fork.
  LISTCAST_INVALID_STATE = 257,
  LISTCAST_SYSTEM_ERROR = 258,
};

enum { LISTCAST_THREADING_OWN_THREAD, LISTCAST_THREADING_APPLICATION_LOOP };
enum {
  LISTCAST_REQUEST_JOIN,
  LISTCAST_REQUEST_LEAVE,
  LISTCAST_REQUEST_SOURCE_FILTER,
  LISTCAST_REQUEST_READ_MEMBERSHIP,
  LISTCAST_REQUEST_REFRESH_TOKEN,
  LISTCAST_REQUEST_UPDATE_PROFILE,
};
// The bits of a mask of track sources.
enum {
  LISTCAST_SOURCE_MICROPHONE = 1,
  LISTCAST_SOURCE_CAMERA = 2,
  LISTCAST_SOURCE_SCREEN = 4,
  LISTCAST_SOURCE_SCREEN_AUDIO = 8,
};
enum {
  LISTCAST_OUTCOME_SAVED,
  LISTCAST_OUTCOME_REFUSED,
  LISTCAST_OUTCOME_UNKNOWN,
  LISTCAST_OUTCOME_UNCONFIRMED
};
enum { LISTCAST_FILTER_EXCLUDE, LISTCAST_FILTER_INCLUDE };
enum { LISTCAST_STATE_IDLE, LISTCAST_STATE_JOINING, LISTCAST_STATE_JOINED, LISTCAST_STATE_LEAVING };
enum { LISTCAST_REMOVAL_REMOVED, LISTCAST_REMOVAL_REPLACED, LISTCAST_REMOVAL_FAILED };
enum {
  LISTCAST_DIAGNOSTIC_RECEIVE_BUFFER_OVERFLOW,
  LISTCAST_DIAGNOSTIC_SEND_FAILURE,
  LISTCAST_DIAGNOSTIC_CALLBACK_EXCEPTION,
  LISTCAST_DIAGNOSTIC_CLIENT_FAILURE,
  LISTCAST_DIAGNOSTIC_TUNNEL,
  LISTCAST_DIAGNOSTIC_NODE_LIST,
};
enum { LISTCAST_TRACK_AUDIO, LISTCAST_TRACK_VIDEO };
enum { LISTCAST_TRACK_PUBLISHED, LISTCAST_TRACK_MUTE_CHANGED, LISTCAST_TRACK_UNPUBLISHED };
enum { LISTCAST_DUPLICATE_ON_SUSPICION, LISTCAST_DUPLICATE_ALWAYS };
enum { LISTCAST_GAP_LOST, LISTCAST_GAP_SKIPPED, LISTCAST_GAP_INTERRUPTED };
enum { LISTCAST_MODE_CONNECTING, LISTCAST_MODE_RELAY, LISTCAST_MODE_MIXED, LISTCAST_MODE_DIRECT };
enum {
  LISTCAST_WITHHELD_UPLINK_CAPACITY,
  LISTCAST_WITHHELD_RECEIVER_REQUEST,
  LISTCAST_WITHHELD_UNREACHABLE,
};
// Packet flags. A packet with neither is a whole frame.
enum {
  // Set on every packet of a frame that decodes without earlier frames.
  LISTCAST_PACKET_KEYFRAME = 1,
  // Set on every packet of a frame but the last.
  LISTCAST_PACKET_FRAME_CONTINUES = 2,
};

typedef struct ListcastContext ListcastContext;
typedef struct ListcastClient ListcastClient;

typedef struct ListcastContextOptions {
  size_t struct_size;
  // The path of the public cluster file, or its content. Set exactly one of these and `urls`.
  const char* cluster_file;
  const char* cluster_text;
  uint32_t threading;  // LISTCAST_THREADING_*
  uint32_t batch_interval_us;
  const char* const* urls;
  size_t url_count;
  const char* ca_file;  // Optional
} ListcastContextOptions;

typedef struct ListcastClientOptions {
  size_t struct_size;
  const char* token;
  const char* site;              // Optional
  const char* local_address;     // Optional
  uint32_t audio_duplication;    // LISTCAST_DUPLICATE_*
  uint64_t max_direct_bit_rate;  // 0 for the default
} ListcastClientOptions;

typedef struct ListcastTrackConfig {
  size_t struct_size;
  const char* codec;  // Optional
  const char* label;  // Optional
  uint32_t kind;      // LISTCAST_TRACK_AUDIO or LISTCAST_TRACK_VIDEO
  uint8_t simulcast_group;
  uint8_t layer;
} ListcastTrackConfig;

typedef struct ListcastRequestResult {
  uint64_t request_id;
  uint64_t call_id;
  uint64_t roster_version;
  const char* message;
  uint32_t member_id;
  uint32_t kind;     // LISTCAST_REQUEST_*
  uint32_t outcome;  // LISTCAST_OUTCOME_*
  ListcastStatus error;
} ListcastRequestResult;

// This structure never grows, so it is listed in arrays.
typedef struct ListcastAttribute {
  const char* key;
  const char* value;
} ListcastAttribute;

// See listcast/member.h.
typedef struct ListcastMember {
  const char* identity;
  uint32_t member_id;
  const char* name;
  const char* metadata;
  const ListcastAttribute* attributes;
  size_t attribute_count;
  uint32_t publish_sources;  // LISTCAST_SOURCE_*
  uint32_t muted_sources;    // LISTCAST_SOURCE_*, which the backend has muted
  bool can_publish;
  bool can_subscribe;
  bool can_publish_data;
  bool can_update_profile;
  bool is_hidden;
} ListcastMember;

typedef struct ListcastRoster {
  uint64_t call_id;
  uint64_t version;
  const ListcastMember* const* members;
  size_t member_count;
  const char* metadata;
} ListcastRoster;

typedef struct ListcastPacket {
  const uint8_t* payload;
  size_t payload_size;
  const char* sender_identity;
  uint64_t sequence;
  uint32_t sender_id;
  uint32_t kind;   // LISTCAST_TRACK_AUDIO or LISTCAST_TRACK_VIDEO
  uint32_t flags;  // LISTCAST_PACKET_*
  uint8_t track_id;
} ListcastPacket;

typedef struct ListcastGap {
  const char* sender_identity;
  uint64_t first_sequence;
  uint64_t count;  // LISTCAST_UNKNOWN_PACKET_COUNT if the sequence numbers jump within the gap
  uint32_t sender_id;
  uint32_t reason;  // LISTCAST_GAP_*
  uint8_t track_id;
  uint64_t next_sequence;  // The first one after the gap
} ListcastGap;

typedef struct ListcastTrack {
  const ListcastTrackConfig* config;
  uint32_t member_id;
  uint8_t track_id;
  bool is_muted;
} ListcastTrack;

typedef struct ListcastWithheldTrack {
  uint32_t receiver_id;
  uint32_t reason;  // LISTCAST_WITHHELD_*
  uint8_t track_id;
} ListcastWithheldTrack;

typedef struct ListcastTransport {
  const ListcastWithheldTrack* const* withheld_tracks;
  size_t withheld_track_count;
  uint32_t mode;  // LISTCAST_MODE_*
} ListcastTransport;

typedef struct ListcastDataOptions {
  size_t struct_size;
  const char* topic;              // Optional
  const char* const* recipients;  // Identities. If there are none, all other members.
  size_t recipient_count;
  bool is_lossy;
} ListcastDataOptions;

typedef struct ListcastDataMessage {
  const uint8_t* payload;
  size_t payload_size;
  const char* topic;
  const char* sender_identity;
  uint64_t message_id;
  uint32_t sender_id;
  bool is_reliable;
} ListcastDataMessage;

typedef struct ListcastDataResult {
  uint64_t message_id;
  const char* const* unconfirmed_recipients;
  size_t unconfirmed_recipient_count;
} ListcastDataResult;

// An estimate of 0 means that no limit has been observed, and a relay of 0 means none.
typedef struct ListcastStatistics {
  size_t struct_size;
  uint64_t sent_packet_count;
  uint64_t sent_payload_bytes;
  uint64_t withheld_packet_count;
  uint64_t delivered_packet_count;
  uint64_t delivered_payload_bytes;
  uint64_t lost_packet_count;
  uint64_t skipped_packet_count;
  uint64_t late_or_duplicate_packet_count;
  uint64_t filtered_packet_count;
  uint64_t malformed_record_count;
  uint64_t forwarded_packet_count;
  uint64_t failover_count;
  uint64_t uplink_estimate_bps;
  uint64_t downlink_estimate_bps;
  uint64_t round_trip_time_us;
  uint32_t mode;  // LISTCAST_MODE_*
  uint32_t primary_relay;
  uint32_t backup_relay;
  uint32_t remote_relay;
  uint32_t cluster_revision;
  bool is_tunneled;
} ListcastStatistics;

typedef void (*ListcastRosterCallback)(void* user_data, const ListcastRoster* roster);

// Every callback is optional. See listcast/listener.h.
typedef struct ListcastCallbacks {
  size_t struct_size;
  void* user_data;
  void (*on_request_completed)(void* user_data, const ListcastRequestResult* result);
  ListcastRosterCallback on_roster_changed;
  void (*on_removed)(void* user_data, uint32_t reason);
  void (*on_packet)(void* user_data, const ListcastPacket* packet);
  void (*on_gap)(void* user_data, const ListcastGap* gap);
  void (*on_track_event)(void* user_data, uint32_t event, const ListcastTrack* track);
  void (*on_keyframe_request)(void* user_data, uint8_t track_id);
  void (*on_target_bit_rate)(void* user_data, uint64_t bits_per_second);
  void (*on_transport_changed)(void* user_data, const ListcastTransport* transport);
  // `kind` is a LISTCAST_DIAGNOSTIC_* value. Without this callback, `message` goes to stderr.
  void (*on_diagnostic)(void* user_data, uint32_t kind, const char* message);
  void (*on_data)(void* user_data, const ListcastDataMessage* message);
  void (*on_data_result)(void* user_data, const ListcastDataResult* result);
} ListcastCallbacks;

// Returns the library's version, such as "0.1.0".
LISTCAST_EXPORT const char* listcast_get_version(void);
// Returns a name such as "call_full", or "unknown".
LISTCAST_EXPORT const char* listcast_get_status_name(ListcastStatus status);
// Describes this thread's latest failure. Valid until its next one.
LISTCAST_EXPORT const char* listcast_get_error_message(void);

// Returns LISTCAST_SYSTEM_ERROR if none of the `urls` answers.
LISTCAST_EXPORT ListcastStatus listcast_create_context(const ListcastContextOptions* options,
                                                       ListcastContext** context);
// Accepts NULL. In a callback, returns LISTCAST_INVALID_STATE and destroys nothing.
LISTCAST_EXPORT ListcastStatus listcast_destroy_context(ListcastContext* context);
LISTCAST_EXPORT ListcastStatus listcast_get_descriptor(ListcastContext* context, int* descriptor);
LISTCAST_EXPORT ListcastStatus listcast_process_events(ListcastContext* context,
                                                       uint32_t timeout_ms);
LISTCAST_EXPORT ListcastStatus listcast_update_cluster(ListcastContext* context,
                                                       const char* cluster_text);

// `callbacks` may be NULL.
LISTCAST_EXPORT ListcastStatus listcast_create_client(ListcastContext* context,
                                                      const ListcastClientOptions* options,
                                                      const ListcastCallbacks* callbacks,
                                                      ListcastClient** client);
// Accepts NULL.
LISTCAST_EXPORT void listcast_destroy_client(ListcastClient* client);

// `request_id` may be NULL.
LISTCAST_EXPORT ListcastStatus listcast_join(ListcastClient* client, uint64_t* request_id);
LISTCAST_EXPORT ListcastStatus listcast_leave(ListcastClient* client, uint64_t* request_id);
LISTCAST_EXPORT ListcastStatus listcast_read_membership(ListcastClient* client,
                                                        uint64_t* request_id);
LISTCAST_EXPORT ListcastStatus listcast_set_source_filter(ListcastClient* client, uint32_t mode,
                                                          const char* const* identities,
                                                          size_t identity_count,
                                                          uint64_t* request_id);
LISTCAST_EXPORT ListcastStatus listcast_leave_source(ListcastClient* client, const char* identity,
                                                     uint64_t* request_id);
LISTCAST_EXPORT ListcastStatus listcast_join_source(ListcastClient* client, const char* identity,
                                                    uint64_t* request_id);
LISTCAST_EXPORT ListcastStatus listcast_is_source_excluded(ListcastClient* client,
                                                           const char* identity, bool* is_excluded);
// Returns LISTCAST_OK if the request is saved, the reason if it is refused, and
// LISTCAST_TIMEOUT after `timeout_ms`.
LISTCAST_EXPORT ListcastStatus listcast_wait_for_request(ListcastClient* client,
                                                         uint64_t request_id, uint32_t timeout_ms);
LISTCAST_EXPORT ListcastStatus listcast_refresh_token(ListcastClient* client, const char* token);
LISTCAST_EXPORT ListcastStatus listcast_request_token_refresh(ListcastClient* client,
                                                              const char* token,
                                                              uint64_t* request_id);

// A `name` or `metadata` of NULL stays unchanged. An attribute with an empty value is removed.
LISTCAST_EXPORT ListcastStatus listcast_update_profile(ListcastClient* client, const char* name,
                                                       const char* metadata,
                                                       const ListcastAttribute* attributes,
                                                       size_t attribute_count,
                                                       uint64_t* request_id);

LISTCAST_EXPORT ListcastStatus listcast_publish_track(ListcastClient* client,
                                                      const ListcastTrackConfig* config,
                                                      uint8_t* track_id);
LISTCAST_EXPORT ListcastStatus listcast_set_track_muted(ListcastClient* client, uint8_t track_id,
                                                        bool is_muted);
LISTCAST_EXPORT ListcastStatus listcast_unpublish_track(ListcastClient* client, uint8_t track_id);
// `flags` combines LISTCAST_PACKET_* values. `sequence` may be NULL.
LISTCAST_EXPORT ListcastStatus listcast_send(ListcastClient* client, uint8_t track_id,
                                             const void* payload, size_t payload_size,
                                             uint32_t flags, uint64_t* sequence);
// `options` and `message_id` may be NULL.
LISTCAST_EXPORT ListcastStatus listcast_send_data(ListcastClient* client, const void* payload,
                                                  size_t payload_size,
                                                  const ListcastDataOptions* options,
                                                  uint64_t* message_id);
LISTCAST_EXPORT ListcastStatus listcast_set_data_paused(ListcastClient* client, bool is_paused);

LISTCAST_EXPORT ListcastStatus listcast_request_keyframe(ListcastClient* client, uint32_t sender_id,
                                                         uint8_t track_id);
LISTCAST_EXPORT ListcastStatus listcast_set_repair_timeout(ListcastClient* client,
                                                           uint32_t sender_id, uint8_t track_id,
                                                           uint32_t timeout_ms);
LISTCAST_EXPORT ListcastStatus listcast_set_video_preference(ListcastClient* client,
                                                             const char* identity, bool is_enabled,
                                                             uint8_t max_layer, uint8_t priority);

// `state` receives a LISTCAST_STATE_* value.
LISTCAST_EXPORT ListcastStatus listcast_get_state(ListcastClient* client, uint32_t* state);
// The strings stay valid as long as the client.
LISTCAST_EXPORT ListcastStatus listcast_get_call_name(ListcastClient* client, const char** name);
LISTCAST_EXPORT ListcastStatus listcast_get_identity(ListcastClient* client, const char** identity);
LISTCAST_EXPORT ListcastStatus listcast_get_member_id(ListcastClient* client, uint32_t* member_id);
// Calls `callback` once, before it returns.
LISTCAST_EXPORT ListcastStatus listcast_get_roster(ListcastClient* client,
                                                   ListcastRosterCallback callback,
                                                   void* user_data);
LISTCAST_EXPORT ListcastStatus listcast_get_statistics(ListcastClient* client,
                                                       ListcastStatistics* statistics);

#ifdef __cplusplus
}
#endif
