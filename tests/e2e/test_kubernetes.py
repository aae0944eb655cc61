"""The containers of deploy/kubernetes, each in new namespaces, as a kubelet would start them."""

import json
import re
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest
import yaml

from harness.local_cluster import LISTCAST, SOURCE_DIRECTORY, start_process, wait_until
from media_load import check_new_call

MANIFEST_DIRECTORY = SOURCE_DIRECTORY / "deploy" / "kubernetes"


class Pod:
    def __init__(self, cluster, kind, host):
        self.cluster, self.kind, self.host = cluster, kind, host
        self.documents = list(yaml.safe_load_all((MANIFEST_DIRECTORY / f"{kind}.yaml").read_text()))
        self.specification = self.documents[0]["spec"]["template"]["spec"]
        [self.container] = self.specification["containers"]
        self.volumes = {mount["mountPath"]: cluster.directory / f"{kind}-{mount['name']}"
                        for mount in self.container["volumeMounts"]}
        for volume in self.volumes.values():
            volume.mkdir()
        cluster.run_command("keys", "export", kind, self.volumes["/etc/listcast"] / "keys.toml")
        if kind == "directory":
            shutil.copy(cluster.cluster_file, self.volumes["/etc/listcast"])

    def start_container(self, name):
        """`name` is the node's. The container's program is process 1."""
        kustomization = yaml.safe_load((MANIFEST_DIRECTORY / "kustomization.yaml").read_text())
        literals = kustomization["configMapGenerator"][0]["literals"]
        variables = dict(text.split("=") for text in literals)
        variables.update(LISTCAST_SITE="site-0",
                         LISTCAST_REGISTER=self.cluster.get_url("site-1-directory-0", ""))
        variables.update({entry["name"]: self.host for entry in self.container.get("env", [])})
        text = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]],
                      json.dumps(self.container["args"]))
        for path, volume in self.volumes.items():
            text = text.replace(path, str(volume))
        assert self.specification["hostNetwork"]
        namespaces = ["--pid", "--uts", *([] if self.specification.get("hostIPC") else ["--ipc"])]
        with self.cluster.get_log_file(name).open("ab") as log:
            self.cluster.processes[name] = start_process(
                [shutil.which("unshare"), *namespaces, "--kill-child", LISTCAST, *json.loads(text)],
                env=variables, stdout=log, stderr=log)

    def stop_container(self, name):
        """Returns the exit code."""
        pid = self.cluster.processes[name].pid
        child_pid = Path(f"/proc/{pid}/task/{pid}/children").read_text().strip()
        subprocess.run(["kill", child_pid], check=True)
        return self.cluster.wait_for_exit(name)

    def fetch_text(self, path, port_name="admin"):
        port = {port["name"]: port["containerPort"] for port in self.container["ports"]}[port_name]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://{self.host}:{port}{path}", timeout=5).read().decode()
        except OSError:
            return None

    def wait_for_probes(self):
        for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
            request = self.container[probe]["httpGet"]
            wait_until(lambda: self.fetch_text(request["path"], request["port"]))


@pytest.fixture
def cluster(namespace, make_cluster):
    """It has the default ports, which the manifests expect."""
    generated = make_cluster()
    hosts_file = generated.directory / "hosts.toml"
    text = re.sub(r"first_port = \d+\n", "", hosts_file.read_text())
    # The directory's marker outlasts the test.
    hosts_file.write_text(text.replace('"test"', f'"test-{generated.first_port}"'))
    for file in (generated.cluster_file, generated.keys_file):
        file.unlink()
    generated.run_command("cluster", "generate", hosts_file, cwd=generated.directory)
    return generated


def test_relay_and_gateway_pods_register_report_their_load_and_leave(cluster):
    cluster.start_all()
    [host] = cluster.allocate_hosts(1)
    pods = {f"site-0-{kind}-{host}": Pod(cluster, kind, host) for kind in ("relay", "gateway")}
    for name, pod in pods.items():
        pod.start_container(name)
    for pod in pods.values():
        pod.wait_for_probes()
        [metric] = pod.documents[2]["spec"]["metrics"]
        assert f"\n{metric['pods']['metric']['name']}" in pod.fetch_text("/metrics")
    cluster.run_command("cluster", "fetch")
    for name, pod in pods.items():
        node = cluster.read_nodes()[name]
        assert {value for key, value in node.items() if key.endswith("_address")} == {
            f"{host}:{port['containerPort']}" for port in pod.container["ports"]}
    assert [pod.stop_container(name) for name, pod in pods.items()] == [0, 0]
    cluster.run_command("cluster", "fetch")
    assert not pods.keys() & cluster.read_nodes().keys()


def test_new_directory_pod_beside_a_dead_node_blocks_no_shard(cluster):
    name = "site-0-directory-0"
    pod = Pod(cluster, "directory", cluster.read_nodes()[name]["admin_address"].split(":")[0])
    pod.start_container(name)
    cluster.start_all()
    cluster.stop_node("site-2-directory-0", signal.SIGKILL)
    assert pod.stop_container(name) == 0
    pod.start_container(name)
    pod.wait_for_probes()
    check_new_call(cluster, "after-restart")
