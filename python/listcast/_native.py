"""ctypes declarations of listcast/listcast.h."""

import ctypes
import os
from ctypes import (
    CFUNCTYPE,
    POINTER,
    Structure,
    c_bool,
    c_char,
    c_char_p,
    c_int,
    c_int32,
    c_size_t,
    c_uint8,
    c_uint32,
    c_uint64,
    c_void_p,
)
from typing import Any

from .types import ErrorCode, ListcastError, Statistics

THREADING_OWN_THREAD = 0
THREADING_APPLICATION_LOOP = 1
FILTER_EXCLUDE = 0
FILTER_INCLUDE = 1
PACKET_KEYFRAME = 1
PACKET_FRAME_CONTINUES = 2


class SizedStructure(Structure):
    """A structure that the application allocates."""

    _fields_: list[Any] = [("struct_size", c_size_t)]

    def __init__(self, **members: Any) -> None:
        super().__init__(struct_size=ctypes.sizeof(self), **members)


class ContextOptions(SizedStructure):
    _fields_ = [
        ("cluster_file", c_char_p),
        ("cluster_text", c_char_p),
        ("threading", c_uint32),
        ("batch_interval_us", c_uint32),
        ("urls", POINTER(c_char_p)),
        ("url_count", c_size_t),
        ("ca_file", c_char_p),
    ]


class ClientOptions(SizedStructure):
    _fields_ = [
        ("token", c_char_p),
        ("site", c_char_p),
        ("local_address", c_char_p),
        ("audio_duplication", c_uint32),
        ("max_direct_bit_rate", c_uint64),
    ]


class TrackConfig(SizedStructure):
    _fields_ = [
        ("codec", c_char_p),
        ("label", c_char_p),
        ("kind", c_uint32),
        ("simulcast_group", c_uint8),
        ("layer", c_uint8),
    ]


class RequestResult(Structure):
    _fields_ = [
        ("request_id", c_uint64),
        ("call_id", c_uint64),
        ("roster_version", c_uint64),
        ("message", c_char_p),
        ("member_id", c_uint32),
        ("kind", c_uint32),
        ("outcome", c_uint32),
        ("error", c_int32),
    ]


class Attribute(Structure):
    _fields_ = [("key", c_char_p), ("value", c_char_p)]


class Member(Structure):
    _fields_ = [
        ("identity", c_char_p),
        ("member_id", c_uint32),
        ("name", c_char_p),
        ("metadata", c_char_p),
        ("attributes", POINTER(Attribute)),
        ("attribute_count", c_size_t),
        ("publish_sources", c_uint32),
        ("muted_sources", c_uint32),
        ("can_publish", c_bool),
        ("can_subscribe", c_bool),
        ("can_publish_data", c_bool),
        ("can_update_profile", c_bool),
        ("is_hidden", c_bool),
    ]


class Roster(Structure):
    _fields_ = [
        ("call_id", c_uint64),
        ("version", c_uint64),
        ("members", POINTER(POINTER(Member))),
        ("member_count", c_size_t),
        ("metadata", c_char_p),
    ]


class Packet(Structure):
    _fields_ = [
        ("payload", POINTER(c_char)),
        ("payload_size", c_size_t),
        ("sender_identity", c_char_p),
        ("sequence", c_uint64),
        ("sender_id", c_uint32),
        ("kind", c_uint32),
        ("flags", c_uint32),
        ("track_id", c_uint8),
    ]


class Gap(Structure):
    _fields_ = [
        ("sender_identity", c_char_p),
        ("first_sequence", c_uint64),
        ("count", c_uint64),
        ("sender_id", c_uint32),
        ("reason", c_uint32),
        ("track_id", c_uint8),
        ("next_sequence", c_uint64),
    ]


class Track(Structure):
    _fields_ = [
        ("config", POINTER(TrackConfig)),
        ("member_id", c_uint32),
        ("track_id", c_uint8),
        ("is_muted", c_bool),
    ]


class WithheldTrack(Structure):
    _fields_ = [("receiver_id", c_uint32), ("reason", c_uint32), ("track_id", c_uint8)]


class Transport(Structure):
    _fields_ = [
        ("withheld_tracks", POINTER(POINTER(WithheldTrack))),
        ("withheld_track_count", c_size_t),
        ("mode", c_uint32),
    ]


class DataOptions(SizedStructure):
    _fields_ = [
        ("topic", c_char_p),
        ("recipients", POINTER(c_char_p)),
        ("recipient_count", c_size_t),
        ("is_lossy", c_bool),
    ]


class DataMessage(Structure):
    _fields_ = [
        ("payload", POINTER(c_char)),
        ("payload_size", c_size_t),
        ("topic", c_char_p),
        ("sender_identity", c_char_p),
        ("message_id", c_uint64),
        ("sender_id", c_uint32),
        ("is_reliable", c_bool),
    ]


class DataResult(Structure):
    _fields_ = [
        ("message_id", c_uint64),
        ("unconfirmed_recipients", POINTER(c_char_p)),
        ("unconfirmed_recipient_count", c_size_t),
    ]


def _select_statistics_type(name: str) -> Any:
    if name.startswith("is_"):
        return c_bool
    return c_uint32 if name.endswith(("mode", "_relay", "_revision")) else c_uint64


class StatisticsBuffer(SizedStructure):
    _fields_ = [(name, _select_statistics_type(name)) for name in Statistics._fields]


RosterCallback = CFUNCTYPE(None, c_void_p, POINTER(Roster))
CALLBACK_TYPES = {
    "on_request_completed": CFUNCTYPE(None, c_void_p, POINTER(RequestResult)),
    "on_roster_changed": RosterCallback,
    "on_removed": CFUNCTYPE(None, c_void_p, c_uint32),
    "on_packet": CFUNCTYPE(None, c_void_p, POINTER(Packet)),
    "on_gap": CFUNCTYPE(None, c_void_p, POINTER(Gap)),
    "on_track_event": CFUNCTYPE(None, c_void_p, c_uint32, POINTER(Track)),
    "on_keyframe_request": CFUNCTYPE(None, c_void_p, c_uint8),
    "on_target_bit_rate": CFUNCTYPE(None, c_void_p, c_uint64),
    "on_transport_changed": CFUNCTYPE(None, c_void_p, POINTER(Transport)),
    "on_diagnostic": CFUNCTYPE(None, c_void_p, c_uint32, c_char_p),
    "on_data": CFUNCTYPE(None, c_void_p, POINTER(DataMessage)),
    "on_data_result": CFUNCTYPE(None, c_void_p, POINTER(DataResult)),
}


class Callbacks(SizedStructure):
    _fields_ = [("user_data", c_void_p), *CALLBACK_TYPES.items()]


_REQUEST_ID = POINTER(c_uint64)
# The functions that return a ListcastStatus.
_PARAMETER_TYPES: dict[str, list[Any]] = {
    "create_context": [POINTER(ContextOptions), POINTER(c_void_p)],
    "destroy_context": [c_void_p],
    "get_descriptor": [c_void_p, POINTER(c_int)],
    "process_events": [c_void_p, c_uint32],
    "update_cluster": [c_void_p, c_char_p],
    "create_client": [c_void_p, POINTER(ClientOptions), POINTER(Callbacks), POINTER(c_void_p)],
    "join": [c_void_p, _REQUEST_ID],
    "leave": [c_void_p, _REQUEST_ID],
    "read_membership": [c_void_p, _REQUEST_ID],
    "set_source_filter": [c_void_p, c_uint32, POINTER(c_char_p), c_size_t, _REQUEST_ID],
    "leave_source": [c_void_p, c_char_p, _REQUEST_ID],
    "join_source": [c_void_p, c_char_p, _REQUEST_ID],
    "is_source_excluded": [c_void_p, c_char_p, POINTER(c_bool)],
    "wait_for_request": [c_void_p, c_uint64, c_uint32],
    "refresh_token": [c_void_p, c_char_p],
    "request_token_refresh": [c_void_p, c_char_p, _REQUEST_ID],
    "update_profile": [c_void_p, c_char_p, c_char_p, POINTER(Attribute), c_size_t, _REQUEST_ID],
    "publish_track": [c_void_p, POINTER(TrackConfig), POINTER(c_uint8)],
    "set_track_muted": [c_void_p, c_uint8, c_bool],
    "unpublish_track": [c_void_p, c_uint8],
    "send": [c_void_p, c_uint8, c_char_p, c_size_t, c_uint32, POINTER(c_uint64)],
    "send_data": [c_void_p, c_char_p, c_size_t, POINTER(DataOptions), POINTER(c_uint64)],
    "set_data_paused": [c_void_p, c_bool],
    "request_keyframe": [c_void_p, c_uint32, c_uint8],
    "set_repair_timeout": [c_void_p, c_uint32, c_uint8, c_uint32],
    "set_video_preference": [c_void_p, c_char_p, c_bool, c_uint8, c_uint8],
    "get_state": [c_void_p, POINTER(c_uint32)],
    "get_call_name": [c_void_p, POINTER(c_char_p)],
    "get_identity": [c_void_p, POINTER(c_char_p)],
    "get_member_id": [c_void_p, POINTER(c_uint32)],
    "get_roster": [c_void_p, RosterCallback, c_void_p],
    "get_statistics": [c_void_p, POINTER(StatisticsBuffer)],
}


def _load_library() -> ctypes.CDLL:
    # CDLL releases the GIL during each call. Some calls wait for a callback, which needs it.
    bundled_file = os.path.join(os.path.dirname(__file__), "liblistcast.so")
    default_file = bundled_file if os.path.exists(bundled_file) else "liblistcast.so.0"
    loaded = ctypes.CDLL(os.environ.get("LISTCAST_LIBRARY", default_file))
    for name, parameter_types in _PARAMETER_TYPES.items():
        getattr(loaded, f"listcast_{name}").argtypes = parameter_types
    loaded.listcast_destroy_client.argtypes = [c_void_p]
    loaded.listcast_destroy_client.restype = None
    loaded.listcast_get_error_message.restype = c_char_p
    return loaded


library = _load_library()


def check_status(status: int) -> None:
    if status != 0:
        raise ListcastError(ErrorCode(status), decode_text(library.listcast_get_error_message()))


def decode_text(text: bytes) -> str:
    return text.decode(errors="replace")


def encode_text(name: str, text: str) -> bytes:
    """Refuses NUL characters, at which the C interface would truncate `text`."""
    if "\0" in text:
        raise ListcastError(ErrorCode.INVALID_ARGUMENT, f"{name} contains a NUL character")
    return text.encode()


def check_range(name: str, value: int, maximum: int = 255) -> int:
    """Refuses a value that ctypes would silently truncate."""
    if not 0 <= value <= maximum:
        raise ListcastError(ErrorCode.INVALID_ARGUMENT, f"{name} {value} is not in 0..{maximum}")
    return value


def convert_timeout(seconds: float) -> int:
    """Returns milliseconds that fit a uint32_t."""
    return round(min(max(seconds, 0) * 1000, 2**32 - 1))
