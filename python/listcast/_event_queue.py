"""The events of a client that has no handler."""

import collections
import contextlib
import itertools
import threading
import time
from typing import Callable, Iterator, Optional, TypeVar, Union

from .types import (
    DataMessage,
    DataResult,
    ErrorCode,
    Event,
    Gap,
    GapReason,
    ListcastError,
    Packet,
    Removal,
    RequestKind,
    RequestResult,
    TrackKind,
)

# About 7 s of a 12-person call.
MAX_EVENT_COUNT = 16384
# A reader that stays too slow must not make every frame a keyframe.
_KEYFRAME_REQUEST_INTERVAL_SECONDS = 1

EventType = TypeVar("EventType", bound=Event)
# sender_id and track_id
TrackKey = tuple[int, int]


def _get_track_key(event: Union[Packet, Gap]) -> TrackKey:
    return event.sender_id, event.track_id


def _pop_lazily(events: collections.deque[Event]) -> Iterator[Event]:
    """Yields the first event, and removes it within the C call that consumes the iterator."""
    return map(collections.deque.popleft, (events,))


def _is_membership_boundary(event: Event) -> bool:
    """Returns whether sender ids and sequence numbers may start again after `event`."""
    if isinstance(event, RequestResult):
        return event.kind in (RequestKind.JOIN, RequestKind.LEAVE)
    return isinstance(event, Removal)


def _merge_gaps(first: Gap, second: Gap) -> Gap:
    begin = min(first.first_sequence, second.first_sequence)
    end = max(first.next_sequence, second.next_sequence)
    count = None if None in (first.packet_count, second.packet_count) else end - begin
    reasons = {first.reason, second.reason}
    if len(reasons) > 1 and count is None:
        reasons.add(GapReason.INTERRUPTED)
    priorities = (GapReason.INTERRUPTED, GapReason.LOST, GapReason.SKIPPED)
    reason = next(reason for reason in priorities if reason in reasons)
    return first._replace(
        first_sequence=begin, packet_count=count, reason=reason, next_sequence=end
    )


class EventQueue:
    """A thread-safe queue that turns its oldest packets into gaps past MAX_EVENT_COUNT.

    A signal handler can run inside any method. It may wait for push_event on another thread, so
    that never waits for the lock. It may also raise between any two bytecodes, so an event moves
    between the containers within one C call.

    A queued reliable message is confirmed, so it is never dropped. `set_data_paused` stops further
    ones instead.
    """

    def __init__(self, set_data_paused: Callable[[bool], object] = lambda _: None) -> None:
        self._set_data_paused = set_data_paused
        self._is_data_paused = False
        self.dropped_event_count = 0
        self._events: collections.deque[Event] = collections.deque()
        # Events that precede self._events, and that an overflow does not drop.
        self._retained: collections.deque[Event] = collections.deque()
        # Reliable messages and results that precede self._retained, which had no room for them.
        self._kept_data: collections.deque[Event] = collections.deque()
        # Per track, what an overflow has dropped. It precedes the track's part of self._events.
        self._gaps: dict[TrackKey, Gap] = {}
        self._undecodable_tracks: set[TrackKey] = set()
        self._keyframe_request_time = 0.0
        self._lock = threading.RLock()
        # Released to wake a reader. Before Python 3.11, SimpleQueue.get can miss a short timeout.
        self._wakeup = threading.Lock()
        self._is_closed = False

    def push_event(self, event: Event) -> None:
        self._events.append(event)
        self._wake_reader()
        if len(self._events) <= MAX_EVENT_COUNT:
            return
        try:
            if self._lock.acquire(blocking=False):
                while len(self._events) > MAX_EVENT_COUNT:
                    self._drop_oldest_event()
            if len(self._kept_data) >= MAX_EVENT_COUNT:
                self._set_data_paused(True)
                self._is_data_paused = True
                self._wake_reader()
        finally:
            with contextlib.suppress(RuntimeError):
                self._lock.release()

    def pop_event(
        self,
        event_type: type[EventType],
        timeout: Optional[float],
        request_keyframe: Callable[[int, int], object],
    ) -> EventType:
        deadline = None if timeout is None else time.monotonic() + timeout
        taken: list[Event] = []
        try:
            while not self._is_closed:
                self._resume_data()
                with self._lock:
                    self._retain_next_event()
                    if source := self._kept_data or self._retained:
                        taken.extend(_pop_lazily(source))
                if not taken:
                    wait = -1 if deadline is None else max(deadline - time.monotonic(), 0)
                    if self._wakeup.acquire(timeout=wait):
                        continue
                    raise TimeoutError(f"no event of type {event_type.__name__} within {timeout} s")
                self._request_keyframes(request_keyframe)
                event = taken[0]
                if isinstance(event, event_type):
                    # Another reader may be waiting for the remaining events.
                    self._wake_reader()
                    return event
                taken.clear()
        except BaseException:
            (self._kept_data or self._retained).extendleft(taken)
            raise
        self._wake_reader()
        raise ListcastError(ErrorCode.INVALID_STATE, "the client is closed")

    def skip_packets(self, is_excluded: Callable[[str], bool]) -> None:
        """Replaces the queued packets of each excluded sender with gaps. Drops its lossy data."""
        with self._lock:
            for events in (self._retained, self._events):
                for event in events.copy():
                    if not isinstance(event, DataMessage) or event.is_reliable:
                        continue
                    if is_excluded(event.sender_identity):
                        events.remove(event)
                for index, event in enumerate(events.copy()):
                    if isinstance(event, Packet) and is_excluded(event.sender_identity):
                        events[index] = self._discard_packet(event, GapReason.SKIPPED)

    def close(self) -> None:
        self._is_closed = True
        self._wake_reader()

    def _wake_reader(self) -> None:
        if self._wakeup.locked():
            with contextlib.suppress(RuntimeError):
                self._wakeup.release()

    def _discard_packet(self, packet: Packet, reason: GapReason) -> Gap:
        if packet.kind == TrackKind.VIDEO:
            self._undecodable_tracks.add(_get_track_key(packet))
        track = (packet.sender_id, packet.sender_identity, packet.track_id)
        return Gap(*track, packet.sequence, 1, reason, packet.sequence + 1)

    def _drop_oldest_event(self) -> None:
        event = self._events[0]
        if isinstance(event, (Packet, Gap)):
            key = _get_track_key(event)
            gap = event if isinstance(event, Gap) else self._discard_packet(event, GapReason.LOST)
            entry = key, _merge_gaps(self._gaps.get(key, gap), gap)
            self._gaps.update(itertools.compress([entry], _pop_lazily(self._events)))
            self.dropped_event_count += isinstance(event, Packet)
        elif self._gaps and _is_membership_boundary(event):
            self._retain_gap(next(iter(self._gaps)))
        else:
            self._retained.extend(_pop_lazily(self._events))
        if len(self._retained) > MAX_EVENT_COUNT:
            if self._must_keep(self._retained[0]):
                self._kept_data.extend(_pop_lazily(self._retained))
            else:
                del self._retained[0]
                self.dropped_event_count += 1
        if len(self._gaps) > MAX_EVENT_COUNT:
            del self._gaps[next(iter(self._gaps))]

    def _must_keep(self, event: Event) -> bool:
        if isinstance(event, DataResult):
            # Nothing slows an application that sends and never reads.
            return len(self._kept_data) < 2 * MAX_EVENT_COUNT
        return isinstance(event, DataMessage) and event.is_reliable

    def _resume_data(self) -> None:
        if not self._is_data_paused or len(self._kept_data) >= MAX_EVENT_COUNT:
            return
        try:
            self._is_data_paused = False
            self._set_data_paused(False)
        except BaseException:
            self._is_data_paused = True
            raise

    def _retain_next_event(self) -> None:
        """Retains a gap together with the packet after it, so that a slow reader gets packets."""
        if self._retained:
            return
        event = self._events[0] if self._events else None
        if self._gaps and (event is None or _is_membership_boundary(event)):
            self._retain_gap(next(iter(self._gaps)))
        elif event is not None:
            if isinstance(event, (Packet, Gap)) and _get_track_key(event) in self._gaps:
                self._retain_gap(_get_track_key(event))
            self._retained.extend(_pop_lazily(self._events))

    def _retain_gap(self, key: TrackKey) -> None:
        self._retained.extend(map(self._gaps.pop, (key,)))

    def _request_keyframes(self, request_keyframe: Callable[[int, int], object]) -> None:
        if not self._undecodable_tracks or time.monotonic() < self._keyframe_request_time:
            return
        self._keyframe_request_time = time.monotonic() + _KEYFRAME_REQUEST_INTERVAL_SECONDS
        for key in self._undecodable_tracks.copy():
            # The sender, or this client, may have left.
            with contextlib.suppress(ListcastError):
                request_keyframe(*key)
            self._undecodable_tracks.discard(key)
