"""rtc-node behind a home link, and requests that no SDK sends."""

import base64
import contextlib
import gzip
import subprocess
import time
import urllib.error
import urllib.request

import pytest
import websocket

from harness.home_link import HomeLink
from harness.local_cluster import wait_until
from home_call import GATEWAY, start_home_call
from livekit_clients import LiveKitMeeting
from test_browser_monitoring import list_blamed_links, list_verdicts


def encode_join_request(content):
    """Returns a WrappedJoinRequest with `content` in gzip."""
    compressed = gzip.compress(content)
    size, varint = len(compressed), b""
    for shift in (0, 7, 14):
        varint += bytes([size >> shift & 0x7F | (0x80 if shift < 14 else 0)])
    return base64.urlsafe_b64encode(b"\x08\x01\x12" + varint + compressed).decode()


def test_lossy_link_is_named_and_its_client_follows_a_change_of_address(
    namespace, make_cluster, tmp_path, livekit_packages
):
    with start_home_call(namespace, make_cluster, tmp_path) as home:
        meeting = home.enter_context(LiveKitMeeting(home.cluster, "call", livekit_packages))
        link = home.enter_context(contextlib.closing(HomeLink(namespace, 1)))
        link.uplink.delay_seconds = link.downlink.delay_seconds = 0.04
        with link.namespace.enter():
            ann = meeting.start_node_client()
        # libwebrtc uses no loopback interface, which is all that the servers have.
        with home.enter_context(contextlib.closing(HomeLink(namespace, 2))).namespace.enter():
            bob = meeting.start_node_client()
        bob.connect_room(meeting.get_url(), meeting.create_livekit_token("bob"))
        bob.publish_media()
        ann.connect_room(meeting.get_url(), meeting.create_livekit_token("ann"))
        ann.publish_media()

        link.uplink.loss_ratio = link.downlink.loss_ratio = 0.05
        texts = [str(index) * (1000 if index % 5 == 0 else 1) for index in range(60)]
        for client in (ann, bob):
            client.publish_texts(texts, topic="t")
        wait_until(lambda: bob.list_texts("ann", "t") == texts == ann.list_texts("bob", "t"))
        expected_links = {f"uplink ann {GATEWAY}", f"downlink ann {GATEWAY}"}
        wait_until(lambda: list_blamed_links(list_verdicts(home.cluster)) == expected_links, 15)
        link.uplink.loss_ratio = link.downlink.loss_ratio = 0

        # Only the WebSocket still works, as when a TURN server restarts.
        signaling_address = home.cluster.read_nodes("gateway")[GATEWAY]["http_address"]
        with link.namespace.enter():
            sockets = subprocess.check_output(["ss", "-Hantu"], text=True).splitlines()
        link.blocked_ports = {
            int(local.rpartition(":")[2])
            for protocol, *_, local, peer in map(str.split, sockets)
            if protocol == "udp" or peer != signaling_address
        }
        start_time = time.time()
        wait_until(lambda: ann.list_events("reconnected"))
        ann.wait_for_media("bob")
        assert ann.measure_longest_gap("bob", "video", start_time) < 8

        link.change_address()
        wait_until(lambda: len(ann.list_events("reconnected")) == 2)
        ann.wait_for_media("bob")
        bob.wait_for_media("ann")
        assert bob.list_events("participantDisconnected") == []


def test_oversized_and_malformed_requests_are_refused(make_cluster, livekit_packages):
    cluster = make_cluster(site_count=1, gateways_per_site=1)
    cluster.start_all()
    meeting = LiveKitMeeting(cluster, "call", livekit_packages)
    query = f"access_token={meeting.create_livekit_token('ann')}&join_request="
    cases = [
        (encode_join_request(bytes(50_000_000)), 400, "exceeds 131072 bytes"),
        (encode_join_request(b"\xff\xff"), 400, "JoinRequest"),
        ("!", 400, "base64"),
        ("A" * 100_000, 431, "exceeds"),
    ]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = cluster.get_gateway_url("site-0-gateway-0")
    for join_request, status, cause in cases:
        for path in ("/rtc/v1", "/rtc/v1/validate"):
            with pytest.raises(urllib.error.HTTPError) as refusal:
                opener.open(f"{url}{path}?{query}{join_request}", timeout=5)
            assert (refusal.value.code, cause in refusal.value.read().decode()) == (status, True)

    for message in (b"\xff\xff", bytes(300_000)):
        url = f"{meeting.get_url()}/rtc/v1?{query}{encode_join_request(b'')}"
        connection = websocket.create_connection(url, timeout=5, http_no_proxy=["*"])
        with contextlib.closing(connection):
            assert connection.recv()[0] == 0x0A  # A JoinResponse
            connection.send_binary(message)
            wait_until(lambda: connection.recv_data()[0] == websocket.ABNF.OPCODE_CLOSE, 5)
