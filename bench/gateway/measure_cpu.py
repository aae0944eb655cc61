"""Measures a gateway's CPU time for viewers that each receive 11 videos and 5 audio tracks.

A viewer completes ICE and DTLS, and then neither reads nor sends, so the result is the cost of the
downlink alone. Usage, with LISTCAST_LIBRARY=build/release/lib/liblistcast.so:

    PYTHONPATH=tools:python python3 bench/gateway/measure_cpu.py CALL_COUNT
"""

import concurrent.futures
import contextlib
import hashlib
import hmac
import json
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import listcast
import websocket

from harness.local_cluster import Cluster
from harness.udp_proxy import parse_address

GATEWAY = "site-0-gateway-0"
VIEWERS_PER_CALL = 11
KINDS = ["video"] * 11 + ["audio"] * 5
FRAMES_PER_SECOND = 25
PACKETS_PER_FRAME = {"video": 6, "audio": 2}
PAYLOADS = {"video": b"\x10" + bytes(1199), "audio": bytes(80)}
DURATION_SECONDS = 5


def build_offer(fingerprint: str) -> str:
    lines = ["v=0", "o=- 1 1 IN IP4 127.0.0.1", "s=-", "t=0 0"]
    lines.append(f"a=fingerprint:sha-256 {fingerprint}")
    for mid, kind in enumerate(KINDS):
        lines += [f"m={kind} 9 UDP/TLS/RTP/SAVPF 96", "c=IN IP4 0.0.0.0", f"a=mid:{mid}"]
        lines.append("a=rtpmap:96 " + ("VP8/90000" if kind == "video" else "opus/48000/2"))
    return "\r\n".join([*lines, ""])


def build_binding_request(answer: str) -> bytes:
    values = dict(line.partition(b":")[::2] for line in answer.encode().split())
    username = values[b"a=ice-ufrag"] + b":abc"
    request = struct.pack("!HHI12xHH", 1, len(username) + 28, 0x2112A442, 6, len(username))
    request += username
    return request + struct.pack("!HH", 8, 20) + hmac.digest(values[b"a=ice-pwd"], request, "sha1")


def connect_viewer(cluster: Cluster, token: str, stack: contextlib.ExitStack) -> None:
    node = cluster.read_nodes()[GATEWAY]
    stream = stack.enter_context(socket.create_connection(parse_address(node["http_address"])))
    signaling = websocket.create_connection(f"ws://{node['http_address']}/v1/signal", socket=stream)
    signaling.send(json.dumps({"type": "join", "token": token}))
    messages = map(json.loads, signaling)
    members = next(message for message in messages if "participants" in message)["participants"]
    subscriptions = [
        {"mid": str(index), "member_id": members[0]["member_id"], "track_id": index}
        for index in range(len(KINDS))
    ]
    certificate = ssl.PEM_cert_to_DER_cert((cluster.directory / "viewer.pem").read_text())
    sdp = build_offer(hashlib.sha256(certificate).digest().hex(":"))
    offer = {"type": "offer", "sdp": sdp, "publications": [], "subscriptions": subscriptions}
    signaling.send(json.dumps(offer))
    answer = next(message for message in messages if "sdp" in message)["sdp"]
    with socket.socket(type=socket.SOCK_DGRAM) as media:
        media.connect(parse_address(node["media_address"]))
        media.send(build_binding_request(answer))
        media.recv(1500)
        host, port = media.getsockname()
    command = (
        f"openssl s_client -dtls -connect {node['media_address']} -bind {host}:{port} "
        "-use_srtp SRTP_AEAD_AES_128_GCM -cert viewer.pem -key viewer.key"
    )
    subprocess.run(command.split(), cwd=cluster.directory, input=b"", capture_output=True)
    stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((host, port))


def send_media(senders: list[listcast.Client], frame_indexes: range) -> None:
    start_time = time.monotonic() - frame_indexes.start / FRAMES_PER_SECOND
    tracks = [(sender, *track) for track in enumerate(KINDS) for sender in senders]
    for frame in frame_indexes:
        for position, (sender, track_id, kind) in enumerate(tracks):
            send_time = start_time + (frame + position / len(tracks)) / FRAMES_PER_SECOND
            time.sleep(max(0, send_time - time.monotonic()))
            count = PACKETS_PER_FRAME[kind]
            for index in range(count):
                header = struct.pack("!BBHII", 0x80, 96, frame * count + index, frame * 3600, 1)
                packet = header + PAYLOADS[kind]
                sender.send(track_id, packet, is_keyframe=True, is_end_of_frame=index == count - 1)


def read_usage(cluster: Cluster) -> tuple[float, float]:
    """Returns the forwarding thread's CPU seconds and the count of packets sent to viewers."""
    metrics = cluster.fetch_text(GATEWAY, "/metrics")
    schedule = Path(f"/proc/{cluster.processes[GATEWAY].pid}/schedstat").read_text()
    packet_count = metrics.split("\nlistcast_gateway_sent_packets_total")[1].split()[0]
    return int(schedule.split()[0]) / 1e9, float(packet_count)


def measure_gateway(call_count: int, stack: contextlib.ExitStack) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = Cluster(directory, site_count=1, replica_count=1, gateways_per_site=1)
    stack.enter_context(cluster).start_all()
    command = "openssl req -x509 -nodes -subj /CN=viewer -out viewer.pem -keyout viewer.key"
    subprocess.run(command.split(), cwd=directory, capture_output=True, check=True)
    context = stack.enter_context(listcast.Context(cluster.cluster_file))
    senders, tokens = [], []
    for call in map(str, range(call_count)):
        senders.append(listcast.Client(context, cluster.create_token(call, "sender")))
        senders[-1].join().wait()
        for kind in KINDS:
            codec = "vp8" if kind == "video" else "opus"
            senders[-1].publish_track(listcast.TrackKind[kind.upper()], codec=codec)
        tokens += [cluster.create_token(call, str(index)) for index in range(VIEWERS_PER_CALL)]
    with concurrent.futures.ThreadPoolExecutor(VIEWERS_PER_CALL) as pool:
        list(pool.map(lambda token: connect_viewer(cluster, token, stack), tokens))

    send_media(senders, range(FRAMES_PER_SECOND))
    start_usage = read_usage(cluster)
    frame_count = DURATION_SECONDS * FRAMES_PER_SECOND
    send_media(senders, range(FRAMES_PER_SECOND, FRAMES_PER_SECOND + frame_count))
    seconds, packet_count = (end - start for start, end in zip(start_usage, read_usage(cluster)))
    expected_count = len(tokens) * frame_count * sum(PACKETS_PER_FRAME[kind] for kind in KINDS)
    print(
        f"{len(tokens)} viewers: {seconds / DURATION_SECONDS:.0%} of a core, "
        f"{1e6 * seconds / packet_count:.1f} us per packet, "
        f"{packet_count / expected_count:.1%} of the packets sent"
    )


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        measure_gateway(int(sys.argv[1]), exit_stack)
