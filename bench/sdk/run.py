"""Measures one participant of a 12-person call through each SDK language, in turn.

Usage: PYTHONPATH=tools python3 bench/sdk/run.py
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, Cluster, start_process

PARTICIPANT = str(BUILD_DIRECTORY / "bin" / "sdk_participant")
COMMANDS = {
    "C++": [PARTICIPANT, "cpp"],
    "C": [PARTICIPANT, "c"],
    "Python": [sys.executable, "-B", str(Path(__file__).with_name("participant.py"))],
}
ENVIRONMENT = {
    **os.environ,
    "PYTHONPATH": str(SOURCE_DIRECTORY / "python"),
    "LISTCAST_LIBRARY": str(BUILD_DIRECTORY / "lib" / "liblistcast.so"),
}
BATCH_INTERVALS_US = (0, 6000)
PEER_COUNT = 11
PEER_SECONDS = 3600
# Not a multiple of the frame or audio interval, so that the peers' packets arrive apart.
PEER_START_INTERVAL_SECONDS = 0.047


def measure_languages(cluster: Cluster, seconds: int, run_count: int) -> None:
    def build_arguments(identity: str, site: str, duration: int, interval: int = 0) -> list[str]:
        token = cluster.create_token("bench", identity)
        return [str(cluster.cluster_file), token, site, str(duration), str(interval)]

    results: dict[tuple[str, int], list[dict[str, float]]] = {
        (language, interval): [] for interval in BATCH_INTERVALS_US for language in COMMANDS
    }
    with contextlib.ExitStack() as stack:
        for index in range(PEER_COUNT):
            arguments = build_arguments(f"peer{index}", cluster.sites[index % 3], PEER_SECONDS)
            peer = stack.enter_context(start_process(COMMANDS["C++"] + arguments))
            stack.callback(peer.kill)
            time.sleep(PEER_START_INTERVAL_SECONDS)
        for _ in range(run_count):
            for (language, interval), runs in results.items():
                arguments = build_arguments("measured", cluster.sites[2], seconds, interval)
                output = subprocess.check_output(COMMANDS[language] + arguments, env=ENVIRONMENT)
                runs.append(json.loads(output))

    for (language, interval), runs in results.items():
        print(f"{language}, batch interval {interval} us: median (range) of {run_count} runs")
        for metric in runs[0]:
            values = [run[metric] for run in runs]
            print(f"  {metric:<20}{statistics.median(values):9.2f}", end=" ")
            print(f"({min(values):.2f} to {max(values):.2f})")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=2, help="measured time of each run")
    parser.add_argument("--run-count", type=int, default=5, help="runs of each variant")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as local_cluster:
        local_cluster.start_all()
        measure_languages(local_cluster, options.seconds, options.run_count)
