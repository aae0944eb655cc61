"""Host names, 1:1 NAT and unreachable nodes, on machines that are network namespaces."""

import contextlib
import shutil
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from harness.local_cluster import LISTCAST, Cluster
from harness.network_namespace import NetworkNamespace
from media_load import start_load

MACHINE_COUNT = 4


def run_with_host_names(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    """Runs a command for which machine-N is 192.0.2.N, and that asks no DNS server."""
    lines = [f"192.0.2.{index} machine-{index}\n" for index in range(1, MACHINE_COUNT + 1)]
    (cluster.directory / "hosts").write_text("".join(lines))
    (cluster.directory / "nsswitch.conf").write_text("hosts: files\n")
    script = 'for f in hosts nsswitch.conf; do mount --bind $f /etc/$f || exit; done; exec "$@"'
    return subprocess.run(
        ["unshare", "--mount", "--net", "sh", "-c", script, "sh", LISTCAST, *arguments],
        cwd=cluster.directory, env=cluster.environment, capture_output=True, text=True)


@pytest.fixture
def machines() -> Iterator[list[NetworkNamespace]]:
    """A router, then machines: number N has only 10.0.N.2, which the router maps to 192.0.2.N."""
    with contextlib.ExitStack() as stack:
        router, *others = namespaces = [
            stack.enter_context(contextlib.closing(NetworkNamespace()))
            for _ in range(MACHINE_COUNT + 1)
        ]
        with router.enter():
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        router.run_command("nft add table ip nat")
        for hook, priority in (("prerouting", -100), ("output", -100), ("postrouting", 100)):
            router.run_command(
                f"nft -- add chain nat {hook} {{ type nat hook {hook} priority {priority} ; }}")
        router.run_command("ip address add 198.51.100.1/32 dev lo")
        router.run_command("ip route add 192.0.2.0/24 dev lo src 198.51.100.1")
        for index, machine in enumerate(others, start=1):
            public, private = f"192.0.2.{index}", f"10.0.{index}.2"
            router.connect(machine)
            for command in (
                "ip link set eth0 down",
                f"ip link set eth0 name port{index} up",
                f"ip address add 10.0.{index}.1/24 dev port{index}",
                f"nft add rule nat prerouting ip daddr {public} dnat to {private}",
                f"nft add rule nat output ip daddr {public} dnat to {private}",
                f"nft add rule nat postrouting ip saddr {private} snat to {public}",
            ):
                router.run_command(command)
            machine.run_command(f"ip address add {private}/24 dev eth0")
            machine.run_command(f"ip route add default via 10.0.{index}.1")
        yield namespaces


def test_named_machines_behind_nat_are_added_and_moved(make_cluster, machines):
    def start_node(name):
        host = cluster.read_nodes()[name]["admin_address"].split(":")[0]
        with machines[int(host.rsplit(".", 1)[1])].enter():
            cluster.start_node(name)

    def edit_cluster(*arguments):
        result = run_with_host_names(cluster, "cluster", *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    cluster = make_cluster(site_count=1)
    for file in (cluster.cluster_file, cluster.keys_file):
        file.unlink()
    (cluster.directory / "hosts.toml").write_text("""
        name = "test"
        monitors = ["machine-1/10.0.1.2"]
        [[sites]]
        name = "site-0"
        relays = ["machine-1/10.0.1.2"]
        directories = ["machine-1/10.0.1.2", "machine-2/10.0.2.2", "machine-2/10.0.2.2"]""")
    edit_cluster("generate", "hosts.toml")
    with machines[0].enter():
        for name in cluster.read_nodes():
            start_node(name)
        cluster.wait_until_ready()

        assert "0.0.0.0:7000" in edit_cluster("add-relay", "site-0", "machine-3")
        edit_cluster("add-site", "new", "machine-2")
        edit_cluster("add-gateway", "new", "machine-3")
        edit_cluster("move-directory", "site-0-directory-2", "machine-4")
        cluster.stop_node("site-0-directory-2")
        cluster.run_command("reload", *cluster.processes)
        for name in cluster.read_nodes().keys() - cluster.processes.keys():
            start_node(name)
        cluster.wait_until_ready()
        cluster.stop_node("site-0-relay-0")
        with start_load(cluster, 1, sites=["site-0", "new"], has_backups=False) as load:
            load.wait_for_delivery()
        assert cluster.fetch_json("site-0-relay-1", "/v1/status")["live_neighbor_count"] == 1

    with machines[4].enter():
        cluster.run_command("reload", "--local", "site-0-directory-2")


@pytest.mark.parametrize("host, message", [
    ("224.0.0.1", "multicast"), ("machine-9", 'cannot resolve "machine-9"'),
])
def test_invalid_host_changes_nothing(make_cluster, host, message):
    cluster = make_cluster()
    text = cluster.cluster_file.read_text()
    for command in ("add-relay site-0", "add-site new", "add-directory site-0",
                    "add-gateway site-0", "move-directory site-0-directory-0"):
        result = run_with_host_names(cluster, "cluster", *command.split(), host)
        assert result.returncode == 2 and message in result.stderr
    assert cluster.cluster_file.read_text() == text


def test_multicast_relay_of_an_older_file_is_reported_and_can_be_removed(make_cluster):
    cluster = make_cluster()
    host = cluster.read_nodes()["site-0-relay-1"]["client_address"].split(":")[0]
    cluster.cluster_file.write_text(
        cluster.cluster_file.read_text().replace(f'"{host}:', '"224.0.0.1:'))
    assert "site-0-relay-1" in cluster.run_command("cluster", "validate", exit_code=2).stderr
    cluster.run_command("cluster", "remove-relay", "site-0-relay-1")
    cluster.run_command("cluster", "validate")


def test_blocked_udp_and_a_retired_key_give_different_errors(own_cluster, tmp_path):
    def read_join_error(cluster_file):
        token = cluster.create_token("call", "ann")
        return cluster.run_command("join", "--cluster", cluster_file, "--token", token,
                                   exit_code=3, cwd=tmp_path).stderr

    cluster = own_cluster
    old_file = shutil.copy(cluster.cluster_file, tmp_path / "old.toml")
    for stage in (["add", "--only", "directory"], ["promote"], ["retire", "--routine"]):
        cluster.run_command("keys", "rotate", *stage)
        cluster.run_command("reload")
    assert "the key is retired" in read_join_error(old_file)
    # No datagram leaves this namespace.
    with contextlib.closing(NetworkNamespace()) as machine, machine.enter():
        error = read_join_error(cluster.cluster_file)
    assert "is blocked" in error and "retired" not in error
    assert cluster.read_nodes()["site-0-directory-0"]["client_address"] in error


def test_node_without_its_address_suggests_a_listen_address(make_cluster):
    cluster = make_cluster(site_count=1, replica_count=1, host_addresses=["192.0.2.1"] * 4)
    with contextlib.closing(NetworkNamespace()) as machine, machine.enter():
        result = cluster.run_command("relay", "--name=site-0-relay-0", exit_code=1)
    assert "192.0.2.1" in result.stderr and "_listen" in result.stderr
