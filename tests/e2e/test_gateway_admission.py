"""Running calls come first: handshakes, refusals and drains, without a browser."""

import contextlib
import os
import signal
import socket
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

import pytest
import websocket

from harness.local_cluster import BUILD_DIRECTORY, TIMEOUT_SECONDS, Cluster, wait_until
from harness.udp_proxy import parse_address
from signaling_client import (
    FIRST,
    JOIN_RESPONSE_TAG,
    SECOND,
    Connection,
    encode_binding_request,
    join_call,
    read_metric,
)

# The gateway's limits.
MAX_WAITING_JOB_COUNT = 128
MAX_PENDING_OFFER_COUNT = 8


@pytest.fixture
def cluster(make_cluster: Any) -> Cluster:
    generated = make_cluster(site_count=2, replica_count=1, gateways_per_site=1)
    generated.start_all()
    return generated


@pytest.fixture
def block_file(cluster: Cluster, tmp_path: Path) -> Iterator[BinaryIO]:
    """The first gateway's DTLS handshakes block until this file is zeroed."""
    path = tmp_path / "dtls-block"
    path.write_bytes(struct.pack("q", 1))
    cluster.stop_node(FIRST, signal.SIGKILL)
    # Each thread has a handshake queue of its own.
    cluster.start_node(FIRST, "--threads=1", environment={
        "LD_PRELOAD": str(BUILD_DIRECTORY / "lib" / "libtest_interposer.so"),
        "INTERPOSER_DTLS_BLOCK_FILE": str(path),
    })
    cluster.wait_until_ready()
    with path.open("r+b", buffering=0) as file:
        yield file
        file.write(bytes(8))


def start_handshake(cluster: Cluster) -> None:
    """Returns once the first gateway has read a DTLS datagram, and has answered a check since."""
    connection = join_call(cluster, "slow", call="slow")
    connection.publish_video()
    request = encode_binding_request(connection.read_message("answer")["sdp"])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.settimeout(TIMEOUT_SECONDS)
        sender.connect(parse_address(cluster.read_nodes()[FIRST]["media_address"]))
        for datagram in (request, b"\x16\xfe\xfd" + bytes(20), request):
            sender.send(datagram)
        for _ in range(2):
            assert sender.recv(1500)[:2] == b"\1\1"


def open_standby(cluster: Cluster, identity: str) -> tuple[Connection, str]:
    """Returns a member's standby at the first gateway, and its record."""
    record = join_call(cluster, identity, SECOND, identity).read_message("resumption")["record"]
    return Connection(cluster, FIRST, "standby", record=record), record


@pytest.mark.usefixtures("block_file")
def test_blocked_handshake_delays_no_resumption(cluster: Cluster) -> None:
    start_handshake(cluster)
    standby, record = open_standby(cluster, "ann")
    standby.publish_video()
    standby.send_message("resume", record=record)
    assert standby.read_message("joined")["identity"] == "ann"


def fill_handshake_queue(cluster: Cluster) -> Connection:
    """Returns the member whose offers are the last in the queue."""
    start_handshake(cluster)
    for index in range(MAX_WAITING_JOB_COUNT // MAX_PENDING_OFFER_COUNT):
        member = join_call(cluster, f"member-{index}", call=f"call-{index}")
        for _ in range(MAX_PENDING_OFFER_COUNT):
            member.publish_video()
        member.send_message("state", version=1)
        member.read_message("state_applied")
    return member


def test_livekit_join_waits_for_a_full_handshake_queue(
    cluster: Cluster, block_file: BinaryIO
) -> None:
    """LiveKit's SDKs do not repeat a refused join."""
    token = cluster.create_token("demo", "ann")
    fill_handshake_queue(cluster)
    url = f"{cluster.get_gateway_url(FIRST).replace('http', 'ws')}/rtc?protocol=15&sdk=swift"
    release = threading.Timer(1.5, os.pwrite, [block_file.fileno(), bytes(8), 0])
    release.start()
    try:
        connection = websocket.create_connection(
            f"{url}&access_token={token}", TIMEOUT_SECONDS, http_no_proxy=["*"]
        )
    finally:
        release.join()
    with contextlib.closing(connection.sock):
        assert connection.recv()[0] == JOIN_RESPONSE_TAG


def test_full_handshake_queue_refuses_all_but_resumptions_with_a_retry_time(
    cluster: Cluster, block_file: BinaryIO
) -> None:
    member = fill_handshake_queue(cluster)
    refused_join = join_call(cluster, "ann")
    assert len(refused_join.read_message("gateways")["gateways"]) == 2
    refused_standby, record = open_standby(cluster, "bob")
    for connection in (refused_join, refused_standby):
        error = connection.read_message("error")
        assert (error["code"], error["fatal"]) == ("gateway_full", True)
        assert 1000 <= error["retry_after_ms"] <= 3000
    Connection(cluster, FIRST, "standby", record=record, urgent=True).read_message("standby_ready")
    Connection(cluster, FIRST, "resume", record=record).read_message("joined")

    os.pwrite(block_file.fileno(), bytes(8), 0)
    for _ in range(MAX_PENDING_OFFER_COUNT):
        member.read_message("answer")
    assert join_call(cluster, "ann").read_message("joined")["member_id"] == 1


def test_drain_notices_are_paced(cluster: Cluster) -> None:
    member_count = 60
    for index in range(member_count):
        join_call(cluster, f"member-{index}", call=f"call-{index}")
    wait_until(lambda: read_metric(cluster, "members") == member_count)
    start_time = time.monotonic()
    cluster.processes[FIRST].terminate()

    def check_notice_count() -> bool:
        notice_count = read_metric(cluster, 'signaling_errors_total{code="draining"}')
        # After a burst of 10, they leave at 50 per second.
        assert notice_count <= 10 + 50 * (time.monotonic() - start_time)
        return notice_count == member_count

    wait_until(check_notice_count)


def test_gateway_at_its_connection_limit_counts_as_fully_loaded(cluster: Cluster) -> None:
    cluster.stop_node(FIRST)
    cluster.start_node(FIRST, "--max-connections=2")
    cluster.wait_until_ready()
    connections = [join_call(cluster, identity) for identity in ("ann", "bob")]
    for connection in connections:
        connection.read_message("joined")
    wait_until(lambda: read_metric(cluster, "full") == 1)
    assert cluster.fetch_json(FIRST, "/v1/status")["utilization"] >= 0.85
