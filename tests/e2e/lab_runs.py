"""Runs listcast-lab and reads its results.

A busy machine can make a run invalid through lateness alone, so tests assert on the checks and on
the history, and accept no other reason for invalidity.
"""

import json
import subprocess
from pathlib import Path
from typing import Any

from harness.local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY

LAB = BUILD_DIRECTORY / "bin" / "listcast-lab"
SCENARIO_DIRECTORY = SOURCE_DIRECTORY / "scenarios"


def run_lab(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([LAB, *map(str, arguments)], capture_output=True, text=True, timeout=200)


def read_events(directory: Path, event_type: str) -> list[dict[str, Any]]:
    events = (json.loads(line) for path in directory.rglob("*.events.jsonl")
              for line in path.read_text().splitlines())
    return [event for event in events if event["type"] == event_type]


def assert_checks_pass(result: subprocess.CompletedProcess[str], directory: Path) -> None:
    report = json.loads(result.stdout.splitlines()[-1])
    assert {check["status"] for check in report["checks"]} == {"pass"}, result.stdout
    assert read_events(directory, "run_error") == []
    assert result.returncode == (0 if report["valid"] else 1)
