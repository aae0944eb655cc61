"""Changes of the directory nodes that are refused, or interrupted by a failure."""

import copy
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Callable

import pytest

import listcast
from harness.local_cluster import Cluster, wait_until

CALLS = [f"call-{index}" for index in range(16)]


def test_every_node_and_validate_refuse_two_steps(own_cluster: Cluster, tmp_path: Path) -> None:
    cluster = own_cluster
    previous_file = shutil.copy(cluster.cluster_file, tmp_path / "previous.toml")
    for site in cluster.sites[:2]:
        cluster.run_command("cluster", "add-directory", site, *cluster.allocate_hosts(1))
    refusal = cluster.run_command("cluster", "validate", "--previous", previous_file, exit_code=2)
    assert "more than one" in refusal.stderr
    nodes = cluster.run_json("reload", *cluster.processes, exit_code=2)["nodes"]
    assert ["more than one" in node.get("error", "") for node in nodes] == [True] * len(nodes)
    shutil.copy(previous_file, cluster.cluster_file)
    cluster.run_command("status")


def test_removed_node_hands_over_the_joins_of_a_lost_disk(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(replica_count=4)
    cluster.start_all()
    removed, lagging, lost = (f"site-{index}-directory-0" for index in range(3))
    previous_file = shutil.copy(cluster.cluster_file, cluster.directory / "previous.toml")
    with listcast.Context(cluster.cluster_file) as context:
        cluster.stop_node(lagging, signal.SIGKILL)
        clients = [listcast.Client(context, cluster.create_token(call, "ann")) for call in CALLS]
        for client in clients:
            client.join().wait()
        cluster.stop_node(lost, signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory(lost))
        cluster.stop_node(removed)

        cluster.run_command("cluster", "remove-directory", removed)
        cluster.run_command("reload", *cluster.processes)
        for name in (lagging, lost):
            cluster.start_node(name)
        expected_text = "removed and stopped before it had handed them over"
        wait_until(lambda: expected_text in cluster.run_command("status", exit_code=None).stdout)

        previous_cluster = copy.copy(cluster)
        previous_cluster.cluster_file = Path(previous_file)
        previous_cluster.start_node(
            removed, "--cluster", previous_file, "--keys", cluster.keys_file
        )
        cluster.wait_until_ready()
        for call in CALLS:
            members = cluster.run_json("call", "show", call)["members"]
            assert [member["identity"] for member in members] == ["ann"]


def test_removed_node_that_keeps_running_is_added_again_by_a_reload(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(replica_count=4)
    cluster.start_all()
    name = "site-1-directory-0"
    host, port = cluster.read_nodes()[name]["client_address"].split(":")
    with listcast.Context(cluster.cluster_file) as context:
        clients = [listcast.Client(context, cluster.create_token(call, "ann")) for call in CALLS]
        for client in clients:
            client.join().wait()
        cluster.run_command("cluster", "remove-directory", name)
        cluster.run_command("reload")
        cluster.wait_until_ready()
        wait_until(lambda: "have removed this one" in cluster.get_log_file(name).read_text())
        cluster.run_command("cluster", "add-directory", "site-1", host, "--first-port", port)
        cluster.run_command("reload")
        cluster.wait_until_ready()
        assert [call["name"] for call in cluster.run_json("call", "list")["calls"]] == sorted(CALLS)


def test_reload_reaches_gateways_after_the_relays(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, gateways_per_site=1)
    cluster.start_all()
    relay, gateway = "site-0-relay-0", "site-0-gateway-0"
    cluster.run_command("cluster", "add-relay", "site-0", *cluster.allocate_hosts(1))
    cluster.processes[relay].send_signal(signal.SIGSTOP)
    reload_thread = threading.Thread(target=cluster.run_command, args=("reload", relay, gateway))
    reload_thread.start()
    time.sleep(1)
    (report,) = cluster.run_json("status", gateway, exit_code=None)["nodes"]
    cluster.processes[relay].send_signal(signal.SIGCONT)
    reload_thread.join()
    assert report["state"] == "stale"
    cluster.wait_until_ready(relay, gateway)


def test_list_shows_no_ended_call_during_a_step(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=5, replica_count=5, settings="[directory]\nreplica_count = 5")
    cluster.start_all()
    calls = [f"call-{index}" for index in range(60)]
    with listcast.Context(cluster.cluster_file) as context:
        for call in calls:
            listcast.Client(context, cluster.create_token(call, "ann")).join().wait()
        cluster.run_command("cluster", "set-replica-count", 3)
        cluster.run_command("reload", *list(cluster.read_nodes("directory"))[:3])
        time.sleep(3)
        ended_calls = {
            call for call in calls
            if cluster.run_command("call", "end", call, exit_code=None).returncode == 0
        }
        listing = cluster.run_command("call", "list", exit_code=None)
        assert listing.returncode != 0 or not ended_calls & set(listing.stdout.split())


def test_list_by_an_undistributed_file_needs_a_majority_of_the_running_placement(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=5, replica_count=5, settings="[directory]\nreplica_count = 3")
    cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        clients = [listcast.Client(context, cluster.create_token(call, "ann")) for call in CALLS]
        for client in clients:
            client.join().wait()
        cluster.run_command("cluster", "set-replica-count", 5)
        cluster.stop_node("site-0-directory-0")
        assert [call["name"] for call in cluster.run_json("call", "list")["calls"]] == sorted(CALLS)
        cluster.stop_node("site-1-directory-0")
        assert not cluster.run_json("call", "list", exit_code=3)["complete"]


def test_replica_count_beside_two_dead_nodes_is_refused_and_can_be_undone(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(site_count=5, replica_count=5, settings="[directory]\nreplica_count = 5")
    cluster.start_all()
    *live_names, first_dead_name, second_dead_name = cluster.read_nodes("directory")

    def count_available_shards() -> list[int]:
        reports = [cluster.fetch_json(name, "/v1/status") for name in live_names]
        return [report["available_shard_count"] for report in reports]

    def has_unreachable_peers(name: str) -> bool:
        peers = cluster.fetch_json(name, "/v1/status")["peers"]
        return [peer["reachable"] for peer in peers] == [True, True, False, False]

    with listcast.Context(cluster.cluster_file) as context:
        clients = [listcast.Client(context, cluster.create_token(call, "ann")) for call in CALLS]
        for client in clients:
            client.join().wait()
        for name in (first_dead_name, second_dead_name):
            cluster.stop_node(name, signal.SIGKILL)
        wait_until(lambda: all(map(has_unreachable_peers, live_names)))
        cluster.run_command("cluster", "set-replica-count", 3)
        refusal = cluster.run_command("reload", live_names[0], exit_code=2).stdout
        assert f"{first_dead_name}, {second_dead_name}" in refusal

        # A start refuses no step, so this is the state after two deaths during the step.
        for name in live_names:
            cluster.stop_node(name)
        for name in live_names:
            cluster.start_node(name)
        expected_text = f"{first_dead_name} blocks 20 shards"
        wait_until(lambda: expected_text in cluster.run_command("status", exit_code=None).stdout)
        cluster.run_command("cluster", "set-replica-count", 5)
        # A node refuses the file until the live replicas have recovered.
        command = ("reload", *live_names)
        wait_until(lambda: cluster.run_command(*command, exit_code=None).returncode == 0)
        wait_until(lambda: count_available_shards() == [64] * 3)
        calls = wait_until(lambda: cluster.run_json("call", "list", exit_code=None)["calls"])
        assert [call["name"] for call in calls] == sorted(CALLS)


@pytest.mark.parametrize("key_list, stage_count", [("token", 2), ("admin", 3)])
def test_node_that_missed_a_key_rotation_fails_no_request(
    own_cluster: Cluster, tmp_path: Path, key_list: str, stage_count: int
) -> None:
    cluster, name = own_cluster, "site-0-directory-0"
    previous_keys = shutil.copy(cluster.keys_file, tmp_path / "previous-keys.toml")
    cluster.stop_node(name)
    for stage in (["add", "--only", key_list], ["promote"], ["retire", "--routine"])[:stage_count]:
        cluster.run_command("keys", "rotate", *stage)
        cluster.reload_nodes()
    cluster.start_node(name, "--keys", previous_keys)
    time.sleep(3)
    with listcast.Context(cluster.cluster_file) as context:
        for call in CALLS:
            listcast.Client(context, cluster.create_token(call, "ann")).join().wait()
            cluster.run_command("call", "show", call)
