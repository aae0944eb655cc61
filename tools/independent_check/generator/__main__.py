"""Writes one random scenario per seed. Consecutive seeds cycle through the families."""
import argparse
import json
from pathlib import Path

from .builder import ScenarioBuilder
from .families import FAMILIES


def main() -> None:
    parser = argparse.ArgumentParser(prog="independent_check.generator", description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=len(FAMILIES))
    parser.add_argument("--family", choices=FAMILIES, nargs="+", default=list(FAMILIES))
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        family = arguments.family[seed % len(arguments.family)]
        builder = ScenarioBuilder(f"{family}-{seed}", seed)
        FAMILIES[family](builder)
        (arguments.output_directory / f"{family}-{seed}.json").write_text(
            json.dumps(builder.build_scenario(), indent=1) + "\n")


if __name__ == "__main__":
    main()
