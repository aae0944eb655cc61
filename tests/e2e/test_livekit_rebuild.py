"""A LiveKit SDK whose WebSocket fails while it rebuilds its connection."""

import contextlib
import socket
import socketserver
import struct
import threading
import time
from urllib.parse import urlsplit

from harness.local_cluster import Cluster
from known_issue import check_correct_behavior, mark_known_issue
from livekit_clients import LiveKitMeeting

# Of a SignalRequest.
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
    """Closes the WebSocket instead of forwarding an AddTrackRequest, once `is_armed` is set."""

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
            if field == ADD_TRACK_FIELD and self.server.is_armed:
                self.server.is_armed = False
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
        proxy.is_armed, proxy.has_closed = False, threading.Event()
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


@mark_known_issue("rtc-node does not repeat a publication that a closed WebSocket has interrupted")
def test_rtc_node_sends_within_5_s_of_a_close_during_its_republication(tmp_path, livekit_packages):
    with Cluster(tmp_path, site_count=1, gateways_per_site=1) as cluster:
        cluster.start_all()
        with (
            LiveKitMeeting(cluster, "standup", livekit_packages) as meeting,
            start_proxy(meeting.get_url()) as proxy,
        ):
            wes, ned = meeting.start_node_client(), meeting.start_node_client()
            wes.connect_room(meeting.get_url(), meeting.create_livekit_token("wes"))
            ned.connect_room(proxy.url, meeting.create_livekit_token("ned"))
            ned.publish_media()
            wes.wait_for_media("ned")
            proxy.is_armed = True
            ned.run_script(f"room.simulateScenario({FULL_RECONNECT_SCENARIO}).catch(() => {{}})")
            assert proxy.has_closed.wait(30)
            start_time = time.time() + 5
            time.sleep(6)
            check_correct_behavior(
                all(wes.list_media_times("ned", kind, start_time) for kind in ("audio", "video"))
            )
