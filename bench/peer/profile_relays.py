#!/usr/bin/env python3
"""Runs a command that starts relays, and reports where their threads' time goes.

It samples the command's relay processes with perf, together with the receive stack's threads of
`listcast-bench --veth-offload`. Example:

    sudo bench/peer/profile_relays.py -- build/release/bin/listcast-bench trial --veth-offload on
"""

import argparse
import collections
import subprocess
import tempfile
import time
from pathlib import Path

# A sample belongs to the first part that has a function on its stack. The names are prefixes.
PARTS = {
    "relay's receive stack (NAPI)": ("napi_threaded_poll",),
    "receivers' stack (loopback)": ("net_rx_action",),
    "kernel send": ("__sys_sendm", "__x64_sys_sendm", "__se_sys_io_uring", "__do_sys_io_uring"),
    "kernel receive": ("do_recvmmsg",),
    "sleep and wakeup": ("do_sys_poll", "schedule", "__schedule"),
    "page faults, huge pages": ("asm_exc_page_fault", "do_madvise"),
    "other kernel": ("entry_SYSCALL", "asm_"),
}
# These go by the sampled function itself.
USER_PARTS = {"AES-GCM": ("aes_gcm",), "copies": ("__memmove", "__memcpy", "__memset")}


def list_descendants(pid: int) -> list[int]:
    children = [
        int(child)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for child in path.read_text().split()
    ]
    return children + [other for child in children for other in list_descendants(child)]


def list_relay_pids(command_pid: int) -> list[int]:
    return [
        pid
        for pid in list_descendants(command_pid)
        if Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"relay"]
    ]


def list_napi_pids(command_pid: int) -> list[int]:
    lines = subprocess.check_output(["ps", "-eo", "pid,args"], text=True).splitlines()
    return [int(line.split()[0]) for line in lines if f"[napi/bench{command_pid}-" in line]


def read_schedules(pids: list[int]) -> dict[Path, list[int]]:
    """Returns each thread's run time and wait for a CPU in nanoseconds, and its wakeup count."""
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return {path: [int(field) for field in path.read_text().split()] for path in paths}


def classify_sample(stack: list[str]) -> str:
    for part, prefixes in PARTS.items():
        if any(function.startswith(prefixes) for function in stack):
            return part
    for part, prefixes in USER_PARTS.items():
        if stack[0].startswith(prefixes):
            return part
    return "own code"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--delay", type=float, default=5, help="seconds before the first sample")
    parser.add_argument("--duration", type=float, default=5, help="seconds of samples")
    parser.add_argument("--output", type=Path, help="keeps perf's samples in this file")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        sample_path = str(options.output or Path(directory) / "perf.data")
        with subprocess.Popen(options.command) as process:
            time.sleep(options.delay)
            relay_pids = list_relay_pids(process.pid)
            if not relay_pids:
                raise SystemExit(f"the command runs no relay after --delay {options.delay}")
            pids = ",".join(map(str, relay_pids + list_napi_pids(process.pid)))
            with subprocess.Popen(
                ["perf", "record", "-q", "-g", "-F", "2000", "-o", sample_path, "-p", pids]
                + ["--", "sleep", str(options.duration)]
            ):
                start_time, before = time.monotonic(), read_schedules(relay_pids)
                time.sleep(options.duration)
                elapsed_s, after = time.monotonic() - start_time, read_schedules(relay_pids)
        if not after:
            raise SystemExit(f"the relays ended within --duration {options.duration}")
        script = subprocess.check_output(
            ["perf", "script", "-i", sample_path, "-F", "ip,sym"], text=True
        )
    stacks = [
        [line.split(maxsplit=1)[1] for line in sample.splitlines() if line.strip()]
        for sample in script.split("\n\n")
    ]
    counts = collections.Counter(classify_sample(stack) for stack in stacks if stack)
    for part, count in counts.most_common():
        print(f"{100 * count / counts.total():5.1f}% {part}")
    rates = [
        [(end - start) / elapsed_s for start, end in zip(before.get(path, [0, 0, 0]), values)]
        for path, values in after.items()
    ]
    run_time, wait_time, wakeup_rate = map(sum, zip(*rates))
    busy_threads = sorted((round(rate[0] / 1e9, 2) for rate in rates if rate[0] > 2e7))
    print(
        f"{run_time / 1e9:.3f} cores, {wait_time / 1e9:.3f} waiting for a CPU, "
        f"{wakeup_rate:.0f} wakeups/s; {len(rates)} threads, the busy ones at {busy_threads}"
    )


if __name__ == "__main__":
    main()
