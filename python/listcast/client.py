"""One participant of a call."""

import contextlib
import ctypes
import functools
import itertools
from typing import Any, Callable, Iterable, NamedTuple, Optional, overload, Union

from . import _events, _native
from ._event_queue import EventQueue, EventType
from ._handle import Handle
from ._native import check_range, decode_text, encode_text, library
from .context import Context
from .types import (
    AudioDuplication,
    ErrorCode,
    Event,
    ListcastError,
    MembershipState,
    Roster,
    Statistics,
    TrackKind,
    TransportMode,
)

# Python runs a signal's handler only between calls into the library.
_SIGNAL_CHECK_INTERVAL_MS = 100
_handler_keys = itertools.count(1)


def _encode_identities(name: str, identities: Iterable[str]) -> "ctypes.Array[ctypes.c_char_p]":
    if isinstance(identities, str):
        message = f"{name} is the string {identities!r}; pass a list of identities"
        raise ListcastError(ErrorCode.INVALID_ARGUMENT, message)
    encoded = [encode_text("identity", identity) for identity in identities]
    return (ctypes.c_char_p * len(encoded))(*encoded)


class Request(NamedTuple):
    """A pending directory request. Its RequestResult also arrives as an event."""

    client: "Client"
    request_id: int

    def wait(self, timeout: float = 10) -> None:
        """Returns once the request is saved. Not allowed in a handler.

        Raises ListcastError with the reason of a refusal, with ErrorCode.UNCONFIRMED for that
        outcome, or with ErrorCode.TIMEOUT if it is still unknown after `timeout` seconds.
        """
        remaining_ms = _native.convert_timeout(timeout)
        while True:
            wait_ms = min(remaining_ms, _SIGNAL_CHECK_INTERVAL_MS)
            remaining_ms -= wait_ms
            try:
                self.client._handle.call(
                    library.listcast_wait_for_request, self.request_id, wait_ms
                )
                return
            except ListcastError as error:
                if error.code != ErrorCode.TIMEOUT:
                    raise
            if remaining_ms == 0:
                message = f"the outcome of request {self.request_id} is unknown after {timeout} s"
                raise ListcastError(ErrorCode.TIMEOUT, message)


class Client:
    """One identity in one call. Methods are thread-safe, and raise ListcastError on failure.

    Events go to `on_event`, on the thread that processes the context's events; an exception in it
    is printed and ignored, except KeyboardInterrupt and SystemExit on the main thread. Without
    it, they queue up for read_event. Past 16,384 the oldest packets become lost gaps, and are
    counted in `dropped_event_count`. Reliable data messages are never dropped: their senders wait.
    listcast/client.h describes the methods in full.

    The context keeps a client, and so its membership, until either is closed.
    """

    def __init__(
        self,
        context: Context,
        token: str,
        *,
        site: str = "",
        local_address: str = "",
        audio_duplication: AudioDuplication = AudioDuplication.ON_SUSPICION,
        max_direct_bit_rate: int = 0,
        on_event: Optional[Callable[[Event], None]] = None,
    ) -> None:
        self._queue = EventQueue(self._set_data_paused)
        key = next(_handler_keys)
        options = _native.ClientOptions(
            token=encode_text("token", token),
            site=encode_text("site", site),
            local_address=encode_text("local_address", local_address),
            audio_duplication=check_range("audio_duplication", audio_duplication),
            max_direct_bit_rate=check_range("max_direct_bit_rate", max_direct_bit_rate, 2**64 - 1),
        )
        callbacks = _native.Callbacks(user_data=key, **_events.CALLBACKS)
        pointer = ctypes.c_void_p()
        context._handle.call(library.listcast_create_client, options, callbacks, pointer)

        def stop_events() -> None:
            _events.handlers.pop(key, None)
            self._queue.close()
            context._client_handles.discard(self._handle)

        self._handle = Handle("client", pointer, library.listcast_destroy_client, stop_events)
        _events.handlers[key] = on_event or self._queue.push_event
        context._client_handles.add(self._handle)
        self.call_name = decode_text(self._read(library.listcast_get_call_name, ctypes.c_char_p))
        self.identity = decode_text(self._read(library.listcast_get_identity, ctypes.c_char_p))

    @property
    def dropped_event_count(self) -> int:
        return self._queue.dropped_event_count

    def close(self) -> None:
        """Stops events, and leaves the call in the background."""
        self._handle.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: Optional[object]) -> None:
        self.close()

    @overload
    def read_event(self, *, timeout: Optional[float] = None) -> Event:
        ...

    @overload
    def read_event(
        self, event_type: type[EventType], *, timeout: Optional[float] = None
    ) -> EventType:
        ...

    def read_event(self, event_type: Any = object, *, timeout: Optional[float] = None) -> Any:
        """Returns the next event of `event_type` and discards those before it.

        Raises TimeoutError after `timeout` seconds.
        """
        self._handle.check_process()
        return self._queue.pop_event(event_type, timeout, self.request_keyframe)

    def join(self) -> Request:
        return self._start_request(library.listcast_join)

    def leave(self) -> Request:
        """No packet is delivered once this returns. Queued ones become skipped gaps."""
        request = self._start_request(library.listcast_leave)
        self._queue.skip_packets(lambda _: True)
        return request

    def read_membership(self) -> Request:
        return self._start_request(library.listcast_read_membership)

    def set_source_filter(self, identities: Iterable[str], *, include: bool = False) -> Request:
        """Receives all senders but `identities`, or with `include` only them."""
        encoded = _encode_identities("identities", identities)
        request = self._start_request(
            library.listcast_set_source_filter,
            _native.FILTER_INCLUDE if include else _native.FILTER_EXCLUDE,
            encoded,
            len(encoded),
        )
        self._skip_excluded_packets()
        return request

    def leave_source(self, identity: str) -> Request:
        encoded = encode_text("identity", identity)
        request = self._start_request(library.listcast_leave_source, encoded)
        self._skip_excluded_packets()
        return request

    def join_source(self, identity: str) -> Request:
        return self._start_request(library.listcast_join_source, encode_text("identity", identity))

    def refresh_token(self, token: str) -> None:
        """The directory's verdict on `token` arrives as a RequestResult."""
        self._handle.call(library.listcast_refresh_token, encode_text("token", token))

    def request_token_refresh(self, token: str) -> Request:
        """If the directory refuses `token`, the previous one stays in use."""
        encoded = encode_text("token", token)
        return self._start_request(library.listcast_request_token_refresh, encoded)

    def update_profile(
        self,
        name: Optional[str] = None,
        metadata: Optional[str] = None,
        attributes: Optional[dict[str, str]] = None,
    ) -> Request:
        """Needs the update_profile grant. An attribute with an empty value is removed."""
        entries = [
            _native.Attribute(encode_text("attributes", key), encode_text("attributes", value))
            for key, value in (attributes or {}).items()
        ]
        return self._start_request(
            library.listcast_update_profile,
            None if name is None else encode_text("name", name),
            None if metadata is None else encode_text("metadata", metadata),
            (_native.Attribute * len(entries))(*entries),
            len(entries),
        )

    def publish_track(
        self,
        kind: TrackKind,
        *,
        codec: str = "",
        label: str = "",
        simulcast_group: int = 0,
        layer: int = 0,
    ) -> int:
        """Returns the track_id."""
        config = _native.TrackConfig(
            codec=encode_text("codec", codec),
            label=encode_text("label", label),
            kind=check_range("kind", kind),
            simulcast_group=check_range("simulcast_group", simulcast_group),
            layer=check_range("layer", layer),
        )
        return int(self._read(library.listcast_publish_track, ctypes.c_uint8, config))

    def set_track_muted(self, track_id: int, is_muted: bool) -> None:
        self._handle.call(
            library.listcast_set_track_muted, check_range("track_id", track_id), is_muted
        )

    def unpublish_track(self, track_id: int) -> None:
        self._handle.call(library.listcast_unpublish_track, check_range("track_id", track_id))

    def send(
        self,
        track_id: int,
        payload: Union[bytes, bytearray, memoryview],
        *,
        is_keyframe: bool = False,
        is_end_of_frame: bool = True,
    ) -> int:
        """Returns the packet's sequence number."""
        if not isinstance(payload, bytes):
            payload = memoryview(payload).tobytes()
        flags = _native.PACKET_KEYFRAME if is_keyframe else 0
        flags |= 0 if is_end_of_frame else _native.PACKET_FRAME_CONTINUES
        arguments = (check_range("track_id", track_id), payload, len(payload), flags)
        return int(self._read(library.listcast_send, ctypes.c_uint64, *arguments))

    def send_data(
        self,
        payload: Union[bytes, bytearray, memoryview],
        *,
        topic: str = "",
        recipients: Iterable[str] = (),
        is_reliable: bool = True,
    ) -> int:
        """Sends to `recipients`, or else to all. Returns the message_id of the DataResult."""
        payload = memoryview(payload).tobytes()
        identities = _encode_identities("recipients", recipients)
        options = _native.DataOptions(
            topic=encode_text("topic", topic),
            recipients=identities,
            recipient_count=len(identities),
            is_lossy=not is_reliable,
        )
        arguments = (payload, len(payload), options)
        return int(self._read(library.listcast_send_data, ctypes.c_uint64, *arguments))

    def request_keyframe(self, sender_id: int, track_id: int) -> None:
        self._handle.call(
            library.listcast_request_keyframe,
            check_range("sender_id", sender_id, 2**32 - 1),
            check_range("track_id", track_id),
        )

    def set_repair_timeout(self, sender_id: int, track_id: int, timeout_ms: int) -> None:
        """Limits how long a packet waits for the repair of an earlier one, from 0 to 800 ms."""
        self._handle.call(
            library.listcast_set_repair_timeout,
            check_range("sender_id", sender_id, 2**32 - 1),
            check_range("track_id", track_id),
            check_range("timeout_ms", timeout_ms, 2**32 - 1),
        )

    def set_video_preference(
        self, identity: str, *, is_enabled: bool = True, max_layer: int = 255, priority: int = 0
    ) -> None:
        self._handle.call(
            library.listcast_set_video_preference,
            encode_text("identity", identity),
            is_enabled,
            check_range("max_layer", max_layer),
            check_range("priority", priority),
        )

    def get_state(self) -> MembershipState:
        return MembershipState(self._read(library.listcast_get_state, ctypes.c_uint32))

    def get_member_id(self) -> int:
        return int(self._read(library.listcast_get_member_id, ctypes.c_uint32))

    def get_roster(self) -> Roster:
        rosters: list[Roster] = []
        callback = _native.RosterCallback(
            lambda _, roster: rosters.append(_events.convert_roster(roster))
        )
        self._handle.call(library.listcast_get_roster, callback, None)
        return rosters[0]

    def get_statistics(self) -> Statistics:
        buffer = _native.StatisticsBuffer()
        self._handle.call(library.listcast_get_statistics, buffer)
        statistics = Statistics(*(getattr(buffer, name) for name in Statistics._fields))
        return statistics._replace(mode=TransportMode(statistics.mode))

    def _set_data_paused(self, is_paused: bool) -> None:
        # The client may have been closed, or have failed.
        with contextlib.suppress(ListcastError):
            self._handle.call(library.listcast_set_data_paused, is_paused)

    def _skip_excluded_packets(self) -> None:
        """Asks the library, which may have refused the filter."""

        @functools.cache
        def is_excluded(identity: str) -> bool:
            encoded = encode_text("identity", identity)
            return bool(self._read(library.listcast_is_source_excluded, ctypes.c_bool, encoded))

        self._queue.skip_packets(is_excluded)

    def _read(self, function: Any, output_type: Any, *arguments: Any) -> Any:
        """Calls a function whose last parameter is an output, and returns that."""
        output = output_type()
        self._handle.call(function, *arguments, output)
        return output.value

    def _start_request(self, function: Any, *arguments: Any) -> Request:
        return Request(self, self._read(function, ctypes.c_uint64, *arguments))
