"""`call history` names the hop that interrupted a call, and no other."""

import contextlib
import itertools
import signal
import time
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from harness.local_cluster import Cluster, wait_until
from harness.udp_proxy import UdpProxy
from media_load import find_busiest_relay, start_load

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


def test_loss_in_a_short_stall_lists_its_calls(own_cluster: Cluster) -> None:
    def list_rows(call: str) -> list[tuple[str, Any]]:
        return [(row["kind"], row["hop"]) for row in list_events(own_cluster, call, "loss", "slow")]

    with start_load(own_cluster, 6, sites=["site-1", "site-1"]) as load:
        time.sleep(DISCOVERY_SECONDS)
        relay = find_busiest_relay(own_cluster, load)
        relay_id = own_cluster.read_nodes()[relay]["id"]
        calls = [members[0].client.call_name for members in load.calls
                 if members[0].client.get_statistics().primary_relay == relay_id]
        assert calls
        own_cluster.processes[relay].send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        own_cluster.processes[relay].send_signal(signal.SIGCONT)
        hop = {"type": "relay", "relay": relay}
        for call in calls:
            wait_until(lambda: ("loss", hop) in list_rows(call))
            assert ("slow", hop) in list_rows(call)


def test_overloaded_relay_causes_no_verdict_on_a_home_link(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    with start_load(cluster, 3, sites=cluster.sites * 4, has_backups=False) as load:
        load.frame_sizes = itertools.repeat(3)
        time.sleep(DISCOVERY_SECONDS)
        # As under a CPU quota: the relay keeps answering, but falls behind.
        for _ in range(70):
            cluster.processes[SOURCE].send_signal(signal.SIGSTOP)
            time.sleep(0.11)
            cluster.processes[SOURCE].send_signal(signal.SIGCONT)
            time.sleep(0.0005)
        time.sleep(RECORDING_SECONDS)
        events = cluster.fetch_json(SOURCE, "/v1/events")["events"]
    verdicts = [event for event in events if "flow" not in event]
    assert {event["hop"]["type"] for event in verdicts} == {"relay"}, verdicts


def test_loss_that_repair_cannot_hide_degrades_its_flows(
    make_cluster: Callable[..., Cluster]
) -> None:
    # Without a third relay, no route avoids the link.
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1)
    with UdpProxy(cluster, "peer", [DESTINATION]) as proxy:
        cluster.start_all()
        with start_load(cluster, 1):
            # Feedback and audio pass, so the link stays up.
            proxy.max_datagram_sizes[SOURCE, DESTINATION] = 600
            events = wait_until(lambda: [
                row for row in list_events(cluster, "load-0", "degraded") if row["hop"] == LINK])
            assert {(event["flow"]["sender_identity"], event["flow"]["receiver_identity"])
                    for event in events} == {("m0", "m1")}
            assert all(event["loss_percent"] >= 1 for event in events)
            wait_until(lambda: LINK in [
                row["hop"] for row in list_events(cluster, "load-0", "loss")])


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
        check_failed_hops(cluster, [])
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
    stop_time = time.time()
    with start_load(cluster, 1, "unobserved"):
        cluster.run_command("call", "end", "unobserved-0")
    for name in cluster.read_nodes("relay"):
        cluster.stop_node(name, signal.SIGKILL)
    start_time = time.time()
    cluster.start_node("monitor-0")
    cluster.wait_until_ready("monitor-0")
    assert "has ended" in cluster.run_command("call", "show", "unobserved-0", exit_code=4).stderr
    history = cluster.run_json("call", "history", "unobserved-0", exit_code=3)
    assert history["events"] == []
    [gap] = history["gaps"]
    assert gap["started_at"] < stop_time < start_time < gap["ended_at"]
    until_gap = time.strftime("--until=%Y-%m-%d %H:%M:%S", time.localtime(gap["started_at"]))
    assert cluster.run_json("call", "history", "unobserved-0", until_gap) == {"events": []}

    for name in cluster.read_nodes("directory"):
        cluster.stop_node(name, signal.SIGKILL)
    cluster.run_command("call", "history", "load-0", until_gap)
    cluster.run_command("call", "history", "lod-0", until_gap, exit_code=3)
