"""Value types. They mirror listcast/types.h, and enumerators have the values of the C interface."""

from enum import IntEnum, IntFlag
from types import MappingProxyType
from typing import Mapping, NamedTuple, Optional, Union

MAX_PAYLOAD_BYTES = 2048
MAX_DATA_BYTES = 16384
UNLIMITED_BIT_RATE = 2**64 - 1


class ErrorCode(IntEnum):
    OK = 0
    INVALID_ARGUMENT = 1
    NOT_JOINED = 2
    UNKNOWN_TRACK = 3
    TRACK_MUTED = 4
    TOO_MANY_TRACKS = 5
    PAYLOAD_TOO_LARGE = 6
    INVALID_TOKEN = 7
    TOKEN_EXPIRED = 8
    PERMISSION_DENIED = 9
    CALL_FULL = 10
    DIRECTORY_UNAVAILABLE = 11
    SUPERSEDED = 12
    QUEUE_FULL = 13
    UNCONFIRMED = 14
    TIMEOUT = 256
    INVALID_STATE = 257
    SYSTEM_ERROR = 258


class ListcastError(Exception):
    """A failed call or a refused request."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class RequestKind(IntEnum):
    JOIN = 0
    LEAVE = 1
    SOURCE_FILTER = 2
    READ_MEMBERSHIP = 3
    REFRESH_TOKEN = 4
    UPDATE_PROFILE = 5


class TrackSource(IntFlag):
    MICROPHONE = 1
    CAMERA = 2
    SCREEN = 4
    SCREEN_AUDIO = 8


class RequestOutcome(IntEnum):
    SAVED = 0
    REFUSED = 1
    UNKNOWN = 2
    UNCONFIRMED = 3


class MembershipState(IntEnum):
    IDLE = 0
    JOINING = 1
    JOINED = 2
    LEAVING = 3


class RemovalReason(IntEnum):
    REMOVED = 0
    REPLACED = 1
    FAILED = 2


class TrackKind(IntEnum):
    AUDIO = 0
    VIDEO = 1


class TrackEvent(IntEnum):
    PUBLISHED = 0
    MUTE_CHANGED = 1
    UNPUBLISHED = 2


class GapReason(IntEnum):
    LOST = 0
    SKIPPED = 1
    INTERRUPTED = 2


class TransportMode(IntEnum):
    CONNECTING = 0
    RELAY = 1
    MIXED = 2
    DIRECT = 3


class AudioDuplication(IntEnum):
    ON_SUSPICION = 0
    ALWAYS = 1


class WithholdReason(IntEnum):
    UPLINK_CAPACITY = 0
    RECEIVER_REQUEST = 1
    UNREACHABLE = 2


class RequestResult(NamedTuple):
    """The outcome of a request. An UNKNOWN one is reported again when it resolves."""

    request_id: int
    kind: RequestKind
    outcome: RequestOutcome
    error: ErrorCode
    message: str
    call_id: int
    roster_version: int
    member_id: int


class MemberDetails(NamedTuple):
    """A member's profile and grants. `muted_sources` are those that the backend has muted."""

    name: str
    metadata: str
    attributes: dict[str, str]
    publish_sources: TrackSource
    muted_sources: TrackSource
    can_publish: bool
    can_subscribe: bool
    can_publish_data: bool
    can_update_profile: bool
    is_hidden: bool


class _RosterFields(NamedTuple):
    call_id: int
    version: int
    members: dict[str, int]


class Roster(_RosterFields):
    """`members` maps each identity, the local one included, to its member_id.

    `details`, by identity, and the call's `metadata` are no part of the tuple.
    """

    details: Mapping[str, MemberDetails] = MappingProxyType({})
    metadata = ""


class Removal(NamedTuple):
    """The membership ended without a leave."""

    reason: RemovalReason


class Packet(NamedTuple):
    sender_id: int
    sender_identity: str
    track_id: int
    kind: TrackKind
    sequence: int
    is_keyframe: bool
    is_end_of_frame: bool
    payload: bytes


class Gap(NamedTuple):
    """The sequence numbers in range(first_sequence, next_sequence) are never delivered."""

    sender_id: int
    sender_identity: str
    track_id: int
    first_sequence: int
    # None if the sequence numbers jump within the range, as they do in every interrupted gap.
    packet_count: Optional[int]
    reason: GapReason
    next_sequence: int


class Track(NamedTuple):
    """A change to a remote track."""

    event: TrackEvent
    member_id: int
    track_id: int
    kind: TrackKind
    codec: str
    label: str
    simulcast_group: int
    layer: int
    is_muted: bool


class KeyframeRequest(NamedTuple):
    track_id: int


class TargetBitRate(NamedTuple):
    """The payload bit rate that all local video tracks together can use, or UNLIMITED_BIT_RATE."""

    bits_per_second: int


class WithheldTrack(NamedTuple):
    receiver_id: int
    track_id: int
    reason: WithholdReason


class Transport(NamedTuple):
    mode: TransportMode
    withheld_tracks: list[WithheldTrack]


class DataMessage(NamedTuple):
    sender_id: int
    sender_identity: str
    message_id: int
    topic: str
    is_reliable: bool
    payload: bytes


class DataResult(NamedTuple):
    """The outcome of a reliable message. The listed identities may lack it."""

    message_id: int
    unconfirmed_recipients: list[str]


class Statistics(NamedTuple):
    """An estimate of 0 means that no limit has been observed, and a relay of 0 means none."""

    sent_packet_count: int
    sent_payload_bytes: int
    withheld_packet_count: int
    delivered_packet_count: int
    delivered_payload_bytes: int
    lost_packet_count: int
    skipped_packet_count: int
    late_or_duplicate_packet_count: int
    filtered_packet_count: int
    malformed_record_count: int
    forwarded_packet_count: int
    failover_count: int
    uplink_estimate_bps: int
    downlink_estimate_bps: int
    round_trip_time_us: int
    mode: TransportMode
    primary_relay: int
    backup_relay: int
    remote_relay: int
    cluster_revision: int
    is_tunneled: bool


Event = Union[
    Packet,
    Gap,
    Track,
    Roster,
    RequestResult,
    Removal,
    KeyframeRequest,
    TargetBitRate,
    Transport,
    DataMessage,
    DataResult,
]
