"""`listcast up`."""

import base64
import contextlib
import hmac
import http.server
import json
import os
import signal
import socket
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import pytest

import listcast
from harness.local_cluster import LISTCAST, TIMEOUT_SECONDS, run_listcast, start_process, wait_until
from harness.processes import is_running


@contextlib.contextmanager
def run_up(directory, *arguments):
    """Yields the process and its report, once the cluster is ready."""
    command = [LISTCAST, "up", "--json", *arguments]
    with start_process(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            text = ""
            while not text.endswith("\n}\n"):
                line = process.stdout.readline()
                assert line, "listcast up exited"
                text += line
            yield process, json.loads(text)
        finally:
            process.terminate()


def join_call(directory):
    token = run_listcast("token", "create", "--call=demo", "--identity=ann", cwd=directory).stdout
    with listcast.Context(directory / ".listcast" / "cluster.toml") as context:
        listcast.Client(context, token.strip()).join().wait()
        assert "ann" in run_listcast("call", "show", "demo", cwd=directory).stdout


def test_default_cluster_works_without_options_and_stops_cleanly(tmp_path):
    with run_up(tmp_path) as (process, report):
        kinds = [node["kind"] for node in report["nodes"]]
        assert kinds == ["directory"] * 3 + ["relay"] * 6 + ["gateway"] * 3 + ["monitor"]
        assert all(node["admin_address"].startswith("127.0.0.1:") for node in report["nodes"])
        assert "13 of 13 nodes" in run_listcast("status", cwd=tmp_path).stdout
        join_call(tmp_path)
        assert "already running" in run_listcast("up", cwd=tmp_path, exit_code=2).stderr
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert not any(is_running(node["pid"]) for node in report["nodes"])

    keys_file = Path(report["keys_file"])
    first_keys = keys_file.read_text()
    with run_up(tmp_path, "--existing"):
        assert keys_file.read_text() == first_keys
        join_call(tmp_path)
    with run_up(tmp_path):
        assert keys_file.read_text() != first_keys


@pytest.mark.parametrize(
    "arguments, node_count",
    [
        (["--ipv6", "--workers=2"], 13),
        (["--sites=1", "--relays-per-site=1", "--replicas=1"], 4),
        (["--sites=2", "--replicas=5", "--gateways-per-site=0"], 10),
    ],
)
def test_other_layouts(tmp_path, arguments, node_count):
    with run_up(tmp_path, *arguments) as (_, report):
        assert len(report["nodes"]) == node_count
        assert ("[::1]" in report["dashboard_url"]) == ("--ipv6" in arguments)
        join_call(tmp_path)


def test_hangup_applies_the_file_and_restarts_dead_nodes(tmp_path):
    with run_up(tmp_path) as (process, report):
        pids = {node["name"]: node["pid"] for node in report["nodes"]}
        os.kill(pids["site-0-relay-0"], signal.SIGKILL)
        wait_until(lambda: not is_running(pids["site-0-relay-0"]))
        assert "12 of 13 nodes" in run_listcast("status", cwd=tmp_path, exit_code=6).stdout
        run_listcast("cluster", "remove-relay", "site-1-relay-0", cwd=tmp_path)
        process.send_signal(signal.SIGHUP)
        assert "12 of 12 nodes" in run_listcast("status", "--wait=30", cwd=tmp_path).stdout
        wait_until(lambda: not is_running(pids["site-1-relay-0"]))


def test_nodes_die_with_a_killed_parent(tmp_path):
    with run_up(tmp_path) as (process, report):
        process.kill()
        wait_until(lambda: not any(is_running(node["pid"]) for node in report["nodes"]))
    # The next run removes what this one left behind.
    with run_up(tmp_path):
        join_call(tmp_path)


def test_foreign_files_are_not_replaced(tmp_path):
    (tmp_path / "keys.toml").write_text("production")
    result = run_listcast("up", "--state-directory", tmp_path, exit_code=2)
    assert "was not created by `listcast up`" in result.stderr
    assert (tmp_path / "keys.toml").read_text() == "production"


@pytest.mark.parametrize("name", ["keys.toml", "cluster.toml"])
def test_files_that_changed_after_a_run_are_not_replaced(tmp_path: Path, name: str) -> None:
    with run_up(tmp_path, "--sites=1", "--replicas=1"):
        pass
    path = tmp_path / ".listcast" / name
    path.write_text("production")
    with start_process([LISTCAST, "up"], cwd=tmp_path, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.terminate()
    assert path.read_text() == "production"
    assert (tmp_path / ".listcast" / "data" / "site-0-directory-0").exists()


def test_foreign_files_among_the_data_and_logs_are_kept(tmp_path: Path) -> None:
    with run_up(tmp_path, "--sites=1", "--replicas=1"):
        pass
    paths = [tmp_path / ".listcast" / name / "backup" for name in ("data", "logs")]
    for path in paths:
        path.touch()
    with run_up(tmp_path, "--sites=1", "--replicas=1"):
        assert all(path.exists() for path in paths)


def test_node_that_cannot_start_is_reported(make_cluster):
    cluster = make_cluster()
    host, port = cluster.read_nodes()["site-1-relay-0"]["peer_address"].split(":")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_socket:
        other_socket.bind((host, int(port)))
        arguments = ("up", "--existing", "--state-directory", cluster.directory)
        errors = run_listcast(*arguments, exit_code=1).stderr
    assert "site-1-relay-0 exited" in errors and "Address already in use" in errors


def test_running_nodes_are_not_taken_for_its_own(cluster, tmp_path):
    for file in (cluster.cluster_file, cluster.keys_file):
        (tmp_path / file.name).symlink_to(file)
    result = run_listcast("up", "--existing", "--state-directory", tmp_path, exit_code=1)
    assert "Address already in use" in result.stderr


def fetch_json(url: str, secret: str = "") -> Any:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {secret}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


@pytest.mark.usefixtures("namespace")
def test_options_select_the_ports_the_backend_api_and_a_webhook(tmp_path: Path) -> None:
    requests = []

    class WebhookHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            requests.append((self.headers, self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    # The backend's port is one that an admin address would get.
    options = "--first-port=20000 --meeting-port=8080 --dashboard-port=8081 --backend-port=22001"
    with http.server.HTTPServer(("127.0.0.1", 3000), WebhookHandler) as receiver:
        receiver.timeout = TIMEOUT_SECONDS
        with run_up(tmp_path, *options.split(), "--webhook=http://127.0.0.1:3000/") as (_, report):
            assert report["meeting_url"] == "http://127.0.0.1:8080/"
            assert report["dashboard_url"] == "http://127.0.0.1:8081/"
            assert "127.0.0.1:22000" in [node["admin_address"] for node in report["nodes"]]
            assert fetch_json(report["meeting_url"] + "v1/gateways")["issues_tokens"]
            lines = (tmp_path / ".listcast" / "backend.env").read_text().split()
            settings = dict(line.split("=", 1) for line in lines)
            run_listcast("call", "create", "demo", cwd=tmp_path)
            url, secret = settings["LISTCAST_BACKEND_URL"], settings["LISTCAST_BACKEND_SECRET"]
            assert fetch_json(f"{url}/v1/calls/demo", secret)["name"] == "demo"
            receiver.handle_request()
    headers, body = requests[0]
    content = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
    key = base64.b64decode(settings["LISTCAST_WEBHOOK_SECRET"].removeprefix("whsec_"))
    signature = base64.b64encode(hmac.digest(key, content, "sha256")).decode()
    assert headers["webhook-signature"] == f"v1,{signature}"


@pytest.mark.usefixtures("namespace")
def test_one_directory_node_serves_the_api_of_the_environments_backend_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    secret, path = "s" * 32, tmp_path / "backend.toml"
    text = f"""version = 1
        [api]
        address = "HOST:7443"
        credentials = [{{name = "test", secret = "{secret}", scopes = ["read"]}}]"""
    path.touch(0o600)
    monkeypatch.setenv("LISTCAST_BACKEND_FILE", str(path))
    path.write_text(text.replace("HOST", "0.0.0.0"))
    assert "certificate_file" in run_listcast("up", cwd=tmp_path, exit_code=2).stderr
    path.write_text(text.replace("HOST", "127.0.0.1"))
    with run_up(tmp_path):
        assert fetch_json("http://127.0.0.1:7443/v1/calls", secret)["calls"] == []


@pytest.mark.parametrize(
    "options", ["--webhook=example", "--meeting-port=0", "--meeting-port=81 --dashboard-port=81",
                "--first-port=65000"],
)
def test_invalid_options_write_no_cluster(tmp_path: Path, options: str) -> None:
    run_listcast("up", *options.split(), cwd=tmp_path, exit_code=2)
    assert not (tmp_path / ".listcast" / "cluster.toml").exists()
