"""`trace`, `loss list` and `call history` never report missing data as the absence of a fault."""

import signal
import time
from pathlib import Path
from typing import Any, Callable

import listcast
from dashboard_page import start_dashboard_browser
from harness.local_cluster import Cluster, wait_until
from harness.network_namespace import NetworkNamespace
from harness.udp_proxy import UdpProxy
from media_load import Member, find_busiest_relay, start_load

CALL = "load-0"
RELAY = "site-0-relay-0"


def trace_flows(cluster: Cluster) -> list[dict[str, Any]]:
    time.sleep(0.1)  # Stays below the relays' rate limit.
    return list(cluster.run_json("trace", CALL, "m0", "m1", exit_code=None)["flows"])


def list_client_paths(proxy: UdpProxy) -> set[tuple[object, object]]:
    return set(proxy.byte_counts.copy())


def list_rows(cluster: Cluster, kind: str) -> list[dict[str, Any]]:
    events = cluster.fetch_json("monitor-0", "/v1/history")["events"]
    return [event for event in events if event["kind"] == kind]


def test_trace_follows_a_member_beyond_its_relays_in_the_roster(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=4, replica_count=1)
    cluster.start_all()
    names = {node["id"]: name for name, node in cluster.read_nodes("relay").items()}
    with start_load(cluster, 1, sites=["site-0", "site-0"]) as load:
        members = cluster.run_json("call", "show", CALL)["members"]
        for relay_id in {relay_id for member in members for relay_id in member["relays"]}:
            cluster.stop_node(names[relay_id])
        load.wait_for_delivery()
        wait_until(lambda: trace_flows(cluster), timeout=5)
        wait_until(lambda: cluster.fetch_json("monitor-0", f"/v1/traces?call={CALL}")["flows"],
                   timeout=5)


def test_trace_marks_a_receiver_that_does_not_answer(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(site_count=2, replica_count=1)
    with UdpProxy(cluster, "client", cluster.read_nodes("relay")) as proxy:
        cluster.start_all()
        with (listcast.Context(cluster.cluster_file) as context,
              start_load(cluster, 1, first_member_context=context),
              start_dashboard_browser("chromium", tmp_path) as page):
            page.sign_in(cluster)
            page.run_script("location.hash = values[0]", f"view=call&name={CALL}")
            assert all(flow["responsive"] for flow in wait_until(lambda: trace_flows(cluster)))
            byte_counts = proxy.byte_counts.copy()
            _, receiver = max((path for path in byte_counts if str(path[0]).startswith("site-1")),
                              key=byte_counts.__getitem__)
            proxy.loss_ratios = {path: 1 for relay in cluster.read_nodes("relay")
                                 for path in ((relay, receiver), (receiver, relay))}
            [flow, *_] = wait_until(
                lambda: [flow for flow in trace_flows(cluster) if not flow["responsive"]])
            assert flow["loss_percent"] == flow["hops"][-1]["loss_percent"] == 100
            relays = [hop["hop"]["relay"] for hop in flow["hops"] if hop["hop"]["type"] == "relay"]
            assert len(relays) == len(set(relays))
            assert "no answer" in cluster.run_command("trace", CALL, "m0", "m1").stdout
            page.wait_for_text("#trace", "no answer")


def test_commands_say_that_telemetry_is_off(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1,
                           settings="[relay]\ntelemetry = false")
    cluster.start_all()
    with start_load(cluster, 1):
        for command, exit_code in ((["trace", CALL, "m0", "m1"], 3), (["loss", "list"], 0),
                                   (["call", "history", CALL], 0)):
            output = cluster.run_command(*command, exit_code=exit_code).stdout
            assert "relay.telemetry is false" in output and "No " not in output


def test_history_answers_beside_a_paused_replica(own_cluster: Cluster) -> None:
    own_cluster.processes["site-0-directory-0"].send_signal(signal.SIGSTOP)
    # The paused node is the first replica of some of these names.
    for index in range(6):
        own_cluster.run_command("call", "history", f"unknown-{index}", exit_code=4)


def test_commands_beside_a_monitor_with_another_token(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    other_cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    other_cluster.start_all()
    with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
        arguments = ["call", "history", CALL, "--until", "1h"]
        assert "No loss" in cluster.run_command(*arguments).stdout
        address = other_cluster.read_nodes()["monitor-0"]["admin_address"]
        cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace(
            "[[monitors]]",
            f'[[monitors]]\nname = "stale"\nadmin_address = "{address}"\n\n[[monitors]]'))
        cluster.run_command("loss", "list")
        cluster.run_command("loss", "list", "--monitor", "stale", exit_code=5)
        assert "stale" in cluster.run_command(*arguments, exit_code=3).stderr

        other_cluster.stop_node("monitor-0")
        assert "No loss" not in cluster.run_command(*arguments, exit_code=3).stdout
        cluster.run_command("call", "history", "unknown", exit_code=3)


def test_late_member_and_short_call_are_named(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)

    def list_identities() -> set[str]:
        return {row["hop"].get("identity") for row in list_rows(cluster, "loss")}

    with UdpProxy(cluster, "client", [RELAY]) as proxy:
        cluster.start_all()
        with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False) as load:
            proxy.loss_ratios = dict.fromkeys(list_client_paths(proxy), 0.1)
            wait_until(lambda: {"m0", "m1"} <= list_identities())
            with listcast.Context(cluster.cluster_file) as context:
                late_member = Member(context, cluster.create_token(CALL, "late"), "site-0")
                wait_until(lambda: late_member.arrivals)
                proxy.loss_ratios = dict.fromkeys(list_client_paths(proxy), 0.1)
                wait_until(lambda: "late" in list_identities(), timeout=10)
            assert load.members[0].errors == []

        # The monitor first hears of this call after its end.
        cluster.processes["monitor-0"].send_signal(signal.SIGSTOP)
        with start_load(cluster, 1, "short", ["site-0", "site-0"], has_backups=False):
            proxy.loss_ratios = dict.fromkeys(list_client_paths(proxy), 0.1)
            wait_until(lambda: len({call["call_id"] for event in cluster.fetch_json(
                RELAY, "/v1/events")["events"] for call in event["calls"]}) == 2)
        cluster.processes["monitor-0"].send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.run_json("call", "history", "short-0")["events"])


def test_leave_whose_close_is_lost_is_no_dead_link(make_cluster: Callable[..., Cluster]) -> None:
    def list_silences(node: str, path: str, key: str) -> list[dict[str, Any]]:
        return [row for row in cluster.fetch_json(node, path)[key]
                if row["kind"] == "unreachable" and "member" in row["hop"]]

    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    with UdpProxy(cluster, "client", [RELAY]) as proxy:
        cluster.start_all()
        with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
            time.sleep(2)  # Until the relay expects media on both uplinks.
            proxy.loss_ratios = dict.fromkeys(list_client_paths(proxy), 1)
        wait_until(lambda: list_silences(RELAY, "/v1/events", "events"))
        time.sleep(5)  # Two polls, a lookup and their storage.
        assert list_silences(RELAY, "/v1/verdicts", "verdicts")
        assert list_silences("monitor-0", "/v1/verdicts", "verdicts") == []
        assert list_silences("monitor-0", "/v1/history", "events") == []
        assert cluster.fetch_json("monitor-0", "/v1/health")["home_link_verdict_count"] == 0


def test_clients_that_exit_at_the_end_of_their_call_have_no_dead_uplink(
    make_cluster: Callable[..., Cluster]
) -> None:
    def count_attachments() -> int:
        return int(cluster.fetch_json(RELAY, "/v1/status")["attachment_count"])

    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False) as load:
        assert count_attachments() == 2
        cluster.run_json("call", "end", CALL)
        wait_until(lambda: all(member.client.get_state() == listcast.MembershipState.IDLE
                               for member in load.members))
    # An open attachment would stay for 35 s.
    wait_until(lambda: count_attachments() == 0, 10)
    events = cluster.fetch_json(RELAY, "/v1/events")["events"]
    assert [event for event in events if event["kind"] == "unreachable"] == []


def test_failover_that_clients_start_names_their_relay(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, replica_count=1)
    names = {node["id"]: name for name, node in cluster.read_nodes("relay").items()}
    with UdpProxy(cluster, "client", list(names.values())) as proxy:
        cluster.start_all()
        with start_load(cluster, 1, sites=["site-0", "site-0"]) as load:
            time.sleep(3)  # Until the call is known on its relay.
            relay = names[load.list_relays()[0][0]]
            proxy.loss_ratios = {path: 1 for path in list_client_paths(proxy) if relay in path}
            time.sleep(6)
            rows = list_rows(cluster, "failover") + list_rows(cluster, "unreachable")
            assert {"type": "relay", "relay": relay} in [row["hop"] for row in rows if row["calls"]]


def test_member_that_left_before_the_lookup_is_named(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    with UdpProxy(cluster, "client", [RELAY]) as proxy:
        cluster.start_all()
        cluster.stop_node("monitor-0")
        with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
            proxy.loss_ratios = dict.fromkeys(list_client_paths(proxy), 0.1)
            wait_until(lambda: any(event["kind"] == "loss" and "member" in event["hop"]
                                   for event in cluster.fetch_json(RELAY, "/v1/events")["events"]))
        wait_until(
            lambda: cluster.run_command("call", "show", CALL, exit_code=None).returncode == 4)
        cluster.start_all()
        hops = wait_until(
            lambda: [row["hop"] for row in list_rows(cluster, "loss") if "call_name" in row["hop"]])
        assert hops[0]["identity"] in ("m0", "m1")


def test_drain_that_the_monitor_missed_lists_no_call(
    namespace: NetworkNamespace, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=2, replica_count=1)
    cluster.start_all()
    with start_load(cluster, 1) as load:
        time.sleep(5)  # Until the call is known on its relay.
        relay = find_busiest_relay(cluster, load)
        host = cluster.read_nodes()[relay]["admin_address"].split(":")[0]
        namespace.run_command(
            "nft add table ip test ; add chain ip test input { type filter hook input priority 0"
            f" ; }} ; add rule ip test input ip daddr {host} meta l4proto tcp drop")
        time.sleep(0.5)
        cluster.stop_node(relay)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            assert [row for row in list_rows(cluster, "unreachable") if row["calls"]] == []
            time.sleep(0.5)


def test_monitor_that_polls_no_relay_reports_no_clean_history(
    namespace: NetworkNamespace, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=1)
    cluster.start_all()
    # A relay that refused the last poll before its start would count as failed.
    node_count = len(cluster.read_nodes("relay")) + len(cluster.read_nodes("gateway"))
    wait_until(
        lambda: cluster.fetch_json("monitor-0", "/v1/verdicts")["polled_node_count"] == node_count)
    with start_load(cluster, 1, sites=["site-0", "site-0"], has_backups=False):
        host = cluster.read_nodes()[RELAY]["admin_address"].split(":")[0]
        namespace.run_command(
            "nft add table ip test ; add chain ip test input { type filter hook input priority 0"
            f" ; }} ; add rule ip test input ip daddr {host} meta l4proto tcp drop")
        wait_until(lambda: "cannot poll 1 of" in cluster.run_command("loss", "list").stdout)
        result = cluster.run_command("call", "history", CALL, exit_code=3)
        assert f"monitor-0 cannot poll {RELAY}" in result.stderr
        # A pipe can be read only once.
        text = cluster.cluster_file.read_text()
        options = ["--cluster", "/dev/stdin", "--keys", cluster.keys_file]
        result = cluster.run_command("loss", "list", *options, input=text)
        assert "cannot poll 1 of" in result.stdout


def test_loss_list_uses_the_monitor_that_polls_the_most_nodes(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=2, replica_count=1)
    nodes = cluster.read_nodes()
    monitor_host = nodes["monitor-0"]["admin_address"].split(":")[0]
    text = (cluster.cluster_file.read_text()
            + f'\n[[monitors]]\nname = "monitor-1"\nadmin_address = "{monitor_host}:7999"\n')
    cluster.cluster_file.write_text(text)
    # The first monitor polls a closed port in place of the relay.
    stale_file = cluster.cluster_file.with_name("stale.toml")
    stale_file.write_text(text.replace(nodes[RELAY]["admin_address"], f"{monitor_host}:7998"))
    cluster.start_node("monitor-0", "--cluster", stale_file)
    other_names = [name for name in cluster.read_nodes() if name != "monitor-0"]
    for name in other_names:
        cluster.start_node(name)
    cluster.wait_until_ready(*other_names)
    wait_until(lambda: "stale" in cluster.run_command("status", "monitor-0", exit_code=None).stdout)

    def count_polled_nodes(*arguments: str) -> int:
        return int(cluster.run_json("loss", "list", *arguments)["polled_node_count"])

    wait_until(lambda: count_polled_nodes("--monitor", "monitor-1") == 2)
    wait_until(lambda: count_polled_nodes("--monitor", "monitor-0") == 1)
    assert count_polled_nodes() == 2


def test_loss_list_skips_a_monitor_that_still_polls_a_removed_relay(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=3, replica_count=1)
    [host] = cluster.allocate_hosts(1)
    with cluster.cluster_file.open("a") as file:
        file.write(f'\n[[monitors]]\nname = "monitor-1"\nadmin_address = "{host}:7999"\n')
    stale_file = cluster.cluster_file.with_name("stale.toml")
    stale_file.write_text(cluster.cluster_file.read_text())
    cluster.run_command("cluster", "remove-relay", RELAY)
    cluster.start_node("monitor-0", "--cluster", stale_file)
    other_names = [name for name in cluster.read_nodes() if name != "monitor-0"]
    for name in other_names:
        cluster.start_node(name)
    cluster.wait_until_ready(*other_names)

    def has_complete_view(monitor: str, verdict_count: int) -> bool:
        response = cluster.run_json("loss", "list", "--monitor", monitor)
        return (response["polled_node_count"], response["unread_node_count"],
                len(response["verdicts"])) == (2, 0, verdict_count)

    wait_until(lambda: has_complete_view("monitor-0", 1) and has_complete_view("monitor-1", 0))
    assert cluster.run_json("loss", "list")["verdicts"] == []


def test_history_is_incomplete_while_a_row_lacks_the_name_of_its_call(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=1, relays_per_site=2, replica_count=1)
    [directory] = cluster.read_nodes("directory").values()
    [host] = cluster.allocate_hosts(1)
    # The monitor asks a closed port in place of the directory.
    cut_file = cluster.cluster_file.with_name("cut.toml")
    cut_file.write_text(
        cluster.cluster_file.read_text().replace(directory["admin_address"], f"{host}:7998"))
    cluster.start_node("monitor-0", "--cluster", cut_file)
    other_names = [name for name in cluster.read_nodes() if name != "monitor-0"]
    for name in other_names:
        cluster.start_node(name)
    cluster.wait_until_ready(*other_names)

    def is_reported() -> bool:
        result = cluster.run_command("call", "history", CALL, exit_code=3)
        return "could not look up" in result.stderr

    with start_load(cluster, 1, sites=["site-0", "site-0"]) as load:
        relay = find_busiest_relay(cluster, load)
        wait_until(lambda: cluster.fetch_json(relay, "/v1/verdicts?calls=1")["call_ids"])
        cluster.processes[relay].send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        cluster.processes[relay].send_signal(signal.SIGCONT)
        wait_until(is_reported)
    cluster.stop_node("monitor-0")
    cluster.stop_node(directory["name"])
    cluster.start_node("monitor-0")
    wait_until(is_reported)


def test_monitor_exports_zeros_only_while_all_shards_are_available(
    make_cluster: Callable[..., Cluster]
) -> None:
    def list_values() -> list[str]:
        return [line.split()[-1] for line in cluster.fetch_text("monitor-0", "/metrics").split("\n")
                if line.startswith("listcast_monitor_blocked_shards")]

    cluster = make_cluster(site_count=1, relays_per_site=1, replica_count=3)
    cluster.start_all()
    wait_until(lambda: list_values() == ["0"] * 3)
    for name in list(cluster.read_nodes("directory"))[1:]:
        cluster.stop_node(name, signal.SIGKILL)
    wait_until(lambda: list_values() == ["64"] * 2)


def test_trace_says_that_a_silent_gateway_may_hide_hops(
    make_cluster: Callable[..., Cluster]
) -> None:
    def read_trace() -> str:
        time.sleep(0.1)  # Stays below the relays' rate limit.
        return cluster.run_command("trace", CALL, "m0", "m1", exit_code=None).stdout

    cluster = make_cluster(site_count=1, relays_per_site=2, replica_count=1, gateways_per_site=1)
    cluster.start_all()
    with start_load(cluster, 1, sites=["site-0", "site-0"]):
        wait_until(lambda: trace_flows(cluster))
        assert "may be incomplete" not in read_trace()
        cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
        assert "The path may be incomplete" in read_trace()
