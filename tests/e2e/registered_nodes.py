"""Relays and gateways that add themselves to a running cluster."""

from harness.local_cluster import LISTCAST, start_process, wait_until


def list_register_arguments(cluster, kind, name, host, site="site-0"):
    """The node has only its role's keys and one URL."""
    keys_file = cluster.directory / f"{kind}-keys.toml"
    if not keys_file.exists():
        cluster.run_command("keys", "export", kind, keys_file)
    return [kind, "--register", cluster.get_url("site-2-directory-0", ""), "--site", site,
            "--name", name, "--host", host, "--first-port", cluster.first_port,
            "--keys", keys_file, "--cluster", "/nonexistent",
            "--data-directory", cluster.get_data_directory(name)]


def start_registered_node(cluster, kind, name, host):
    with cluster.get_log_file(name).open("ab") as log:
        cluster.processes[name] = start_process(
            [LISTCAST, *list_register_arguments(cluster, kind, name, host)], stdout=log, stderr=log)


def list_states(cluster):
    nodes = cluster.run_json("status", exit_code=None)["nodes"]
    return {node["name"]: node["state"] for node in nodes}


def wait_for_running_nodes(cluster):
    wait_until(lambda: list_states(cluster) == dict.fromkeys(cluster.processes, "ready"))
