"""Many browsers behind one address, as behind a NAT or a proxy, start at once and all get in."""

import contextlib
import json
import resource
import socket
import ssl
from typing import Callable, Iterator

import pytest
import websocket

from harness.local_cluster import TIMEOUT_SECONDS, Cluster
from harness.udp_proxy import parse_address
from signaling_client import FIRST
from tls_gateways import get_certificate_file, start_with_tls

# The test opens their connections one by one, within the gateway's request timeout.
BROWSER_COUNT = 80
CONNECTIONS_PER_BROWSER = 6

OpenConnections = Callable[[int], list[ssl.SSLSocket]]


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> Cluster:
    generated = make_cluster(site_count=1, replica_count=1, gateways_per_site=1)
    start_with_tls(generated, "--threads=1", *getattr(request, "param", []))
    return generated


@pytest.fixture
def open_connections(cluster: Cluster) -> Iterator[OpenConnections]:
    """Each has sent its ClientHello, and continues at its first use, as after a round trip."""
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    host, port = parse_address(cluster.read_nodes()[FIRST]["http_address"])
    context = ssl.create_default_context(cafile=get_certificate_file(cluster))

    def open_connection() -> ssl.SSLSocket:
        stream = socket.create_connection((host, port), TIMEOUT_SECONDS)
        connection = stack.enter_context(
            context.wrap_socket(stream, server_hostname=host, do_handshake_on_connect=False)
        )
        connection.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.do_handshake()
        connection.settimeout(TIMEOUT_SECONDS)
        return connection

    with contextlib.ExitStack() as stack:
        yield lambda count: [open_connection() for _ in range(count)]


def test_all_browsers_load_the_page(open_connections: OpenConnections) -> None:
    for connection in open_connections(BROWSER_COUNT * CONNECTIONS_PER_BROWSER):
        connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 200"


@pytest.mark.parametrize(
    "cluster",
    [
        pytest.param([], id="within_the_limit"),
        pytest.param(
            ["--max-connections=2"],
            id="beyond_the_limit",
            marks=pytest.mark.xfail(
                reason="the address's oldest handshake is closed", raises=OSError, strict=True
            ),
        ),
    ],
    indirect=True,
    scope="function",
)
def test_join_outlasts_unfinished_requests_of_its_address(
    cluster: Cluster, open_connections: OpenConnections
) -> None:
    token = cluster.create_token("demo", "ann")
    [stream, *others] = open_connections(BROWSER_COUNT * CONNECTIONS_PER_BROWSER)
    for other in others:
        # The gateway may close any of these.
        with contextlib.suppress(OSError):
            other.sendall(b"GET / HTTP/1.1\r\n")
    connection = websocket.create_connection("wss://gateway/v1/signal", socket=stream)
    connection.send(json.dumps({"type": "join", "token": token}))
    while (message := json.loads(connection.recv()))["type"] != "joined":
        assert message["type"] != "error", message
