"""The link emulator of the lab and the simulator (emulation/link.h), for the Python proxies."""

import ctypes
import functools
import math
import weakref
from typing import Optional

from .local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY

IP_AND_UDP_HEADER_SIZE = 28


@functools.cache
def load_library() -> ctypes.PyDLL:
    # The build of an earlier release, which a comparison may select, has no such library.
    directories = (BUILD_DIRECTORY, SOURCE_DIRECTORY / "build" / "release")
    paths = [directory / "lib" / "liblink_emulator.so" for directory in directories]
    # PyDLL keeps the interpreter lock, for which a proxy thread would otherwise wait per packet.
    library = ctypes.PyDLL(str(next((path for path in paths if path.exists()), paths[0])))
    library.create_link.argtypes = [ctypes.c_uint64]
    library.create_link.restype = ctypes.c_void_p
    library.destroy_link.argtypes = [ctypes.c_void_p]
    library.send_link_packet.argtypes = [
        ctypes.c_void_p, ctypes.c_double, ctypes.c_size_t, ctypes.c_double, ctypes.c_double
    ]
    library.send_link_packet.restype = ctypes.c_double
    return library


class Link:
    """One direction, with a drop-tail queue of 200 ms. Its conditions may change at any time."""

    def __init__(
        self, seed: int = 1, delay_seconds: float = 0, bits_per_second: float = math.inf
    ) -> None:
        self.delay_seconds = delay_seconds
        self.bits_per_second = bits_per_second
        self.loss_ratio: float = 0
        self._handle = load_library().create_link(seed)
        # A daemon thread may still forward packets while the interpreter exits.
        weakref.finalize(self, load_library().destroy_link, self._handle).atexit = False

    def schedule_packet(self, now: float, wire_size: int) -> Optional[float]:
        """Returns when an IP packet of `wire_size` bytes arrives, or None if it is dropped."""
        delay: float = load_library().send_link_packet(
            self._handle, now, wire_size, self.bits_per_second, 100 * self.loss_ratio
        )
        return None if delay < 0 else now + delay + self.delay_seconds
