"""The events of a client that has no handler."""

import collections
import threading
from typing import Callable, Optional

from .types import ErrorCode, Event, Gap, GapReason, ListcastError, Packet

# About 7 s of a 12-person call.
MAX_EVENT_COUNT = 16384


class EventQueue:
    """A thread-safe queue that drops its oldest event past MAX_EVENT_COUNT."""

    def __init__(self) -> None:
        self.dropped_event_count = 0
        self._events: collections.deque[Event] = collections.deque(maxlen=MAX_EVENT_COUNT)
        self._changed = threading.Condition()
        self._is_closed = False

    def push_event(self, event: Event) -> None:
        with self._changed:
            self.dropped_event_count += len(self._events) == MAX_EVENT_COUNT
            self._events.append(event)
            self._changed.notify()

    def pop_event(self, event_type: type, timeout: Optional[float]) -> Event:
        def find_event() -> Optional[Event]:
            if self._is_closed:
                raise ListcastError(ErrorCode.INVALID_STATE, "the client is closed")
            while self._events:
                event = self._events.popleft()
                if isinstance(event, event_type):
                    return event
            return None

        with self._changed:
            event = self._changed.wait_for(find_event, timeout)
        if event is None:
            raise TimeoutError(f"no event of type {event_type.__name__} within {timeout} s")
        return event

    def skip_packets(self, is_excluded: Callable[[str], bool]) -> None:
        """Replaces the queued packets of each excluded sender with gaps."""

        def convert_event(event: Event) -> Event:
            if not isinstance(event, Packet) or not is_excluded(event.sender_identity):
                return event
            track = (event.sender_id, event.sender_identity, event.track_id)
            return Gap(*track, event.sequence, 1, GapReason.SKIPPED)

        with self._changed:
            self._events = collections.deque(map(convert_event, self._events), MAX_EVENT_COUNT)

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
