"""Measures a tunneled member behind emulated home links (docs/tunnel.md). Needs root.

Usage: PYTHONPATH=python:tools python3 tests/e2e/measure_tunnel.py
"""

import contextlib
import itertools
import logging
import os
import signal
import statistics
import tempfile
import time
from pathlib import Path
from typing import Iterator

from harness.home_link import HomeLink
from harness.local_cluster import BUILD_DIRECTORY, Cluster, wait_until
from harness.network_namespace import NetworkNamespace

os.environ.setdefault("LISTCAST_LIBRARY", str(BUILD_DIRECTORY / "lib" / "liblistcast.so"))

from media_load import MediaLoad  # noqa: E402
from test_tunnel import AUDIO, VIDEO, Firewall, is_tunneled, list_delays, start_call  # noqa: E402
from tls_gateways import start_with_tls  # noqa: E402

RUN_COUNT = 3
# 1.4 Mbit/s in packets of 1,200 bytes, with a keyframe of 48 kB every 2 s.
FRAME_SIZES = [40] + [3, 2, 3] * 33


@contextlib.contextmanager
def start_network(round_trip_ms: int) -> Iterator[tuple[Cluster, HomeLink, Firewall]]:
    with contextlib.ExitStack() as stack:
        servers = stack.enter_context(contextlib.closing(NetworkNamespace()))
        servers.run_command("ip address add 10.0.0.1/32 dev lo")
        link = stack.enter_context(contextlib.closing(HomeLink(servers, 1)))
        link.uplink.delay_seconds = link.downlink.delay_seconds = round_trip_ms / 2000
        stack.enter_context(servers.enter())
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        cluster = Cluster(directory, 2, gateways_per_site=1, host_addresses=["10.0.0.1"] * 10)
        start_with_tls(stack.enter_context(cluster))
        yield cluster, link, Firewall(link.namespace)


def measure_gap(load: MediaLoad) -> float:
    """Returns the longest pause of audio in either direction, from now on for 3 s."""
    home, other = load.members
    flows = [home.arrivals["m1", AUDIO], other.arrivals["m0", AUDIO]]
    first_indexes = [len(flow) - 1 for flow in flows]
    load.wait_for_delivery(3)
    return max(
        later[1] - earlier[1]
        for flow, first_index in zip(flows, first_indexes)
        for earlier, later in itertools.pairwise(flow[first_index:])
    )


def measure_switches(round_trip_ms: int) -> dict[str, float]:
    results = {}
    with start_network(round_trip_ms) as (cluster, link, firewall):
        with start_call(cluster, link.namespace) as load:
            firewall.block_udp()
            results["gap when UDP is blocked"] = measure_gap(load)
            firewall.allow_udp()
            results["gap at the return to UDP"] = max(measure_gap(load), measure_gap(load))
            assert not is_tunneled(load.members[0])
        firewall.block_udp()
        with start_call(cluster, link.namespace) as load:
            results["join"] = load.members[0].join_duration
            cluster.processes["site-0-gateway-0"].send_signal(signal.SIGSTOP)
            results["gap when the gateway hangs"] = measure_gap(load)
            cluster.processes["site-0-gateway-0"].send_signal(signal.SIGCONT)
            time.sleep(1)
            cluster.processes["site-1-gateway-0"].send_signal(signal.SIGKILL)
            results["gap when the gateway is killed"] = measure_gap(load)
    return results


def measure_media(megabits_per_second: float, loss_ratio: float) -> dict[str, float]:
    results = {}
    with start_network(30) as (cluster, link, firewall):
        firewall.block_udp()
        for direction in (link.uplink, link.downlink):
            direction.bits_per_second = megabits_per_second * 1e6
            direction.loss_ratio = loss_ratio
        with start_call(cluster, link.namespace) as load:
            load.frame_sizes = itertools.cycle(FRAME_SIZES)
            first_counts = [dict(member.sent_counts) for member in load.members]
            wait_until(lambda: load.members[0].sent_counts[AUDIO] > first_counts[0][AUDIO] + 750)
            load.frame_sizes = itertools.repeat(1)
            last_counts = [dict(member.sent_counts) for member in load.members]
            time.sleep(1)
            for index, name in enumerate(("up", "down")):
                sender, receiver = load.members[index], load.members[1 - index]
                for kind in (AUDIO, VIDEO):
                    indexes = range(first_counts[index][kind], last_counts[index][kind])
                    delays = list_delays(sender, receiver, kind, indexes)
                    results[f"{kind.name} {name}, delivered share"] = len(delays) / len(indexes)
                    if kind == AUDIO:
                        results[f"AUDIO {name}, p99 delay"] = delays[len(delays) * 99 // 100]
    return results


def print_runs(title: str, runs: list[dict[str, float]]) -> None:
    print(title)
    for name in runs[0]:
        values = [run[name] for run in runs]
        print(f"  {name}: {statistics.median(values):.3f} ({min(values):.3f} to {max(values):.3f})")


if __name__ == "__main__":
    logging.getLogger("listcast").setLevel(logging.ERROR)
    for round_trip in (30, 100):
        runs = [measure_switches(round_trip) for _ in range(RUN_COUNT)]
        print_runs(f"Round trip of {round_trip} ms, in seconds", runs)
    for rate, loss in ((20, 0), (20, 0.01), (1, 0)):
        runs = [measure_media(rate, loss) for _ in range(RUN_COUNT)]
        print_runs(f"{rate} Mbit/s and {loss:.0%} loss", runs)
