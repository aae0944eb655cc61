#!/usr/bin/python3
"""Stands in for `listcast` in a lab run, and restarts each node once, in turn, with SIGTERM.

Usage: listcast-lab run scenarios/rolling-restart.json --listcast tools/rolling_restart.py
With $LISTCAST_PREVIOUS, each node first runs that program, so that the restart is an upgrade.
"""

import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

from harness.local_cluster import LISTCAST, start_process

# The lab starts all nodes together. By this time its calls are running.
FIRST_RESTART_SECONDS = 8
# A drain takes about 2 s.
RESTART_INTERVAL_SECONDS = 4


def get_argument(option: str) -> str:
    return sys.argv[sys.argv.index(option) + 1]


def main() -> int:
    config = tomllib.loads(Path(get_argument("--cluster")).read_text())
    # The order of an upgrade (CHANGELOG.md).
    tables = ("monitors", "relays", "directories", "gateways")
    names = [node["name"] for table in tables for node in config.get(table, [])]
    delay = FIRST_RESTART_SECONDS + RESTART_INTERVAL_SECONDS * names.index(get_argument("--name"))
    # The node dies with this process.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    node = start_process([os.environ.get("LISTCAST_PREVIOUS", LISTCAST), *sys.argv[1:]])
    try:
        return node.wait(delay)
    except subprocess.TimeoutExpired:
        node.terminate()
    return node.wait() or start_process([LISTCAST, *sys.argv[1:]]).wait()


if __name__ == "__main__":
    sys.exit(main())
