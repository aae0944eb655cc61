"""The cluster file beside power losses, restores and registrations.

As under systemd, each node has a cluster file and a data directory of its own.
"""

import shutil
import signal
import time
import tomllib

import listcast
import pytest

from harness.local_cluster import Cluster, wait_until
from registered_nodes import (
    list_register_arguments, list_states, start_registered_node, wait_for_running_nodes
)


class DeployedCluster(Cluster):
    def get_node_file(self, name):
        return self.directory / f"{name}.toml"

    def install_file(self, *names):
        for name in names:
            shutil.copy(self.cluster_file, self.get_node_file(name))

    def start_node(self, name):
        if not self.get_node_file(name).exists():
            self.install_file(name)
        arguments = ["--cluster", self.get_node_file(name), "--keys", self.keys_file]
        if self.read_nodes()[name]["kind"] == "relay":
            arguments += ["--data-directory", self.get_data_directory(name)]
        super().start_node(name, *arguments)

    def register_relays(self, *names):
        for name in names:
            start_registered_node(self, "relay", name, *self.allocate_hosts(1))
            wait_until(lambda: "is in revision" in self.get_log_file(name).read_text())

    def cut_power(self, *names):
        for name in names:
            self.stop_node(name, signal.SIGKILL)
            self.discard_restart_marker(name)

    def erase_disks(self, *names):
        self.cut_power(*names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name))

    def start_nodes(self, *names):
        for name in names:
            self.start_node(name)

    def rotate_directory_key(self):
        for stage in (["add", "--only", "directory"], ["promote"], ["retire", "--routine"]):
            self.run_command("keys", "rotate", *stage)
            for process in self.processes.values():
                process.send_signal(signal.SIGHUP)
            wait_until(lambda: self.run_command("cluster", "apply", "--wait", 0, exit_code=None)
                       .returncode in (0, 6))
            self.run_command("status", "--wait", 30, *self.processes)

    def fetch_stored_config(self):
        """Returns what a new operator gets."""
        path = shutil.copy(self.cluster_file, self.directory / "fetched.toml")
        path.with_suffix(".toml.applied").unlink(missing_ok=True)
        self.run_command("cluster", "fetch", "--cluster", path)
        return tomllib.loads(path.read_text())

    def list_stored_names(self, table):
        return {entry["name"] for entry in self.fetch_stored_config().get(table, [])}

    def check_join(self):
        with listcast.Context(self.cluster_file) as context:
            listcast.Client(context, self.create_token("call", "ann")).join().wait()


DIRECTORIES = [f"site-{index}-directory-0" for index in range(3)]


@pytest.fixture
def directory_count():
    return 3


@pytest.fixture
def cluster(tmp_path, directory_count):
    options = {"relays_per_site": 1, "replica_count": directory_count}
    with DeployedCluster(tmp_path / "cluster", **options) as deployed:
        deployed.start_all()
        yield deployed


def test_restore_onto_new_machines_keeps_their_addresses(cluster):
    cluster.register_relays("first", "second", "third", "fourth")
    backup = cluster.directory / "backup"
    cluster.run_command("directory", "backup", backup)
    cluster.erase_disks(*DIRECTORIES)
    for name in DIRECTORIES:
        cluster.run_command("cluster", "move-directory", name, *cluster.allocate_hosts(1))
    expected_directories = tomllib.loads(cluster.cluster_file.read_text())["directories"]
    cluster.install_file(*DIRECTORIES)
    cluster.start_nodes(*DIRECTORIES)
    cluster.run_command("directory", "restore", backup, cwd=cluster.directory)
    wait_until(lambda: "fourth" in list_states(cluster))
    assert cluster.fetch_stored_config()["directories"] == expected_directories
    cluster.cut_power(*DIRECTORIES)
    cluster.start_nodes(*DIRECTORIES)
    cluster.wait_until_ready(*DIRECTORIES)
    cluster.check_join()


def test_restore_keeps_the_registrations_since_the_backup(cluster):
    cluster.register_relays("first")
    backup = cluster.directory / "backup"
    cluster.run_command("directory", "backup", backup)
    cluster.register_relays("second", "third")
    wait_for_running_nodes(cluster)
    cluster.erase_disks(*DIRECTORIES)
    cluster.start_nodes(*DIRECTORIES)
    cluster.run_command("directory", "restore", backup, cwd=cluster.directory)
    wait_for_running_nodes(cluster)


def test_apply_beside_a_node_without_a_majority_keeps_saved_changes(cluster):
    other_file = cluster.directory / "other.toml"
    for suffix in ("", ".applied"):
        shutil.copy(f"{cluster.cluster_file}{suffix}", f"{other_file}{suffix}")
    cluster.run_command("cluster", "add-site", "sydney", *cluster.allocate_hosts(1))
    # No node has kept a copy of the revision yet.
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    cluster.cut_power(*DIRECTORIES)
    cluster.start_node(DIRECTORIES[0])
    wait_until(lambda: list_states(cluster)[DIRECTORIES[0]] == "not-ready")
    other = ("--cluster", other_file)
    assert cluster.run_command("cluster", "fetch", *other, exit_code=None).returncode in (0, 3)

    cluster.run_command("cluster", "add-gateway", "site-0", *cluster.allocate_hosts(1), *other)
    cluster.start_nodes(*DIRECTORIES[1:])
    arguments = ("cluster", "apply", "--wait", 0, *other)
    wait_until(lambda: cluster.run_command(*arguments, exit_code=None).returncode in (0, 6))
    assert "sydney" in cluster.list_stored_names("sites")
    assert cluster.list_stored_names("gateways") == {"site-0-gateway-0"}


@pytest.mark.parametrize("fetches", [True, False])
def test_machine_is_replaced_after_a_power_loss(cluster, fetches):
    cluster.register_relays("first", "second")
    wait_for_running_nodes(cluster)
    *survivors, lost_name = DIRECTORIES
    cluster.erase_disks(lost_name)
    cluster.cut_power(*survivors)
    cluster.start_nodes(*survivors)
    wait_until(lambda: {list_states(cluster)[name] for name in survivors} == {"not-ready"})
    if fetches:
        assert not cluster.run_json("cluster", "fetch")["confirmed"]
        assert "second" in cluster.read_nodes()
    cluster.run_command("cluster", "move-directory", lost_name, *cluster.allocate_hosts(1))
    cluster.install_file(*DIRECTORIES)
    cluster.run_command("reload", *survivors)
    cluster.start_node(lost_name)
    wait_for_running_nodes(cluster)
    cluster.check_join()


def test_reload_refuses_a_file_that_it_cannot_merge(cluster):
    name = "site-0-relay-0"
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("weight = 1", "weight = 2", 1))
    cluster.run_command("cluster", "apply")
    cluster.get_node_file(name).write_text(text.replace("weight = 1", "weight = 3", 1))
    assert "has changed both" in cluster.run_command("reload", name, exit_code=2).stdout
    # The node still follows the directory.
    cluster.register_relays("new")
    wait_for_running_nodes(cluster)


def test_status_fails_for_edits_that_no_node_runs(cluster):
    cluster.register_relays("first", "second")
    wait_for_running_nodes(cluster)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text("# A note\n" + text.replace("weight = 1", "weight = 2", 1))
    assert set(list_states(cluster).values()) == {"stale"}
    cluster.run_command("cluster", "apply")
    cluster.run_command("status")
    assert "# A note" in cluster.cluster_file.with_suffix(".toml.previous").read_text()
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text("# A note\n" + text.replace("weight = 2", "weight = 3"))
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    assert "# A note" in cluster.cluster_file.read_text()


@pytest.mark.parametrize("directory_count", [4])
def test_step_that_a_node_missed_completes_after_a_power_loss(cluster):
    removed_name, late_name = "site-0-directory-1", DIRECTORIES[2]
    removed_entry = cluster.read_nodes()[removed_name]
    cluster.cut_power(late_name)
    cluster.run_command("cluster", "remove-directory", removed_name)
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    for name in DIRECTORIES[:2]:
        wait_until((cluster.get_data_directory(name) / "followed-cluster.toml").exists)
    # The removed node has had as long to store the file.
    time.sleep(2)
    cluster.cut_power(*DIRECTORIES[:2], removed_name)
    nodes = cluster.read_nodes()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "read_nodes", lambda: {**nodes, removed_name: removed_entry})
        cluster.start_nodes(*DIRECTORIES, removed_name)
    cluster.wait_until_ready()
    assert cluster.processes[removed_name].poll() is None


def test_step_cannot_be_undone_before_the_nodes_have_loaded_it(cluster):
    text = cluster.cluster_file.read_text()
    cluster.run_command("cluster", "add-directory", "site-0", *cluster.allocate_hosts(1))
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=6)
    cluster.cluster_file.write_text(text.replace('"test"\n', '"test"\nrevision = 2\n', 1))
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=2)
    assert len(cluster.fetch_stored_config()["directories"]) == 4


def test_nodes_that_missed_a_key_rotation_start_with_the_current_file(cluster):
    host = cluster.allocate_hosts(1)[0]
    start_registered_node(cluster, "relay", "new", host)
    wait_for_running_nodes(cluster)
    cluster.cut_power("new")
    cluster.run_command("cluster", "fetch")
    cluster.run_command("cluster", "remove-relay", "new")
    cluster.rotate_directory_key()
    cluster.erase_disks(DIRECTORIES[0])
    cluster.start_node(DIRECTORIES[0])
    start_registered_node(cluster, "relay", "new", host)
    wait_for_running_nodes(cluster)


def test_copied_change_is_stored_once_the_majority_returns(cluster):
    cluster.register_relays("first")
    wait_for_running_nodes(cluster)
    # The node that saves registrations misses the copy.
    lost_names = sorted(
        DIRECTORIES, key=lambda name: "saved revision" in cluster.get_log_file(name).read_text()
    )[1:]
    cluster.cut_power(*lost_names)
    cluster.run_command("cluster", "fetch")
    cluster.run_command("cluster", "add-site", "sydney", *cluster.allocate_hosts(1))
    cluster.install_file(*cluster.processes)
    cluster.run_command("reload", *cluster.processes)
    cluster.start_node("sydney-relay-0")
    # Its registration competes with the copy.
    start_registered_node(cluster, "gateway", "second", *cluster.allocate_hosts(1))
    cluster.start_nodes(*lost_names)
    wait_for_running_nodes(cluster)
    assert "sydney" in cluster.list_stored_names("sites")


def test_copied_file_of_a_higher_revision_keeps_the_registered_nodes(cluster):
    cluster.register_relays("first")
    wait_for_running_nodes(cluster)
    text = cluster.cluster_file.read_text().replace("weight = 1", "weight = 2", 1)
    cluster.cluster_file.write_text(text.replace('"test"\n', '"test"\nrevision = 9\n', 1))
    cluster.install_file(*DIRECTORIES)
    cluster.run_command("reload", *DIRECTORIES)
    cluster.register_relays("second")
    wait_for_running_nodes(cluster)
    assert cluster.fetch_stored_config()["relays"][0]["weight"] == 2


def test_apply_undoes_an_edit_that_was_copied(cluster):
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    cluster.run_command("cluster", "add-gateway", "site-0", *cluster.allocate_hosts(1))
    cluster.install_file(*DIRECTORIES)
    cluster.run_command("reload", *DIRECTORIES)
    wait_until(lambda: cluster.list_stored_names("gateways"))
    cluster.run_command("cluster", "remove-gateway", "site-0-gateway-0")
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    assert not cluster.list_stored_names("gateways")


def copy_with_hangup(cluster):
    cluster.install_file(*DIRECTORIES)
    for name in DIRECTORIES:
        cluster.processes[name].send_signal(signal.SIGHUP)


def test_apply_undoes_a_copy_that_was_loaded_by_a_signal(cluster):
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    cluster.run_command("cluster", "add-gateway", "site-0", *cluster.allocate_hosts(1))
    copy_with_hangup(cluster)
    wait_until(lambda: cluster.list_stored_names("gateways"))
    cluster.run_command("cluster", "add-site", "sydney", *cluster.allocate_hosts(1))
    cluster.run_command("cluster", "remove-gateway", "site-0-gateway-0")
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    assert not cluster.list_stored_names("gateways")


@pytest.mark.xfail(strict=True, raises=LookupError, reason="no command has seen the copied file")
def test_apply_undoes_a_manual_edit_that_was_loaded_by_a_signal(cluster):
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("weight = 1", "weight = 2", 1))
    copy_with_hangup(cluster)
    wait_until(lambda: cluster.fetch_stored_config()["relays"][0]["weight"] == 2)
    cluster.cluster_file.write_text(text)
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    if cluster.fetch_stored_config()["relays"][0]["weight"] != 1:
        raise LookupError("the stored file lacks the edit")


def test_returning_node_does_not_store_a_copy_that_an_apply_has_undone(cluster):
    name = DIRECTORIES[0]
    cluster.run_command("cluster", "apply")
    cluster.stop_node(name)
    cluster.run_command("cluster", "add-gateway", "site-0", *cluster.allocate_hosts(1))
    cluster.install_file(name)
    cluster.run_command("cluster", "remove-gateway", "site-0-gateway-0")
    wait_until(lambda: cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
               .returncode == 6)
    cluster.start_node(name)
    wait_until(lambda: "has stored a later file" in cluster.get_log_file(name).read_text()
               or cluster.list_stored_names("gateways"))
    assert not cluster.list_stored_names("gateways")


def test_gateway_that_registered_since_the_backup_can_move(cluster):
    cluster.run_command("cluster", "apply")
    backup = cluster.directory / "backup"
    cluster.run_command("directory", "backup", backup)
    start_registered_node(cluster, "gateway", "moving", *cluster.allocate_hosts(1))
    wait_for_running_nodes(cluster)
    cluster.erase_disks(*DIRECTORIES)
    cluster.start_nodes(*DIRECTORIES)
    cluster.run_command("directory", "restore", backup, cwd=cluster.directory)
    wait_for_running_nodes(cluster)
    cluster.stop_node("moving", signal.SIGKILL)
    start_registered_node(cluster, "gateway", "moving", *cluster.allocate_hosts(1))
    wait_for_running_nodes(cluster)


def test_gateway_with_the_name_of_a_relay_is_refused(cluster):
    host = cluster.allocate_hosts(1)[0]
    arguments = list_register_arguments(cluster, "gateway", "site-0-relay-0", host)
    assert "site-0-relay-0 is a relay" in cluster.run_command(*arguments, exit_code=2).stderr


def test_relays_keep_their_ids(cluster):
    host = cluster.allocate_hosts(1)[0]
    start_registered_node(cluster, "relay", "new", host)
    wait_until(lambda: "new" in list_states(cluster))
    # The operator's file gives it the id of the registered relay.
    arguments = ("cluster", "add-relay", "site-1", *cluster.allocate_hosts(1))
    (name,) = cluster.run_json(*arguments)["added"]
    cluster.install_file(name)
    cluster.run_command("cluster", "apply", "--wait", 0, exit_code=None)
    cluster.start_node(name)
    wait_for_running_nodes(cluster)
    expected_relays = cluster.fetch_stored_config()["relays"]

    assert cluster.stop_node("new") == 0
    assert "new" not in cluster.list_stored_names("relays")
    shutil.rmtree(cluster.get_data_directory("new"))
    start_registered_node(cluster, "relay", "new", host)
    wait_until(lambda: "new" in list_states(cluster))
    relays = cluster.fetch_stored_config()["relays"]
    assert sorted(relays, key=str) == sorted(expected_relays, key=str)


def test_interrupt_does_not_wait_for_a_paused_directory(cluster):
    cluster.register_relays("new")
    wait_until(lambda: "serves clients" in cluster.get_log_file("new").read_text())
    for name in DIRECTORIES:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    cluster.processes["new"].send_signal(signal.SIGINT)
    # A drained node tries for 10 s.
    assert cluster.processes["new"].wait(8) == 0
