"""Ownership of a C object that several threads use."""

import os
import threading
from typing import Any, Callable

from ._interrupts import call_interruptibly
from ._native import check_status
from .types import ErrorCode, ListcastError


class Handle:
    """Destroys its object once it is closed and no call is in progress.

    In a forked process the object is inert, and the lock may belong to a thread of the parent.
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
        self._destroy = destroy
        # Reentrant, because a signal handler may use the object.
        self._lock = threading.RLock()
        self._reference_count = 1
        self._is_closed = False

    def call(self, function: Callable[..., int], *arguments: Any) -> None:
        """Calls `function` with the object first, and raises ListcastError for a failure."""
        self.check_process()
        with self._lock:
            if self._is_closed:
                raise ListcastError(ErrorCode.INVALID_STATE, f"the {self._name} is closed")
            self._reference_count += 1
        try:
            check_status(call_interruptibly(function, self._pointer, *arguments))
        finally:
            self._release_reference()

    def check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise ListcastError(
                ErrorCode.INVALID_STATE,
                f"the {self._name} belongs to process {self._process_id}; "
                f"process {os.getpid()} must create its own after fork",
            )

    def close(self) -> None:
        if os.getpid() != self._process_id:
            return
        with self._lock:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed:
            self._on_close()
            self._release_reference()

    def _release_reference(self) -> None:
        with self._lock:
            self._reference_count -= 1
            is_last = self._reference_count == 0
        if is_last:
            self._destroy(self._pointer)
