"""A UDP proxy in front of node ports. It counts and drops datagrams outside the nodes."""

import collections
import selectors
import socket
import threading
import time
from typing import Container

from .link import IP_AND_UDP_HEADER_SIZE, Link
from .local_cluster import Cluster

Address = tuple[str, int]
MAX_DATAGRAM_SIZE = 65535
BUFFER_SIZE = 4 << 20
# Makes each advertised address differ from its listen address in the port too.
PORT_OFFSET = 100
STOP_POLL_INTERVAL_SECONDS = 0.1


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


class UdpProxy:
    """Takes over the `port_name` ("peer" or "client") ports of `nodes`, before they start.

    A path is (source, destination). Each end is a node's name, or the address of a client.
    """

    def __init__(self, cluster: Cluster, port_name: str, nodes: Container[str]) -> None:
        self.byte_counts: collections.Counter[tuple[object, object]] = collections.Counter()
        self.loss_ratios: dict[tuple[object, object], float] = {}
        # The proxy drops the larger datagrams of these paths.
        self.max_datagram_sizes: dict[tuple[object, object], int] = {}
        self._link = Link()
        self._selector = selectors.DefaultSelector()
        self._upstream_sockets: dict[tuple[Address, Address], socket.socket] = {}
        self._is_stopping = False

        text = cluster.cluster_file.read_text()
        key = f"{port_name}_address"
        self._names: dict[Address, str] = {}
        for name, node in cluster.read_nodes().items():
            if key not in node:
                continue
            host, port = parse_address(node[key])
            self._names[host, port] = name
            if name not in nodes:
                continue
            [proxy_host] = cluster.allocate_hosts(1)
            self._open_socket((proxy_host, port + PORT_OFFSET), (host, port), None)
            line = f'{key} = "{node[key]}"\n'
            assert line in text
            advertised_line = f'{key} = "{proxy_host}:{port + PORT_OFFSET}"\n'
            text = text.replace(line, f'{advertised_line}{port_name}_listen = "{node[key]}"\n')
        cluster.cluster_file.write_text(text)
        self._thread = threading.Thread(target=self._forward_datagrams, daemon=True)
        self._thread.start()

    def __enter__(self) -> "UdpProxy":
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping = True
        self._thread.join()
        for key in list(self._selector.get_map().values()):
            assert isinstance(key.fileobj, socket.socket)
            key.fileobj.close()
        self._selector.close()

    def _open_socket(
        self, address: Address, destination: Address, reply_socket: socket.socket | None
    ) -> socket.socket:
        """Opens a socket whose datagrams go to `destination`, through `reply_socket` if set."""
        opened = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_SIZE)
        opened.bind(address)
        self._selector.register(opened, selectors.EVENT_READ, (opened, destination, reply_socket))
        return opened

    def _forward_datagrams(self) -> None:
        while not self._is_stopping:
            for key, _ in self._selector.select(STOP_POLL_INTERVAL_SECONDS):
                inbound, destination, outbound = key.data
                datagram, source = inbound.recvfrom(MAX_DATAGRAM_SIZE)
                outbound = outbound or self._upstream_sockets.get((source, destination))
                if outbound is None:
                    outbound = self._open_socket((destination[0], 0), source, inbound)
                    self._upstream_sockets[source, destination] = outbound
                path = (self._names.get(source, source), self._names.get(destination, destination))
                self.byte_counts[path] += len(datagram)
                if len(datagram) > self.max_datagram_sizes.get(path, MAX_DATAGRAM_SIZE):
                    continue
                self._link.loss_ratio = self.loss_ratios.get(path, 0)
                wire_size = len(datagram) + IP_AND_UDP_HEADER_SIZE
                if self._link.schedule_packet(time.monotonic(), wire_size) is not None:
                    outbound.sendto(datagram, destination)
