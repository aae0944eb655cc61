"""A LiveKit SDK whose WebSocket fails while it rebuilds its connection."""

import contextlib
import socket
import socketserver
import struct
import threading
import time
from urllib.parse import urlsplit

import pytest

from harness.local_cluster import Cluster, wait_until
from known_issue import check_correct_behavior, mark_known_issue
from livekit_clients import LiveKitMeeting

# Of a SignalRequest.
OFFER_FIELD = 1
ADD_TRACK_FIELD = 4
FULL_RECONNECT_SCENARIO = 7


def read_frame(reader):
    """Returns a client's WebSocket frame, and the number of the first field of its payload."""
    header = reader.read(2)
    size = struct.unpack("BB", header)[1] & 127
    if size >= 126:
        header += reader.read(2 if size == 126 else 8)
        size = int.from_bytes(header[2:], "big")
    mask, payload = reader.read(4), reader.read(size)
    return header + mask + payload, (payload[0] ^ mask[0]) >> 3 if payload else None


class SignalingProxyHandler(socketserver.StreamRequestHandler):
    """Closes the WebSocket instead of forwarding the next request that has `closing_field`."""

    def handle(self):
        with socket.create_connection(self.server.target) as gateway:
            threading.Thread(target=self.copy_responses, args=[gateway], daemon=True).start()
            with contextlib.suppress(OSError, struct.error):
                self.copy_requests(gateway)
                gateway.shutdown(socket.SHUT_RDWR)

    def copy_requests(self, gateway):
        while (line := self.rfile.readline()).strip():
            gateway.sendall(line)
        gateway.sendall(line)
        while True:
            frame, field = read_frame(self.rfile)
            if field is not None and field == self.server.closing_field:
                self.server.closing_field = None
                return self.server.has_closed.set()
            gateway.sendall(frame)

    def copy_responses(self, gateway):
        with contextlib.suppress(OSError):
            while data := gateway.recv(1 << 16):
                self.connection.sendall(data)


@contextlib.contextmanager
def start_proxy(url):
    target = urlsplit(url)
    with socketserver.ThreadingTCPServer((target.hostname, 0), SignalingProxyHandler) as proxy:
        proxy.daemon_threads, proxy.block_on_close = True, False
        proxy.target = (target.hostname, target.port)
        proxy.url = f"ws://{target.hostname}:{proxy.server_address[1]}"
        proxy.closing_field, proxy.has_closed = None, threading.Event()
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


@pytest.fixture
def call(tmp_path, livekit_packages):
    """Wes, and Ned behind the proxy. Both publish."""
    with Cluster(tmp_path, site_count=2, gateways_per_site=1) as cluster:
        cluster.start_all()
        with (
            LiveKitMeeting(cluster, "standup", livekit_packages) as meeting,
            start_proxy(meeting.get_url()) as proxy,
        ):
            wes, ned = meeting.start_node_client(), meeting.start_node_client()
            wes.connect_room(meeting.get_url("site-1"), meeting.create_livekit_token("wes"))
            ned.connect_room(proxy.url, meeting.create_livekit_token("ned"))
            wes.publish_media()
            ned.publish_media()
            wes.wait_for_media("ned")
            ned.wait_for_media("wes")
            yield wes, ned, proxy


def test_rebuild_right_after_a_failed_resumption_has_media(call):
    """The SDK presents the same token to both."""
    wes, ned, proxy = call
    proxy.closing_field = OFFER_FIELD
    ned.run_script("""room.localParticipant.publishTrack(
        livekit.LocalVideoTrack.createVideoTrack("screen", new livekit.VideoSource(160, 90)),
        new livekit.TrackPublishOptions({ source: livekit.TrackSource.SOURCE_SCREENSHARE }),
    ).catch(() => {})""")
    assert proxy.has_closed.wait(30)
    start_time = time.time() + 3
    wait_until(lambda: wes.list_media_times("ned", "audio", start_time)
               and ned.list_media_times("wes", "audio", start_time))


@mark_known_issue("rtc-node does not repeat a publication that a closed WebSocket has interrupted")
def test_rtc_node_sends_within_5_s_of_a_close_during_its_republication(call):
    wes, ned, proxy = call
    proxy.closing_field = ADD_TRACK_FIELD
    ned.run_script(f"room.simulateScenario({FULL_RECONNECT_SCENARIO}).catch(() => {{}})")
    assert proxy.has_closed.wait(30)
    start_time = time.time() + 5
    time.sleep(6)
    check_correct_behavior(
        all(wes.list_media_times("ned", kind, start_time) for kind in ("audio", "video"))
    )
