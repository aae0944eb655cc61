"""A browser's home link and its gateway are hops in verdicts, traces and the call's history."""

import contextlib
import re
import signal
import time
from typing import Any, Callable, Iterator

import pytest

from chromium import read_text, start_browser, submit_text
from harness.local_cluster import Cluster, wait_until
from harness.network_namespace import NetworkNamespace
from known_issue import check_correct_behavior, mark_known_issue
from meeting_page import Meeting

CALL = "standup"
ANN_GATEWAY, BOB_GATEWAY = "site-0-gateway-0", "site-1-gateway-0"
ANN_RELAY, BOB_RELAY = "site-0-relay-0", "site-1-relay-0"
# The promised limit, in seconds.
MAX_ATTRIBUTION_TIME = 15
# Two polls, a read of the events, the search for their cause and their storage.
RECORDING_SECONDS = 7
# A browser would otherwise leave a gateway that the test machine stalls.
FORBID_OTHER_GATEWAYS_SCRIPT = """
    const policy = { httpEquiv: "Content-Security-Policy", content: "connect-src 'self'" };
    document.head.append(Object.assign(document.createElement("meta"), policy));"""

Event = dict[str, Any]


@contextlib.contextmanager
def run_call(cluster: Cluster, bob_site: str, script: str = "") -> Iterator[None]:
    cluster.start_all()
    with Meeting(cluster, CALL) as meeting:
        ann = meeting.join_call(meeting.start_chromium(), "ann", script=script)
        bob = meeting.join_call(meeting.start_chromium(), "bob", bob_site, script)
        ann.wait_for_media("bob")
        bob.wait_for_media("ann")
        wait_until(lambda: trace_flows(cluster))
        yield


def trace_flows(cluster: Cluster) -> list[Event]:
    time.sleep(0.1)  # Stays below the relays' rate limit.
    return list(cluster.run_json("trace", CALL, "ann", "bob", exit_code=None)["flows"])


def list_verdicts(cluster: Cluster) -> list[Event]:
    return list(cluster.run_json("loss", "list")["verdicts"])


def list_history(cluster: Cluster) -> list[Event]:
    return list(cluster.run_json("call", "history", CALL)["events"])


def describe_hop(hop: dict[str, Any]) -> str:
    ends = [hop[key] for key in ("from", "to")] if "from" in hop else [
        hop[key] for key in ("identity", "gateway", "relay") if key in hop]
    return " ".join([hop["type"], *ends])


def list_blamed_links(events: list[Event]) -> set[str]:
    """Leaves out nodes, which really do drop packets when the test machine stalls them."""
    return {describe_hop(event["hop"]) for event in events
            if event["kind"] == "loss" and event["hop"]["type"] not in ("relay", "gateway")}


def check_node_verdicts(cluster: Cluster, events: list[Event]) -> None:
    """Checks that each blamed relay or gateway has counted drops of the reasons that it gives."""
    for event in events:
        hop = event["hop"]
        if event["kind"] != "loss" or hop["type"] not in ("relay", "gateway"):
            continue
        reasons = event["evidence"].get("drops", {})
        assert sum(reasons.values()) > 0, event
        if hop["type"] == "relay":
            counts = cluster.fetch_json(hop["relay"], "/v1/status")["drops"]
            assert all(counts[reason] > 0 for reason in reasons), (event, counts)


def wait_for_blame(cluster: Cluster, links: set[str]) -> None:
    deadline = time.monotonic() + MAX_ATTRIBUTION_TIME
    while not list_blamed_links(list_verdicts(cluster)) >= links:
        assert time.monotonic() < deadline, cluster.run_command("loss", "list").stdout
        time.sleep(0.2)


def find_serving_gateway(cluster: Cluster) -> str:
    """Returns the gateway of the oldest connection. Browsers leave one that the machine stalls."""
    return max((connection["age_s"], name) for name in (ANN_GATEWAY, BOB_GATEWAY)
               for connection in cluster.fetch_json(name, "/v1/events")["connections"]
               if connection["active"])[1]


def drop_datagrams(namespace: NetworkNamespace, direction: str, address: str) -> None:
    """Drops 5% of the datagrams whose source ("s") or destination ("d") is `address`."""
    host, port = address.split(":")
    namespace.run_command(
        "nft add table ip test ; add chain ip test input { type filter hook input priority 0 ; } ;"
        f" add rule ip test input ip {direction}addr {host} udp {direction}port {port}"
        " numgen inc mod 20 0 drop")


def test_each_lossy_link_of_a_browser_is_named(
    namespace: NetworkNamespace, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1, gateways_per_site=1)
    nodes = cluster.read_nodes()
    with run_call(cluster, "site-1", FORBID_OTHER_GATEWAYS_SCRIPT):
        assert list_blamed_links(list_verdicts(cluster)) == set()
        drop_datagrams(namespace, "d", nodes[ANN_GATEWAY]["media_address"])
        drop_datagrams(namespace, "s", nodes[BOB_GATEWAY]["media_address"])
        home_links = {f"uplink ann {ANN_GATEWAY}", f"downlink bob {BOB_GATEWAY}"}
        wait_for_blame(cluster, home_links)
        assert f"uplink ann -> {ANN_GATEWAY}" in cluster.run_command("loss", "list").stdout

        expected_path = [
            f"uplink ann {ANN_GATEWAY}", f"gateway {ANN_GATEWAY}",
            f"gateway_link {ANN_GATEWAY} {ANN_RELAY}", f"relay {ANN_RELAY}",
            f"relay_link {ANN_RELAY} {BOB_RELAY}", f"relay {BOB_RELAY}",
            f"gateway_link {BOB_RELAY} {BOB_GATEWAY}", f"gateway {BOB_GATEWAY}",
            f"downlink bob {BOB_GATEWAY}"]
        hops = wait_until(lambda: next(
            (flow["hops"] for flow in trace_flows(cluster)
             if [describe_hop(row["hop"]) for row in flow["hops"]] == expected_path), None))
        assert [row["lost"] > 0 for row in hops[::2]] == [True, False, False, False, True]
        text = cluster.run_command("trace", CALL, "ann", "bob").stdout
        assert f"gateway {ANN_GATEWAY}" in text and f"downlink {BOB_GATEWAY} -> bob" in text

        drop_datagrams(namespace, "d", nodes[ANN_RELAY]["client_address"])
        links = home_links | {f"gateway_link {ANN_GATEWAY} {ANN_RELAY}"}
        wait_for_blame(cluster, links)
        wait_until(lambda: list_blamed_links(list_history(cluster)) >= links)
        # Bob's gateway may send through the same relay.
        assert list_blamed_links(list_history(cluster)) <= links | {
            f"gateway_link {BOB_GATEWAY} {ANN_RELAY}"}
        check_node_verdicts(cluster, list_history(cluster))

        with start_browser() as dashboard:
            dashboard.get(cluster.get_url("monitor-0", "/"))
            submit_text(dashboard, "token", cluster.read_keys()["admin"][0]["secret"])
            wait_until(lambda: f"uplink ann → {ANN_GATEWAY}" in read_text(dashboard, "main"))
            submit_text(dashboard, "call-name", CALL)
            wait_until(lambda: BOB_GATEWAY in read_text(dashboard, ".tree"))
            labels = ".tree > li > .node small"
            wait_until(lambda: set(read_text(dashboard, labels).split("\n")) == {"audio", "video"})
            for width in (1280, 800, 500):
                dashboard.set_window_size(width, 900)
                wait_until(lambda: dashboard.execute_script("""
                    const { right } = trace.getBoundingClientRect();
                    return [...document.querySelectorAll(".tree .node")].every(
                        (node) => node.getBoundingClientRect().right <= right);"""))


@mark_known_issue("TCP repairs the loss before the transport-wide numbers show it")
def test_lossy_link_of_a_browser_that_uses_tcp_is_named(
    namespace: NetworkNamespace, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1, gateways_per_site=1)
    host, port = cluster.read_nodes()[ANN_GATEWAY]["media_address"].split(":")
    namespace.run_command(
        "nft add table ip test ; add chain ip test input { type filter hook input priority 0 ; } ;"
        f" add rule ip test input ip daddr {host} udp dport {port} drop")
    with run_call(cluster, "site-0"):
        namespace.run_command(f"nft add rule ip test input ip saddr {host} tcp sport {port}"
                              " numgen inc mod 20 0 counter drop")
        time.sleep(RECORDING_SECONDS)
        assert re.search(r"packets \d\d", namespace.run_command("nft list ruleset"))
        check_correct_behavior(any(
            link.startswith("downlink") for link in list_blamed_links(list_verdicts(cluster))))


def test_trace_of_two_browsers_on_one_gateway_has_no_relay(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1, gateways_per_site=1)
    with run_call(cluster, "site-0"):
        wait_until(lambda: len(trace_flows(cluster)) == 2)
        trace = cluster.run_json("trace", CALL, "ann", "bob")
    assert {tuple(describe_hop(row["hop"]) for row in flow["hops"]) for flow in trace["flows"]} == {
        (f"uplink ann {ANN_GATEWAY}", f"gateway {ANN_GATEWAY}", f"downlink bob {ANN_GATEWAY}")}
    assert {stream["kind"] for stream in trace["streams"]
            if stream["receivers"][0]["state"] == "traced"} == {"audio", "video"}
    assert {member["state"] for member in trace["members"]} == {"sending"}


def test_relay_names_no_home_link_for_a_gateways_link(
    namespace: NetworkNamespace, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1, gateways_per_site=1)
    with run_call(cluster, "site-1", FORBID_OTHER_GATEWAYS_SCRIPT):
        drop_datagrams(namespace, "d", cluster.read_nodes()[ANN_RELAY]["client_address"])
        links = wait_until(
            lambda: list_blamed_links(cluster.fetch_json(ANN_RELAY, "/v1/verdicts")["verdicts"]))
        assert f"uplink {ANN_RELAY}" not in links
        assert f"gateway_link {ANN_GATEWAY} {ANN_RELAY}" in links


@pytest.mark.parametrize("is_reported", [True, False])
def test_queue_drops_on_the_way_to_a_relay_are_the_gateways(
    namespace: NetworkNamespace, make_cluster: Callable[..., Cluster], is_reported: bool
) -> None:
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1, gateways_per_site=1)
    host, port = cluster.read_nodes()[ANN_RELAY]["client_address"].split(":")
    # Class 1:1 drops everything. With a head-drop queue beside it, no socket learns of a drop.
    for command in ("qdisc add dev lo root handle 1: htb direct_qlen 10000",
                    "class add dev lo parent 1: classid 1:1 htb rate 1mbit",
                    "class add dev lo parent 1: classid 1:2 htb rate 1mbit",
                    "qdisc add dev lo parent 1:1 pfifo limit 0",
                    f"qdisc add dev lo parent 1:2 {'pfifo' if is_reported else 'pfifo_head_drop'}"):
        namespace.run_command(f"tc {command}")
    with run_call(cluster, "site-1", FORBID_OTHER_GATEWAYS_SCRIPT):
        namespace.run_command(
            "nft add table ip test ; add chain ip test output { type filter hook output"
            f" priority 0 ; }} ; add rule ip test output ip daddr {host} udp dport {port}"
            " numgen inc mod 20 0 meta priority set 1:1")

        def is_gateway_blamed() -> bool:
            verdicts = list_verdicts(cluster)
            relay_verdicts = cluster.fetch_json(ANN_RELAY, "/v1/verdicts")["verdicts"]
            assert list_blamed_links(verdicts + relay_verdicts) == set()
            return any(
                verdict["kind"] == "loss" and verdict["hop"].get("gateway") == ANN_GATEWAY
                and ("send_failure" if is_reported else "interface_send_overflow")
                in verdict["evidence"]["drops"] for verdict in verdicts)

        wait_until(is_gateway_blamed, MAX_ATTRIBUTION_TIME)
        time.sleep(2)
        assert is_gateway_blamed()


def test_overloaded_gateway_is_named_instead_of_its_links(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1, gateways_per_site=1)
    with run_call(cluster, "site-0"):
        gateway = cluster.processes[ANN_GATEWAY]
        # As under a CPU quota.
        for _ in range(40):
            gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            gateway.send_signal(signal.SIGCONT)
            time.sleep(0.002)
        time.sleep(RECORDING_SECONDS)
        events = list_history(cluster)
        assert ("slow", f"gateway {ANN_GATEWAY}") in [
            (event["kind"], describe_hop(event["hop"])) for event in events]
        assert {event["hop"]["type"] for event in events} <= {"gateway", "relay"}, events
        check_node_verdicts(cluster, events)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_gateway_is_recorded_for_its_calls(
    make_cluster: Callable[..., Cluster], signal_number: int
) -> None:
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1, gateways_per_site=1)
    with run_call(cluster, "site-1"):
        time.sleep(2)  # Until the monitor has polled the gateway.
        gateway = find_serving_gateway(cluster)
        cluster.processes[gateway].send_signal(signal_number)
        wait_until(lambda: [row for row in list_history(cluster) if row["kind"] == "unreachable"])
        time.sleep(RECORDING_SECONDS)
        for events in (list_history(cluster), list_verdicts(cluster)):
            hops = {describe_hop(row["hop"]) for row in events if row["kind"] == "unreachable"}
            assert hops == {f"gateway {gateway}"}, events
            assert list_blamed_links(events) == set(), events
            check_node_verdicts(cluster, events)


def test_drained_gateway_is_recorded_for_no_call(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1, gateways_per_site=1)
    with run_call(cluster, "site-1"):
        time.sleep(2)  # Until the monitor has polled the gateway.
        gateway = find_serving_gateway(cluster)
        assert cluster.stop_node(gateway) == 0
        time.sleep(RECORDING_SECONDS)
        hops = [describe_hop(row["hop"]) for row in list_verdicts(cluster)]
        assert f"gateway {gateway}" in hops
        assert [row for row in list_history(cluster) if row["kind"] == "unreachable"] == []
