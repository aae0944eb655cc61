#!/usr/bin/python3
"""Times each `listcast` command against a running local cluster, and prints a Markdown table."""

import argparse
import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from harness.local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, Cluster

REPEAT_COUNT = 5


def time_commands(cluster: Cluster, label: str, *commands: str, exit_code: int = 0) -> None:
    """Runs `commands` in order, several times, and prints their mean duration."""
    durations = []
    for index in range(REPEAT_COUNT):
        start_time = time.monotonic()
        for command in commands:
            arguments = command.format(index=index).split()
            cluster.run_command(*arguments, exit_code=exit_code, cwd=cluster.directory)
        durations.append((time.monotonic() - start_time) * 1000 / len(commands))
    print(f"| {label} | {statistics.median(durations):.0f} | {max(durations):.0f} |", flush=True)


def time_running_cluster(cluster: Cluster, call_count: int) -> None:
    os.environ.setdefault("LISTCAST_LIBRARY", str(BUILD_DIRECTORY / "lib" / "liblistcast.so"))
    sys.path.append(str(SOURCE_DIRECTORY / "python"))
    import jwt
    import listcast

    secret = cluster.read_keys()["token"][0]["secret"]
    with listcast.Context(cluster.cluster_file) as context:
        requests = []
        for index in range(call_count + REPEAT_COUNT):
            claims = {"call": f"call-{index}", "sub": "ann", "exp": int(time.time()) + 3600}
            token = jwt.encode(claims, secret)
            site = cluster.sites[index % len(cluster.sites)]
            requests.append(listcast.Client(context, token, site=site).join())
        for request in requests:
            request.wait(60)
        for command in (
            "status",
            "call list",
            "call show call-0",
            "call history call-0",
            "loss list",
            "directory safe-to-restart site-0-directory-0",
            "call end call-{index}",
        ):
            time_commands(cluster, " ".join(command.split()[:2]), command)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    time_commands(cluster, "status, no node answers", "status", exit_code=3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--relays-per-site", type=int, default=2)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--calls", type=int, default=10)
    options = parser.parse_args()
    layout = (options.sites, options.relays_per_site, options.replicas)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), *layout) as cluster:
        print("| Command | Median, ms | Worst, ms |\n|---|---|---|")
        time_commands(
            cluster, "cluster generate", "cluster generate hosts.toml --output-directory={index}"
        )
        time_commands(cluster, "cluster validate", "cluster validate")
        time_commands(cluster, "cluster add-relay", "cluster add-relay site-0 127.0.0.1")
        rotation = [f"keys rotate {stage}" for stage in ("add", "promote", "retire --routine")]
        time_commands(cluster, "keys rotate", *rotation)
        time_commands(cluster, "token create", "token create --call=a --identity=b")
        added_relays = list(cluster.read_nodes("relay"))[-REPEAT_COUNT:]
        cluster.run_command("cluster", "remove-relay", *added_relays)
        cluster.start_all()
        time_running_cluster(cluster, options.calls)


if __name__ == "__main__":
    main()
