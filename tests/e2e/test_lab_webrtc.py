"""Runs WebRTC participants in listcast-lab, and shows that the scenario's checks can fail."""

import json
import shutil
import struct
from collections.abc import Callable
from pathlib import Path

import pytest

from lab_runs import SCENARIO_DIRECTORY, assert_checks_pass, read_events, run_lab

SCENARIO_FILE = SCENARIO_DIRECTORY / "webrtc-faults.json"
# docs/history-format.md
MAGIC_SIZE = 8
RECORD = struct.Struct("<qIIIHBB")
TIME_NS, OWNER, KIND = 0, 1, 6
DELIVERY, INVALID_DELIVERY = 2, 3
Record = tuple[int, ...]


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("run")
    # Other tests would compete for a gateway's only CPU.
    result = run_lab("run", SCENARIO_FILE, "--output", directory, "--no-pinning")
    assert_checks_pass(result, directory)
    return directory


def test_browsers_of_a_killed_gateway_move_and_keep_their_incarnations(run_directory: Path) -> None:
    [kill] = [fault for fault in read_events(run_directory, "fault") if fault["target"]["nodes"]]
    uses = sorted(read_events(run_directory, "gateway_use"), key=lambda use: use["time_ns"])
    before = {use["participant"]: use["gateway"] for use in uses
              if use["time_ns"] < kill["time_ns"]}
    moves = [use for use in uses if use["gateway"] and use["time_ns"] > kill["time_ns"]
             and before.get(use["participant"]) in kill["target"]["nodes"]]
    assert moves
    # A closed WebSocket would move them at once, and silence takes 375 ms.
    assert min(move["time_ns"] for move in moves) - kill["time_ns"] > 100_000_000
    participants = [event["participant"] for event in read_events(run_directory, "incarnation")]
    assert len(participants) == len(set(participants))
    assert {event["uses_webrtc"] for event in read_events(run_directory, "participant")} == {
        True, False}


def list_failed_metrics(directory: Path) -> set[str]:
    report = json.loads(run_lab("check", SCENARIO_FILE, directory).stdout.splitlines()[-1])
    return {check["metric"] for check in report["checks"] if check["status"] == "fail"}


@pytest.mark.parametrize(("rewrite_delivery", "expected_metrics"), [
    (lambda record: [record, record], {"duplicate_count"}),
    (lambda record: [(*record[:KIND], INVALID_DELIVERY)], {"invalid_delivery_count"}),
    (lambda record: [] if 0 < record[TIME_NS] < 10e9 else [record],
     {"delivery_ratio", "delivery_gap_max_ms", "first_media_p99_ms", "unreported_gap_count"}),
])
def test_damaged_deliveries_of_browsers_fail_their_checks(
        run_directory: Path, tmp_path: Path, rewrite_delivery: Callable[[Record], list[Record]],
        expected_metrics: set[str]) -> None:
    history = Path(shutil.copytree(run_directory / "history", tmp_path / "history"))
    browsers = {event["participant"] for event in read_events(history, "participant")
                if event["uses_webrtc"]}
    incarnations = {event["incarnation"] for event in read_events(history, "incarnation")
                    if event["participant"] in browsers}
    for path in history.glob("*.media"):
        data = path.read_bytes()
        records: list[Record] = []
        for record in RECORD.iter_unpack(data[MAGIC_SIZE:]):
            is_selected = record[KIND] == DELIVERY and record[OWNER] in incarnations
            records += rewrite_delivery(record) if is_selected else [record]
        path.write_bytes(data[:MAGIC_SIZE] + b"".join(RECORD.pack(*record) for record in records))
    assert list_failed_metrics(history) >= expected_metrics


def test_a_verdict_on_the_reverse_gateway_link_fails_both_checks(
        run_directory: Path, tmp_path: Path) -> None:
    history = Path(shutil.copytree(run_directory / "history", tmp_path / "history"))
    path = history / "verdicts.events.jsonl"
    events = [json.loads(line) for line in path.read_text().splitlines()]
    for hop in (event["hop"] for event in events if event["type"] == "verdict"):
        if hop["kind"] == "relay_link":
            hop["from"], hop["to"] = hop["to"], hop["from"]
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    assert list_failed_metrics(history) == {"attribution_delay_max_s", "false_blame_count"}
