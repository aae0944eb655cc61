"""Fails and restores the nodes of a cluster that runs in a network namespace of its own."""
import shutil
import signal
import subprocess
from pathlib import Path

from harness.local_cluster import Cluster

from .members import EventLog

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "drain": signal.SIGTERM}
FILTER_TABLE = """table ip faults {
    set hosts { type ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr @hosts drop; ip daddr @hosts drop; }
}"""


class Nodes:
    def __init__(self, cluster: Cluster, log: EventLog, backend_file: Path) -> None:
        self.cluster, self.log, self.backend_file = cluster, log, backend_file
        # The latest action on each node that has not been restored.
        self.failures: dict[str, str] = {}
        subprocess.run(["nft", "-f", "-"], input=FILTER_TABLE, text=True, check=True)
        for name in cluster.read_nodes():
            self.start_node(name)
        cluster.wait_until_ready()
        for name in cluster.read_nodes("directory"):
            cluster.processes[name].send_signal(signal.SIGSTOP)
            shutil.copytree(cluster.get_data_directory(name), cluster.directory / "old" / name)
            cluster.processes[name].send_signal(signal.SIGCONT)

    def start_node(self, name: str) -> None:
        options = ["--backend-file", self.backend_file] if "directory" in name else []
        self.cluster.start_node(name, *options)

    def fail_node(self, name: str, action: str) -> None:
        """`action` is one of SIGNALS, or "cut", which drops the traffic of the node's address."""
        self.log.add_event("fault", node=name, action=action)
        if action == "cut":
            host = self.cluster.read_nodes()[name]["admin_address"].rpartition(":")[0]
            subprocess.run(["nft", f"add element ip faults hosts {{ {host} }}"], check=True)
        else:
            self.cluster.processes[name].send_signal(SIGNALS[action])
        if action == "kill" or name not in self.failures:
            self.failures[name] = action

    def restore_nodes(self, disk: str) -> None:
        """A killed directory node restarts with its "own", an "old" or an "empty" disk."""
        subprocess.run(["nft", "flush set ip faults hosts"], check=True)
        for name in self.failures:
            self.cluster.processes[name].send_signal(signal.SIGCONT)
        for name, action in self.failures.items():
            if action in ("kill", "drain"):
                exit_code = self.cluster.wait_for_exit(name)
                self.log.add_event("exit", node=name, is_expected=action == "kill" or not exit_code)
                if "directory" in name and disk != "own":
                    shutil.rmtree(self.cluster.get_data_directory(name))
                    if disk == "old":
                        shutil.copytree(self.cluster.directory / "old" / name,
                                        self.cluster.get_data_directory(name))
                self.start_node(name)
        self.failures.clear()
        for name in self.cluster.read_nodes():
            if self.cluster.processes[name].poll() is not None:
                self.log.add_event("exit", node=name, is_expected=False)
                self.cluster.wait_for_exit(name)
                self.start_node(name)

    def record_status(self) -> None:
        """`status` also fails if a node lacks the current cluster file."""
        result = self.cluster.run_command("status", "--wait", 30, exit_code=None)
        self.log.add_event("status", is_ready=not result.returncode,
                           text=result.stdout if result.returncode else "")

    def change_fleet(self, site: str) -> None:
        """Adds a third relay to `site`, or removes it."""
        name = next((name for name in self.cluster.read_nodes("relay")
                     if site in name and name[-2:] not in ("-0", "-1")), None)
        if name:
            self.cluster.run_command("cluster", "remove-relay", name)
        else:
            self.cluster.run_command("cluster", "add-relay", site, *self.cluster.allocate_hosts(1))
        while self.cluster.run_command(
                "cluster", "apply", "--wait", 1, exit_code=None).returncode == 3:
            pass
        self.log.add_event("fleet_changed", site=site, removed=name)
        if name:
            self.cluster.stop_node(name)
        for added in self.cluster.read_nodes().keys() - self.cluster.processes.keys():
            self.start_node(added)
