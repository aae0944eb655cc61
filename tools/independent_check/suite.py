"""Runs scenarios in parallel and applies both checkers. Exits 1 on a failed or invalid run."""
import argparse
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .checker import VALIDITY_CHECK_NAME, check_output_directory
from .report import Check

EXAMPLE_COUNT = 3


@dataclass
class RunResult:
    name: str
    checks: list[Check]

    def get_failed_checks(self) -> list[Check]:
        return [check for check in self.checks if check.violations]

    def get_status(self) -> str:
        names = {check.name for check in self.get_failed_checks()}
        return ", ".join(["FAIL" if names - {VALIDITY_CHECK_NAME} else "pass",
                          "INVALID" if VALIDITY_CHECK_NAME in names else "valid"])


def pin_worker(cpu_sets: "multiprocessing.Queue[list[int]]") -> None:
    os.sched_setaffinity(0, cpu_sets.get())


def check_lab_result(process: "subprocess.CompletedProcess[str]") -> Check:
    check = Check("Scenario's expect, by listcast-lab")
    try:
        result = json.loads(process.stdout.splitlines()[-1])
    except (IndexError, ValueError):
        check.add_case(False, f"exit code {process.returncode}: {process.stdout[-300:]}")
        return check
    for index, entry in enumerate(result["checks"]):
        check.add_case(entry["status"] == "pass",
                       f"expect[{index}] {entry['metric']} = {entry['value']}: {entry['status']}")
    return check


def run_scenario(arguments: argparse.Namespace, scenario: Path) -> RunResult:
    output_directory = arguments.output / scenario.stem
    seed_option = [] if arguments.seed is None else ["--seed", str(arguments.seed)]
    command = [arguments.simulator, "--scenario"] if arguments.simulator else [arguments.lab, "run"]
    process = subprocess.run(
        [*command, scenario, "--output", output_directory, *seed_option],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    result = RunResult(scenario.stem, [check_lab_result(process)])
    try:
        result.checks += check_output_directory(output_directory)
    except (OSError, ValueError) as error:
        result.checks[0].add_case(False, f"unreadable history: {error}")
    (arguments.output / f"{scenario.stem}.log").write_text(process.stdout + "".join(
        check.format_result(EXAMPLE_COUNT) + "\n" for check in result.checks))
    if result.get_status().startswith("pass"):
        shutil.rmtree(output_directory)
    return result


def print_totals(results: list[RunResult]) -> None:
    case_counts: Counter[str] = Counter()
    violation_counts: Counter[str] = Counter()
    for check in (check for result in results for check in result.checks):
        case_counts[check.name] += check.case_count
        violation_counts[check.name] += len(check.violations)
    for name in sorted(case_counts):
        print(f"{name}: {violation_counts[name]} of {case_counts[name]}")
    status_counts = Counter(result.get_status() for result in results)
    print(f"{len(results)} runs:",
          "; ".join(f"{count} {status}" for status, count in sorted(status_counts.items())))


def main() -> int:
    parser = argparse.ArgumentParser(prog="independent_check.suite", description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--output", type=Path, required=True,
                        help="a new directory for every log, and the histories of failed runs")
    parser.add_argument("--lab", type=Path, default=Path("build/release/bin/listcast-lab"))
    parser.add_argument("--simulator", type=Path,
                        help="the path of listcast-sim, to run on simulated time instead")
    parser.add_argument("--cpus-per-run", type=int, default=4)
    parser.add_argument("--seed", type=int, help="replaces the seed of each scenario")
    arguments = parser.parse_args()
    cpus, set_size = sorted(os.sched_getaffinity(0)), arguments.cpus_per_run
    if not 0 < set_size <= len(cpus):
        parser.error(f"--cpus-per-run is {set_size}, but must be between 1 and {len(cpus)}")
    try:
        arguments.output.mkdir(parents=True)
        scenarios = sorted(arguments.scenarios,
                           key=lambda path: -float(json.loads(path.read_text())["duration_s"]))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    worker_count = len(cpus) // set_size
    cpu_sets: "multiprocessing.Queue[list[int]]" = multiprocessing.Queue()
    for index in range(worker_count):
        cpu_sets.put(cpus[index * set_size:(index + 1) * set_size])
    results = []
    with multiprocessing.Pool(worker_count, pin_worker, [cpu_sets]) as pool:
        for result in pool.imap_unordered(partial(run_scenario, arguments), scenarios):
            print(f"== {result.name}: {result.get_status()}",
                  *(check.format_result(EXAMPLE_COUNT) for check in result.get_failed_checks()),
                  sep="\n", flush=True)
            results.append(result)
    print_totals(results)
    return 1 if any(result.get_failed_checks() for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
