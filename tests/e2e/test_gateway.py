"""The gateway's signaling, limits and operation, without a browser."""

import contextlib
import http.client
import json
import signal
import socket
import ssl
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from harness.local_cluster import (
    BUILD_DIRECTORY,
    TIMEOUT_SECONDS,
    Cluster,
    run_listcast,
    wait_until,
)
from harness.network_namespace import NetworkNamespace
from harness.udp_proxy import parse_address
from signaling_client import FIRST, SECOND, Connection, join_call


def request_token(cluster: Cluster, gateway: str, **headers: str) -> Any:
    """Returns the token, or the status of a refusal."""
    body = json.dumps({"call": "demo", "identity": "ann"}).encode()
    request = urllib.request.Request(f"{cluster.get_gateway_url(gateway)}/v1/tokens", body, headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)["token"]
    except urllib.error.HTTPError as error:
        return error.code


@pytest.fixture
def cluster(make_cluster: Any) -> Cluster:
    generated = make_cluster(site_count=2, replica_count=1, gateways_per_site=1)
    generated.start_node(SECOND, "--issue-tokens", "--max-connections=2")
    generated.start_all()
    return generated


def test_blocked_netlink_request_stalls_no_session(cluster: Cluster, tmp_path: Path) -> None:
    block_file = tmp_path / "netlink-block"
    block_file.write_bytes(bytes(8))
    cluster.stop_node(FIRST, signal.SIGKILL)
    cluster.start_node(FIRST, environment={
        "LD_PRELOAD": str(BUILD_DIRECTORY / "lib" / "libtest_interposer.so"),
        "INTERPOSER_NETLINK_BLOCK_FILE": str(block_file),
    })
    cluster.wait_until_ready()
    with block_file.open("r+b", buffering=0) as setting, ThreadPoolExecutor() as executor:
        setting.write(b"\1")
        # Two intervals of the gateway's interface samples.
        time.sleep(1)
        joined = executor.submit(lambda: join_call(cluster, "ann").read_message("joined"))
        try:
            assert joined.result(TIMEOUT_SECONDS)["member_id"] == 1
        finally:
            setting.seek(0)
            setting.write(b"\0")


def test_member_moves_from_draining_gateway_without_directory(cluster: Cluster) -> None:
    bob = join_call(cluster, "bob", SECOND)
    bob_id = bob.read_message("joined")["member_id"]
    ann = join_call(cluster, "ann")
    member_id = ann.read_message("joined")["member_id"]
    record = ann.read_message("resumption")["record"]
    standby = Connection(cluster, SECOND, "standby", record=record)
    standby.read_message("standby_ready")
    assert join_call(cluster, "cat", SECOND).read_message("error")["code"] == "gateway_full"
    ann.send_state(bob_id, "first")
    bob.send_state(member_id, "unconfirmed", excluded_identities=["ann"])
    assert (bob.read_texts(), ann.read_texts()) == (["first"], ["unconfirmed"])

    for stage in ("add", "promote"):
        cluster.run_command("keys", "rotate", stage)
        cluster.reload_nodes()
    cluster.stop_node("site-0-directory-0", signal.SIGKILL)
    cluster.processes[FIRST].terminate()
    error = ann.read_message("error")
    assert (error["code"], error["fatal"]) == ("draining", False)
    ann.socket.close()
    standby.send_message("resume", record=record)
    assert standby.read_message("joined")["member_id"] == member_id
    assert cluster.wait_for_exit(FIRST) == 0
    standby.send_state(bob_id, "first", "second")
    assert standby.read_texts() == ["unconfirmed"]
    bob.send_state(member_id, received_sequence=1)
    assert bob.read_texts() == ["second"]
    expected_receipts = [{"member_id": bob_id, "sequence": 1}]
    wait_until(lambda: standby.read_message("receipts")["receipts"] == expected_receipts)


def test_draining_gateway_admits_only_a_failover(cluster: Cluster) -> None:
    bob = join_call(cluster, "bob")
    bob.read_message("resumption")
    record = join_call(cluster, "ann", SECOND).read_message("resumption")["record"]
    cluster.processes[FIRST].terminate()
    assert bob.read_message("error")["code"] == "draining"
    error = Connection(cluster, FIRST, "standby", record=record, urgent=True).read_message("error")
    assert (error["code"], error["fatal"]) == ("draining", True)
    standby = Connection(cluster, FIRST, "standby", record=record, urgent=True, failover=True)
    standby.read_message("standby_ready")
    standby.send_message("resume", record=record)
    standby.read_message("joined")
    error = standby.read_message("error")
    assert (error["code"], error["fatal"]) == ("draining", False)


def test_leave_by_record_is_saved_after_a_directory_outage(cluster: Cluster) -> None:
    bob = join_call(cluster, "bob", SECOND)
    ann = join_call(cluster, "ann")
    record = ann.read_message("resumption")["record"]
    wait_until(lambda: bob.read_message("participants")["participants"])
    ann.socket.close()
    directory = cluster.processes["site-0-directory-0"]
    directory.send_signal(signal.SIGSTOP)
    leaving = Connection(cluster, FIRST, "leave", record=record)
    leaving.read_message("heartbeat")
    leaving.socket.close()
    time.sleep(6)
    directory.send_signal(signal.SIGCONT)
    wait_until(lambda: not bob.read_message("participants")["participants"])
    bob.send_message("leave")
    bob.read_message("left")


def test_record_admits_one_standby_and_is_not_renewed_after_a_kick(cluster: Cluster) -> None:
    record = join_call(cluster, "eve").read_message("resumption")["record"]
    cluster.run_command("call", "kick", "demo", "eve")
    standbys = []
    for _ in range(4):  # The gateway's limit is 2 connections.
        standbys.append(Connection(cluster, SECOND, "standby", record=record))
        standbys[-1].read_message("standby_ready")
    assert {standby.read_message("error")["code"] for standby in standbys[:-1]} == {"superseded"}
    join_call(cluster, "ann", SECOND).read_message("joined")
    standbys[-1].send_message("resume", record=record)
    messages = [json.loads(text) for text in iter(standbys[-1].socket.recv, "")]
    assert messages[-1]["code"] == "removed" and messages[-1]["by_backend"]
    assert "resumption" not in [message["type"] for message in messages]


def test_gateway_key_opens_no_other_node(cluster: Cluster) -> None:
    keys_file = cluster.directory / "gateway-keys.toml"
    cluster.run_command("keys", "export", "gateway", keys_file)
    keys = tomllib.loads(keys_file.read_text())
    assert set(keys) == {"version", "gateway"}
    record = join_call(cluster, "ann", SECOND).read_message("resumption")["record"]
    cluster.stop_node(FIRST)
    cluster.start_node(FIRST, "--keys", keys_file)
    cluster.wait_until_ready(FIRST)
    Connection(cluster, FIRST, "standby", record=record).read_message("standby_ready")
    [key], [admin_key] = keys["gateway"], cluster.read_keys()["admin"]
    for token in (key["secret"], admin_key["secret"]):
        assert json.loads(cluster.fetch_text(FIRST, "/v1/status", token))["name"] == FIRST
    for node, token in (
        ("site-0-relay-0", key["secret"]),
        ("site-0-directory-0", key["secret"]),
        (FIRST, key["secret"][::-1]),
    ):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            cluster.fetch_text(node, "/v1/status", token)


def test_bad_input_gets_an_error_or_a_counted_drop(cluster: Cluster) -> None:
    ann = join_call(cluster, "ann")
    record = ann.read_message("resumption")["record"]
    forged_token = cluster.create_token("demo", "eve")[:-8] + "AAAAAAAA"
    for connection, code in (
        (Connection(cluster, FIRST, "join", token="text"), "invalid_token"),
        (Connection(cluster, FIRST, "join", token=forged_token), "invalid_token"),
        (Connection(cluster, FIRST, "resume", record=record[:40] + record[44:]), "invalid_record"),
        (Connection(cluster, FIRST, "state", version=1), "invalid_message"),
    ):
        error = connection.read_message("error")
        assert (error["code"], error["fatal"]) == (code, True)
    long_message = {"sequence": 1, "text": "a" * 1001}
    for text, expected_message in (
        ("[" * 30000 + "]" * 30000, "expected a JSON object"),
        ('{"type": "state", "version": 1, "muted_labels": [1]}', 'strings in "muted_labels"'),
        ('{"type": "offer", "sdp": "v="}', "not a session description"),
        (json.dumps({"type": "state", "version": 1, "messages": [long_message]}), "limit is 1000"),
    ):
        ann.socket.send(text)
        error = ann.read_message("error")
        assert expected_message in error["message"] and not error["fatal"]

    address = parse_address(cluster.read_nodes()[FIRST]["media_address"])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for datagram in (b"\0\1" + bytes(30), b"\x80" * 100):
            sender.sendto(datagram, address)
    with contextlib.closing(socket.create_connection(address, TIMEOUT_SECONDS)) as stream:
        stream.sendall(b"\0\2\x80\x60")
        assert stream.recv(1) == b""
    for sample in ('{reason="invalid_stun"} 1', '{reason="unknown_source"} 2'):
        wait_until(lambda: sample in cluster.fetch_text(FIRST, "/metrics"))
    join_call(cluster, "ann", SECOND).read_message("joined")
    assert ann.read_message("error")["code"] == "replaced"


def test_tokens_are_issued_only_on_request_and_on_loopback(cluster: Cluster) -> None:
    Connection(cluster, FIRST, "join", token=request_token(cluster, SECOND)).read_message("joined")
    assert request_token(cluster, FIRST) == 404
    assert request_token(cluster, SECOND, Origin="http://site.invalid:80") == 403
    assert request_token(cluster, SECOND, Host="site.invalid:80") == 403
    [host] = cluster.allocate_hosts(1)
    cluster.run_command("cluster", "add-gateway", "site-0", host, "--url=https://site.invalid")
    arguments = ("gateway", "--name=site-0-gateway-1", "--issue-tokens")
    assert "has no url" in cluster.run_command(*arguments, exit_code=2).stderr
    cluster.run_command("cluster", "remove-gateway", "site-0-gateway-1")
    assert list(cluster.read_nodes("gateway")) == [FIRST, SECOND]


def create_certificate(directory: Path, host: str) -> tuple[Path, Path]:
    certificate, key = directory / "chain.pem", directory / "key.pem"
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=gateway -addext".split()
    subprocess.run(
        [*command, f"subjectAltName=IP:{host}", "-out", certificate, "-keyout", key], check=True
    )
    return certificate, key


def test_gateway_of_hosts_file_serves_port_443_and_reloads_certificate(
    namespace: NetworkNamespace, make_cluster: Any
) -> None:
    cluster = make_cluster(site_count=1, replica_count=1, gateways_per_site=1)
    host, _ = parse_address(cluster.read_nodes()[FIRST]["http_address"])
    hosts_file = cluster.directory / "hosts.toml"
    hosts = f'gateway_http_port = 443\n{hosts_file.read_text()}gateway_urls = ["https://{host}"'
    for path in (cluster.cluster_file, cluster.keys_file):
        path.unlink()
    arguments = ("cluster", "generate", hosts_file)
    hosts_file.write_text(hosts + ', "https://other"]')
    result = run_listcast(*arguments, cwd=cluster.directory, exit_code=2)
    assert "one URL for each host of gateways" in result.stderr
    hosts_file.write_text(hosts + "]")
    run_listcast(*arguments, cwd=cluster.directory)
    certificate, key = create_certificate(cluster.directory, host)
    cluster.start_node(FIRST, "--tls-certificate", certificate, "--tls-key", key)
    cluster.start_all()

    def open_connection() -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=certificate)
        connection = http.client.HTTPSConnection(host, timeout=TIMEOUT_SECONDS, context=context)
        connection.connect()
        return connection

    old_connection = open_connection()
    create_certificate(cluster.directory, host)
    with pytest.raises(ssl.SSLCertVerificationError):
        open_connection()
    cluster.run_command("reload", FIRST)
    old_connection.request("GET", "/v1/gateways")
    assert json.load(old_connection.getresponse())["gateways"][0]["url"] == f"https://{host}"
    key.write_text("")
    result = cluster.run_command("reload", FIRST, exit_code=2)
    assert "refused: cannot load TLS certificate" in result.stdout
    open_connection()


def test_meeting_page_is_served_over_tls(cluster: Cluster) -> None:
    [host] = cluster.allocate_hosts(1)
    certificate, key = create_certificate(cluster.directory, host)
    first_port = cluster.first_port
    url = f"https://{host}:{first_port + 3050}"
    options = (f"--url={url}", "--first-port", first_port, "--http-port", first_port + 3050)
    [name] = cluster.run_json("cluster", "add-gateway", "site-0", host, *options)["added"]
    cluster.start_node(name, "--tls-certificate", certificate, "--tls-key", key)
    cluster.wait_until_ready(name)
    cluster.reload_nodes()
    gateways = join_call(cluster, "ann").read_message("joined")["gateways"]
    assert [(entry["site"], entry["url"]) for entry in gateways if entry["name"] == name] == [
        ("site-0", url)]
    handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate))
    with urllib.request.build_opener(urllib.request.ProxyHandler({}), handler).open(url) as page:
        assert b"<html" in page.read()


def test_path_with_truncated_utf8_is_not_found(cluster: Cluster) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError, match="404"):
        opener.open(cluster.get_gateway_url(FIRST) + "/a%C3", timeout=TIMEOUT_SECONDS)


def test_data_above_the_message_rate_waits(cluster: Cluster) -> None:
    """A WebSocket that has stalled delivers the batches of several seconds at once."""
    ann = Connection(cluster, FIRST, "join", token=cluster.create_token("burst", "ann"))
    ann.read_message("joined")
    for message_id in range(1, 301):
        batch = {"type": "data", "messages": [{"id": message_id, "payload": ""}]}
        ann.socket.send(json.dumps(batch, separators=(",", ":")))
    assert [ann.read_message("data_result")["id"] for _ in range(300)] == list(range(1, 301))
