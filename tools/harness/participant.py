"""Runs `listcast join` and follows its events."""

import json
import subprocess
import threading
from pathlib import Path
from typing import Any

from .local_cluster import LISTCAST, TIMEOUT_SECONDS, Cluster, start_process


class Participant:
    """One bridge process. `arguments` are options of `listcast join`."""

    def __init__(self, cluster: Cluster, sdp_directory: Path, *arguments: Any) -> None:
        self.process = start_process(
            [LISTCAST, "join", "--json", "--sdp-directory", sdp_directory, *arguments],
            env=cluster.environment,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.events: list[dict[str, Any]] = []
        self._has_ended = False
        self._changed = threading.Condition()
        self._reader = threading.Thread(target=self._read_events, daemon=True)
        self._reader.start()

    def find_events(self, name: str, **members: object) -> list[dict[str, Any]]:
        members["event"] = name
        return [event for event in self.events if members.items() <= event.items()]

    def wait_for_event(self, name: str, **members: object) -> dict[str, Any]:
        """Returns the first event called `name` that has `members`, past or future."""
        with self._changed:
            self._changed.wait_for(
                lambda: self._has_ended or self.find_events(name, **members), TIMEOUT_SECONDS
            )
        if matches := self.find_events(name, **members):
            return matches[0]
        raise TimeoutError(f"no {name} event with {members} among {self.events}")

    def stop(self) -> int:
        """Makes the bridge leave, and returns its exit code."""
        self.process.terminate()
        exit_code = self.process.wait(TIMEOUT_SECONDS)
        self._reader.join()
        return exit_code

    def __enter__(self) -> "Participant":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def _read_events(self) -> None:
        assert self.process.stdout is not None
        with self.process.stdout:
            for line in self.process.stdout:
                with self._changed:
                    self.events.append(json.loads(line))
                    self._changed.notify_all()
        with self._changed:
            self._has_ended = True
            self._changed.notify_all()
