"""Runs one scenario on simulated time and applies both checkers. Exits 1 if either fails."""
import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from .checker import check_output_directory

EXAMPLE_COUNT = 3


def main() -> int:
    parser = argparse.ArgumentParser(prog="independent_check.simulate", description=__doc__)
    parser.add_argument("--exclude", action="append", default=[], metavar="PREFIX",
                        help="ignores the independent checks whose name starts with PREFIX")
    parser.add_argument("command", nargs="+", help="listcast-sim and its arguments, after --")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as output_directory:
        process = subprocess.run([*arguments.command, "--output", output_directory])
        failed_checks = [check for check in check_output_directory(Path(output_directory))
                         if check.violations
                         and not check.name.startswith(tuple(arguments.exclude))]
    for check in failed_checks:
        print(check.format_result(EXAMPLE_COUNT))
    return 1 if process.returncode or failed_checks else 0


if __name__ == "__main__":
    sys.exit(main())
