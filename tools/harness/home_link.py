"""A home link between two network namespaces, which delays, drops and shapes every IP packet."""

import asyncio
import fcntl
import os
import socket
import struct
import threading

from .link import Link
from .network_namespace import NetworkNamespace

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFORMATION = 0x1001
MTU = 1500
IPV4_HEADER_SIZE = 20
IPV4_PROTOCOL_OFFSET = 9


class Direction(Link):
    extra_udp_delay_seconds: float = 0


def open_tun_device(namespace: NetworkNamespace, name: str) -> int:
    with namespace.enter():
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_PACKET_INFORMATION)
        fcntl.ioctl(descriptor, TUNSETIFF, request)
    namespace.run_command(f"ip link set {name} mtu {MTU} up")
    return descriptor


class HomeLink:
    """The only route of a new `namespace`, with the address 10.1.0.`index`, to `servers`."""

    def __init__(self, servers: NetworkNamespace, index: int) -> None:
        self.namespace = NetworkNamespace()
        self._servers = servers
        self._index = index
        self.uplink = Direction(2 * index, delay_seconds=0.015)
        self.downlink = Direction(2 * index + 1, delay_seconds=0.015)
        # The TCP and UDP packets from and to these are dropped.
        self.blocked_ports: set[int] = set()
        self._loop = asyncio.new_event_loop()
        home, server = self._descriptors = (
            open_tun_device(self.namespace, "home"),
            open_tun_device(servers, f"home{index}"),
        )
        self.namespace.run_command(f"ip address add 10.1.0.{index}/24 dev home")
        self.namespace.run_command("ip route add default dev home")
        servers.run_command(f"ip route add 10.1.0.{index} dev home{index}")
        self._loop.add_reader(home, self._forward_packet, home, server, self.uplink)
        self._loop.add_reader(server, self._forward_packet, server, home, self.downlink)
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def change_address(self) -> None:
        """Replaces the address with one in another network, once. Nothing tells the servers."""
        address = f"10.2.0.{self._index}"
        self._servers.run_command(f"ip route add {address} dev home{self._index}")
        self.namespace.run_command(f"ip address add {address}/24 dev home")
        self.namespace.run_command(f"ip address delete 10.1.0.{self._index}/24 dev home")

    def close(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        for descriptor in self._descriptors:
            os.close(descriptor)
        self.namespace.close()

    def _forward_packet(self, source: int, destination: int, direction: Direction) -> None:
        packet = os.read(source, MTU)
        arrival_time = direction.schedule_packet(self._loop.time(), len(packet))
        ports = struct.unpack_from("!HH", packet, IPV4_HEADER_SIZE)
        if arrival_time is None or self.blocked_ports.intersection(ports):
            return
        if packet[IPV4_PROTOCOL_OFFSET] == socket.IPPROTO_UDP:
            arrival_time += direction.extra_udp_delay_seconds
        self._loop.call_at(arrival_time, os.write, destination, packet)
