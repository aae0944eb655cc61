#!/usr/bin/python3
"""Lists and counts the named numeric constants of the directories with the most tuning.

A numeric constant is a constexpr variable of an arithmetic type or of Duration. It is `fixed` if it
is a wire format value, a type tag or a sentinel: it is declared in format.h, its name ends like a
flag, tag, offset or identifier, or its value uses sizeof or numeric_limits. The rest is `tuning`.
"""

import argparse
import re
import subprocess
from collections import Counter
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
DIRECTORIES = ["src/client", "src/link", "src/congestion", "src/directory", "src/telemetry"]
DECLARATION = re.compile(
    r"\bconstexpr\s+(?:Duration|auto|double|float|int|size_t|u?int\d+_t)\s+(k[A-Z]\w*)\s*([^;]*);"
)
FIXED_NAME = re.compile(r"(Flag|Mask|Shift|Offset|Record|RecordType|Tag|Id)$")
FIXED_VALUE = re.compile(r"sizeof|numeric_limits")


def run_git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], cwd=REPOSITORY, text=True)


def read_sources(commit: str | None) -> dict[str, str]:
    """Returns the text of each file by path: at commit, or in the working tree if it is None."""
    if commit is None:
        files = (file for name in DIRECTORIES for file in (REPOSITORY / name).rglob("*.*"))
        return {str(file.relative_to(REPOSITORY)): file.read_text() for file in sorted(files)}
    paths = run_git("ls-tree", "-r", "--name-only", commit, *DIRECTORIES).splitlines()
    return {path: run_git("show", f"{commit}:{path}") for path in paths}


def classify_constant(path: str, name: str, value: str) -> str:
    is_fixed = path.endswith("/format.h") or FIXED_NAME.search(name) or FIXED_VALUE.search(value)
    return "fixed" if is_fixed else "tuning"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("commit", nargs="?", help="default: the working tree")
    counts: Counter[tuple[str, str]] = Counter()
    for path, text in read_sources(parser.parse_args().commit).items():
        for name, value in DECLARATION.findall(text):
            kind = classify_constant(path, name, value)
            print(f"{kind:6} {path}: {name} {' '.join(value.split())}")
            counts["/".join(path.split("/")[:2]), kind] += 1
            counts["total", kind] += 1
    for directory in [*DIRECTORIES, "total"]:
        tuning_count, fixed_count = counts[directory, "tuning"], counts[directory, "fixed"]
        print(f"{directory}: {tuning_count + fixed_count} numeric constants "
              f"({tuning_count} tuning, {fixed_count} fixed)")


if __name__ == "__main__":
    main()
