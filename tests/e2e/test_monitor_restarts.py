"""What a monitor keeps and concludes across its own start and stop."""

import json
import os
import signal
import time

import pytest

from harness.local_cluster import wait_until
from known_issue import check_correct_behavior, mark_known_issue
from media_load import start_load

MONITOR, RELAY, DIRECTORY = "monitor-0", "site-0-relay-0", "site-0-directory-0"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(site_count=1, replica_count=1)


def list_history(cluster):
    return cluster.fetch_json(MONITOR, "/v1/history")["events"]


def test_peaks_are_saved_at_the_exit(cluster):
    cluster.start_all()
    wait_until(lambda: any(peak is not None for peak in cluster.fetch_json(
        MONITOR, "/v1/capacity")["sites"][0]["peak_percents"]))
    assert cluster.stop_node(MONITOR) == 0
    peaks = json.loads((cluster.get_data_directory(MONITOR) / "capacity.json").read_text())
    assert peaks["relay site-0"]


def test_relays_that_share_one_cpu_have_one_core(make_cluster):
    cluster = make_cluster(site_count=1, replica_count=1, is_ipv6=True)
    allowed_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(allowed_cpus)])
    try:
        for name in cluster.read_nodes("relay"):
            cluster.start_node(name)
    finally:
        os.sched_setaffinity(0, allowed_cpus)
    cluster.start_all()
    [relays] = cluster.run_json("status")["capacity"]
    assert (relays["serving_count"], relays["total_cores"]) == (2, 1)


@mark_known_issue("a relay's verdicts end with its process")
def test_history_has_the_stall_of_a_relay_that_has_restarted_since(make_cluster):
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_node(RELAY)
    cluster.start_node(DIRECTORY)
    cluster.wait_until_ready(RELAY, DIRECTORY)

    def has_stall(events):
        return any(event["kind"] == "slow" and event["started_at"] < resumed_at for event in events)

    with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
        cluster.processes[RELAY].send_signal(signal.SIGSTOP)
        time.sleep(1)
        resumed_at = time.time()
        cluster.processes[RELAY].send_signal(signal.SIGCONT)
        wait_until(lambda: has_stall(cluster.fetch_json(RELAY, "/v1/events")["events"]))
    assert cluster.stop_node(RELAY) == 0
    cluster.start_all()
    time.sleep(3)  # Two rounds of storing events.
    check_correct_behavior(has_stall(list_history(cluster)))


@mark_known_issue("the time is that of the last lookup of the call's name")
def test_recent_call_has_the_time_of_its_last_media(cluster):
    cluster.start_all()
    with start_load(cluster, 1, sites=["site-0", "site-0"]):
        [first] = wait_until(lambda: cluster.fetch_json(MONITOR, "/v1/recorded-calls")["calls"])
        time.sleep(4)
    [last] = cluster.fetch_json(MONITOR, "/v1/recorded-calls")["calls"]
    check_correct_behavior(last["seen_at"] > first["seen_at"])


@mark_known_issue("only the times between two recording periods are gaps")
def test_time_before_the_first_start_is_a_gap(cluster):
    started_at = int(time.time())
    cluster.start_all()
    page = cluster.fetch_json(
        MONITOR, f"/v1/history?since={started_at - 7200}&until={started_at - 3600}")
    assert page["events"] == []
    check_correct_behavior("gaps" in page or "incomplete_reason" in page)
