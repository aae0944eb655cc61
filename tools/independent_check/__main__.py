"""Checks the output directory of `listcast-lab run`. Exits 1 on a violation, 2 on bad input."""
import argparse
import sys
from pathlib import Path

from .checker import check_output_directory


def main() -> int:
    parser = argparse.ArgumentParser(prog="independent_check", description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--examples", type=int, default=3, help="violations to print per check")
    arguments = parser.parse_args()
    try:
        checks = check_output_directory(arguments.output_directory)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    for check in checks:
        print(check.format_result(arguments.examples))
    return 1 if any(check.violations for check in checks) else 0


if __name__ == "__main__":
    sys.exit(main())
