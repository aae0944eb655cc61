"""`cluster apply` and nodes that register themselves, on real processes that carry media."""

import shutil
import signal

import listcast
import pytest

from harness.local_cluster import LISTCAST, start_process, wait_until
from media_load import MediaLoad
from registered_nodes import (
    list_register_arguments, list_states, start_registered_node, wait_for_running_nodes
)


@pytest.fixture
def cluster(make_cluster):
    generated = make_cluster(gateways_per_site=1)
    generated.start_all()
    return generated


def start_discovering_load(cluster, call_count):
    context = listcast.Context(urls=[cluster.get_gateway_url("site-1-gateway-0")])
    return MediaLoad(context, cluster.read_keys()["token"][0], cluster.sites, call_count)


def test_doubling_and_halving_a_loaded_site_loses_no_packet(cluster):
    kinds = {"new-relay-0": "relay", "new-relay-1": "relay", "new-gateway": "gateway"}
    with start_discovering_load(cluster, 8) as load:
        for (name, kind), host in zip(kinds.items(), cluster.allocate_hosts(3)):
            start_registered_node(cluster, kind, name, host)
        wait_for_running_nodes(cluster)
        wait_until(lambda: any(relays[0] > 6 for relays in load.list_relays()))
        load.check_delivery()
        for name in kinds:
            cluster.processes[name].terminate()
        assert [cluster.wait_for_exit(name) for name in kinds] == [0, 0, 0]
        wait_for_running_nodes(cluster)
        load.check_delivery()


def test_registered_relay_returns_on_a_new_address_and_without_the_directory(cluster):
    first_host, second_host = cluster.allocate_hosts(2)
    start_registered_node(cluster, "relay", "new", first_host)
    wait_for_running_nodes(cluster)
    arguments = list_register_arguments(cluster, "relay", "new", second_host)
    assert "new already runs at" in cluster.run_command(*arguments, exit_code=1).stderr
    arguments = list_register_arguments(cluster, "relay", "other", second_host, "atlantis")
    assert 'no site "atlantis"' in cluster.run_command(*arguments, exit_code=2).stderr

    cluster.stop_node("new", signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory("new"))
    start_registered_node(cluster, "relay", "new", second_host)
    wait_for_running_nodes(cluster)
    cluster.run_command("cluster", "fetch")
    assert cluster.read_nodes()["new"]["client_address"].startswith(f"{second_host}:")

    def has_all_links():
        status = cluster.run_json("status", "new", exit_code=None)["nodes"][0]
        return status["state"] == "ready" and all(
            link["responsive"] for link in cluster.fetch_json("new", "/v1/status")["links"])

    wait_until(has_all_links)
    for name in [*cluster.read_nodes("directory"), "new"]:
        cluster.stop_node(name, signal.SIGKILL)
    start_registered_node(cluster, "relay", "new", second_host)
    wait_until(has_all_links)


def test_apply_keeps_other_changes_and_reports_the_nodes_that_it_missed(cluster):
    directory_names = list(cluster.read_nodes("directory"))
    # The nodes keep the original file, and each of two operators edits a copy.
    first_file, second_file = cluster.directory / "first.toml", cluster.directory / "second.toml"
    for file in (first_file, second_file):
        for suffix in ("", ".applied"):
            shutil.copy(f"{cluster.cluster_file}{suffix}", f"{file}{suffix}")
    start_registered_node(cluster, "relay", "new", *cluster.allocate_hosts(1))
    wait_until(lambda: "new" in list_states(cluster))

    cluster.run_command("cluster", "add-gateway", "site-0", *cluster.allocate_hosts(1),
                        "--cluster", first_file)
    first_file.write_text(first_file.read_text().replace("weight = 1", "weight = 2", 1))
    result = cluster.run_json("cluster", "apply", "--cluster", first_file)
    assert (result["added"], result["loaded_count"]) == (["site-0-gateway-1"], 14)

    text = second_file.read_text()
    second_file.write_text(text.replace("weight = 1", "weight = 3", 1))
    error = cluster.run_command("cluster", "apply", "--cluster", second_file, exit_code=2).stderr
    assert "site-0-relay-0 has changed both in this file and in the cluster" in error
    second_file.write_text(text.replace("telemetry = true", "telemetry = false"))
    cluster.stop_node(directory_names[0], signal.SIGKILL)
    arguments = ["cluster", "apply", "--cluster", second_file, "--wait", 6]
    problems = cluster.run_json(*arguments, exit_code=6)["problems"]
    assert problems.pop(directory_names[0]).startswith("unreachable")
    assert problems.pop("site-0-gateway-1").startswith("unreachable")
    assert problems.keys() == {"new", *cluster.read_nodes("relay")}, problems
    assert all("needs a restart" in problem for problem in problems.values())

    # Only the directory's registers have the changes afterwards, and one disk is lost.
    for name in list(cluster.processes):
        cluster.stop_node(name, signal.SIGKILL)
    for file in cluster.directory.glob("data/*/followed-cluster.toml"):
        file.unlink()
    shutil.rmtree(cluster.get_data_directory(directory_names[1]))
    for name in directory_names:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_command("cluster", "fetch", exit_code=None).returncode == 0)
    nodes = cluster.read_nodes()
    assert {"new", "site-0-gateway-1"} <= nodes.keys() and nodes["site-0-relay-0"]["weight"] == 2
    assert "telemetry = false" in cluster.cluster_file.read_text()


def test_node_that_a_change_removes_drains(cluster):
    start_registered_node(cluster, "gateway", "new", *cluster.allocate_hosts(1))
    wait_for_running_nodes(cluster)
    with start_discovering_load(cluster, 4) as load:
        cluster.run_command("cluster", "fetch")
        cluster.run_command("cluster", "remove-gateway", "new")
        cluster.run_command("cluster", "remove-relay", "site-0-relay-0")
        cluster.run_command("cluster", "apply")
        assert [cluster.wait_for_exit(name) for name in ("new", "site-0-relay-0")] == [1, 0]
        load.check_delivery()
    assert "its next start registers it again" in cluster.get_log_file("new").read_text()


def test_one_of_two_hosts_with_one_name_registers(cluster):
    first_host, *hosts = cluster.allocate_hosts(3)
    # The two then wait for the same revision.
    start_registered_node(cluster, "relay", "earlier", first_host)
    wait_until(lambda: "is in revision" in cluster.get_log_file("earlier").read_text())
    for name, host in zip(("first", "second"), hosts):
        arguments = list_register_arguments(cluster, "relay", name, host)
        arguments[arguments.index("--name") + 1] = "twin"
        with cluster.get_log_file(name).open("ab") as log:
            cluster.processes[name] = start_process([LISTCAST, *arguments], stdout=log, stderr=log)
    [loser] = wait_until(
        lambda: [name for name in ("first", "second") if cluster.processes[name].poll() == 1])
    assert "choose another --name" in cluster.get_log_file(loser).read_text()
    wait_until(lambda: list_states(cluster).get("twin") == "ready")


def test_restore_keeps_a_registration(own_cluster):
    cluster = own_cluster
    start_registered_node(cluster, "relay", "new", *cluster.allocate_hosts(1))
    wait_for_running_nodes(cluster)
    backup = cluster.directory / "backup"
    cluster.run_command("directory", "backup", backup)
    names = list(cluster.read_nodes("directory"))
    for name in names[1:]:
        cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory(name))
    for name in names[1:]:
        cluster.start_node(name)
    cluster.run_command("directory", "restore", backup, cwd=cluster.directory)
    wait_for_running_nodes(cluster)


def test_apply_adds_a_directory_node(own_cluster):
    cluster = own_cluster
    node_file = cluster.directory / "original.toml"
    shutil.copy(cluster.cluster_file, node_file)
    cluster.run_command("cluster", "add-directory", "site-0", *cluster.allocate_hosts(1))
    (name,) = cluster.run_json("cluster", "apply")["added"]
    cluster.start_node(name, "--cluster", node_file)
    wait_for_running_nodes(cluster)
