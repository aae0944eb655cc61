"""Drains, restarts and key rotation, on real processes that carry media (docs/operations.md)."""

import shutil
import signal
import time
import urllib.error

import pytest

import listcast
from harness.local_cluster import wait_until
from media_load import check_new_call, distribute_files, find_busiest_relay, start_load


def wait_until_safe_to_restart(cluster, name):
    wait_until(
        lambda: cluster.run_json("directory", "safe-to-restart", name, exit_code=None)[
            "safe_to_restart"
        ]
    )


@pytest.mark.parametrize("method", ["signal", "command"])
def test_drain_loses_no_media(make_cluster, method):
    # The relay can exit within the harness's timeout only if its clients have left.
    cluster = make_cluster(settings="[relay]\ndrain_timeout_s = 600")
    cluster.start_all()
    with start_load(cluster) as load:
        name = find_busiest_relay(cluster, load)
        if method == "signal":
            cluster.processes[name].send_signal(signal.SIGTERM)
        else:
            assert cluster.run_json("relay", "drain", name) == {"name": name, "state": "drained"}
        assert cluster.wait_for_exit(name) == 0
        load.check_delivery()


def test_stop_without_drain_loses_no_media(own_cluster):
    with start_load(own_cluster) as load:
        own_cluster.stop_node(find_busiest_relay(own_cluster, load), signal.SIGKILL)
        load.check_delivery()


def test_delivery_check_fails_for_missing_packets(own_cluster):
    with start_load(own_cluster) as load:
        load.members[0].client.leave_source("m1").wait()
        time.sleep(0.2)
        load.members[0].client.join_source("m1").wait()
        with pytest.raises(AssertionError, match=r"lost \d+ packets"):
            load.check_delivery()


def test_drain_ends_at_its_deadline_if_clients_cannot_move(make_cluster):
    cluster = make_cluster(site_count=1, relays_per_site=1, settings="[relay]\ndrain_timeout_s = 1")
    cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        listcast.Client(context, cluster.create_token("call", "ann")).join().wait()
        wait_until(lambda: cluster.fetch_json("site-0-relay-0", "/v1/status")["attachment_count"])
        start_time = time.monotonic()
        assert cluster.stop_node("site-0-relay-0") == 0
        assert time.monotonic() - start_time < 5


def test_replace_a_directory_replica_with_an_empty_one_elsewhere(own_cluster):
    cluster = own_cluster
    name = "site-1-directory-0"
    with start_load(cluster) as load:
        roster = cluster.run_json("call", "show", "load-0")
        wait_until_safe_to_restart(cluster, name)
        assert cluster.stop_node(name) == 0
        arguments = ("directory", "safe-to-restart", "site-0-directory-0")
        wait_until(lambda: cluster.run_command(*arguments, exit_code=None).returncode == 6)
        check_new_call(cluster, "two-replicas")

        shutil.rmtree(cluster.get_data_directory(name))
        cluster.run_command("cluster", "move-directory", name, *cluster.allocate_hosts(1))
        distribute_files(cluster, load)
        cluster.start_all()

        # From here on every majority includes the new replica.
        wait_until_safe_to_restart(cluster, "site-0-directory-0")
        cluster.stop_node("site-0-directory-0", signal.SIGKILL)
        members = cluster.run_json("call", "show", "load-0")["members"]
        assert [member["id"] for member in members] == [m["id"] for m in roster["members"]]
        load.members[0].client.read_membership().wait()
        check_new_call(cluster, "new-replica")
        load.check_delivery()


def test_add_directory_nodes(own_cluster):
    cluster = own_cluster
    with start_load(cluster) as load:
        roster = cluster.run_json("call", "show", "load-0")
        for site in ("site-0", "site-1", "site-2"):
            cluster.run_command("cluster", "add-directory", site, *cluster.allocate_hosts(1))
            distribute_files(cluster, load)
            cluster.start_all()
            check_new_call(cluster, f"after-{site}")
        members = cluster.run_json("call", "show", "load-0")["members"]
        assert [member["id"] for member in members] == [m["id"] for m in roster["members"]]
        assert cluster.fetch_json("site-2-directory-1", "/v1/status")["shard_count"] > 0
        load.members[0].client.read_membership().wait()
        load.check_delivery()


def test_change_replica_count_and_remove_directory_nodes(make_cluster):
    cluster = make_cluster(replica_count=5, settings="[directory]\nreplica_count = 3")
    cluster.start_all()
    with start_load(cluster) as load:
        roster = cluster.run_json("call", "show", "load-0")
        for step, (command, argument) in enumerate([
            ("set-replica-count", 5),
            ("set-replica-count", 3),
            ("remove-directory", "site-0-directory-0"),
            ("remove-directory", "site-1-directory-1"),
        ]):
            cluster.run_command("cluster", command, argument)
            if command == "remove-directory":
                cluster.stop_node(argument, signal.SIGKILL)
            distribute_files(cluster, load)
            check_new_call(cluster, f"after-{step}")
        members = cluster.run_json("call", "show", "load-0")["members"]
        assert [member["id"] for member in members] == [m["id"] for m in roster["members"]]
        load.members[0].client.read_membership().wait()
        load.check_delivery()
    refusal = cluster.run_command("cluster", "remove-directory", "site-2-directory-0", exit_code=2)
    assert "add one first" in refusal.stderr


def test_rotate_every_key(own_cluster):
    cluster = own_cluster
    old_keys = cluster.read_keys()
    old_token = cluster.create_token("old", "ann")
    with start_load(cluster) as load:
        for stage in ("add", "promote", "retire"):
            cluster.run_command("keys", "rotate", stage, *["--routine"] * (stage == "retire"))
            # Half of the nodes are one stage ahead of the others and of the clients.
            early_names = list(cluster.processes)[::2]
            for name in early_names:
                cluster.processes[name].send_signal(signal.SIGHUP)
            cluster.wait_until_ready(*early_names)
            cluster.run_command("status", exit_code=6)
            check_new_call(cluster, f"during-{stage}")
            distribute_files(cluster, load)
            for member in load.members:
                member.client.read_membership().wait()
                member.client.refresh_token(
                    cluster.create_token(member.client.call_name, member.client.identity)
                )
            load.check_delivery()

        # Clients that joined before the rotation can still attach to a restarted relay.
        name = find_busiest_relay(cluster, load)
        assert cluster.stop_node(name) == 0
        cluster.start_all()
        wait_until(lambda: cluster.fetch_json(name, "/v1/status")["attachment_count"] >= 4)
        load.check_delivery()

    new_keys = cluster.read_keys()
    assert [name for name in old_keys if new_keys[name] == old_keys[name]] == ["version"]
    check_new_call(cluster, "after")
    with listcast.Context(cluster.cluster_file) as context:
        with pytest.raises(listcast.ListcastError) as refusal:
            listcast.Client(context, old_token).join().wait()
        assert refusal.value.code == listcast.ErrorCode.INVALID_TOKEN
    for name in cluster.processes:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            cluster.fetch_text(name, "/v1/status", old_keys["admin"][0]["secret"])


def test_rolling_restart_of_all_nodes(own_cluster):
    cluster = own_cluster
    with start_load(cluster) as load:
        for name, node in cluster.read_nodes().items():
            if node["kind"] == "directory":
                wait_until_safe_to_restart(cluster, name)
            assert cluster.stop_node(name) == 0
            if node["kind"] == "directory":
                check_new_call(cluster, f"without-{name}")
            cluster.start_all()
        load.check_delivery()
        calls = {call["name"]: call for call in cluster.run_json("call", "list")["calls"]}
        assert [calls[f"load-{index}"]["member_count"] for index in range(4)] == [3] * 4


def test_relay_is_not_ready_while_it_connects_to_its_neighbors(make_cluster):
    cluster = make_cluster(site_count=2, relays_per_site=1)
    relay = "site-0-relay-0"
    cluster.start_node(relay)
    cluster.wait_until_ready(relay)
    # Its only neighbor is down, so only the timeout makes it ready.
    assert cluster.fetch_json(relay, "/v1/verdicts")["uptime_s"] >= 1.5
