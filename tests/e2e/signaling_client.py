"""Speaks the gateway's signaling protocol, without a browser."""

import hmac
import json
import re
import socket
import struct
from typing import Any, Optional

import websocket

from harness.local_cluster import TIMEOUT_SECONDS, Cluster, wait_until
from harness.udp_proxy import parse_address

FIRST, SECOND = "site-0-gateway-0", "site-1-gateway-0"
STUN_COOKIE = 0x2112A442
# The first byte of LiveKit's JoinResponse.
JOIN_RESPONSE_TAG = 0x0A


class Connection:
    def __init__(self, cluster: Cluster, gateway: str, message_type: str, **fields: Any) -> None:
        address = cluster.read_nodes()[gateway]["http_address"]
        stream = socket.create_connection(parse_address(address), TIMEOUT_SECONDS)
        # The garbage collector would end the session of a member that a test no longer refers to.
        cluster.exit_stack.enter_context(stream)
        self.socket = websocket.create_connection(f"ws://{address}/v1/signal", socket=stream)
        self.send_message(message_type, **fields)

    def send_message(self, message_type: str, **fields: Any) -> None:
        self.socket.send(json.dumps({"type": message_type, **fields}))

    def send_state(
        self, peer_id: int, *texts: str, received_sequence: int = 0, **fields: Any
    ) -> None:
        """Sends `texts` to one other member, with sequence numbers from 1."""
        self.send_message(
            "state",
            version=1,
            members=[{"member_id": peer_id, "received_sequence": received_sequence}],
            messages=[
                {"sequence": index + 1, "text": text, "recipients": [peer_id]}
                for index, text in enumerate(texts)
            ],
            **fields,
        )

    def publish_video(self) -> None:
        sdp = "v=0\r\no=- 1 2 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=fingerprint:sha-256 0a:0b\r\n"
        sdp += "m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:0\r\na=rtpmap:96 VP8/90000\r\n"
        publications = [{"mid": "0", "label": ""}]
        self.send_message("offer", sdp=sdp, publications=publications, subscriptions=[])

    def read_texts(self) -> list[str]:
        return [message["text"] for message in self.read_message("messages")["messages"]]

    def read_message(self, message_type: str) -> Any:
        def read_next() -> Optional[Any]:
            message = json.loads(self.socket.recv())
            if message["type"] == message_type:
                return message
            if message["type"] == "confirm_join":
                self.send_message("join_confirmation")
            return None

        return wait_until(read_next)


def encode_binding_request(answer: str) -> bytes:
    fragment, password = (
        re.findall(rf"a=ice-{name}:(\S+)", answer)[0].encode() for name in ("ufrag", "pwd")
    )
    username = fragment + b":abc"
    body = struct.pack("!HH", 6, len(username)) + username
    message = struct.pack("!HHI12s", 1, len(body) + 24, STUN_COOKIE, b"") + body
    return message + struct.pack("!HH", 8, 20) + hmac.digest(password, message, "sha1")


def read_metric(cluster: Cluster, name: str) -> int:
    text = cluster.fetch_text(FIRST, "/metrics")
    return sum(map(int, re.findall(rf"^listcast_gateway_{re.escape(name)} (\d+)", text, re.M)))


def join_call(
    cluster: Cluster, identity: str, gateway: str = FIRST, call: str = "demo"
) -> Connection:
    return Connection(cluster, gateway, "join", token=cluster.create_token(call, identity))
