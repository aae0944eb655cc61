"""Changes to the cluster file, on real processes that carry media (docs/operations.md)."""

import signal

import listcast
from harness.local_cluster import wait_until
from harness.udp_proxy import UdpProxy
from media_load import (
    check_new_call,
    distribute_files,
    find_busiest_relay,
    get_delivered_count,
    start_load,
)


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


def test_relays_on_different_files_keep_forwarding(make_cluster):
    # With 6 relays per site, a relay's neighbors depend on the file.
    cluster = make_cluster(site_count=2, relays_per_site=6)
    cluster.start_all()
    with start_load(cluster, 10) as load:
        hosts = cluster.allocate_hosts(1)
        (name,) = cluster.run_json("cluster", "add-relay", "site-1", *hosts, "--weight=6")["added"]
        cluster.start_node(name)
        cluster.wait_until_ready(name)
        for name, process in cluster.processes.items():
            process.send_signal(signal.SIGHUP)
            cluster.wait_until_ready(name)
            load.check_delivery()
        distribute_files(cluster, load)
        load.wait_for_delivery(1)
        load.check_delivery()


def test_add_and_remove_a_site(own_cluster):
    cluster = own_cluster
    old_context = listcast.Context(cluster.cluster_file)
    with start_load(cluster) as load:
        names = cluster.run_json("cluster", "add-site", "new", *cluster.allocate_hosts(2))["added"]
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_ready("new")
        distribute_files(cluster, load)
        # One member of each call never learns of the new site.
        sites = ["site-0", "new", "site-2"]
        with old_context, start_load(cluster, 2, "new-site", sites, old_context) as new_load:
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


def test_nodes_run_on_their_exported_keys(make_cluster):
    cluster = make_cluster()
    for name, node in cluster.read_nodes().items():
        keys_file = cluster.directory / f"{node['kind']}-keys.toml"
        cluster.run_command("keys", "export", node["kind"], keys_file)
        cluster.start_node(name, "--keys", keys_file)
    cluster.wait_until_ready()
    check_new_call(cluster, "exported")


def test_listen_addresses_differ_from_advertised_ones(make_cluster):
    cluster = make_cluster(site_count=2)
    nodes = {**cluster.read_nodes("relay"), **cluster.read_nodes("directory")}
    with UdpProxy(cluster, "client", nodes) as clients, UdpProxy(cluster, "peer", nodes) as peers:
        cluster.start_all()
        check_new_call(cluster, "forwarded")
    for proxy in (clients, peers):
        reached_kinds = {nodes[end]["kind"] for _, end in proxy.byte_counts if end in nodes}
        assert reached_kinds == {"relay", "directory"}


def test_ipv6(make_cluster):
    cluster = make_cluster(is_ipv6=True)
    cluster.start_all()
    with start_load(cluster) as load:
        assert cluster.stop_node(find_busiest_relay(cluster, load)) == 0
        load.check_delivery()


def test_directory_refuses_data_of_another_shard_layout(own_cluster):
    cluster = own_cluster
    name = "site-0-directory-0"
    check_new_call(cluster, "stored")
    cluster.stop_node(name)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("shard_count = 64", "shard_count = 32"))
    cluster.start_node(name)
    assert cluster.wait_for_exit(name) != 0
    assert "shard" in cluster.get_log_file(name).read_text().splitlines()[-1]
