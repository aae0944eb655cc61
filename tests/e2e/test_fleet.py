"""The operations of docs/operations.md, on real processes that carry media."""

import shutil
import signal
import time
import urllib.error

import pytest

import listcast
from harness.local_cluster import wait_until
from media_load import check_new_call, find_busiest_relay, get_delivered_count, start_load
from port_forwarder import PortForwarder


def distribute_files(cluster, load):
    cluster.reload_nodes()
    load.context.update_cluster(cluster.cluster_file.read_text())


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


def test_drain_ends_at_its_deadline_if_clients_cannot_move(make_cluster):
    cluster = make_cluster(site_count=1, relays_per_site=1, settings="[relay]\ndrain_timeout_s = 1")
    cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        listcast.Client(context, cluster.create_token("call", "ann")).join().wait()
        wait_until(lambda: cluster.fetch_json("site-0-relay-0", "/v1/status")["attachment_count"])
        start_time = time.monotonic()
        assert cluster.stop_node("site-0-relay-0") == 0
        assert time.monotonic() - start_time < 5


def test_add_and_remove_a_relay(own_cluster):
    cluster = own_cluster
    with start_load(cluster) as load:
        hosts = cluster.allocate_hosts(1)
        (name,) = cluster.run_json("cluster", "add-relay", "site-1", *hosts, "--weight=50")["added"]
        states = {node["state"] for node in cluster.run_json("status", exit_code=6)["nodes"]}
        assert states == {"stale", "unreachable"}
        cluster.start_node(name)
        cluster.wait_until_ready(name)
        distribute_files(cluster, load)
        with start_load(cluster, 2, "after-add") as new_load:
            new_load.check_delivery()
            assert get_delivered_count(cluster, name) > 0
            load.check_delivery()

            for removed_name in (name, "site-0-relay-0"):
                cluster.run_command("relay", "drain", removed_name)
                assert cluster.wait_for_exit(removed_name) == 0
                cluster.run_command("cluster", "remove-relay", removed_name)
            distribute_files(cluster, load)
            new_load.check_delivery()
        load.check_delivery()
    check_new_call(cluster, "after-remove")


def test_add_and_remove_a_site(own_cluster):
    cluster = own_cluster
    with start_load(cluster) as load:
        names = cluster.run_json("cluster", "add-site", "new", *cluster.allocate_hosts(2))["added"]
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_ready("new")
        distribute_files(cluster, load)
        with start_load(cluster, 2, "new-site", ["new", "site-0", "site-2"]) as new_load:
            new_load.check_delivery()
            assert sum(get_delivered_count(cluster, name) for name in names) > 0

            for name in names:
                cluster.run_command("relay", "drain", name, "--no-wait")
            assert [cluster.wait_for_exit(name) for name in names] == [0, 0]
            assert cluster.run_json("cluster", "remove-site", "new")["removed"] == names
            distribute_files(cluster, load)
            new_load.check_delivery()
        load.check_delivery()


def test_nodes_keep_running_on_an_invalid_or_incompatible_file(own_cluster):
    cluster = own_cluster
    text = cluster.cluster_file.read_text()
    with start_load(cluster) as load:
        for old, new, message in [
            ("version = 1", "version = 9", "version 9 is not supported"),
            ("shard_count = 64", "shard_count = 32", "cannot change from 64 to 32"),
        ]:
            cluster.cluster_file.write_text(text.replace(old, new))
            for process in cluster.processes.values():
                process.send_signal(signal.SIGHUP)
            log_files = [cluster.get_log_file(name) for name in cluster.processes]
            wait_until(lambda: all(message in log_file.read_text() for log_file in log_files))
        cluster.cluster_file.write_text(text)
        cluster.run_command("status")
        load.check_delivery()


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


def test_rotate_every_key(own_cluster):
    cluster = own_cluster
    old_keys = cluster.read_keys()
    old_token = cluster.create_token("old", "ann")
    with start_load(cluster) as load:
        for stage in ("add", "promote", "retire"):
            cluster.run_command("keys", "rotate", stage)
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
        for name in cluster.read_nodes("relay"):
            assert cluster.stop_node(name) == 0
            cluster.start_all()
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
            check_new_call(cluster, f"without-{name}")
            cluster.start_all()
        load.check_delivery()
        calls = {call["name"]: call for call in cluster.run_json("call", "list")["calls"]}
        assert [calls[f"load-{index}"]["member_count"] for index in range(4)] == [3] * 4


def test_nodes_run_on_their_exported_keys(make_cluster):
    cluster = make_cluster()
    for name, node in cluster.read_nodes().items():
        keys_file = cluster.directory / f"{node['kind']}-keys.toml"
        cluster.run_command("keys", "export", node["kind"], keys_file)
        cluster.start_node(name, "--keys", keys_file)
    cluster.wait_until_ready()
    check_new_call(cluster, "exported")


def test_listen_addresses_differ_from_advertised_ones(make_cluster):
    cluster = make_cluster(site_count=2, replica_count=3)
    text = cluster.cluster_file.read_text()
    listen_addresses = {}
    for node in {**cluster.read_nodes("relay"), **cluster.read_nodes("directory")}.values():
        (listen_host,) = cluster.allocate_hosts(1)
        for kind in ("client", "peer"):
            line = f'{kind}_address = "{node[kind + "_address"]}"\n'
            host, port = node[kind + "_address"].split(":")
            text = text.replace(line, f'{line}{kind}_listen = "{listen_host}:{int(port) + 1}"\n')
            listen_addresses[host, int(port)] = (listen_host, int(port) + 1)
    cluster.cluster_file.write_text(text)
    with PortForwarder(listen_addresses) as forwarder:
        cluster.start_all()
        check_new_call(cluster, "forwarded")
        assert sum(map(bool, forwarder.forwarded_counts.values())) > len(listen_addresses) / 2


def test_ipv6_with_several_workers(make_cluster):
    cluster = make_cluster(is_ipv6=True, settings="[relay]\nworker_count = 2")
    cluster.start_all()
    with start_load(cluster) as load:
        assert cluster.stop_node(find_busiest_relay(cluster, load)) == 0
        load.check_delivery()
