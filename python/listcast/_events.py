"""Converts the arguments of C callbacks to events."""

import ctypes
import dis
import functools
import logging
import os
import threading
from types import TracebackType
from typing import Any, Callable, Optional

from . import _native, types
from ._native import decode_text

_TRACK_KINDS = tuple(types.TrackKind)


def _convert_member(member: Any) -> types.MemberDetails:
    attributes = member.attributes[: member.attribute_count]
    return types.MemberDetails(
        decode_text(member.name),
        decode_text(member.metadata),
        {decode_text(attribute.key): decode_text(attribute.value) for attribute in attributes},
        types.TrackSource(member.publish_sources),
        types.TrackSource(member.muted_sources),
        member.can_publish,
        member.can_subscribe,
        member.can_publish_data,
        member.can_update_profile,
        member.is_hidden,
    )


def convert_roster(pointer: Any) -> types.Roster:
    roster = pointer[0]
    members = [member[0] for member in roster.members[: roster.member_count]]
    converted = types.Roster(
        roster.call_id,
        roster.version,
        {decode_text(member.identity): member.member_id for member in members},
    )
    converted.details = {
        decode_text(member.identity): _convert_member(member) for member in members
    }
    converted.metadata = decode_text(roster.metadata)
    return converted


def _convert_request_result(pointer: Any) -> types.RequestResult:
    result = pointer[0]
    return types.RequestResult(
        result.request_id,
        types.RequestKind(result.kind),
        types.RequestOutcome(result.outcome),
        types.ErrorCode(result.error),
        decode_text(result.message),
        result.call_id,
        result.roster_version,
        result.member_id,
    )


def _convert_packet(pointer: Any) -> types.Packet:
    packet = pointer[0]
    flags = packet.flags
    return types.Packet(
        packet.sender_id,
        decode_text(packet.sender_identity),
        packet.track_id,
        _TRACK_KINDS[packet.kind],
        packet.sequence,
        flags & _native.PACKET_KEYFRAME != 0,
        flags & _native.PACKET_FRAME_CONTINUES == 0,
        packet.payload[: packet.payload_size],
    )


def _convert_gap(pointer: Any) -> types.Gap:
    gap = pointer[0]
    return types.Gap(
        gap.sender_id,
        decode_text(gap.sender_identity),
        gap.track_id,
        gap.first_sequence,
        gap.count or None,
        types.GapReason(gap.reason),
        gap.next_sequence,
    )


def _convert_track(event: int, pointer: Any) -> types.Track:
    track = pointer[0]
    config = track.config[0]
    return types.Track(
        types.TrackEvent(event),
        track.member_id,
        track.track_id,
        types.TrackKind(config.kind),
        decode_text(config.codec),
        decode_text(config.label),
        config.simulcast_group,
        config.layer,
        track.is_muted,
    )


def _convert_transport(pointer: Any) -> types.Transport:
    transport = pointer[0]
    tracks = [track[0] for track in transport.withheld_tracks[: transport.withheld_track_count]]
    return types.Transport(
        types.TransportMode(transport.mode),
        [
            types.WithheldTrack(
                track.receiver_id, track.track_id, types.WithholdReason(track.reason)
            )
            for track in tracks
        ],
    )


def _convert_data_message(pointer: Any) -> types.DataMessage:
    message = pointer[0]
    return types.DataMessage(
        message.sender_id,
        decode_text(message.sender_identity),
        message.message_id,
        decode_text(message.topic),
        message.is_reliable,
        message.payload[: message.payload_size],
    )


def _convert_data_result(pointer: Any) -> types.DataResult:
    result = pointer[0]
    identities = result.unconfirmed_recipients[: result.unconfirmed_recipient_count]
    return types.DataResult(result.message_id, [decode_text(identity) for identity in identities])


_CONVERTERS: dict[str, Callable[..., types.Event]] = {
    "on_request_completed": _convert_request_result,
    "on_roster_changed": convert_roster,
    "on_removed": lambda reason: types.Removal(types.RemovalReason(reason)),
    "on_packet": _convert_packet,
    "on_gap": _convert_gap,
    "on_track_event": _convert_track,
    "on_keyframe_request": types.KeyframeRequest,
    "on_target_bit_rate": types.TargetBitRate,
    "on_transport_changed": _convert_transport,
    "on_data": _convert_data_message,
    "on_data_result": _convert_data_result,
}

# The handler of each open client, by the `user_data` of its callbacks. The C callbacks below are
# shared and never freed, so a client can close itself from within one.
handlers: dict[int, Callable[[types.Event], None]] = {}


class _DispatchState(threading.local):
    is_in_handler = False

    def __init__(self) -> None:
        # Runs once per thread. Without this reference, ctypes would create and destroy the SDK
        # thread's interpreter state around every callback. One state per context is never freed.
        ctypes.pythonapi.PyGILState_Ensure()


dispatch_state = _DispatchState()
# The handler that a forked child inherits belongs to an inert context.
os.register_at_fork(after_in_child=lambda: setattr(dispatch_state, "is_in_handler", False))


def _dispatch_event(convert: Callable[..., types.Event], key: int, *arguments: Any) -> None:
    dispatch_state.is_in_handler = True
    try:
        if handler := handlers.get(key):
            event = convert(*arguments)
            handler(event)
    finally:
        dispatch_state.is_in_handler = False


def resume_dispatch(traceback: Optional[TracebackType]) -> bool:
    """Delivers the event of a callback that raised before the first statement of its handler.

    Returns whether it did. The C callback of `traceback` must not have returned.
    """
    if traceback is None or traceback.tb_frame.f_code is not _dispatch_event.__code__:
        return False
    variables = traceback.tb_frame.f_locals
    if "event" in variables:
        callee = traceback.tb_next
        if callee is None or not _is_at_entry(callee):
            return False
    _dispatch_event(variables["convert"], variables["key"], *variables["arguments"])
    return True


def _is_at_entry(traceback: TracebackType) -> bool:
    instructions = dis.get_instructions(traceback.tb_frame.f_code)
    if traceback.tb_frame.f_globals.get("__package__") == __package__:
        # The event queue's handler has no effect before its first call.
        calls = (item.offset for item in instructions if "CALL" in item.opname)
        return traceback.tb_lasti < next(calls)
    entry = next((item.offset for item in instructions if item.opname == "RESUME"), -1)
    return traceback.tb_lasti <= entry


def _create_callback(name: str) -> Any:
    return _native.CALLBACK_TYPES[name](functools.partial(_dispatch_event, _CONVERTERS[name]))


def _log_diagnostic(_key: int, _kind: int, message: bytes) -> None:
    logging.getLogger("listcast").warning("%s", decode_text(message))


CALLBACKS = {name: _create_callback(name) for name in _CONVERTERS}
CALLBACKS["on_diagnostic"] = _native.CALLBACK_TYPES["on_diagnostic"](_log_diagnostic)
