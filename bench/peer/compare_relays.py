#!/usr/bin/env python3
"""Compares the CPU time of two relay programs that run at the same time on one CPU.

The host's speed then affects both alike, so the ratio repeats to about 2% on a busy machine. Delay
is not meaningful. Other arguments go to `listcast-bench trial`.
"""

import argparse
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def run_pair(commands: list[list[str]]) -> list[Any]:
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]
    return [json.loads(process.communicate()[0]) for process in processes]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("baseline", help="a listcast program")
    parser.add_argument("candidate", help="a listcast program")
    parser.add_argument("--relay-cpu", default="0")
    parser.add_argument("--generator-cpus", nargs=2, default=["1,2,3", "4,5,6"], metavar="CPUS")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument(
        "--bench", default=str(REPOSITORY_DIRECTORY / "build/release/bin/listcast-bench")
    )
    options, trial_arguments = parser.parse_known_args()
    ratios: dict[str, list[float]] = {"cpu_cores": [], "cpu_us_per_packet": []}
    for index in range(options.rounds):
        # The two programs swap generators in each round.
        generator_cpus = options.generator_cpus[:: 1 if index % 2 == 0 else -1]
        baseline, candidate = run_pair(
            [
                [options.bench, "trial", "--relay-program", program, "--seed", str(index + 1)]
                + ["--forwarder-cpus", options.relay_cpu, "--generator-cpus", cpus]
                + trial_arguments
                for program, cpus in zip((options.baseline, options.candidate), generator_cpus)
            ]
        )
        for name, values in ratios.items():
            values.append(baseline[name] / candidate[name])
        fields = (*ratios, "loss_percent", "invalid_count", "p50_ms", "resident_mib")
        print(", ".join(f"{name} {baseline[name]} {candidate[name]}" for name in fields))
    speedups = (f"{name} {statistics.median(values):.3f}" for name, values in ratios.items())
    print("median speedup:", ", ".join(speedups))


if __name__ == "__main__":
    main()
