"""A virtual sound card, which records what a browser plays."""

import collections
import os
import threading
from pathlib import Path

import numpy

from harness.local_cluster import start_process, wait_until

SAMPLE_RATE = 8000
BLOCKS_PER_SECOND = 10
# Of 16-bit samples. Opus' comfort noise and concealment fade below it.
MIN_AUDIBLE_RMS = 1000


class SoundCard:
    """A PulseAudio server for the programs whose PULSE_SERVER is `address`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        pipe_path = directory / "output"
        os.mkfifo(pipe_path)
        # The path of `directory` can exceed the size of a socket address.
        self._directory_descriptor = os.open(directory, os.O_RDONLY)
        socket_path = f"/proc/{os.getpid()}/fd/{self._directory_descriptor}/socket"
        self.address = f"unix:{socket_path}"
        modules = [
            f"module-native-protocol-unix socket={socket_path} auth-anonymous=1",
            f"module-pipe-sink file={pipe_path} format=s16le rate={SAMPLE_RATE} channels=1 "
            "use_system_clock_for_timing=yes",
        ]
        self._process = start_process(
            ["pulseaudio", "-n", "--exit-idle-time=-1", "--use-pid-file=no", "--disable-shm",
             "--log-level=error", *(f"--load={module}" for module in modules)],
            env={"PATH": os.environ["PATH"], "HOME": directory, "XDG_RUNTIME_DIR": directory},
        )
        self._levels: collections.deque[float] = collections.deque(maxlen=BLOCKS_PER_SECOND // 2)
        threading.Thread(target=self._record_levels, args=[pipe_path], daemon=True).start()
        wait_until((directory / "socket").exists)

    def close(self) -> None:
        self._process.terminate()
        self._process.wait()
        os.close(self._directory_descriptor)

    def wait_for_sound(self) -> None:
        """Waits for half a second of uninterrupted sound, which starts after this call."""
        self._levels.clear()
        wait_until(
            lambda: sum(level > MIN_AUDIBLE_RMS for level in self._levels.copy())
            == self._levels.maxlen
        )

    def _record_levels(self, pipe_path: Path) -> None:
        with pipe_path.open("rb") as pipe:
            while block := pipe.read(2 * SAMPLE_RATE // BLOCKS_PER_SECOND):
                self._levels.append(numpy.frombuffer(block, "<i2").std())
