#!/usr/bin/python3
"""Runs the lab under churn and seeded random faults, and checks that no node's resources grow."""

import argparse
import csv
import json
import random
import re
import shlex
import statistics
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from dataclasses import astuple, dataclass, fields
from pathlib import Path
from typing import Any

from harness.local_cluster import BUILD_DIRECTORY, LISTCAST, SOURCE_DIRECTORY, parse_toml
from harness.processes import list_children

SAMPLE_INTERVAL_S = 5
SITES = ["a", "b", "c"]
# A restart would hide a leak, so no process of the first site is ever killed.
RESTARTED_SITES = SITES[1:]
# The last third of the run may exceed the middle third by this factor plus this amount.
# The first third is left out, because caches and retention windows fill during it.
GROWTH_LIMITS: dict[str, tuple[float, int]] = {
    "resident_kib": (1.1, 1024), "disk_kib": (1.1, 1024), "descriptor_count": (1, 2)}
# A gateway's other descriptors follow its number of calls, which faults and churn change.
GATEWAY_GROWTH_LIMITS = GROWTH_LIMITS | {"descriptor_count": (1.0, 10)}
# A write-ahead log fills after each start, so it has a fixed limit and is not part of disk_kib.
LOG_LIMITS_KIB = {"directory": 32 * 1024, "monitor": 1024, "relay": 0, "gateway": 0}
# The monitor's history grows up to its retention limit. A run would not reach the default one.
NODE_WRAPPER = f"""#!/bin/sh
[ "$1" = monitor ] && set -- "$@" --retention-mib 2
exec {shlex.quote(str(LISTCAST))} "$@"
"""

Json = dict[str, Any]


@dataclass
class Sample:
    time_s: int
    node: str
    kind: str
    process_id: int
    resident_kib: int
    disk_kib: int
    log_kib: int
    descriptor_count: int


def draw_fault(generator: random.Random, start_s: int) -> Json:
    site, other_site = generator.sample(SITES, 2)
    restarted_site = generator.choice(RESTARTED_SITES)
    relay = {"type": "relay", "site": site, "select": "busiest"}
    gateway = {**relay, "type": "gateway"}
    replica = {"type": "directory_replicas", "sites": [restarted_site]}
    link = {"from_site": site, "to_site": other_site}
    participants = {"type": "participants", "count": 3}
    sides = {"side_a": {"type": "site", "site": site},
             "side_b": {"type": "site", "site": other_site}}
    faults: list[Json] = [
        {"action": "kill", "silent": True, "target": {**relay, "site": restarted_site}},
        {"action": "kill", "silent": True, "target": {**gateway, "site": restarted_site}},
        {"action": "kill", "target": {**relay, "type": "relay_machine", "site": restarted_site}},
        {"action": "drain", "target": {**gateway, "site": restarted_site}},
        {"action": "drain", "target": {**relay, "site": restarted_site}},
        {"action": "kill", "drop_unsynced_writes": True, "target": replica},
        {"action": "kill", "target": {"type": "site", "site": restarted_site}},
        {"action": "kill", "target": participants},
        {"action": "pause", "target": relay},
        {"action": "pause", "target": gateway},
        {"action": "pause", "target": {**replica, "sites": [site]}},
        {"action": "pause", "target": participants},
        {"action": "restart_with_empty_disk", "target": replica},
        {"action": "restart_with_old_disk", "snapshot_at_s": start_s // 2, "target": replica},
        {"action": "partition", "one_way": generator.random() < 0.5, "target": sides},
        {"action": "partition", "target": {"side_a": gateway, "side_b": {"type": "all_relays"}}},
        {"action": "link_loss", "loss_percent": 10,
         "target": {"type": "relay_link", "select": "busiest", **link}},
        {"action": "link_delay", "added_delay_ms": 80, "target": {"type": "site_link", **link}},
        {"action": "relay_overload", "cpu_quota_fraction": 0.5, "target": relay},
    ]
    return {"at_s": start_s, "id": f"fault{start_s}", **generator.choice(faults)}


def generate_scenario(seed: int, duration_s: int) -> Json:
    """Returns every-action.json's cluster and safety checks, with gateways and other faults."""
    generator = random.Random(seed)
    scenario: Json = json.loads((SOURCE_DIRECTORY / "scenarios/every-action.json").read_text())
    faults = []
    start_s = 10
    while start_s < duration_s - 30:
        fault = draw_fault(generator, start_s)
        faults.append(fault)
        end_s = start_s + generator.randint(1, 12)
        if not fault["action"].startswith("restart"):
            faults.append({"at_s": end_s, "action": "heal", "target": {"fault": fault["id"]}})
        start_s = end_s + generator.randint(2, 10)
    scenario.update(name="soak", purpose=__doc__, seed=seed, duration_s=duration_s, faults=faults)

    scenario["environment"]["threads_per_gateway"] = 1
    for site in scenario["sites"]:
        site.update(gateway_count=2, gateways_per_machine=1)
    group = {**scenario["calls"][0], "webrtc_share": 0.6}
    scenario["calls"] = [{**group, "name": "long", "count": 30},
                         {**group, "name": "short", "count": 3}]
    # Leaves outpace joins, so that the load is stationary and not a random walk.
    phase = {"from_s": 0, "to_s": duration_s, "joins_per_s": 2, "leaves_per_s": 2.8,
             "source_specific_leaves_per_s": 1, "source_specific_joins_per_s": 1.5}
    scenario["churn"] = {"events": [], "phases": [
        {**phase, "group": "long"}, {**phase, "group": "short", "whole_calls": True}]}
    scenario["home_links"]["nat_rebinds"] = [
        {"at_s": time_s, "change": generator.choice(["port", "address_and_port"]),
         "target": {"type": "participants", "count": 3}} for time_s in range(5, duration_s, 20)]
    return scenario


def count_browsers(cluster_file: Path, name: str) -> int:
    """Each member and standby of a gateway has one WebSocket, and faults move them."""
    gateway = next(gateway for gateway in parse_toml(cluster_file.read_text())["gateways"]
                   if gateway["name"] == name)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{gateway['admin_address']}/metrics", timeout=1) as response:
        return sum(map(int, re.findall(r"(?m)^listcast_gateway_(?:members|standbys)\b.* (\d+)$",
                                       response.read().decode())))


def sample_node(process_id: int, time_s: int) -> Sample:
    process = Path(f"/proc/{process_id}")
    arguments = (process / "cmdline").read_text().split("\0")
    options = dict(zip(arguments, arguments[1:]))
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    directory = options.get("--data-directory")
    sizes = {path: path.stat().st_size for path in Path(directory).rglob("*")} if directory else {}
    log_bytes = sum(size for path, size in sizes.items() if path.name.endswith("-wal"))
    descriptor_count = len(list((process / "fd").iterdir()))
    if arguments[1] == "gateway":
        descriptor_count -= count_browsers(Path(options["--cluster"]), options["--name"])
    return Sample(time_s, options["--name"], arguments[1], process_id,
                  int(status["VmRSS"].split()[0]), (sum(sizes.values()) - log_bytes) // 1024,
                  log_bytes // 1024, descriptor_count)


def sample_nodes(lab_process_id: int, time_s: int) -> list[Sample]:
    samples = []
    for process_id in list_children(lab_process_id):
        # A process can end, or not yet have its own arguments, while it is being read.
        with suppress(OSError, KeyError):
            samples.append(sample_node(process_id, time_s))
    return samples


def report_growth(samples: list[Sample]) -> bool:
    """Prints each node's medians by third of the run. Returns whether all are within the limits."""
    samples_by_node = defaultdict(list)
    for sample in samples:
        samples_by_node[sample.node].append(sample)
    is_flat = bool(samples)
    titles = ["Node", "Processes", *GROWTH_LIMITS, "maximum log_kib"]
    print("\n| " + " | ".join(titles) + " |\n" + "|---" * len(titles) + "|")
    for node, series in sorted(samples_by_node.items()):
        process_count = len({sample.process_id for sample in series})
        cells = [node, str(process_count)]
        limits = GATEWAY_GROWTH_LIMITS if series[0].kind == "gateway" else GROWTH_LIMITS
        for metric, (factor, margin) in limits.items():
            values = [getattr(sample, metric) for sample in series]
            count = max(len(values) // 3, 1)
            first, middle, last = (statistics.median(part or values) for part in (
                values[:count], values[count:-count], values[-count:]))
            is_growing = last > middle * factor + margin
            is_flat &= not is_growing
            cells.append(f"{first:.0f} / {middle:.0f} / {last:.0f}" + " GROWS" * is_growing)
        log_kib = max(sample.log_kib for sample in series)
        exceeds_limit = log_kib > LOG_LIMITS_KIB[series[0].kind]
        is_flat &= not exceeds_limit
        cells.append(f"{log_kib}" + " EXCEEDS" * exceeds_limit)
        print("| " + " | ".join(cells) + " |")
    return is_flat


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=1800)
    parser.add_argument("--output", type=Path, default=SOURCE_DIRECTORY / "build/soak")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    scenario_file = arguments.output / "soak.json"
    scenario_file.write_text(json.dumps(generate_scenario(arguments.seed, arguments.duration_s)))

    wrapper_file = arguments.output.resolve() / "listcast"
    wrapper_file.write_text(NODE_WRAPPER)
    wrapper_file.chmod(0o755)

    command = [BUILD_DIRECTORY / "bin/listcast-lab", "run", scenario_file,
               "--listcast", wrapper_file, "--output", arguments.output / "run"]
    samples: list[Sample] = []
    start_time = time.monotonic()
    with (subprocess.Popen(command) as lab,
          open(arguments.output / "samples.csv", "w", buffering=1, newline="") as samples_file):
        writer = csv.writer(samples_file)
        writer.writerow(field.name for field in fields(Sample))
        while lab.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
            new_samples = sample_nodes(lab.pid, round(time.monotonic() - start_time))
            writer.writerows(map(astuple, new_samples))
            samples += new_samples
    return 0 if report_growth(samples) and lab.returncode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
