"""SDK clients whose UDP is blocked, each behind a firewall of its own (docs/tunnel.md)."""

import contextlib
import itertools
import signal
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Callable, Iterator

import pytest
import websocket

import listcast
from harness.home_link import HomeLink
from harness.local_cluster import (
    BUILD_DIRECTORY,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    Cluster,
    start_process,
    wait_until,
)
from harness.network_namespace import NetworkNamespace
from harness.participant import Participant
from media_load import MediaLoad, Member, create_token
from tls_gateways import (
    create_context,
    encode_address,
    get_certificate_file,
    list_urls,
    read_gateway_metric,
    start_with_tls,
)

AUDIO = listcast.TrackKind.AUDIO
VIDEO = listcast.TrackKind.VIDEO
MAX_SWITCH_SECONDS = 2
VERIFIED_TUNNELS = 'tunnels{state="verified"}'


class Firewall:
    def __init__(self, namespace: NetworkNamespace) -> None:
        self._run_command = namespace.run_command
        self._run_command("nft add table inet firewall")
        for hook in ("input", "output"):
            rule = f"{{ type filter hook {hook} priority 0 ; }}"
            self._run_command(f"nft add chain inet firewall {hook} {rule}")

    def block_udp(self, hooks: tuple[str, ...] = ("input", "output")) -> None:
        for hook in hooks:
            self._run_command(f"nft add rule inet firewall {hook} meta l4proto udp drop")

    def allow_udp(self) -> None:
        self._run_command("nft flush table inet firewall")


@contextlib.contextmanager
def start_call(cluster: Cluster, home: NetworkNamespace) -> Iterator[MediaLoad]:
    """Starts a call of two, whose first member is in `home`."""
    with home.enter():
        home_context = create_context(cluster)
    with home_context, MediaLoad(
        create_context(cluster),
        cluster.read_keys()["token"][0],
        cluster.sites,
        call_count=1,
        first_member_context=home_context,
        enter_first_network=home.enter,
    ) as load:
        yield load


class Network:
    """A cluster in the namespace of the test, and one `home` behind a firewall."""

    def __init__(self, make_cluster: Callable[..., Cluster]) -> None:
        self._make_cluster = make_cluster
        self.servers = NetworkNamespace()
        self.home = NetworkNamespace()
        self.servers.connect(self.home)
        for index, namespace in enumerate((self.servers, self.home), 1):
            namespace.run_command(f"ip address add 10.0.0.{index}/24 dev eth0")
        self.firewall = Firewall(self.home)

    def generate_cluster(self) -> Cluster:
        self.cluster = self._make_cluster(
            site_count=2, gateways_per_site=1, host_addresses=["10.0.0.1"] * 10
        )
        return self.cluster

    def start_cluster(self, *gateway_arguments: object) -> Cluster:
        start_with_tls(self.generate_cluster(), *gateway_arguments)
        return self.cluster

    def count_tunnels(self) -> dict[str, float]:
        names = self.cluster.read_nodes("gateway").keys() & self.cluster.processes.keys()
        return {name: read_gateway_metric(self.cluster, name, VERIFIED_TUNNELS) for name in names}


@pytest.fixture
def network(make_cluster: Callable[..., Cluster]) -> Iterator[Network]:
    try:
        private_network = Network(make_cluster)
    except PermissionError:
        pytest.skip("network namespaces need CAP_SYS_ADMIN")
    with contextlib.closing(private_network.servers), contextlib.closing(private_network.home):
        with private_network.servers.enter():
            yield private_network


def is_tunneled(member: Member) -> bool:
    return member.client.get_statistics().is_tunneled


def list_delays(
    sender: Member, receiver: Member, kind: listcast.TrackKind, indexes: range
) -> list[float]:
    """Returns the sorted delays of those packets with `indexes` that have arrived."""
    arrivals = list(receiver.arrivals[sender.client.identity, kind])
    send_times = sender.send_times[kind]
    return sorted(arrival - send_times[index] for index, arrival in arrivals if index in indexes)


def test_client_holds_a_call_with_udp_blocked(network: Network) -> None:
    cluster = network.start_cluster()
    network.firewall.block_udp()
    with start_call(network.cluster, network.home) as load:
        home, other = load.members
        assert home.join_duration < MAX_SWITCH_SECONDS
        assert (is_tunneled(home), is_tunneled(other)) == (True, False)
        assert network.count_tunnels() == {"site-0-gateway-0": 1, "site-1-gateway-0": 0}
        load.wait_for_delivery(2)
        load.check_delivery()

        # Relay failover, discovery and the directory all work through the tunnel.
        relays = cluster.read_nodes("relay")
        primary_id = home.client.get_statistics().primary_relay
        [name] = [name for name in relays if relays[name]["id"] == primary_id]
        cluster.stop_node(name, signal.SIGKILL)
        cluster.run_command("cluster", "remove-relay", name)
        cluster.reload_nodes()
        revision = tomllib.loads(cluster.cluster_file.read_text())["revision"]
        wait_until(lambda: home.client.get_statistics().cluster_revision == revision)
        load.check_delivery(max_gap=1)
        home.client.leave_source("m1").wait()
        joiner = listcast.Client(load.context, cluster.create_token("load-0", "ann"))
        joiner.join().wait()
        wait_until(lambda: "ann" in home.client.get_roster().members)


@pytest.mark.parametrize("hooks", [("input", "output"), ("input",), ("output",)], ids="-".join)
def test_client_enters_a_tunnel_during_a_call_and_returns_to_udp(
    network: Network, hooks: tuple[str, ...]
) -> None:
    network.start_cluster()
    with start_call(network.cluster, network.home) as load:
        home = load.members[0]
        assert not is_tunneled(home)
        network.firewall.block_udp(hooks)
        wait_until(lambda: is_tunneled(home))
        load.wait_for_delivery(1)
        load.check_delivery(max_gap=MAX_SWITCH_SECONDS)

        load.start_window()
        network.firewall.allow_udp()
        wait_until(lambda: not any(network.count_tunnels().values()))
        assert not is_tunneled(home)
        load.check_delivery()


@pytest.mark.parametrize(
    "fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda fault: fault.name
)
def test_call_survives_its_gateway_without_a_directory(network: Network, fault: int) -> None:
    cluster = network.start_cluster()
    network.firewall.block_udp()
    with start_call(network.cluster, network.home) as load:
        for name in cluster.read_nodes("directory"):
            cluster.stop_node(name, signal.SIGKILL)
        cluster.processes["site-0-gateway-0"].send_signal(fault)
        wait_until(lambda: read_gateway_metric(cluster, "site-1-gateway-0", VERIFIED_TUNNELS))
        load.wait_for_delivery(1)
        if fault == signal.SIGTERM:
            assert cluster.wait_for_exit("site-0-gateway-0") == 0
        load.check_delivery({signal.SIGKILL: 1, signal.SIGSTOP: MAX_SWITCH_SECONDS}.get(fault))


@pytest.mark.xfail(reason="the join is refused before the tunnel works", raises=AssertionError)
def test_first_join_succeeds_at_a_long_round_trip(network: Network) -> None:
    cluster = network.start_cluster()
    token = cluster.create_token("demo", "ann")
    with contextlib.closing(HomeLink(network.servers, 1)) as link:
        Firewall(link.namespace).block_udp()
        with link.namespace.enter(), create_context(cluster) as context:
            link.uplink.delay_seconds = link.downlink.delay_seconds = 0.3
            client = listcast.Client(context, token)
            client.join()
            result = client.read_event(listcast.RequestResult, timeout=TIMEOUT_SECONDS)
            assert result.outcome != listcast.RequestOutcome.REFUSED


def test_return_to_udp_blames_no_uplink(network: Network) -> None:
    cluster = network.generate_cluster()
    # The home has only IPv4, so only a tunnel reaches the relays of its site.
    network.servers.run_command("ip address add fd00::1/64 dev lo nodad")
    text = cluster.cluster_file.read_text()
    for name in ("site-0-relay-0", "site-0-relay-1"):
        address = cluster.read_nodes()[name]["client_address"]
        text = text.replace(address, address.replace("10.0.0.1", "[fd00::1]"))
    cluster.cluster_file.write_text(text)
    start_with_tls(cluster)
    network.firewall.block_udp()
    with start_call(cluster, network.home) as load:
        load.wait_for_delivery(2)
        network.firewall.allow_udp()
        wait_until(lambda: not is_tunneled(load.members[0]))
        for _ in range(16):
            load.wait_for_delivery(0.5)
            for verdict in cluster.run_json("loss", "list", exit_code=None)["verdicts"]:
                if (verdict["kind"], verdict["hop"]["type"]) == ("unreachable", "uplink"):
                    pytest.fail(f"the client's uplink works, but has the verdict {verdict}")


@pytest.mark.xfail(reason="an idle client rarely checks its relays", raises=pytest.fail.Exception)
def test_member_without_tracks_learns_of_a_join_after_udp_is_blocked(network: Network) -> None:
    cluster = network.start_cluster()
    with network.home.enter():
        home_context = create_context(cluster)
        ann = listcast.Client(home_context, cluster.create_token("demo", "ann"))
    with home_context, create_context(cluster) as context:
        bob = listcast.Client(context, cluster.create_token("demo", "bob"))
        ann.join().wait()
        time.sleep(3)  # Its attachments become idle.
        network.firewall.block_udp()
        bob.join().wait()
        time.sleep(2)
        if "bob" not in ann.get_roster().members:
            pytest.fail("ann lacks bob 2 s after his join")


def test_outage_of_all_relays_moves_nobody_into_a_tunnel(network: Network) -> None:
    cluster = network.start_cluster()
    with start_call(network.cluster, network.home) as load:
        for name in cluster.read_nodes("relay"):
            cluster.stop_node(name, signal.SIGKILL)
        load.wait_for_delivery(3)
        assert not any(map(is_tunneled, load.members))


@pytest.mark.parametrize("direction", ["uplink", "downlink"])
def test_audio_stays_timely_beside_video_on_a_slow_link(network: Network, direction: str) -> None:
    network.start_cluster()
    network.firewall.block_udp()
    with start_call(network.cluster, network.home) as load:
        sender, receiver = load.members if direction == "uplink" else load.members[::-1]
        # 2.4 Mbit/s of video meets 1 Mbit/s behind a queue of 4 s.
        shaped = network.home if direction == "uplink" else network.servers
        shaped.run_command("tc qdisc add dev eth0 root tbf rate 1mbit burst 4kb limit 500kb")
        first_indexes = dict(sender.sent_counts)
        load.frame_sizes = itertools.repeat(5)
        wait_until(lambda: sender.sent_counts[AUDIO] > first_indexes[AUDIO] + 420)
        delays = {
            kind: list_delays(sender, receiver, kind, range(first_index, sys.maxsize))
            for kind, first_index in first_indexes.items()
        }
        assert len(delays[AUDIO]) >= 380
        assert delays[AUDIO][len(delays[AUDIO]) * 95 // 100] < 0.4
        assert max(delays[VIDEO], default=0) < 2


def test_c_cpp_python_and_the_join_command_share_a_call(network: Network, tmp_path: Path) -> None:
    cluster = network.start_cluster()
    network.firewall.block_udp()
    commands = {
        "c": [BUILD_DIRECTORY / "bin" / "chat_c"],
        "cpp": [BUILD_DIRECTORY / "bin" / "chat_cpp"],
        "python": [sys.executable, SOURCE_DIRECTORY / "examples" / "chat.py"],
    }
    # The examples trust the system's certificates.
    cluster.environment["SSL_CERT_FILE"] = str(get_certificate_file(cluster))
    cluster.environment["PYTHONPATH"] = str(SOURCE_DIRECTORY / "python")
    url = list_urls(cluster)[0]
    with contextlib.ExitStack() as stack, network.home.enter():
        chats = {}
        for name, command in commands.items():
            chats[name] = start_process(
                [*command, url, cluster.create_token("chat", name)],
                env=cluster.environment,
                stdin=subprocess.PIPE,
                stdout=stack.enter_context((tmp_path / name).open("w")),
                bufsize=0,
            )
            stack.callback(chats[name].kill)
        token = cluster.create_token("chat", "bridge")
        bridge = stack.enter_context(Participant(cluster, tmp_path, "--url", url, "--token", token))
        bridge.wait_for_event("transport", mode="relay")
        wait_until(lambda: any("tunnels through" in event["message"]
                               for event in bridge.find_events("warning")))

        def has_everyone_heard_everyone() -> bool:
            for chat in chats.values():
                chat.stdin.write(b"hello\n")
            return all(
                f"{sender}: hello" in (tmp_path / receiver).read_text().splitlines()
                for sender, receiver in itertools.permutations(chats, 2)
            )

        wait_until(has_everyone_heard_everyone)
        assert bridge.stop() == 0
        assert bridge.wait_for_event("summary")["is_tunneled"]
        for chat in chats.values():
            chat.stdin.close()
            assert chat.wait(TIMEOUT_SECONDS) == 0


def test_client_with_a_cluster_file_tunnels_until_the_gateways_are_full(
    network: Network, caplog: pytest.LogCaptureFixture
) -> None:
    cluster = network.start_cluster("--max-tunnels", 1)
    network.firewall.block_udp()
    key = cluster.read_keys()["token"][0]
    with network.home.enter():
        context = listcast.Context(cluster.cluster_file, ca_file=get_certificate_file(cluster))
        clients = [listcast.Client(context, create_token(key, "call", name)) for name in "abc"]
    with context:
        for count, client in enumerate(clients[:2], 1):
            client.join().wait()
            wait_until(lambda: sum(network.count_tunnels().values()) == count)
        with pytest.raises(listcast.ListcastError):
            clients[2].join().wait()
    assert "the gateway has its limit of 1 tunnels" in caplog.text


def test_full_gateway_keeps_members_that_have_moved_in_from_udp(network: Network) -> None:
    cluster = network.start_cluster("--max-tunnels", 2)
    cluster.stop_node("site-1-gateway-0", signal.SIGKILL)
    key = cluster.read_keys()["token"][0]
    with network.home.enter():
        context = create_context(cluster)
        clients = [listcast.Client(context, create_token(key, "call", name)) for name in "abc"]
    with context:
        *members, joiner = clients
        for member in members:
            member.join().wait()
            track_id = member.publish_track(AUDIO)
            wait_until(lambda: member.get_statistics().remote_relay)
        network.firewall.block_udp()

        def count_tunnels() -> float:
            for member in members:
                member.send(track_id, b"x")
            return sum(network.count_tunnels().values())

        wait_until(lambda: count_tunnels() == 2)
        with pytest.raises(listcast.ListcastError):
            joiner.join().wait()


def test_one_address_cannot_fill_a_gateway(network: Network) -> None:
    cluster = network.start_cluster("--max-tunnels", 2)
    cluster.stop_node("site-1-gateway-0", signal.SIGKILL)
    network.firewall.block_udp()
    key = cluster.read_keys()["token"][0]
    with network.home.enter(), create_context(cluster) as context:
        for name in ("a", "b"):
            listcast.Client(context, create_token(key, "call", name)).join().wait()
        with network.servers.enter():
            wait_until(lambda: sum(network.count_tunnels().values()) == 2)
        network.home.run_command("ip address add 10.0.0.3/24 dev eth0")
        network.home.run_command("ip route add 10.0.0.1 dev eth0 src 10.0.0.3")
        client = listcast.Client(context, create_token(key, "call", "c"))
        client.join().wait()
        wait_until(lambda: client.get_statistics().mode == listcast.TransportMode.RELAY)
        with network.servers.enter():
            assert sum(network.count_tunnels().values()) == 2


def encode_message(address: str, datagram: bytes) -> bytes:
    """`datagram` has fewer than 128 bytes."""
    return bytes([0, 0, 0, 6]) + encode_address(address) + bytes([len(datagram)]) + datagram


def test_tunnel_is_no_open_proxy(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(site_count=1, gateways_per_site=1)
    start_with_tls(cluster)
    gateway = "site-0-gateway-0"
    relay = cluster.read_nodes()["site-0-relay-0"]
    ping = bytes([0x22]) + bytes(range(1, 40))

    def open_tunnel() -> websocket.WebSocket:
        host, port = cluster.read_nodes()[gateway]["http_address"].split(":")
        context = ssl.create_default_context(cafile=get_certificate_file(cluster))
        connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
        stream = context.wrap_socket(connection, server_hostname=host)
        return websocket.create_connection(f"wss://{host}:{port}/v1/tunnel", socket=stream)

    def send_ping(tunnel: websocket.WebSocket, address: str) -> None:
        tunnel.send_binary(encode_message(address, ping))

    def read_until(tunnel: websocket.WebSocket, predicate: Callable[[bytes], bool]) -> bytes:
        return next(filter(predicate, iter(tunnel.recv, "")))

    def read_notice(tunnel: websocket.WebSocket) -> str:
        return read_until(tunnel, lambda message: message[0] == 1)[1:].decode()

    idle_tunnel = open_tunnel()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as outsider:
        outsider.bind(("127.0.0.1", 0))
        for address in (f"127.0.0.1:{outsider.getsockname()[1]}", relay["peer_address"]):
            send_ping(idle_tunnel, address)
        send_ping(idle_tunnel, relay["client_address"])
        # The relay's reset repeats the session id.
        read_until(idle_tunnel, lambda message: message.endswith(ping[4:8]))
        with pytest.raises(BlockingIOError):
            outsider.recv(1500, socket.MSG_DONTWAIT)
    dropped = 'tunnel_dropped_datagrams_total{reason="foreign_destination"}'
    assert read_gateway_metric(cluster, gateway, dropped) == 2

    tunnel = open_tunnel()
    tunnel.send_binary(encode_message(relay["client_address"], ping)[:-1])
    assert read_notice(tunnel) == "the message is malformed"

    tunnel = open_tunnel()
    for _ in range(3):
        tunnel.send_binary(bytes(3) + encode_message(relay["client_address"], ping)[3:] * 1000)
    assert "may send 131072 bytes before a relay accepts it" in read_notice(tunnel)

    assert read_notice(idle_tunnel) == "no relay has a session with this client"
    assert read_gateway_metric(cluster, gateway, VERIFIED_TUNNELS) == 0
