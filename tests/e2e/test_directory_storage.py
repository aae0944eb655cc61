"""Directory processes whose disks fail, fill up or hold damaged records."""

import signal

import pytest

import listcast
from harness.local_cluster import BUILD_DIRECTORY, wait_until

NODES = [f"site-{index}-directory-0" for index in range(3)]


@pytest.fixture
def context(own_cluster):
    with listcast.Context(own_cluster.cluster_file) as client_context:
        yield client_context


def join_call(cluster, context, identity):
    listcast.Client(context, cluster.create_token("call", identity)).join().wait()


def read_identities(cluster, node):
    return [member["identity"] for member in cluster.fetch_json(node, "/v1/calls/call")["members"]]


@pytest.mark.parametrize("fault, message", [("full", "disk is full"), ("sync", "I/O error")])
def test_node_with_a_failing_disk_stops_voting_and_returns_unattended(
    own_cluster, context, tmp_path, fault, message
):
    cluster = own_cluster
    cluster.stop_node(NODES[0])
    preload = BUILD_DIRECTORY / "lib" / "libdisk_faults.so"
    environment = {"LD_PRELOAD": str(preload), "DISK_FAULT_DIRECTORY": str(tmp_path)}
    cluster.start_node(NODES[0], environment=environment)
    cluster.wait_until_ready()
    join_call(cluster, context, "ann")

    (tmp_path / fault).touch()
    join_call(cluster, context, "bob")
    assert message in wait_until(lambda: cluster.fetch_json(NODES[0], "/v1/status")["problem"])
    wait_until(lambda: not cluster.fetch_json(NODES[1], "/v1/status")["safe_to_restart"])
    join_call(cluster, context, "eve")

    (tmp_path / fault).unlink()
    cluster.wait_until_ready()
    cluster.stop_node(NODES[1], signal.SIGKILL)
    assert read_identities(cluster, NODES[0]) == ["ann", "bob", "eve"]


def test_damaged_record_is_replaced_by_a_copy(own_cluster, context):
    cluster = own_cluster
    join_call(cluster, context, "annabelle")
    wait_until(lambda: cluster.fetch_json(NODES[0], "/v1/status")["call_count"] == 1)
    cluster.stop_node(NODES[0])
    database = cluster.get_data_directory(NODES[0]) / "directory.sqlite"
    database.write_bytes(database.read_bytes().replace(b"annabelle", b"annabella"))
    cluster.start_all()
    assert "wrong checksum" in cluster.get_log_file(NODES[0]).read_text()
    assert read_identities(cluster, NODES[0]) == ["annabelle"]


def test_joins_resume_when_one_of_two_killed_nodes_restarts(own_cluster, context):
    cluster = own_cluster
    join_call(cluster, context, "ann")
    for node in NODES[:2]:
        cluster.stop_node(node, signal.SIGKILL)
    cluster.start_node(NODES[0])
    cluster.wait_until_ready(NODES[0], NODES[2])
    join_call(cluster, context, "bob")
    assert read_identities(cluster, NODES[0]) == ["ann", "bob"]
