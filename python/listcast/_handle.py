"""Ownership of a C object that several threads use."""

import itertools
import os
import threading
import time
from typing import Any, Callable

from ._events import dispatch_state
from ._interrupts import call_interruptibly
from ._native import check_status, library
from .types import ErrorCode, ListcastError

# How long `close` waits for other threads' calls. The last of them then destroys the object.
_CLOSE_TIMEOUT_SECONDS = 1
_POLL_INTERVAL_SECONDS = 0.001
# These can wait for a running callback, so a callback must not wait for them.
_WAITING_FUNCTIONS = (
    library.listcast_process_events,
    library.listcast_wait_for_request,
    library.listcast_leave,
    library.listcast_set_source_filter,
    library.listcast_leave_source,
    library.listcast_join_source,
)


class Handle:
    """Destroys its object once it is closed and no call is in progress.

    It has no lock: a signal handler that interrupts it may wait for a callback that uses it.
    Nor has it a finalizer, in which CPython would discard the exception of a signal handler.
    In a forked process the object is inert.
    """

    def __init__(
        self,
        name: str,
        pointer: Any,
        destroy: Callable[[Any], object],
        on_close: Callable[[], object] = lambda: None,
    ) -> None:
        self._on_close = on_close
        self._name = name
        self._process_id = os.getpid()
        self._pointer = pointer
        # Its only step calls `destroy`, and no thread or signal handler can split that step.
        self._destruction = map(destroy, [pointer])
        self._destroy = destroy
        self.is_destruction_refused = False
        # The thread id and the function of each call.
        self._active_calls: dict[object, tuple[int, object]] = {}
        self._active_closes: set[object] = set()
        self._is_closed = False

    def call(self, function: Callable[..., int], *arguments: Any) -> None:
        """Calls `function` with the object first, and raises ListcastError for a failure."""
        self.check_process()
        self._check_open()
        call_key = object()

        def call_function() -> int:
            # One bytecode, so a signal that arrives in `function` finds the call ended.
            status, _ = itertools.chain(
                itertools.starmap(function, [(self._pointer, *arguments)]),
                map(self._active_calls.__delitem__, [call_key]),
            )
            return status or 0

        try:
            self._active_calls[call_key] = threading.get_ident(), function
            self._check_open()
            check_status(call_interruptibly(call_function))
        finally:
            self._active_calls.pop(call_key, None)
            # The destruction waits for a callback, which may need a lock of this caller.
            if self._is_closed and not self._active_closes:
                self._destroy_if_unused()

    def is_in_use(self) -> bool:
        return bool(self._active_calls)

    def check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise ListcastError(
                ErrorCode.INVALID_STATE,
                f"the {self._name} belongs to process {self._process_id}; "
                f"process {os.getpid()} must create its own after fork",
            )

    def close(self) -> None:
        """`on_close` may run more than once."""
        if os.getpid() != self._process_id:
            return
        close_key = object()
        try:
            self._active_closes.add(close_key)
            self._on_close()
            self._is_closed = True
            deadline = time.monotonic() + _CLOSE_TIMEOUT_SECONDS
            while self._has_awaitable_call() and time.monotonic() < deadline:
                time.sleep(_POLL_INTERVAL_SECONDS)
            self._destroy_if_unused()
        finally:
            self._active_closes.discard(close_key)
            # A call that has ended since the previous attempt has not made its own.
            self._destroy_if_unused()

    def _check_open(self) -> None:
        if self._is_closed:
            raise ListcastError(ErrorCode.INVALID_STATE, f"the {self._name} is closed")

    def _has_awaitable_call(self) -> bool:
        return any(
            thread_id != threading.get_ident()
            and not (dispatch_state.is_in_handler and function in _WAITING_FUNCTIONS)
            for thread_id, function in self._active_calls.copy().values()
        )

    def _destroy_if_unused(self) -> None:
        if self._is_closed and not self._active_calls:
            # The library refuses to destroy a context in a callback.
            self.is_destruction_refused = is_refused = bool(next(self._destruction, None))
            if is_refused:
                self._destruction = map(self._destroy, [self._pointer])
