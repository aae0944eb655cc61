"""One gateway serves its calls on several threads, and on one port."""

import contextlib
import ctypes
import errno
import os
import platform
import re
import socket
import struct
from typing import Any

import pytest

from harness.local_cluster import BUILD_DIRECTORY, TIMEOUT_SECONDS, Cluster, wait_until
from harness.udp_proxy import parse_address
from signaling_client import FIRST, Connection, encode_binding_request, join_call, read_metric

THREAD_COUNT = 4
SOURCE_COUNT = 8
STUN_SUCCESS = b"\1\1"


def start_cluster(make_cluster: Any, *arguments: str, **environment: str) -> Cluster:
    cluster: Cluster = make_cluster(site_count=1, replica_count=1, gateways_per_site=1)
    cluster.start_node(FIRST, f"--threads={THREAD_COUNT}", *arguments, environment=environment)
    cluster.start_all()
    return cluster


def can_use_ebpf() -> bool:
    """Creates a map of sockets without the product's code, so that a fault there fails the test."""
    system_call_number = {"x86_64": 321, "aarch64": 280}[platform.machine()]
    map_create, reuseport_sockarray = 0, 20
    attributes = struct.pack("4I", reuseport_sockarray, 4, 4, 1)
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor: int = libc.syscall(system_call_number, map_create, attributes, len(attributes))
    if descriptor < 0:
        assert ctypes.get_errno() in (errno.EPERM, errno.ENOSYS)
        return False
    os.close(descriptor)
    return True


def read_answer(connection: Connection) -> str:
    connection.publish_video()
    return str(connection.read_message("answer")["sdp"])


def read_thread_index(answer: str) -> int:
    return int(re.findall(r"a=ice-ufrag:(..)", answer)[0], 16)


def test_calls_spread_over_threads_and_each_stays_on_one(make_cluster: Any) -> None:
    cluster = start_cluster(make_cluster)
    thread_indexes = set()
    for call in map(str, range(2 * THREAD_COUNT)):
        ann = join_call(cluster, "ann", call=call)
        record = ann.read_message("resumption")["record"]
        standby = Connection(cluster, FIRST, "standby", record=record)
        connections = (ann, standby, join_call(cluster, "bob", call=call))
        (thread_index,) = {read_thread_index(read_answer(member)) for member in connections}
        thread_indexes.add(thread_index)
    assert len(thread_indexes) == THREAD_COUNT
    wait_until(lambda: read_metric(cluster, "members") == 4 * THREAD_COUNT)
    assert read_metric(cluster, "standbys") == 2 * THREAD_COUNT


def test_connection_limit_is_of_all_threads_together(make_cluster: Any) -> None:
    cluster = start_cluster(make_cluster, "--max-connections=2")
    for call in ("a", "b"):
        join_call(cluster, "ann", call=call).read_message("joined")
    assert join_call(cluster, "ann", call="c").read_message("error")["code"] == "gateway_full"


@pytest.mark.parametrize("has_steering", [True, False])
def test_datagrams_and_tcp_connections_reach_their_thread(
    make_cluster: Any, has_steering: bool
) -> None:
    environment = {} if has_steering else {
        "LD_PRELOAD": str(BUILD_DIRECTORY / "lib" / "libtest_interposer.so"),
        "INTERPOSER_REFUSE_STEERING": "1",
    }
    if has_steering and not can_use_ebpf():
        pytest.skip("steering needs CAP_BPF, and a kernel with the bpf system call")
    cluster = start_cluster(make_cluster, **environment)
    address = parse_address(cluster.read_nodes()[FIRST]["media_address"])
    with contextlib.ExitStack() as stack:
        senders = []
        for call in map(str, range(THREAD_COUNT)):
            request = encode_binding_request(read_answer(join_call(cluster, "ann", call=call)))
            stream = stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS))
            stream.sendall(struct.pack("!H", len(request)) + request)
            assert stream.recv(1500)[2:4] == STUN_SUCCESS
            for _ in range(SOURCE_COUNT):
                senders.append(stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)))
                senders[-1].settimeout(TIMEOUT_SECONDS)
                senders[-1].sendto(request, address)
                assert senders[-1].recv(1500)[:2] == STUN_SUCCESS
        # Only the session's thread counts these as SRTP.
        for sender in senders * 2:
            sender.sendto(b"\x80" * 100, address)
        invalid_srtp = 'dropped_packets_total{reason="invalid_srtp"}'
        wait_until(lambda: read_metric(cluster, invalid_srtp) == 2 * len(senders))
    assert read_metric(cluster, 'dropped_packets_total{reason="unknown_source"}') == 0
    assert read_metric(cluster, 'dropped_packets_total{reason="invalid_stun"}') == 0
    # With steering, only the first check of a source can reach another thread.
    assert (read_metric(cluster, "transferred_packets_total") <= len(senders)) == has_steering
    # Another thread writes the log, so it can lag behind the start.
    assert ("without eBPF" not in cluster.get_log_file(FIRST).read_text()) == has_steering
