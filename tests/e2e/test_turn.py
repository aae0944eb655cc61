"""coturn as `listcast turn` runs it. Every address belongs to the test's own network namespace."""

import base64
import contextlib
import hashlib
import hmac
import http.server
import json
import os
import re
import select
import signal
import socket
import struct
import threading
import time

import pytest
import websocket

from harness.local_cluster import LISTCAST, run_listcast, start_process, wait_until
from livekit_clients import BrowserClient, LiveKitMeeting
from meeting_page import ChromiumPage
from test_backend import create_certificate
from test_up import run_up

TURN_HOST = "10.9.0.1"
NODE_HOSTS = [f"10.9.0.{index}" for index in range(10, 30)]
OTHER_HOST = "10.9.0.99"
COOKIE = 0x2112A442
ALLOCATE, CREATE_PERMISSION, SEND = 0x003, 0x008, 0x016
USERNAME, INTEGRITY, ERROR, PEER, DATA, REALM, NONCE, TRANSPORT = 6, 8, 9, 18, 19, 20, 21, 25


def encode_attribute(kind, value):
    return struct.pack("!HH", kind, len(value)) + value + bytes(-len(value) % 4)


def encode_peer(host, port):
    [address] = struct.unpack("!I", socket.inet_aton(host))
    return encode_attribute(PEER, struct.pack("!HHI", 1, port ^ COOKIE >> 16, address ^ COOKIE))


class TurnClient:
    """RFC 8656 over TCP."""

    def __init__(self, address, username, credential):
        self.socket = socket.create_connection(address, timeout=10)
        self.key = None
        self.credentials = b""
        challenge = self.send_request(ALLOCATE, encode_attribute(TRANSPORT, b"\x11\0\0\0"))
        realm = challenge[REALM].decode()
        self.key = hashlib.md5(f"{username}:{realm}:{credential}".encode()).digest()
        self.credentials = encode_attribute(USERNAME, username.encode()) + b"".join(
            encode_attribute(kind, challenge[kind]) for kind in (REALM, NONCE)
        )

    def send_message(self, method, body, key=None):
        size = len(body) + (24 if key else 0)
        header = struct.pack("!HHI", method, size, COOKIE) + os.urandom(12)
        if key:
            body += encode_attribute(INTEGRITY, hmac.digest(key, header + body, "sha1"))
        self.socket.sendall(header + body)

    def send_request(self, method, body):
        self.send_message(method, body + self.credentials, self.key)
        [size] = struct.unpack("!2xH16x", self.socket.recv(20, socket.MSG_WAITALL))
        body, attributes = self.socket.recv(size, socket.MSG_WAITALL), {}
        while body:
            kind, length = struct.unpack_from("!HH", body)
            attributes[kind], body = body[4:4 + length], body[4 + length + -length % 4:]
        return attributes

    def get_error(self, method, body):
        error = self.send_request(method, body).get(ERROR, bytes(4))
        return 100 * error[2] + error[3]

    def allocate(self, transport=17):
        return self.get_error(ALLOCATE, encode_attribute(TRANSPORT, bytes([transport, 0, 0, 0])))

    def request_permission(self, host):
        return self.get_error(CREATE_PERMISSION, encode_peer(host, 1))


def is_listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


@pytest.fixture
def turn_cluster(namespace, make_cluster):
    namespace.run_command("ip link add eth0 type veth peer name eth1")
    for host in (TURN_HOST, OTHER_HOST, *NODE_HOSTS):
        namespace.run_command(f"ip address add {host}/24 dev eth0")
    for command in ("link set eth0 up", "link set eth1 up", "route add default dev eth0"):
        namespace.run_command("ip " + command)
    cluster = make_cluster(site_count=2, relays_per_site=1, replica_count=1, gateways_per_site=1,
                           host_addresses=NODE_HOSTS)
    cluster.environment["LISTCAST_TURN_URLS"] = f"turns:{TURN_HOST}:443?transport=tcp"
    create_certificate(cluster.directory, [TURN_HOST], "rsa:2048")
    command = [LISTCAST, "turn", f"--listen={TURN_HOST}:443", "--runtime-directory=turn",
               "--tls-certificate=certificate.pem", "--tls-key=key.pem"]
    with start_process(command, env=cluster.environment, cwd=cluster.directory) as server:
        try:
            cluster.start_all()
            wait_until(lambda: is_listening((TURN_HOST, 443)))
            yield cluster
        finally:
            server.terminate()


def fetch_credentials(gateway_url, token):
    url = gateway_url.replace("http", "ws", 1).rstrip("/") + "/v1/signal"
    with contextlib.closing(websocket.create_connection(url, timeout=10)) as connection:
        connection.send(json.dumps({"type": "join", "token": token}))
        [server] = wait_until(lambda: json.loads(connection.recv()).get("ice_servers"))
    return server


def test_member_is_relayed_only_to_the_gateways_media_ports(turn_cluster):
    cluster = turn_cluster
    url = cluster.get_gateway_url("site-0-gateway-0")
    server = fetch_credentials(url, cluster.create_token("call", "ann"))
    username, credential = server["username"], server["credential"]
    assert 590 < int(username.split(":")[0]) - time.time() <= 600
    address = (TURN_HOST, 443)
    assert TurnClient(address, "9" + username[1:], credential).allocate() == 401
    assert TurnClient(address, username, credential).allocate(transport=6) == 442
    client = TurnClient(address, username, credential)
    assert client.allocate() == 0

    nodes = cluster.read_nodes()
    hosts = {name: node["admin_address"].split(":")[0] for name, node in nodes.items()}
    for name, host in hosts.items():
        assert client.request_permission(host) == (0 if "gateway" in name else 403), name
    for host in (OTHER_HOST, TURN_HOST, "127.0.0.1", "0.0.0.0"):
        assert client.request_permission(host) == 403, host

    gateway_host = hosts["site-0-gateway-0"]
    media_port = int(nodes["site-0-gateway-0"]["media_address"].split(":")[1])
    cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
    for port, is_allowed in ((media_port, True), (media_port + 1, False), (53, False)):
        with socket.socket(type=socket.SOCK_DGRAM) as peer:
            peer.bind((gateway_host, port))
            body = encode_peer(gateway_host, port) + encode_attribute(DATA, b"x")
            client.send_message(SEND, body)
            assert bool(select.select([peer], [], [], 5 if is_allowed else 0.3)[0]) == is_allowed

    cluster.run_command("cluster", "add-gateway", "site-0", OTHER_HOST)
    wait_until(lambda: client.request_permission(OTHER_HOST) == 0)


@pytest.fixture
def restricted_meeting(turn_cluster, namespace, livekit_packages):
    rules = ["add table ip test", "add chain ip test out { type filter hook output priority 0 ; }"]
    for gateway in turn_cluster.read_nodes("gateway").values():
        host, port = gateway["media_address"].split(":")
        # Only coturn sends from these ports.
        rules.append(f"add rule ip test out ip daddr {host} th dport {port} th sport < 61000 drop")
    for rule in rules:
        namespace.run_command(f"nft {rule}")
    with LiveKitMeeting(turn_cluster, "call", livekit_packages) as meeting:
        yield meeting


def start_page(meeting, *flags):
    url = meeting.cluster.get_gateway_url("site-0-gateway-0")
    resolver_flag = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 10.9.0.*, EXCLUDE 127.0.0.1"
    page = ChromiumPage(
        trusted_url=url, extra_flags=("--ignore-certificate-errors", resolver_flag, *flags)
    )
    meeting.callback(page.close)
    return page


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Allows only CONNECT to the TURN server."""

    def do_CONNECT(self):
        if self.path != f"{TURN_HOST}:443":
            return self.send_error(403)
        with socket.create_connection((TURN_HOST, 443)) as target, contextlib.suppress(OSError):
            self.send_response(200)
            self.end_headers()
            peers = {self.connection: target, target: self.connection}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                peers[source].sendall(data)
                self.server.byte_count += len(data)

    def log_message(self, *arguments):
        pass


def test_browsers_that_reach_no_media_port_exchange_media_over_tls(restricted_meeting):
    meeting = restricted_meeting
    proxy = meeting.enter_context(http.server.ThreadingHTTPServer((OTHER_HOST, 3128), ProxyHandler))
    proxy.byte_count = 0
    threading.Thread(target=proxy.serve_forever, args=(0.05,), daemon=True).start()
    meeting.callback(proxy.shutdown)
    proxy_flags = (f"--proxy-server={OTHER_HOST}:3128",
                   f"--proxy-bypass-list={';'.join(NODE_HOSTS)}")
    pat = meeting.join_call(start_page(meeting, *proxy_flags), "pat")
    ann = BrowserClient(start_page(meeting), meeting.page_url)
    ann.connect_room(meeting.get_url("site-1"), meeting.create_livekit_token("ann"))
    ann.publish_media()
    pat.wait_for_media("ann")
    ann.wait_for_media("pat")
    ann.run_script("""room.on("reconnecting", () => record.events.push(["reconnecting"]));
        await room.simulateScenario("signal-reconnect");""")
    wait_until(lambda: ann.list_events("reconnected"))
    assert ann.list_events("reconnecting") == []
    pat.wait_for_media("ann")
    ann.wait_for_media("pat")
    assert proxy.byte_count > 20_000


def test_up_starts_a_server_that_accepts_the_gateways_credentials(namespace, tmp_path):
    with run_up(tmp_path, "--turn", "--sites=1", "--replicas=1") as (_, report):
        token = run_listcast("token", "create", "--call=a", "--identity=b", cwd=tmp_path).stdout
        server = fetch_credentials(report["meeting_url"], token.strip())
        host, port = server["urls"][0].split("?")[0].split(":")[1:]
        client = TurnClient((host, int(port)), server["username"], server["credential"])
        assert client.allocate() == 0
        assert client.request_permission("127.0.0.1") == 0
        assert client.request_permission("127.0.0.2") == 403


def test_livekit_reconnection_extends_no_turn_credentials(turn_cluster):
    url = turn_cluster.get_gateway_url("site-0-gateway-0").replace("http", "ws", 1)
    url += "/rtc?protocol=15&access_token="
    user_pattern = re.compile(rb"(\d{10}):([0-9a-f]{16}-\d+)")
    token = turn_cluster.create_token("call", "ann")
    with contextlib.closing(websocket.create_connection(url + token, timeout=10)) as connection:
        expiry, user = user_pattern.search(connection.recv()).groups()
        record = wait_until(lambda: re.search(rb"~([\w-]+)~", connection.recv()))[1].decode()
        time.sleep(3)
        # A ReconnectionState that has an empty Transport for each of two connections.
        state = base64.urlsafe_b64encode(b"\x32\x02\x08\x00\x32\x02\x08\x01").decode().rstrip("=")
        url += f"{token}~{record}~{state}&reconnect=1"
        with contextlib.closing(websocket.create_connection(url, timeout=10)) as second_connection:
            next_expiry, next_user = user_pattern.search(second_connection.recv()).groups()
    assert next_user == user
    assert int(next_expiry) - int(expiry) < 3
