"""The backend API and the webhook, on real directory processes."""

import base64
import hashlib
import hmac
import http.client
import http.server
import json
import secrets
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterator, Optional

import pytest

import listcast
from harness.local_cluster import BUILD_DIRECTORY, TIMEOUT_SECONDS, Cluster, wait_until

# Five nodes hold three replicas per shard, so each node lacks some shards.
NODES = [f"site-{index}-directory-0" for index in range(5)]
FULL_SECRET = "full-" + "f" * 32
FULL_SCOPES = ["read", "kick", "end", "moderate", "manage"]
READ_SECRET = "read-" + "r" * 32


def create_certificate(directory: Path, hosts: list[str], key_type: str = "ed25519") -> None:
    names = ",".join(f"IP:{host}" for host in hosts)
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", key_type, "-nodes", "-subj", "/CN=test",
         "-addext", f"subjectAltName={names}", "-keyout", "key.pem", "-out", "certificate.pem"],
        cwd=directory, check=True, capture_output=True,
    )


class Receiver(http.server.ThreadingHTTPServer):
    """Verifies each request as the Standard Webhooks specification says, and keeps its events."""

    def __init__(self, directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), ReceiverHandler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        self.socket = context.wrap_socket(self.socket, True, do_handshake_on_connect=False)
        self.key = secrets.token_bytes(32)
        self.status = 204
        self.deliveries: list[dict[str, Any]] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def format_table(self) -> str:
        keys = [secrets.token_bytes(24), self.key]
        return f"""[webhook]
            url = "https://127.0.0.1:{self.server_port}/hook/"
            ca_file = "certificate.pem"
            secrets = {["whsec_" + base64.b64encode(key).decode() for key in keys]}
        """

    def list_events(self, call: str) -> list[dict[str, Any]]:
        """Returns the call's events without duplicates, which must be identical."""
        events: dict[str, dict[str, Any]] = {}
        for event in list(self.deliveries):
            assert events.setdefault(event["id"], event) == event
        selected = [event for event in events.values() if event["call"] == call]
        return sorted(selected, key=lambda event: event["sequence"])


class ReceiverHandler(http.server.BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        timestamp = self.headers["webhook-timestamp"]
        content = f"{self.headers['webhook-id']}.{timestamp}.".encode() + body
        digest = base64.b64encode(hmac.digest(self.server.key, content, hashlib.sha256)).decode()
        is_valid = (
            self.path == "/hook/"
            and f"v1,{digest}" in self.headers["webhook-signature"].split()
            and abs(int(timestamp) - time.time()) < 300
        )
        status = self.server.status if is_valid else 401
        if status == 204:
            self.server.deliveries += json.loads(body)["events"]
        self.send_response(status)
        self.end_headers()

    def log_message(self, *arguments: Any) -> None:
        pass


class Deployment:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        nodes = cluster.read_nodes("directory")
        self.hosts = {name: node["admin_address"].rsplit(":")[0] for name, node in nodes.items()}
        self.port = cluster.first_port + 3000
        create_certificate(cluster.directory, ["127.0.0.1", *self.hosts.values()])
        self.receiver = Receiver(cluster.directory)

    def write_file(self, node: str, edit: Callable[[str], str] = str) -> Path:
        path = self.cluster.directory / f"backend-{node}.toml"
        path.touch(0o600)
        path.write_text(edit(f"""version = 1
            [api]
            address = "{self.hosts[node]}:{self.port}"
            certificate_file = "certificate.pem"
            key_file = "key.pem"
            credentials = [
              {{name = "moderation", secret = "{FULL_SECRET}", scopes = {FULL_SCOPES}}},
              {{name = "reports", secret = "{READ_SECRET}", scopes = ["read"]}},
            ]
        """ + self.receiver.format_table()))
        return path

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.cluster.start_node(name, "--backend-file", self.write_file(name))
        self.cluster.wait_until_ready(*self.cluster.processes)

    def send_request(
        self, method: str, path: str, secret: Optional[str] = FULL_SECRET, node: str = NODES[0],
        body: Optional[str] = None,
    ) -> tuple[int, Any]:
        context = ssl.create_default_context(cafile=self.cluster.directory / "certificate.pem")
        connection = http.client.HTTPSConnection(
            self.hosts[node], self.port, timeout=TIMEOUT_SECONDS, context=context
        )
        connection.request(method, path, body, headers={"Authorization": f"Bearer {secret}"})
        with connection.getresponse() as response:
            return response.status, json.load(response)

    def wait_for_health_statuses(self, expected: list[int]) -> None:
        wait_until(lambda: expected == [
            self.send_request("GET", "/healthz", node=node)[0] for node in NODES
        ])

    def join_call(self, context: listcast.Context, call: str, identity: str) -> listcast.Client:
        client = listcast.Client(context, self.cluster.create_token(call, identity))
        client.join().wait()
        return client


@pytest.fixture
def deployment(make_cluster: Callable[..., Cluster]) -> Iterator[Deployment]:
    cluster = make_cluster(site_count=5, relays_per_site=1, replica_count=5,
                           settings="[directory]\nreplica_count = 3")
    result = Deployment(cluster)
    yield result
    result.receiver.shutdown()


@pytest.fixture
def context(deployment: Deployment) -> Iterator[listcast.Context]:
    deployment.start_nodes(*NODES)
    with listcast.Context(deployment.cluster.cluster_file) as client_context:
        yield client_context


def test_one_node_serves_every_shard_while_another_is_paused(
    deployment: Deployment, context: listcast.Context
) -> None:
    calls = [f"réunion/{index:02} ?%" for index in range(20)]
    clients = [deployment.join_call(context, call, name) for call in calls for name in "ab"]
    assert deployment.cluster.fetch_json(NODES[0], "/v1/status")["call_count"] < len(calls)
    for call in calls[:10]:
        name = urllib.parse.quote(call, safe="")
        status, roster = deployment.send_request("POST", f"/v1/kick?call={name}&identity=a")
        assert (status, [member["identity"] for member in roster["members"]]) == (200, ["b"])
        assert deployment.send_request("GET", f"/v1/calls/{name}") == (200, roster)
        assert deployment.send_request("DELETE", f"/v1/calls/{name}")[0] == 200
        assert deployment.send_request("GET", f"/v1/calls/{name}")[1]["code"] == "call_ended"
    assert clients[0].read_event(listcast.Removal, timeout=TIMEOUT_SECONDS)

    deployment.cluster.processes[NODES[1]].send_signal(signal.SIGSTOP)
    first = deployment.send_request("GET", "/v1/calls?limit=6", READ_SECRET)[1]
    after = urllib.parse.quote(first["next_after"], safe="")
    second = deployment.send_request("GET", f"/v1/calls?after={after}", READ_SECRET)[1]
    assert [len(first["calls"]), second["next_after"]] == [6, None]
    listed = [(call["name"], len(call["members"])) for call in first["calls"] + second["calls"]]
    assert listed == [(call, 2) for call in calls[10:]]

    for node in NODES[1:3]:
        deployment.cluster.stop_node(node, signal.SIGKILL)
    status, body = deployment.send_request("GET", "/v1/calls")
    assert status == 503 and "no majority" in body["error"]


def test_room_state_needs_its_scopes_and_reaches_the_members(
    deployment: Deployment, context: listcast.Context
) -> None:
    requests = {
        "/v1/create-call?call=a": {"max_members": 1},
        "/v1/update-call?call=a": {"metadata": "büdget"},
        "/v1/update-member?call=a&identity=ann": {"mute": ["microphone"], "name": "Ann"},
    }
    for path, fields in requests.items():
        if "member" in path:
            client = deployment.join_call(context, "a", "ann")
        body = json.dumps(fields)
        assert deployment.send_request("POST", path, READ_SECRET, body=body)[0] == 403
        assert deployment.send_request("POST", path, body='{"mutes": []}')[0] == 400
        status, roster = deployment.send_request("POST", path, body=body)
        assert status == 200
    assert (roster["metadata"], roster["members"][0]["muted"]) == ("büdget", ["microphone"])
    while (event := client.read_event(listcast.Roster, timeout=2)).version < roster["version"]:
        pass
    assert event.metadata == "büdget"
    body = json.dumps({"base64": "AP8=", "recipients": ["ann", "bob"]})
    path = "/v1/send-data?call=a"
    assert deployment.send_request("POST", path, READ_SECRET, body=body)[0] == 403
    assert deployment.send_request("POST", path, body=body) == (200, {"unconfirmed": ["bob"]})
    assert client.read_event(listcast.DataMessage, timeout=2).payload == b"\0\xff"
    with pytest.raises(listcast.ListcastError, match="full"):
        deployment.join_call(context, "a", "bob")


def test_list_is_current_beside_a_lagging_replica(
    deployment: Deployment, context: listcast.Context
) -> None:
    cluster = deployment.cluster
    clients = [deployment.join_call(context, f"{index:02}", "ann") for index in range(20)]
    # It keeps its commits, and misses the later ones.
    cluster.processes[NODES[1]].send_signal(signal.SIGSTOP)
    for client in clients[10:]:
        client.leave().wait()
    clients += [deployment.join_call(context, f"{index:02}", "bob") for index in range(10)]
    cluster.processes[NODES[1]].send_signal(signal.SIGCONT)
    calls = deployment.send_request("GET", "/v1/calls")[1]["calls"]
    assert [(call["name"], len(call["members"])) for call in calls] == [
        (f"{index:02}", 2) for index in range(10)
    ]


def test_list_is_current_beside_a_restarted_replica(
    deployment: Deployment, context: listcast.Context
) -> None:
    clients = [deployment.join_call(context, f"{index:02}", "ann") for index in range(20)]
    for client in clients[5:10]:
        client.leave().wait()
    deployment.cluster.stop_node(NODES[1], signal.SIGKILL)
    for client in clients[10:]:
        client.leave().wait()
    deployment.start_nodes(NODES[1])
    calls = deployment.send_request("GET", "/v1/calls")[1]["calls"]
    assert [call["name"] for call in calls] == [f"{index:02}" for index in range(5)]


def test_ended_calls_of_a_replica_do_not_shorten_a_page(
    deployment: Deployment, context: listcast.Context
) -> None:
    clients = [deployment.join_call(context, f"{index:02}", "ann") for index in range(20)]
    deployment.cluster.stop_node(NODES[1], signal.SIGKILL)
    for client in clients[:15]:
        client.leave().wait()
    deployment.start_nodes(NODES[1])
    page = deployment.send_request("GET", "/v1/calls?limit=3")[1]
    assert ([call["name"] for call in page["calls"]], page["next_after"]) == (
        ["15", "16", "17"], "17")


@pytest.fixture
def outdated_deployment(deployment: Deployment) -> Deployment:
    """The first node has missed all stages of an admin token rotation."""
    deployment.start_nodes(*NODES)
    # A node that reaches no peer yet fails its health check too.
    deployment.wait_for_health_statuses([200] * len(NODES))
    for stage in (["add", "--only", "admin"], ["promote"], ["retire", "--routine"]):
        deployment.cluster.run_command("keys", "rotate", *stage)
    for name in NODES[1:]:
        deployment.cluster.processes[name].send_signal(signal.SIGHUP)
    deployment.cluster.wait_until_ready(*NODES[1:])
    return deployment


def test_node_whose_admin_token_is_refused_fails_its_health_check(
    outdated_deployment: Deployment,
) -> None:
    outdated_deployment.wait_for_health_statuses([503, 200, 200, 200, 200])
    outdated_deployment.cluster.reload_nodes()
    outdated_deployment.wait_for_health_statuses([200, 200, 200, 200, 200])


def test_node_with_a_retired_admin_token_lists_calls(outdated_deployment: Deployment) -> None:
    # The node has learned of the rotation from its peers.
    outdated_deployment.wait_for_health_statuses([503, 200, 200, 200, 200])
    assert outdated_deployment.send_request("GET", "/v1/calls")[0] == 200


def test_node_with_a_retired_admin_token_lists_calls_beside_a_dead_node(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    deployment = Deployment(cluster)
    deployment.receiver.shutdown()
    deployment.start_nodes(*NODES[:3])
    cluster.stop_node(NODES[2], signal.SIGKILL)
    wait_until(lambda: not cluster.fetch_json(NODES[0], "/v1/status")["peers"][1]["reachable"])
    for stage in (["add", "--only", "admin"], ["promote"], ["retire", "--routine"]):
        cluster.run_command("keys", "rotate", *stage)
    cluster.processes[NODES[1]].send_signal(signal.SIGHUP)
    cluster.wait_until_ready(NODES[1])
    for node in NODES[:2]:
        wait_until(lambda: deployment.send_request("GET", "/v1/calls", node=node)[0] == 200, 5)


def test_node_that_starts_with_retired_keys_fails_its_health_check(deployment: Deployment) -> None:
    cluster = deployment.cluster
    deployment.start_nodes(*NODES)
    cluster.stop_node(NODES[0])
    keys_file = cluster.directory / "keys.toml"
    old_files = {path: path.read_text() for path in (keys_file, cluster.cluster_file)}
    for stage in (["add"], ["promote"], ["retire", "--routine"]):
        cluster.run_command("keys", "rotate", *stage)
    for name in NODES[1:]:
        cluster.stop_node(name)
    deployment.start_nodes(*NODES[1:])
    for path, text in old_files.items():
        path.write_text(text)
    cluster.start_node(NODES[0], "--backend-file", deployment.write_file(NODES[0]))
    wait_until(lambda: cluster.get_log_file(NODES[0]).read_text().count("backend API listens") == 2)
    deployment.wait_for_health_statuses([503, 200, 200, 200, 200])


def test_node_with_a_retired_admin_token_makes_no_command_unauthorized(
    outdated_deployment: Deployment,
) -> None:
    cluster = outdated_deployment.cluster
    for index in range(20):
        cluster.run_command("trace", f"absent-{index}", "ann", "bob", exit_code=4)
    for node in NODES[1:3]:
        cluster.stop_node(node, signal.SIGKILL)
    cluster.run_command("call", "list", exit_code=3)


def test_list_accepts_any_start(deployment: Deployment, context: listcast.Context) -> None:
    names = ["!" * 128, "a"]
    clients = [deployment.join_call(context, name, "ann") for name in names]
    status, body = deployment.send_request("GET", "/v1/calls?after=" + "!" * 3000)
    assert (status, [call["name"] for call in body.get("calls", [])]) == (200, ["a"]), clients


def test_node_that_hangs_on_its_disk_blocks_no_kick(deployment: Deployment, tmp_path: Path) -> None:
    cluster = deployment.cluster
    cluster.start_node(NODES[1], environment={
        "LD_PRELOAD": str(BUILD_DIRECTORY / "lib" / "libdisk_faults.so"),
        "DISK_FAULT_DIRECTORY": str(tmp_path),
    })
    deployment.start_nodes(NODES[0], *NODES[2:])
    with listcast.Context(cluster.cluster_file) as context:
        clients = [deployment.join_call(context, str(index), "ann") for index in range(40)]
        (tmp_path / "hang").touch()
        wait_until(lambda: cluster.fetch_json(NODES[1], "/v1/status")["disk_stalled"])
        cluster.processes[NODES[1]].terminate()
        paths = [f"/v1/kick?call={index}&identity=ann" for index in range(len(clients))]
        with ThreadPoolExecutor(len(paths)) as pool:
            responses = pool.map(lambda path: deployment.send_request("POST", path), paths)
            assert {status for status, _ in responses} == {200}


def test_credentials_have_scopes_and_are_reloaded(
    deployment: Deployment, context: listcast.Context
) -> None:
    cluster = deployment.cluster
    for secret in (None, cluster.read_keys()["admin"][0]["secret"], FULL_SECRET[:-1]):
        assert deployment.send_request("GET", "/v1/calls", secret)[0] == 401
    with pytest.raises(OSError, match="401"):
        cluster.fetch_text(NODES[0], "/v1/status", FULL_SECRET)
    assert deployment.send_request("DELETE", "/v1/calls/a", READ_SECRET)[0] == 403
    assert deployment.send_request("POST", "/v1/kick?call=a&identity=b", READ_SECRET)[0] == 403
    for path in ("/v1/calls?limit=0", "/v1/calls?limit=50001", "/v1/calls/" + "a" * 129):
        assert deployment.send_request("GET", path)[0] == 400

    deployment.write_file(NODES[0], lambda text: text.replace("key.pem", "missing.pem"))
    cluster.processes[NODES[0]].send_signal(signal.SIGHUP)
    wait_until(lambda: "missing.pem" in cluster.get_log_file(NODES[0]).read_text())
    assert deployment.send_request("GET", "/v1/calls", READ_SECRET)[0] == 200

    create_certificate(cluster.directory, list(deployment.hosts.values()))
    deployment.write_file(NODES[0], lambda text: text.replace(READ_SECRET, READ_SECRET + "2"))
    cluster.processes[NODES[0]].send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in cluster.get_log_file(NODES[0]).read_text())
    assert deployment.send_request("GET", "/v1/calls", READ_SECRET)[0] == 401
    assert deployment.send_request("GET", "/v1/calls", READ_SECRET + "2")[0] == 200


def test_bad_backend_file_is_refused_without_its_secrets(deployment: Deployment) -> None:
    cluster = deployment.cluster

    def read_error(path: Path) -> str:
        result = cluster.run_command("directory", "--name", NODES[0], "--backend-file", path,
                                     "--data-directory", cluster.get_data_directory(NODES[0]),
                                     "--marker-scope", cluster.directory, exit_code=None)
        assert result.returncode != 0 and FULL_SECRET not in result.stderr
        return result.stderr

    for old, new, expected in [
        ('["read"]', '["write"]', "scopes"),
        (READ_SECRET, "short", "at least 32"),
        (READ_SECRET, FULL_SECRET, "no other credential"),
        ("whsec_", "", "whsec_"),
        ("https://", "ftp://", "webhook.url"),
        ('ca_file = "certificate', 'ca_file = "missing', "missing.pem"),
        ("[webhook]", "[webhooks]", "webhooks"),
    ]:
        path = deployment.write_file(NODES[0], lambda text: text.replace(old, new))
        assert expected in read_error(path)
    deployment.write_file(NODES[0]).chmod(0o644)
    assert "chmod 600" in read_error(path)


def test_webhook_events_are_exact_after_failures_of_the_receiver_and_all_nodes(
    deployment: Deployment, context: listcast.Context
) -> None:
    cluster, receiver = deployment.cluster, deployment.receiver
    start_ms = time.time() * 1000
    host = deployment.join_call(context, "call", 'Zoë "host"')
    [joined] = wait_until(lambda: receiver.list_events("call"))
    assert joined == {"id": f"{joined['call_id']}-1", "type": "member.joined", "call": "call",
                      "call_id": joined["call_id"], "sequence": 1, "member_id": 1,
                      "identity": 'Zoë "host"', "time_ms": joined["time_ms"]}
    assert start_ms - 1 <= joined["time_ms"] <= time.time() * 1000

    receiver.status = 500
    guests = [f"{index}-" + "g" * 100 for index in range(12)]
    for index, guest in enumerate(guests):
        deployment.join_call(context, "call", guest).leave().wait()
        if index < len(NODES):
            cluster.stop_node(NODES[index], signal.SIGKILL)
            for path in cluster.get_data_directory(NODES[index]).iterdir():
                path.unlink()
            deployment.start_nodes(NODES[index])
    assert deployment.send_request("DELETE", "/v1/calls/call")[0] == 200
    assert host.read_event(listcast.Removal, timeout=TIMEOUT_SECONDS)
    wait_until(lambda: any(cluster.fetch_json(node, "/v1/status")["webhook_error"] == "status 500"
                           for node in NODES))
    for node in NODES:
        cluster.stop_node(node, signal.SIGKILL)
    receiver.status = 204
    deployment.start_nodes(*NODES)
    wait_until(lambda: not any(cluster.fetch_json(node, "/v1/status")["undelivered_record_count"]
                               for node in NODES))

    events = receiver.list_events("call")
    assert [event["sequence"] for event in events] == list(range(1, 2 * len(guests) + 4))
    assert [(event["type"], event["identity"]) for event in events[1:-2]] == [
        (kind, guest) for guest in guests for kind in ("member.joined", "member.left")
    ]
    for join, leave in [*zip(events[1:-2:2], events[2:-2:2]), (joined, events[-2])]:
        assert leave["duration_ms"] == leave["time_ms"] - join["time_ms"]
    assert [events[2]["reason"], events[-2]["reason"]] == ["left", "call_ended"]
    assert events[-1]["type"] == "call.ended"
    assert events[-1]["duration_ms"] == events[-2]["duration_ms"]


def test_restore_reports_lost_members_with_bounds_and_repeats_no_leave(
    deployment: Deployment, context: listcast.Context, tmp_path: Path
) -> None:
    cluster, receiver = deployment.cluster, deployment.receiver
    clients = [deployment.join_call(context, "call", identity) for identity in ("ann", "bob")]
    cluster.run_command("directory", "backup", tmp_path / "backup")
    clients[1].leave().wait()
    wait_until(lambda: len(receiver.list_events("call")) == 3)
    for name in NODES:
        cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.get_data_directory(name))
    for name in NODES:
        cluster.start_node(name, "--backend-file", deployment.write_file(name))
    cluster.run_command("directory", "restore", tmp_path / "backup")
    wait_until(lambda: len(receiver.list_events("call")) == 6)
    left, *lost = receiver.list_events("call")[2:]
    assert [event["type"] for event in lost] == ["member.lost", "member.lost", "call.lost"]
    assert left["type"] == "member.left" and "max_duration_ms" not in left
    assert lost[1]["duration_ms"] <= left["duration_ms"] <= lost[1]["max_duration_ms"]
