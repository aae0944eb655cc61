#!/usr/bin/python3
"""Runs scenario files over several seeds, and summarizes failed checks and delivery gaps."""

import argparse
import json
import math
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
SIMULATOR = REPOSITORY / "build/release/test-bin/listcast-sim"
FAULT_ACTIONS = {"kill", "pause", "partition"}


@dataclass
class Run:
    scenario: Path
    is_success: bool
    faults: list[dict[str, Any]]


def run_scenario(runner: list[str], scenario: Path, seed: int, output_root: Path) -> Run:
    """Runs one seed. Keeps the media history, which is large, only if the run fails."""
    directory = output_root / f"{scenario.stem}-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    command = [*runner, str(scenario), "--seed", str(seed), "--output", str(directory)]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    (directory / "output.txt").write_text(process.stdout)
    is_success = process.returncode == 0
    gaps_path = directory / "history/gaps.json"
    faults = json.loads(gaps_path.read_text()) if gaps_path.exists() else []
    report = [f"{'pass' if is_success else 'FAIL'} {scenario.stem} seed {seed}"]
    if is_success:
        for path in directory.rglob("*.media"):
            path.unlink()
    else:
        lines = process.stdout.splitlines()
        prefixes = ("fail", "not_exercised", "unsupported", "invalid")
        report += [line for line in lines if line.startswith(prefixes)] or lines[-5:]
    print("\n    ".join(report), flush=True)
    return Run(scenario, is_success, [step for step in faults if step["action"] in FAULT_ACTIONS])


def format_distribution(values: list[float]) -> str:
    """Returns the nearest-rank median and 90th percentile, and the maximum."""
    ordered = sorted(values) or [0]
    ranks = [math.ceil(len(ordered) * share) - 1 for share in (0.5, 0.9, 1)]
    return " / ".join(f"{ordered[rank]:.0f}" for rank in ranks)


def print_summary(runs: list[Run]) -> None:
    print("\nThe worst flow's gap per fault, in ms: median / p90 / maximum. 0 means under 100.\n")
    print("| Scenario | Passed | Faults | Gap | Gap less inter-site round trip |")
    print("|---|---|---|---|---|")
    for scenario in dict.fromkeys(run.scenario for run in runs):
        selected = [run for run in runs if run.scenario == scenario]
        faults = [fault for run in selected for fault in run.faults]
        gaps = format_distribution([fault["gap_max_ms"] for fault in faults])
        excess = format_distribution([fault["gap_minus_round_trip_max_ms"] for fault in faults])
        pass_count = sum(run.is_success for run in selected)
        print(f"| {scenario.stem} | {pass_count} of {len(selected)} | {len(faults)} | {gaps} "
              f"| {excess} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+", metavar="FILE.json")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs (default: 1)")
    parser.add_argument("--lab", type=Path, default=REPOSITORY / "build/release/bin/listcast-lab")
    parser.add_argument("--simulate", action="store_true", help="run on simulated time")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build/scenario-runs")
    arguments = parser.parse_args()
    runner = [str(SIMULATOR), "--scenario"] if arguments.simulate else [str(arguments.lab), "run"]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        futures = [
            pool.submit(run_scenario, runner, scenario, seed, arguments.output)
            for scenario in arguments.scenarios
            for seed in arguments.seeds
        ]
    runs = [future.result() for future in futures]
    print_summary(runs)
    return 0 if all(run.is_success for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
