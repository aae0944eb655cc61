"""One node is flooded or killed. Its calls pause for under 1 s, and the others lose nothing."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import pytest

from harness.local_cluster import BUILD_DIRECTORY, Cluster, start_process, wait_until
from harness.processes import read_stat_fields
from media_load import MediaLoad, check_new_call, start_load

FLOODER = BUILD_DIRECTORY / "test-bin" / "relay_flooder"
FLOOD_SECONDS = 4
MAX_FAILOVER_GAP = 1
MAX_MEMORY_GROWTH_BYTES = 64 << 20
# Four threads' video queues, at the fill from which they shed everything.
VIDEO_QUEUE_BYTES = 4 * 16384 * 1500
# More than a node's HTTP threads.
SILENT_CONNECTION_COUNT = 32


@pytest.fixture
def flood_cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(relays_per_site=3)
    cluster.start_all()
    return cluster


def read_resident_bytes(process_id: int) -> int:
    return int(read_stat_fields(process_id)[21]) * os.sysconf("SC_PAGE_SIZE")


def read_cpu_seconds(process_id: int) -> float:
    return sum(map(int, read_stat_fields(process_id)[11:13])) / os.sysconf("SC_CLK_TCK")


def get_first_primary(load: MediaLoad) -> int:
    return load.list_relays()[0][0]


def find_relay_name(cluster: Cluster, relay_id: int) -> str:
    relays = cluster.read_nodes("relay")
    return next(name for name, node in relays.items() if node["id"] == relay_id)


@contextlib.contextmanager
def flood_relay(cluster: Cluster, name: str, kind: str) -> Iterator[None]:
    """Confines the relay to one CPU, so that one flooder is far above its capacity."""
    process_id = cluster.processes[name].pid
    cpus = sorted(os.sched_getaffinity(0))
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {cpus[process_id % len(cpus)]})
    resident_bytes = read_resident_bytes(process_id)
    cpu_seconds = read_cpu_seconds(process_id)
    flooder: subprocess.Popen[bytes] = start_process([FLOODER, cluster.directory, name, kind])
    try:
        wait_until(lambda: read_cpu_seconds(process_id) > cpu_seconds + 1)
        yield
        assert flooder.poll() is None
        max_growth = MAX_MEMORY_GROWTH_BYTES + (VIDEO_QUEUE_BYTES if kind == "video" else 0)
        assert read_resident_bytes(process_id) - resident_bytes < max_growth
    finally:
        flooder.kill()
        flooder.wait()


def flood_http_port(cluster: Cluster, name: str) -> None:
    """Sends requests without a token as fast as possible, and then holds silent connections."""
    host, port = cluster.read_nodes()[name]["admin_address"].split(":")
    end_time = time.monotonic() + FLOOD_SECONDS / 2

    def repeat_request(request: bytes) -> None:
        while time.monotonic() < end_time:
            with socket.create_connection((host, port), FLOOD_SECONDS) as connection:
                connection.sendall(request)
                connection.recv(1)

    requests = [b"GET /metrics HTTP/1.1\r\n\r\n", b"GET /readyz HTTP/1.1\r\n\r\n", b"\0\r\n\r\n"]
    with ThreadPoolExecutor(3 * len(requests)) as executor:
        list(executor.map(repeat_request, 3 * requests))
    with contextlib.ExitStack() as connections:
        for _ in range(SILENT_CONNECTION_COUNT):
            connections.enter_context(socket.create_connection((host, port), FLOOD_SECONDS))
        time.sleep(FLOOD_SECONDS / 2)


def list_blamed_hops(cluster: Cluster) -> list[dict[str, str]]:
    verdicts = cluster.fetch_json("monitor-0", "/v1/verdicts")["verdicts"]
    return [verdict["hop"] for verdict in verdicts if verdict["kind"] == "loss"]


@pytest.mark.parametrize("kind", ["garbage", "forged_handshakes", "handshakes", "audio", "video"])
def test_flooded_relay(flood_cluster: Cluster, kind: str) -> None:
    cluster = flood_cluster
    with start_load(cluster, 1, "a") as affected, start_load(cluster, 1, "b") as unaffected:
        relay_id = get_first_primary(affected)
        name = find_relay_name(cluster, relay_id)
        assert get_first_primary(unaffected) != relay_id
        with flood_relay(cluster, name, kind):
            time.sleep(FLOOD_SECONDS - 2)
            affected.check_delivery(MAX_FAILOVER_GAP)
            affected.start_window()
            time.sleep(1)
            affected.check_delivery()
        drops = cluster.fetch_json(name, "/v1/status")["drops"]
        assert sum(drops.values()) > 100_000
        affected.check_delivery()
        unaffected.check_delivery()
        assert list_blamed_hops(cluster) in ([], [{"type": "relay", "relay": name}])


@pytest.mark.parametrize("kind", ["forged_handshakes", "handshakes"])
def test_call_starts_although_its_relay_is_flooded(flood_cluster: Cluster, kind: str) -> None:
    with start_load(flood_cluster, 1, "a") as load:
        name = find_relay_name(flood_cluster, get_first_primary(load))
    with flood_relay(flood_cluster, name, kind):
        check_new_call(flood_cluster, "a")


def test_flooded_http_ports_and_killed_monitor(flood_cluster: Cluster) -> None:
    with start_load(flood_cluster, 1) as load:
        for name in ("monitor-0", find_relay_name(flood_cluster, get_first_primary(load))):
            flood_http_port(flood_cluster, name)
        flood_cluster.wait_until_ready()
        assert list_blamed_hops(flood_cluster) == []
        flood_cluster.stop_node("monitor-0", signal.SIGKILL)
        check_new_call(flood_cluster, "new")
        load.check_delivery()


def test_killed_relay(flood_cluster: Cluster) -> None:
    cluster = flood_cluster
    with start_load(cluster, 1, "a") as affected, start_load(cluster, 1, "b") as unaffected:
        cluster.stop_node(find_relay_name(cluster, get_first_primary(affected)), signal.SIGKILL)
        affected.check_delivery(MAX_FAILOVER_GAP)
        unaffected.check_delivery()
