"""Which gateway serves a LiveKit client, and how it refuses one."""

import contextlib
import signal
import ssl
import time
import urllib.error
import urllib.request

import pytest
import websocket

from harness.local_cluster import wait_until
from livekit_clients import LiveKitMeeting
from signaling_client import JOIN_RESPONSE_TAG
from tls_gateways import get_certificate_file, read_gateway_metric, start_with_tls

GATEWAYS = [f"site-0-gateway-{index}" for index in range(3)]
REFRESH_TOKEN_TAG = b"\x82\x01"
LEAVE_REQUEST = b"\x42\x00"


@pytest.fixture
def site(make_cluster, livekit_packages):
    cluster = make_cluster(site_count=1, gateways_per_site=len(GATEWAYS))
    with LiveKitMeeting(cluster, "call", livekit_packages) as meeting:
        yield meeting


def get_base_url(site, gateway):
    node = site.cluster.read_nodes("gateway")[gateway]
    return node.get("url", f"http://{node['http_address']}")


def join_call(site, gateway, token, sdk="swift"):
    """Connects as the SDKs of phones do, and returns the WebSocket."""
    connection = websocket.create_connection(
        get_base_url(site, gateway).replace("http", "ws") + f"/rtc?protocol=15&sdk={sdk}",
        header={"Authorization": f"Bearer {token}"},
        timeout=10,
        http_no_proxy=["*"],
        sslopt={"cert_reqs": ssl.CERT_NONE},
    )
    site.enter_context(contextlib.closing(connection.sock))
    assert connection.recv()[0] == JOIN_RESPONSE_TAG
    return connection


def count_members(site, gateways):
    return [read_gateway_metric(site.cluster, name, "members") for name in gateways]


def wait_for_only_gateway(site, gateways, member_count):
    """Returns the gateway that has all members."""
    expected_counts = [0] * (len(gateways) - 1) + [member_count]
    wait_until(lambda: sorted(count_members(site, gateways)) == expected_counts, timeout=5)
    return gateways[count_members(site, gateways).index(member_count)]


def test_gateways_with_tls_gather_a_call(site):
    site.cluster.environment["SSL_CERT_FILE"] = str(get_certificate_file(site.cluster))
    start_with_tls(site.cluster)
    for gateway in GATEWAYS:
        join_call(site, gateway, site.create_livekit_token(gateway))
    wait_for_only_gateway(site, GATEWAYS, len(GATEWAYS))


def test_call_stays_together_when_its_gateway_pauses_and_when_another_drains(site):
    site.cluster.start_all()
    join_call(site, GATEWAYS[0], site.create_livekit_token("first"))
    preferred = wait_for_only_gateway(site, GATEWAYS, 1)
    others = [name for name in GATEWAYS if name != preferred]
    clients = {"ann": site.start_node_client(), "bob": site.start_node_client()}
    for (identity, client), gateways in zip(clients.items(), (others, others[::-1])):
        url = site.start_load_balancer(*gateways)
        client.connect_room(url, site.create_livekit_token(identity))
        client.publish_media()
    assert wait_for_only_gateway(site, GATEWAYS, 3) == preferred

    def check_fault(gateway, signal_number, gap_limit):
        time.sleep(1.5)  # A record follows a change within a second.
        start_time = time.time()
        site.cluster.processes[gateway].send_signal(signal_number)
        time.sleep(gap_limit)
        for receiver, sender in (("ann", "bob"), ("bob", "ann")):
            clients[receiver].wait_for_media(sender)
            gap = clients[receiver].measure_longest_gap(sender, "video", start_time)
            print(f"{signal_number.name}: the video of {sender} has paused for {gap:.2f} s")
            assert gap <= gap_limit
            assert [sender, None] not in clients[receiver].list_events("participantDisconnected")

    check_fault(preferred, signal.SIGSTOP, gap_limit=4)
    second = wait_for_only_gateway(site, others, 2)
    (forwarding,) = set(others) - {second}
    check_fault(forwarding, signal.SIGTERM, gap_limit=2)
    assert site.cluster.wait_for_exit(forwarding) == 0
    assert count_members(site, [second]) == [2]


def read_until_end(connection):
    """Returns the opcode and the payload of each frame up to the end of the TCP connection."""
    frames = []
    with contextlib.suppress(websocket.WebSocketConnectionClosedException):
        while True:
            frame = connection.recv_frame()
            frames.append((frame.opcode, frame.data))
            if frame.opcode == websocket.ABNF.OPCODE_CLOSE:
                break
    return frames


def test_androids_sdk_rejoins_with_a_stale_token_and_learns_of_a_refusal(site):
    """It ignores close frames, and tokens that arrive while it reconnects."""
    site.cluster.start_all()
    for index in range(11):
        join_call(site, GATEWAYS[0], site.create_livekit_token(str(index)))
    for gateway in GATEWAYS:
        first = join_call(site, gateway, site.create_livekit_token("ann"), "android")
        while not (message := first.recv()).startswith(REFRESH_TOKEN_TAG):
            pass
        token = "eyJ" + message.partition(b"eyJ")[2].decode()
        first.send_binary(LEAVE_REQUEST)
        opcodes = {opcode for opcode, _ in read_until_end(first)}
        assert opcodes <= {websocket.ABNF.OPCODE_BINARY, websocket.ABNF.OPCODE_PING}
        join_call(site, gateway, token, "android")
        with pytest.raises(websocket.WebSocketBadStatusException) as refusal:
            join_call(site, gateway, site.create_livekit_token("bob"), "android")
        assert refusal.value.status_code == 403


def test_bad_token_gets_status_401_from_every_gateway(site):
    site.cluster.start_all()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def validate_token(gateway, token):
        url = f"{get_base_url(site, gateway)}/rtc/validate?protocol=15&access_token={token}"
        try:
            return opener.open(url, timeout=5).status
        except urllib.error.HTTPError as error:
            return error.code

    revoked_token = site.create_livekit_token("ann")
    assert validate_token(GATEWAYS[0], revoked_token) == 200
    join_call(site, GATEWAYS[0], revoked_token)
    site.cluster.run_command("call", "kick", site.name, "ann")
    valid_token = site.create_livekit_token("bob")
    unusable_tokens = [
        valid_token[:-4] + "AAAA",
        site.create_livekit_token("bob", {"exp": int(time.time()) - 100}),
        site.create_livekit_token("bob", roomJoin=False),
        "none",
    ]
    for gateway in GATEWAYS:
        assert [validate_token(gateway, token) for token in unusable_tokens] == [401] * 4
        for token in (*unusable_tokens, revoked_token):
            with pytest.raises(websocket.WebSocketBadStatusException) as refusal:
                join_call(site, gateway, token)
            assert (refusal.value.status_code, validate_token(gateway, token)) == (401, 401)
        assert validate_token(gateway, valid_token) == 200
    assert site.cluster.run_json("call", "list")["calls"] == []
