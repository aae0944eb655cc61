"""Private network namespaces, joined by veth pairs."""

import contextlib
import ctypes
import os
import subprocess
from typing import Iterator

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def check_system_call(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def restore_namespace() -> Iterator[None]:
    descriptor = open_current_namespace()
    try:
        yield
    finally:
        LIBC.setns(descriptor, CLONE_NEWNET)
        os.close(descriptor)


class NetworkNamespace:
    """A namespace with only a loopback interface. Raises PermissionError without CAP_SYS_ADMIN."""

    def __init__(self) -> None:
        with restore_namespace():
            check_system_call(LIBC.unshare(CLONE_NEWNET))
            self._descriptor = open_current_namespace()
        self.run_command("ip link set lo up")

    def close(self) -> None:
        os.close(self._descriptor)

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        """The sockets, threads and processes that the calling thread creates belong to it."""
        with restore_namespace():
            check_system_call(LIBC.setns(self._descriptor, CLONE_NEWNET))
            yield

    def run_command(self, command: str) -> str:
        with self.enter():
            return subprocess.check_output(command.split(), text=True)

    def connect(self, other: "NetworkNamespace") -> None:
        """Adds a veth pair whose ends are both named eth0."""
        path = f"/proc/{os.getpid()}/fd/{other._descriptor}"
        self.run_command(f"ip link add eth0 type veth peer name eth0 netns {path}")
        for namespace in (self, other):
            namespace.run_command("ip link set eth0 up")
