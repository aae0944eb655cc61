"""A monitor whose disk fails serves verdicts, reports the fault, and recovers by itself."""

import signal
from pathlib import Path
from typing import Any, Callable

import pytest

from harness.local_cluster import BUILD_DIRECTORY, Cluster, wait_until
from media_load import start_load

MONITOR = "monitor-0"
RELAY = "site-1-relay-0"
OUTAGE = ("unreachable", {"type": "relay", "relay": RELAY}, ["load-0"])


def list_rows(events: list[dict[str, Any]]) -> list[tuple[str, Any, list[str]]]:
    return [(event["kind"], event["hop"], [call.get("call_name") for call in event["calls"]])
            for event in events]


@pytest.mark.parametrize("fault, is_present_at_start",
                         [("full", False), ("hang", False), ("full", True)])
def test_crash_during_a_disk_fault_is_listed_and_stored_afterwards(
    make_cluster: Callable[..., Cluster], tmp_path: Path, fault: str, is_present_at_start: bool
) -> None:
    cluster = make_cluster(relays_per_site=1)
    fault_file = tmp_path / fault
    if is_present_at_start:
        fault_file.touch()
    cluster.start_node(MONITOR, environment={
        "LD_PRELOAD": str(BUILD_DIRECTORY / "lib" / "libdisk_faults.so"),
        "DISK_FAULT_DIRECTORY": str(tmp_path)})
    other_nodes = [name for name in cluster.read_nodes() if name != MONITOR]
    for name in other_nodes:
        cluster.start_node(name)
    cluster.wait_until_ready(*other_nodes)

    with start_load(cluster, 1, sites=["site-1", "site-1"]):
        fault_file.touch()
        wait_until(lambda: cluster.fetch_json(RELAY, "/v1/verdicts?calls=1")["call_ids"])
        wait_until(lambda: "cannot write the history" in
                   cluster.run_command("status", MONITOR, exit_code=None).stdout)
        assert "listcast_monitor_history_errors_total 0" not in cluster.fetch_text(
            MONITOR, "/metrics")
        answer_time = cluster.fetch_json(MONITOR, "/v1/verdicts")["time"]
        wait_until(lambda: cluster.fetch_json(MONITOR, "/v1/verdicts")["time"] > answer_time + 2)
        cluster.stop_node(RELAY, signal.SIGKILL)
        wait_until(lambda: OUTAGE in list_rows(cluster.run_json("loss", "list")["verdicts"]))
        cluster.run_command("call", "history", "load-0", exit_code=3)
        cluster.start_node(RELAY)
        cluster.wait_until_ready(RELAY)
        wait_until(lambda: OUTAGE not in list_rows(cluster.run_json("loss", "list")["verdicts"]))

    fault_file.unlink()
    cluster.wait_until_ready()
    wait_until(
        lambda: OUTAGE in list_rows(cluster.run_json("call", "history", "load-0")["events"]))


def test_deleted_history_is_reported_as_incomplete(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    (cluster.get_data_directory(MONITOR) / "history.sqlite").unlink()
    wait_until(lambda: "deleted" in cluster.run_command(
        "call", "history", "load-0", exit_code=None).stderr, timeout=10)
    cluster.wait_until_ready()


def test_monitor_survives_the_truncation_of_its_files(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    for file in cluster.get_data_directory(MONITOR).iterdir():
        file.write_bytes(b"")
    cluster.run_command("call", "history", "load-0", exit_code=None)
    assert cluster.stop_node(MONITOR) == 0
