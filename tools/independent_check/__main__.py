"""Checks the output directory of `listcast-lab run`. Exits 1 on a violation, 2 on bad input."""
import argparse
import json
import sys
from pathlib import Path

from .checker import check_history
from .history import History


def main() -> int:
    parser = argparse.ArgumentParser(prog="independent_check", description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--examples", type=int, default=3, help="violations to print per check")
    arguments = parser.parse_args()
    try:
        scenario = json.loads((arguments.output_directory / "lab-scenario.json").read_text())
        checks = check_history(History(scenario, arguments.output_directory))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    for check in checks:
        print(check.format_result(arguments.examples))
    return 1 if any(check.violations for check in checks) else 0


if __name__ == "__main__":
    sys.exit(main())
