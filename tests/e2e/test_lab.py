"""Runs listcast-lab on real node processes."""

import csv
import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

from harness.processes import is_running, list_children
from lab_runs import LAB, SCENARIO_DIRECTORY, assert_checks_pass, read_events, run_lab

SCENARIO_FILE = SCENARIO_DIRECTORY / "every-action.json"


def write_scenario(directory: Path, **changes: Any) -> Path:
    path = directory / "scenario.json"
    path.write_text(json.dumps({**json.loads(SCENARIO_FILE.read_text()), **changes}))
    return path


def test_every_action_runs_and_keeps_the_safety_promises(tmp_path: Path) -> None:
    result = run_lab("run", SCENARIO_FILE, "--output", tmp_path)
    assert_checks_pass(result, tmp_path)

    steps = json.loads(SCENARIO_FILE.read_text())["faults"]
    faults = {event["fault"]: event for event in read_events(tmp_path, "fault")}
    assert sorted(faults) == list(range(len(steps)))
    samples = read_events(tmp_path, "hop_sample")
    for index in (0, 2):
        assert any(sample["hop"] in faults[index]["hops"] and sample["dropped_count"] > 0
                   for sample in samples), f"faults[{index}] dropped nothing"
    assert {event["kind"] for event in read_events(tmp_path, "request")} == {
        "join", "leave", "source_leave", "source_join", "repeat_join", "read"}
    with (tmp_path / "logs" / "load.tsv").open() as load_file:
        rows = list(csv.DictReader(load_file, delimiter="\t"))
    assert max(float(row["generator_datagrams_per_s"]) for row in rows) > 1000
    assert run_lab("check", SCENARIO_FILE, tmp_path).stdout.splitlines()[-1] == (
        result.stdout.splitlines()[-1])


def run_on_six_machines(tmp_path: Path, **changes: Any) -> Path:
    """Returns the scenario file. Machine N writes to the subdirectory N."""
    scenario = write_scenario(
        tmp_path, **changes, duration_s=5,
        environment={"machine_count": 6, "cores_per_machine": 2, "relay_machine_count": 3,
                     "relays_per_machine": 2, "directory_machine_count": 1,
                     "participant_machine_count": 2},
        faults=[{"at_s": 2, "action": "kill",
                 "target": {"type": "relay", "site": "a", "select": "busiest"}}])
    # 127.32.0.0/11 is outside the blocks that the lab reserves.
    prefix = f"127.{32 + os.getpid() // 256 % 32}.{os.getpid() % 256}"
    hosts = ",".join(f"{prefix}.{index + 1}" for index in range(6))
    start_time = time.time() + 15
    machines = [subprocess.Popen(
        [LAB, "run", scenario, "--hosts", hosts, "--machine-index", str(index),
         "--start-time", str(start_time), "--output", tmp_path / str(index)]) for index in range(6)]
    try:
        assert [machine.wait(timeout=120) for machine in machines] == [0] * 6
    finally:
        for machine in machines:
            machine.kill()
    return scenario


def test_machines_share_one_scenario(tmp_path: Path) -> None:
    scenario = run_on_six_machines(tmp_path)

    assert_checks_pass(run_lab("check", scenario, tmp_path), tmp_path)
    participants = [{event["participant"] for event in read_events(tmp_path / name, "participant")}
                    for name in ("4", "5")]
    assert all(participants) and not participants[0] & participants[1]
    assert len(read_events(tmp_path / "0", "fault")) == 1
    # Loopback loses nothing. A NAT rebinding, which the emulator counts as drops, reorders.
    dropping_hops = [sample["hop"] for sample in read_events(tmp_path, "hop_sample")]
    assert [hop for loss in read_events(tmp_path, "observed_loss") for hop in loss["hops"]
            if hop["kind"] == "downlink" and hop not in dropping_hops] == []


def test_summaries_give_the_counts_of_the_whole_history(tmp_path: Path) -> None:
    churn = json.loads(SCENARIO_FILE.read_text())["churn"]
    churn["events"] = [event for event in churn["events"]
                       if event["operation"] != "move_to_other_call"]
    original = json.loads(SCENARIO_FILE.read_text())
    browser_calls = {**original["calls"][0], "name": "browsers", "count": 2, "webrtc_share": 1,
                     "excluded_from_churn_phases": True}
    browser_delivery = {"metric": "delivery_ratio", "operator": "report",
                        "filter": {"clients": "webrtc", "stream": "audio"}}
    scenario = run_on_six_machines(
        tmp_path, churn=churn, calls=[*original["calls"], browser_calls],
        sites=[{**site, "gateway_count": 1, "gateways_per_machine": 1}
               for site in original["sites"]],
        expect=[*original["expect"], browser_delivery])

    summaries = tmp_path / "summaries"
    summaries.mkdir()
    for index in range(6):
        shutil.copy(tmp_path / str(index) / f"machine{index}.summary.gz", summaries)
    whole, merged = (json.loads(run_lab(command, scenario, directory).stdout.splitlines()[-1])
                     for command, directory in (("check", tmp_path), ("merge", summaries)))
    assert merged["valid"] == whole["valid"]
    assert merged["checks"][-1]["value"] > 0.5
    for actual, expected in zip(merged["checks"], whole["checks"], strict=True):
        if expected["metric"].endswith("_count"):
            assert actual == {**expected, "value": pytest.approx(expected["value"])}
    (summaries / "machine5.summary.gz").unlink()
    assert "no summary of machines 5" in run_lab("merge", scenario, summaries).stdout


def test_nodes_end_with_a_killed_lab(tmp_path: Path) -> None:
    with subprocess.Popen([LAB, "run", SCENARIO_FILE, "--output", tmp_path],
                          stdout=subprocess.PIPE, text=True) as lab:
        assert lab.stdout and any("nodes ready" in line for line in lab.stdout)
        nodes = list_children(lab.pid)
        lab.kill()
    assert len(nodes) == 10
    deadline = time.monotonic() + 30
    while any(map(is_running, nodes)):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_target_without_a_match_makes_the_run_invalid(tmp_path: Path) -> None:
    relay = {"type": "relay", "site": "a", "select": "busiest"}
    scenario = write_scenario(
        tmp_path, duration_s=1, warmup_s=0, churn={"phases": [], "events": []},
        home_links={**json.loads(SCENARIO_FILE.read_text())["home_links"], "nat_rebinds": []},
        faults=[{"at_s": 0.5, "action": "kill", "target": relay}] * 3)
    result = run_lab("run", scenario, "--output", tmp_path)
    assert result.returncode == 1
    assert "faults[2] at 0.5 s did not run: its target matches nothing" in result.stdout
    assert json.loads(result.stdout.splitlines()[-1])["valid"] is False


def test_a_refused_join_is_retried_while_a_leave_is_pending(tmp_path: Path) -> None:
    replicas = {"type": "directory_replicas", "sites": ["b", "c"]}
    scenario = write_scenario(
        tmp_path, duration_s=8, warmup_s=0,
        home_links={**json.loads(SCENARIO_FILE.read_text())["home_links"], "nat_rebinds": []},
        churn={"phases": [], "events": [
            {"at_s": 2, "spread_s": 0.1, "operation": "leave_and_rejoin", "interval_ms": 50,
             "target": {"type": "participants", "count": 5}}]},
        faults=[{"at_s": 0, "action": "kill", "target": replicas},
                {"at_s": 6, "action": "restart", "target": replicas}],
        expect=[{"promise": "P8", "metric": "join_ack_p99_ms", "operator": "<=",
                 "threshold": 9000}])
    assert_checks_pass(run_lab("run", scenario, "--output", tmp_path), tmp_path)
    assert "refused" in {event["result"] for event in read_events(tmp_path, "outcome")}


def test_an_unknown_key_is_named(tmp_path: Path) -> None:
    result = run_lab("run", write_scenario(tmp_path, duration=3))
    assert result.returncode == 2
    assert "duration" in result.stderr
