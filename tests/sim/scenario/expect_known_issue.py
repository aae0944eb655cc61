"""Runs seeds of a scenario on simulated time until one shows its known issue.

The issue is a failure of the file's first check, or of the independent check that --check names.
Exits with 1 if no seed shows it, or if any other check of the file does not pass.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Optional

from independent_check.checker import check_output_directory

SEED_COUNT = 16


def shows_issue(command: list[str], check_prefix: Optional[str]) -> bool:
    with tempfile.TemporaryDirectory() as output_directory:
        process = subprocess.run([*command, "--output", output_directory],
                                 stdout=subprocess.PIPE, text=True)
        print(process.stdout)
        result = json.loads(process.stdout.splitlines()[-1])
        statuses = [check["status"] for check in result["checks"]]
        if check_prefix is None:
            has_failed = statuses.pop(0) == "fail"
        else:
            [check] = [check for check in check_output_directory(Path(output_directory))
                       if check.name.startswith(check_prefix)]
            print(check.format_result(3))
            has_failed = bool(check.violations)
    if not result["valid"] or any(status != "pass" for status in statuses):
        sys.exit("The run is invalid, or a check other than the known issue's has not passed")
    return has_failed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", metavar="PREFIX", help="the start of the check's name")
    parser.add_argument("command", nargs="+", help="listcast-sim and its arguments, after --")
    arguments = parser.parse_args()
    if not any(shows_issue([*arguments.command, "--seed", str(seed)], arguments.check)
               for seed in range(1, SEED_COUNT + 1)):
        sys.exit(f"The known issue shows in none of {SEED_COUNT} seeds: make the scenario an "
                 "ordinary test, and remove its known-issues row")


if __name__ == "__main__":
    main()
