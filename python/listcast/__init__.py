"""The Listcast SDK: live audio and video packets between the members of a call.

    with listcast.Context(".listcast/cluster.toml") as context:
        client = listcast.Client(context, token)
        client.join().wait()
        track_id = client.publish_track(listcast.TrackKind.AUDIO, codec="opus")
        client.send(track_id, b"payload")
        packet = client.read_event(listcast.Packet, timeout=5)

The package loads $LISTCAST_LIBRARY, or the library that pip built, or liblistcast.so.0.
"""

from .client import Client, Request
from .context import Context
from .types import (
    MAX_DATA_BYTES,
    MAX_PAYLOAD_BYTES,
    UNLIMITED_BIT_RATE,
    AudioDuplication,
    DataMessage,
    DataResult,
    ErrorCode,
    Event,
    Gap,
    GapReason,
    KeyframeRequest,
    ListcastError,
    MemberDetails,
    MembershipState,
    Packet,
    Removal,
    RemovalReason,
    RequestKind,
    RequestOutcome,
    RequestResult,
    Roster,
    Statistics,
    TargetBitRate,
    Track,
    TrackEvent,
    TrackKind,
    TrackSource,
    Transport,
    TransportMode,
    WithheldTrack,
    WithholdReason,
)

__all__ = [
    "MAX_DATA_BYTES",
    "MAX_PAYLOAD_BYTES",
    "UNLIMITED_BIT_RATE",
    "AudioDuplication",
    "Client",
    "Context",
    "DataMessage",
    "DataResult",
    "ErrorCode",
    "Event",
    "Gap",
    "GapReason",
    "KeyframeRequest",
    "ListcastError",
    "MemberDetails",
    "MembershipState",
    "Packet",
    "Removal",
    "RemovalReason",
    "Request",
    "RequestKind",
    "RequestOutcome",
    "RequestResult",
    "Roster",
    "Statistics",
    "TargetBitRate",
    "Track",
    "TrackEvent",
    "TrackKind",
    "TrackSource",
    "Transport",
    "TransportMode",
    "WithheldTrack",
    "WithholdReason",
]
