"""`call history` names the hop that interrupted a call, and no other."""

import contextlib
import signal
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness.local_cluster import Cluster, wait_until
from harness.udp_proxy import UdpProxy
from media_load import start_load

SOURCE, DESTINATION = "site-0-relay-0", "site-1-relay-0"
LINK = {"type": "relay_link", "from": SOURCE, "to": DESTINATION}
REVERSE_LINK = {"type": "relay_link", "from": DESTINATION, "to": SOURCE}
RELAY = {"type": "relay", "relay": DESTINATION}
# A probe, a poll of the monitor and its lookup of the name.
DISCOVERY_SECONDS = 4.5
# Two polls, a read of the events and their storage.
RECORDING_SECONDS = 5

Event = dict[str, Any]


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[tuple[Cluster, UdpProxy]]:
    with Cluster(tmp_path / "cluster", relays_per_site=1) as cluster:
        with UdpProxy(cluster, "peer", [DESTINATION]) as proxy:
            cluster.start_all()
            yield cluster, proxy


@contextlib.contextmanager
def run_calls(cluster: Cluster, call_count: int, sites: list[str]) -> Iterator[None]:
    """Runs the calls load-0, load-1 and so on, and other-0, which uses only the third relay."""
    with start_load(cluster, call_count, sites=sites):
        with start_load(cluster, 1, "other", ["site-2", "site-2"]):
            time.sleep(DISCOVERY_SECONDS)
            yield


def list_events(cluster: Cluster, call: str, *kinds: str) -> list[Event]:
    events = cluster.run_json("call", "history", call)["events"]
    return [event for event in events if event["kind"] in kinds]


def get_duration(event: Event) -> float:
    return float(event["last_seen_at"] - event["started_at"])


def check_failed_hops(cluster: Cluster, expected_hops: list[dict[str, str]]) -> None:
    """Checks the whole history, apart from relays that a busy test machine really stalled."""
    time.sleep(RECORDING_SECONDS)
    events = cluster.fetch_json("monitor-0", "/v1/history")["events"]
    slow_hops = [event["hop"] for event in events if event["kind"] == "slow"]
    for event in events:
        is_late_start = event["hop"]["type"] == "relay" and not event["calls"]
        if event["kind"] in ("unreachable", "failover") and not is_late_start:
            assert event["hop"] in expected_hops + slow_hops, event
    assert list_events(cluster, "other-0", "unreachable") == []


@pytest.mark.parametrize("is_restarted", [False, True])
def test_crash_is_recorded_for_calls_that_used_no_other_relay(
    deployment: tuple[Cluster, UdpProxy], is_restarted: bool
) -> None:
    cluster, _ = deployment
    with run_calls(cluster, 3, ["site-1", "site-1"]):
        cluster.stop_node(DESTINATION, signal.SIGKILL)
        if is_restarted:
            cluster.start_node(DESTINATION)
        for call in ("load-0", "load-1", "load-2"):
            events = wait_until(lambda: list_events(cluster, call, "unreachable"))
            assert [event["hop"] for event in events] == [RELAY]
        check_failed_hops(cluster, [RELAY])


def test_stall_names_the_relay_and_none_of_its_links(deployment: tuple[Cluster, UdpProxy]) -> None:
    cluster, _ = deployment
    with run_calls(cluster, 1, ["site-0", "site-1"]):
        cluster.processes[DESTINATION].send_signal(signal.SIGSTOP)
        time.sleep(10)
        cluster.processes[DESTINATION].send_signal(signal.SIGCONT)
        check_failed_hops(cluster, [RELAY])
        [event] = list_events(cluster, "load-0", "unreachable")
        assert get_duration(event) == pytest.approx(10, abs=2)
        assert RELAY in [event["hop"] for event in list_events(cluster, "load-0", "slow")]


def test_dead_link_is_named_instead_of_its_relays(deployment: tuple[Cluster, UdpProxy]) -> None:
    cluster, proxy = deployment
    with run_calls(cluster, 1, ["site-0", "site-1"]):
        proxy.loss_ratios = {(SOURCE, DESTINATION): 1, (DESTINATION, SOURCE): 1}
        time.sleep(6)
        proxy.loss_ratios = {}
        check_failed_hops(cluster, [LINK, REVERSE_LINK])
        events = list_events(cluster, "load-0", "unreachable")
        assert sorted(event["hop"]["from"] for event in events) == [SOURCE, DESTINATION]
        # The link is unusable until its next retry.
        assert all(5 <= get_duration(event) <= 9 for event in events), events


def test_loss_of_an_avoided_link_has_its_ratio_duration_and_calls(
    deployment: tuple[Cluster, UdpProxy]
) -> None:
    cluster, proxy = deployment
    with run_calls(cluster, 6, ["site-0", "site-1"]):
        proxy.loss_ratios = {(SOURCE, DESTINATION): 0.05}
        time.sleep(25)
        assert any(link["avoided"] for link in cluster.fetch_json(SOURCE, "/v1/status")["links"])
        proxy.loss_ratios = {}
        time.sleep(RECORDING_SECONDS)
        events = list_events(cluster, "load-0", "loss")
        [event] = [event for event in events if event["hop"] == LINK]
        assert event["loss_percent"] == pytest.approx(5, abs=1.5)
        assert get_duration(event) == pytest.approx(25, abs=3)
        assert event["evidence"]["window_s"] == pytest.approx(25, abs=3)
        assert sorted(call["call_name"] for call in event["calls"]) == [
            f"load-{index}" for index in range(6)
        ]


def test_unknown_call_is_an_error_and_an_ended_call_is_not(
    deployment: tuple[Cluster, UdpProxy]
) -> None:
    cluster, _ = deployment
    for _ in range(2):  # The first lookup does not make the name known.
        assert "'lod-0'" in cluster.run_command("call", "history", "lod-0", exit_code=4).stderr
    with run_calls(cluster, 16, ["site-0", "site-1"]):
        check_failed_hops(cluster, [])

    cluster.stop_node("monitor-0")
    with start_load(cluster, 1, "unobserved"):
        cluster.run_command("call", "end", "unobserved-0")
    for name in cluster.read_nodes("relay"):
        cluster.stop_node(name, signal.SIGKILL)
    cluster.start_node("monitor-0")
    cluster.wait_until_ready("monitor-0")
    assert "has ended" in cluster.run_command("call", "show", "unobserved-0", exit_code=4).stderr
    assert cluster.run_json("call", "history", "unobserved-0") == {"events": []}

    for name in cluster.read_nodes("directory"):
        cluster.stop_node(name, signal.SIGKILL)
    cluster.run_command("call", "history", "load-0")
    cluster.run_command("call", "history", "lod-0", exit_code=3)
