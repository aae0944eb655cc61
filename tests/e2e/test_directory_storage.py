"""Directory processes whose disks fail, hang, fill up, are restored or hold damaged records."""

import shutil
import signal
import time
from pathlib import Path

import pytest

import listcast
from harness.local_cluster import BUILD_DIRECTORY, Cluster, wait_until

NODES = [f"site-{index}-directory-0" for index in range(3)]


@pytest.fixture
def context(own_cluster):
    with listcast.Context(own_cluster.cluster_file) as client_context:
        yield client_context


def join_call(cluster, context, identity):
    listcast.Client(context, cluster.create_token("call", identity)).join().wait()


def read_identities(cluster, node):
    return [member["identity"] for member in cluster.fetch_json(node, "/v1/calls/call")["members"]]


def start_with_disk_faults(cluster: Cluster, node: str, fault_directory: Path) -> None:
    preload = BUILD_DIRECTORY / "lib" / "libdisk_faults.so"
    environment = {"LD_PRELOAD": str(preload), "DISK_FAULT_DIRECTORY": str(fault_directory)}
    cluster.start_node(node, environment=environment)


def restart_with_disk_faults(cluster: Cluster, node: str, fault_directory: Path) -> None:
    cluster.stop_node(node)
    start_with_disk_faults(cluster, node, fault_directory)
    cluster.wait_until_ready()


def list_open_directories(cluster: Cluster, node: str) -> set[Path]:
    """Returns the directories of all files that the node has open, apart from its log."""
    descriptors = Path(f"/proc/{cluster.processes[node].pid}/fd").iterdir()
    files = {path.resolve() for path in descriptors if path.is_file()}
    return {path.parent for path in files - {cluster.get_log_file(node).resolve()}}


def test_restore_of_every_file_loses_no_change(
    own_cluster: Cluster, context: listcast.Context, tmp_path: Path
) -> None:
    cluster = own_cluster
    restored, lagging, current = NODES
    join_call(cluster, context, "ann")
    directories = list_open_directories(cluster, restored)
    assert all(path.is_relative_to(cluster.directory.resolve()) for path in directories)
    cluster.processes[restored].send_signal(signal.SIGSTOP)
    backups = {path: shutil.copytree(path, tmp_path / "backup" / path.name) for path in directories}
    cluster.processes[restored].send_signal(signal.SIGCONT)
    cluster.stop_node(lagging, signal.SIGKILL)
    cluster.wait_until_ready(restored, current)
    join_call(cluster, context, "bob")
    cluster.run_command("call", "kick", "call", "ann")

    for node in (restored, current):
        cluster.stop_node(node, signal.SIGKILL)
    for path, backup in backups.items():
        shutil.rmtree(path)
        shutil.copytree(backup, path)
    for node in (restored, lagging):
        cluster.start_node(node)
    texts = ("0 of 64 shards are recovered", f"{current} blocks 64 shards: it is unreachable")
    wait_until(lambda: all(
        text in cluster.run_command("status", restored, exit_code=None).stdout
        for text in texts
    ))
    assert f"move-directory {current}" in cluster.run_command("status", exit_code=None).stdout

    cluster.start_all()
    cluster.stop_node(current, signal.SIGKILL)
    assert read_identities(cluster, restored) == ["bob"]


def test_idle_node_with_a_hung_disk_is_not_ready(own_cluster: Cluster, tmp_path: Path) -> None:
    cluster = own_cluster
    restart_with_disk_faults(cluster, NODES[0], tmp_path)
    (tmp_path / "hang").touch()
    wait_until(lambda: "stalled" in cluster.run_command("status", exit_code=None).stdout)
    assert "listcast_directory_disk_stalled 1" in cluster.fetch_text(NODES[0], "/metrics")
    command = ["directory", "safe-to-restart", NODES[1]]
    wait_until(lambda: cluster.run_json(*command, exit_code=None)["stalled_peers"] == NODES[:1])
    assert cluster.run_command(*command, exit_code=None).returncode != 0
    (tmp_path / "hang").unlink()
    cluster.wait_until_ready()
    wait_until(lambda: cluster.run_json(*command, exit_code=None)["safe_to_restart"])


def test_node_answers_while_its_failed_disk_hangs(own_cluster: Cluster, tmp_path: Path) -> None:
    restart_with_disk_faults(own_cluster, NODES[0], tmp_path)
    (tmp_path / "sync").touch()
    wait_until(lambda: own_cluster.fetch_json(NODES[0], "/v1/status")["storage_failed"])
    (tmp_path / "sync").rename(tmp_path / "hang")
    # The node retries every 2 s.
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        assert "not-ready" in own_cluster.run_command("status", NODES[0], exit_code=6).stdout
        time.sleep(0.2)
    (tmp_path / "hang").unlink()
    own_cluster.wait_until_ready()


@pytest.mark.parametrize("fault, message", [("full", "disk is full"), ("sync", "I/O error")])
def test_node_with_a_failing_disk_stops_voting_and_returns_unattended(
    own_cluster, context, tmp_path, fault, message
):
    cluster = own_cluster
    restart_with_disk_faults(cluster, NODES[0], tmp_path)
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


def wait_for_storage_failure(cluster: Cluster, node: str) -> None:
    command = ["status", node]
    wait_until(lambda: "storage failed" in cluster.run_command(*command, exit_code=None).stdout)


def fill_disk(cluster: Cluster, node: str, fault_directory: Path) -> None:
    restart_with_disk_faults(cluster, node, fault_directory)
    (fault_directory / "full").touch()
    wait_for_storage_failure(cluster, node)


def test_node_that_starts_on_a_full_disk_returns_unattended(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = own_cluster
    cluster.stop_node(NODES[0])
    shutil.rmtree(cluster.get_data_directory(NODES[0]))
    (tmp_path / "full").touch()
    start_with_disk_faults(cluster, NODES[0], tmp_path)
    wait_for_storage_failure(cluster, NODES[0])
    (tmp_path / "full").unlink()
    cluster.wait_until_ready()


def test_node_with_a_full_disk_is_safe_to_restart_only_beside_a_majority(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = own_cluster
    fill_disk(cluster, NODES[0], tmp_path)
    command = ["directory", "safe-to-restart", NODES[0]]
    wait_until(lambda: cluster.run_command(*command, exit_code=None).returncode == 0)

    cluster.stop_node(NODES[1], signal.SIGKILL)
    wait_until(lambda: cluster.run_command(*command, exit_code=None).returncode == 6)
    for node in NODES[:2]:
        text = f"{node} is unreachable and blocks 64 shards"
        wait_until(lambda: text in str(cluster.fetch_json(NODES[2], "/v1/status")["problem"]))


def test_node_with_a_full_disk_takes_one_step_and_refuses_the_second(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = own_cluster
    fill_disk(cluster, NODES[0], tmp_path)
    cluster.run_command("cluster", "add-directory", "site-1", *cluster.allocate_hosts(1))
    cluster.run_command("reload", *cluster.processes)
    accepted_text = cluster.cluster_file.read_text()
    cluster.run_command("cluster", "add-directory", "site-2", *cluster.allocate_hosts(1))
    assert "more than one" in cluster.run_command("reload", NODES[0], exit_code=2).stdout
    cluster.cluster_file.write_text(accepted_text)
    (tmp_path / "full").unlink()
    cluster.start_all()


def test_backup_from_before_a_rebuild_is_ignored(own_cluster: Cluster, tmp_path: Path) -> None:
    cluster = own_cluster
    data_directory = cluster.get_data_directory(NODES[0])
    with listcast.Context(cluster.cluster_file) as context:
        join_call(cluster, context, "old")
        for node in NODES:
            cluster.stop_node(node)
            shutil.move(cluster.get_data_directory(node), tmp_path / node)
        cluster.start_all()
    with listcast.Context(cluster.cluster_file) as context:
        join_call(cluster, context, "new")
        cluster.stop_node(NODES[0])
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / NODES[0], data_directory)
        cluster.start_node(NODES[0])
        wait_until(lambda: "another directory" in cluster.run_command("status", exit_code=6).stdout)
        assert cluster.fetch_json(NODES[0], "/v1/status")["recovered_shard_count"] == 0
        assert read_identities(cluster, NODES[1]) == ["new"]
        cluster.stop_node(NODES[0])
        shutil.rmtree(data_directory)
        cluster.start_all()
        assert read_identities(cluster, NODES[0]) == ["new"]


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
