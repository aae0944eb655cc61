"""Measures a monitor's response times, CPU time and memory in front of 600 overloaded mock relays.

One site is dead. Each other relay is slow, has failovers, and reports silent links and home links,
and fails its polls for 3 s of each minute.

Usage: PYTHONPATH=tools python3 tests/e2e/measure_monitor.py
"""

import argparse
import functools
import json
import os
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from harness.local_cluster import LISTCAST, Cluster
from mock_relays import Relay, serve_mock_relays

SITE_COUNT, RELAYS_PER_SITE = 20, 30
START_TIME = time.time()
PATHS = ("/v1/verdicts", "/v1/health", "/v1/sites", "/metrics")


def list_neighbors(name: str) -> list[str]:
    _, site, _, index = name.split("-")
    return [f"site-{other}-relay-{index}" for other in range(SITE_COUNT) if str(other) != site] + [
        f"site-{site}-relay-{other}" for other in range(RELAYS_PER_SITE) if str(other) != index]


@functools.cache
def format_responses(name: str, episode: int, verdict_count: int) -> dict[bytes, str]:
    """Returns the bodies by path, with "NOW" in place of the time. A silence lasts one episode."""
    neighbors = list_neighbors(name)
    calls = [{"call_id": f"{hash((name, index)) % 2**64:016x}"} for index in range(40)]

    def make_event(kind: str, hop: dict[str, Any], listed_calls: list[Any], **fields: Any) -> Any:
        return {"kind": kind, "hop": hop, "active": True, "started_at": START_TIME + 10 * episode,
                "last_seen_at": "NOW", "calls": listed_calls, **fields}

    silent_neighbors = [neighbors[0], *neighbors[1 + episode % 4::4]][:verdict_count]
    verdicts = [make_event("slow", {"type": "relay", "relay": name}, calls, delay_ms=200)]
    verdicts += [make_event("unreachable", {"type": "relay_link", "from": other, "to": name}, [])
                 for other in silent_neighbors]
    verdicts += [make_event("unreachable", {"type": "uplink", "relay": name, "member": 1, **call,
                                            "address": "192.0.2.1:5000"}, [call])
                 for call in calls[:verdict_count]]
    failovers = [make_event("failover", {"type": "relay", "relay": other}, calls[:1],
                            backup_relay=name, packet_count=1) for other in silent_neighbors]
    links = [{"neighbor": other, "responsive": other not in silent_neighbors, "rtt_ms": 20,
              "inbound": {"sent": 100, "lost": 0}} for other in neighbors]
    return {
        b"/v1/status": json.dumps({"draining": False, "attachment_count": 1000, "links": links,
                                   "counters": {"received_record_count": 0}}),
        b"/v1/events": json.dumps({"time": "NOW", "events": verdicts + failovers}),
        b"/v1/verdicts": json.dumps({
            "time": "NOW", "total_count": len(verdicts), "process_started_at": START_TIME - 100,
            "verdicts": verdicts, "call_ids": [call["call_id"] for call in calls]})}


def make_response(verdict_count: int, relay: Relay, request: bytes) -> str:
    now = time.time()
    if (hash(relay["name"]) % 60 + now) % 60 < 3 and verdict_count > 0:
        return "a failed poll"
    bodies = format_responses(relay["name"], int(now - START_TIME) // 20 * 2, verdict_count)
    return bodies[request.split()[1].partition(b"?")[0]].replace('"NOW"', str(now))


def read_usage(process_id: int) -> tuple[float, float]:
    """Returns the CPU seconds and the resident MiB."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) / 256


def measure_monitor(cluster: Cluster, duration_s: float) -> None:
    process_id = cluster.processes["monitor-0"].pid
    durations: dict[str, list[float]] = {path: [] for path in PATHS}
    start_time, (start_cpu_s, _) = time.monotonic(), read_usage(process_id)
    while time.monotonic() < start_time + duration_s:
        for path in PATHS:
            request_time = time.monotonic()
            try:
                cluster.fetch_text("monitor-0", path)
            except OSError as error:
                print(f"{path}: {error}")
            durations[path].append(time.monotonic() - request_time)
        time.sleep(2)
    cpu_s, resident_mib = read_usage(process_id)
    print(f"{(cpu_s - start_cpu_s) / (time.monotonic() - start_time):.2f} cores,"
          f" {resident_mib:.0f} MiB; median and worst in s:",
          *(f"{path} {statistics.median(values):.2f} {max(values):.2f}"
            for path, values in durations.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=LISTCAST)
    parser.add_argument("--verdicts", type=int, default=16, help="of each kind, per relay")
    parser.add_argument("--cpus", type=int, default=2, help="to which the monitor is confined")
    parser.add_argument("--rounds", type=int, default=2, help="of 20 s")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(
            Path(directory), SITE_COUNT, RELAYS_PER_SITE, program=arguments.program) as cluster:
        relays = [relay for relay in cluster.read_nodes("relay").values()
                  if relay["site"] != "site-0"]
        with serve_mock_relays(relays, functools.partial(make_response, arguments.verdicts)):
            os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-arguments.cpus:])
            cluster.start_node("monitor-0")
            time.sleep(10)
            for _ in range(arguments.rounds):
                measure_monitor(cluster, 20)


if __name__ == "__main__":
    main()
