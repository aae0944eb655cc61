"""Runs a sample of the fault scenarios on real processes, with as many calls as fit the machine.

The checks of time, of delivered shares and of call histories need an idle machine, so a run that
the lab itself reports as late is judged by its other violation counts, and reported as skipped.
The `scenario.faults.*` tests apply the checks of time and of delivered shares on simulated time.
"""

import json
import os
from pathlib import Path

import pytest

from lab_runs import SCENARIO_DIRECTORY, read_events, run_lab

MIN_CALL_COUNT = 6


@pytest.mark.parametrize("name", ["faults/directory-old-disk", "faults/directory-power-loss",
                                  "faults/site-loss", "attribution/call-history"])
def test_fault_scenario_keeps_its_promises(tmp_path: Path, name: str) -> None:
    scenario = json.loads((SCENARIO_DIRECTORY / f"{name}.json").read_text())
    for group in scenario["calls"]:
        group["count"] = min(group["count"], max(MIN_CALL_COUNT, len(os.sched_getaffinity(0))))
    scenario_file = tmp_path / "scenario.json"
    scenario_file.write_text(json.dumps(scenario))

    result = run_lab("run", scenario_file, "--output", tmp_path)

    report = json.loads(result.stdout.splitlines()[-1])
    statuses = {check["status"] for check in report["checks"]
                if report["valid"] or check["metric"].endswith("_count")
                and not check["metric"].endswith("_row_count")}
    assert statuses == {"pass"}, result.stdout
    assert read_events(tmp_path, "run_error") == []
    if not report["valid"]:
        pytest.skip("the run was late, so only its violation counts were checked")
