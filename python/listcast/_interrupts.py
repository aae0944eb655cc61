"""Carries KeyboardInterrupt and SystemExit out of C callbacks."""

import sys
import threading
from typing import Any, Callable


def call_interruptibly(function: Callable[..., int], *arguments: Any) -> int:
    """Calls a C function, then raises what a signal raised in its callbacks.

    ctypes only reports a callback's exception to sys.unraisablehook. The callback cannot catch it:
    a signal that arrived while C code ran raises on entry, before any `try`.
    """
    if threading.current_thread() is not threading.main_thread():
        return function(*arguments)
    previous_hook = sys.unraisablehook
    interrupts: list[BaseException] = []

    def keep_interrupt(report: Any) -> None:
        if issubclass(report.exc_type, Exception):
            previous_hook(report)
        else:
            interrupts.append(report.exc_value or report.exc_type())

    try:
        sys.unraisablehook = keep_interrupt
        status = function(*arguments)
    finally:
        sys.unraisablehook = previous_hook
    if interrupts:
        raise interrupts[0]
    return status
