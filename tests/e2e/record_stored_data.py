"""Writes release-VERSION/, the fixture of test_stored_data.py, with the programs of this build.

Run it once per release: python3 -m pytest tests/e2e/record_stored_data.py
"""

import json
import shutil
import signal
import tarfile
import time

import listcast
from harness.local_cluster import run_listcast, wait_until
from media_load import MediaLoad
from test_backend import Receiver, create_certificate
from test_fleet_changes import start_registered_node, wait_for_running_nodes
from test_stored_data import REGISTERED_RELAY, TEST_DIRECTORY


def start_with_webhook(cluster):
    create_certificate(cluster.directory, ["127.0.0.1"])
    receiver = Receiver(cluster.directory)
    backend_file = cluster.directory / "backend.toml"
    backend_file.touch(0o600)
    backend_file.write_text("version = 1\n" + receiver.format_table())
    for name in cluster.read_nodes("directory"):
        cluster.start_node(name, "--backend-file", backend_file)
    cluster.start_all()
    start_registered_node(cluster, "relay", REGISTERED_RELAY, *cluster.allocate_hosts(1))
    wait_for_running_nodes(cluster)
    cluster.run_command("cluster", "fetch")
    return receiver


def record_relay_failure(cluster):
    """Returns the monitor's history, once its rows have stopped changing."""
    context = listcast.Context(cluster.cluster_file)
    with MediaLoad(context, cluster.read_keys()["token"][0], cluster.sites, 2) as load:
        load.check_delivery()
        cluster.stop_node("site-1-relay-0", signal.SIGKILL)
        wait_until(lambda: cluster.fetch_json("monitor-0", "/v1/history")["events"])
        cluster.start_node("site-1-relay-0")
        cluster.wait_until_ready()

    def get_settled_history():
        events = cluster.fetch_json("monitor-0", "/v1/history")["events"]
        last_time = max(event["last_seen_at"] for event in events)
        is_settled = time.time() > last_time + 10
        return is_settled and cluster.fetch_json("monitor-0", f"/v1/history?until={last_time}")

    return wait_until(get_settled_history, 60)


def test_record_stored_data(make_cluster):
    output_directory = TEST_DIRECTORY / f"release-{run_listcast('--version').stdout.split()[-1]}"
    assert not output_directory.exists(), "a release's fixture is never regenerated"
    settings = "[directory]\nreplica_count = 3\nshard_count = 16"
    cluster = make_cluster(relays_per_site=1, gateways_per_site=1, settings=settings)
    receiver = start_with_webhook(cluster)
    history = record_relay_failure(cluster)

    context = listcast.Context(cluster.cluster_file)
    calls = ["réunion-0", "réunion-1"]
    tokens = [cluster.create_token(call, f"m{index}") for call in calls for index in range(3)]
    tokens.append(cluster.create_token(calls[1], "viewer", "--no-publish"))
    clients = [listcast.Client(context, token) for token in tokens]
    for client in clients:
        client.join().wait()
    clients[0].leave_source("m1").wait()
    wait_until(lambda: len(receiver.list_events(calls[1])) == 4)
    receiver.status = 503
    kicked_token = cluster.create_token("ended", "kicked")
    clients.append(listcast.Client(context, kicked_token))
    clients[-1].join().wait()
    cluster.run_command("call", "kick", "ended", "kicked")
    cluster.run_command("keys", "rotate", "add")
    cluster.run_command("keys", "export", "relay", cluster.directory / "relay-keys.toml")
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    cluster.run_command("cluster", "apply")
    cluster.wait_until_ready()
    cluster.run_command("directory", "backup", cluster.directory / "directory.backup")

    statuses = {
        name: cluster.fetch_json(name, "/v1/status")
        for name in ["monitor-0", "site-0-directory-0", "site-0-relay-0"]
    }
    expected = {
        "calls": {call: cluster.run_json("call", "show", call) for call in calls},
        "fingerprints": {
            name: {key: status[key] for key in ["cluster_fingerprint", "keys_fingerprint"]}
            for name, status in statuses.items()
        },
        "history": history,
        "kicked_token": kicked_token,
        "time": int(time.time()),
    }
    cluster.close()
    output_directory.mkdir()
    (output_directory / "expected.json").write_text(json.dumps(expected, ensure_ascii=False))
    for name in ["cluster.toml", "keys.toml", "directory.backup"]:
        shutil.copyfile(cluster.directory / name, output_directory / name)
    with tarfile.open(output_directory / "data.tar.xz", "w:xz") as archive:
        archive.add(cluster.directory / "data", "data")
