"""Stands in for a NAT or load balancer in front of nodes."""

import selectors
import socket
import threading

Address = tuple[str, int]


class PortForwarder:
    """Forwards UDP from each advertised address to its listen address, and the replies back."""

    def __init__(self, listen_addresses: dict[Address, Address]) -> None:
        self.forwarded_counts = dict.fromkeys(listen_addresses, 0)
        self._listen_addresses = listen_addresses
        self._upstream_sockets: dict[tuple[Address, Address], socket.socket] = {}
        self._selector = selectors.DefaultSelector()
        for address in listen_addresses:
            self._selector.register(self._bind_socket(address), selectors.EVENT_READ)
        self._is_running = True
        self._thread = threading.Thread(target=self._forward_datagrams, daemon=True)
        self._thread.start()

    def __enter__(self) -> "PortForwarder":
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_running = False
        self._thread.join()
        for key in list(self._selector.get_map().values()):
            key.fileobj.close()

    @staticmethod
    def _bind_socket(address: Address) -> socket.socket:
        bound_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        bound_socket.bind(address)
        return bound_socket

    def _forward_datagrams(self) -> None:
        while self._is_running:
            for key, _ in self._selector.select(0.05):
                datagram, source = key.fileobj.recvfrom(65536)
                if key.data is None:
                    self._forward_request(key.fileobj, source, datagram)
                else:
                    public_socket, client = key.data
                    public_socket.sendto(datagram, client)

    def _forward_request(
        self, public_socket: socket.socket, source: Address, datagram: bytes
    ) -> None:
        advertised = public_socket.getsockname()
        if (advertised, source) not in self._upstream_sockets:
            upstream = self._bind_socket((advertised[0], 0))
            self._upstream_sockets[advertised, source] = upstream
            self._selector.register(upstream, selectors.EVENT_READ, (public_socket, source))
        self.forwarded_counts[advertised] += 1
        upstream = self._upstream_sockets[advertised, source]
        upstream.sendto(datagram, self._listen_addresses[advertised])
