"""A UDP proxy between one client and the relays, whose downlink rate can change."""

import asyncio
import socket
import threading

from harness.link import IP_AND_UDP_HEADER_SIZE, Link
from harness.local_cluster import Cluster


class ShapedDownlink(Link):
    """A client that uses `cluster_text` receives from the relays through one drop-tail queue."""

    def __init__(self, cluster: Cluster, bits_per_second: float) -> None:
        super().__init__(bits_per_second=bits_per_second)
        self.cluster_text = cluster.cluster_file.read_text()
        self._loop = asyncio.new_event_loop()
        self._sockets: list[socket.socket] = []
        self._client_address = ("", 0)
        for relay in cluster.read_nodes("relay").values():
            host, port = relay["client_address"].split(":")
            (proxy_host,) = cluster.allocate_hosts(1)
            self.cluster_text = self.cluster_text.replace(
                f'"{host}:{port}"', f'"{proxy_host}:{port}"'
            )
            proxy = socket.socket(type=socket.SOCK_DGRAM)
            proxy.bind((proxy_host, int(port)))
            self._sockets.append(proxy)
            self._loop.add_reader(proxy, self._forward_datagram, proxy, (host, int(port)))
        self._thread = threading.Thread(target=self._loop.run_forever)

    def __enter__(self) -> "ShapedDownlink":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        for proxy in self._sockets:
            proxy.close()

    def _forward_datagram(self, proxy: socket.socket, relay_address: tuple[str, int]) -> None:
        datagram, source = proxy.recvfrom(2048)
        if source != relay_address:
            self._client_address = source
            proxy.sendto(datagram, relay_address)
            return
        wire_size = len(datagram) + IP_AND_UDP_HEADER_SIZE
        if (arrival_time := self.schedule_packet(self._loop.time(), wire_size)) is not None:
            self._loop.call_at(arrival_time, proxy.sendto, datagram, self._client_address)
