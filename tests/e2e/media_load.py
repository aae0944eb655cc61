"""Calls that send media in the background, and a check of what arrived."""

import itertools
import threading
import time
from pathlib import Path
from typing import Optional

import jwt

import listcast
from harness.local_cluster import Cluster, wait_until

PACKET_INTERVAL_SECONDS = 0.02
PAYLOAD_SIZES = {listcast.TrackKind.AUDIO: 160, listcast.TrackKind.VIDEO: 1200}
# Outlasts a step of the wall clock.
TOKEN_LIFETIME_SECONDS = 4 * 3600


def make_payload(identity: str, index: int, kind: listcast.TrackKind) -> bytes:
    return f"{identity} {index} ".encode().ljust(PAYLOAD_SIZES[kind], b"x")


class Member:
    """A client that publishes one audio and one video track, and records what it receives."""

    def __init__(self, context: listcast.Context, token: str, site: str) -> None:
        self.sent_count = 0
        # (sender identity, kind) -> [(index, arrival time)]
        self.arrivals: dict[tuple[str, listcast.TrackKind], list[tuple[int, float]]] = {}
        self.errors: list[object] = []
        self.client = listcast.Client(context, token, site=site, on_event=self._handle_event)
        self.client.join().wait()
        self._track_ids = {kind: self.client.publish_track(kind) for kind in PAYLOAD_SIZES}

    def send_packets(self) -> None:
        for kind, track_id in self._track_ids.items():
            payload = make_payload(self.client.identity, self.sent_count, kind)
            self.client.send(track_id, payload, is_keyframe=True)
        self.sent_count += 1

    def _handle_event(self, event: listcast.Event) -> None:
        if isinstance(event, listcast.Removal):
            self.errors.append(event)
        elif isinstance(event, listcast.Packet):
            index = int(event.payload.split()[1])
            if event.payload != make_payload(event.sender_identity, index, event.kind):
                self.errors.append(event)
            flow = self.arrivals.setdefault((event.sender_identity, event.kind), [])
            flow.append((index, time.monotonic()))


class MediaLoad:
    """Calls with one member in each of `sites`. Every flow runs when the constructor returns."""

    def __init__(
        self,
        cluster_file: Path,
        token_key: dict[str, str],
        sites: list[str],
        call_count: int,
        prefix: str = "load",
    ) -> None:
        self.context = listcast.Context(cluster_file)
        self.calls = [
            [
                Member(self.context, create_token(token_key, f"{prefix}-{call}", f"m{index}"), site)
                for index, site in enumerate(sites)
            ]
            for call in range(call_count)
        ]
        self.members = list(itertools.chain(*self.calls))
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._send_media, daemon=True)
        self._thread.start()
        self._first_indexes: dict[Member, int] = {}
        self.wait_for_delivery()
        wait_until(lambda: all(relays[1] for relays in self.list_relays()))
        self.start_window()

    def __enter__(self) -> "MediaLoad":
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop.set()
        self._thread.join()
        self.context.close()

    def list_relays(self) -> list[tuple[int, int, int]]:
        """Returns each member's primary, backup and remote relay id."""
        return [
            (statistics.primary_relay, statistics.backup_relay, statistics.remote_relay)
            for statistics in (member.client.get_statistics() for member in self.members)
        ]

    def start_window(self) -> None:
        """Makes check_delivery ignore what was sent so far."""
        self._first_indexes = {member: member.sent_count for member in self.members}

    def wait_for_delivery(self, duration: float = 0.2) -> None:
        """Waits until every flow has delivered a packet sent `duration` seconds from now."""
        packet_count = round(duration / PACKET_INTERVAL_SECONDS)
        indexes = {member: member.sent_count + packet_count for member in self.members}
        wait_until(
            lambda: all(
                arrivals and arrivals[-1][0] >= indexes[sender]
                for sender, _, arrivals in self._list_flows()
            )
        )

    def check_delivery(self, max_gap: Optional[float] = None) -> None:
        """Checks order and content, and that nothing was lost.

        With `max_gap`, a flow may lose packets, but not pause for longer than that many seconds.
        """
        self.wait_for_delivery()
        assert [error for member in self.members for error in member.errors] == []
        for sender, name, arrivals in self._list_flows():
            first_index = self._first_indexes[sender]
            indexes = [index for index, _ in arrivals]
            assert indexes == sorted(set(indexes)), f"{name}: duplicated or reordered"
            if max_gap is None:
                lost = sorted(set(range(first_index, indexes[-1])) - set(indexes))
                assert not lost, f"{name}: lost {len(lost)} packets from {lost[0]} to {lost[-1]}"
                continue
            gap = max(
                arrival - previous_arrival
                for (_, previous_arrival), (index, arrival) in itertools.pairwise(arrivals)
                if index >= first_index
            )
            assert gap <= max_gap, f"{name}: no packet for {gap:.3f} s"
        modes = {member.client.get_statistics().mode for member in self.members}
        assert modes == {listcast.TransportMode.RELAY}

    def _list_flows(self) -> list[tuple[Member, str, list[tuple[int, float]]]]:
        return [
            (
                sender,
                f"{sender.client.call_name} {sender.client.identity}"
                f" -> {receiver.client.identity} {kind.name}",
                list(receiver.arrivals.get((sender.client.identity, kind), [])),
            )
            for members in self.calls
            for sender, receiver in itertools.permutations(members, 2)
            for kind in PAYLOAD_SIZES
        ]

    def _send_media(self) -> None:
        while not self._stop.wait(PACKET_INTERVAL_SECONDS):
            for member in self.members:
                member.send_packets()


def create_token(key: dict[str, str], call: str, identity: str) -> str:
    claims = {"call": call, "sub": identity, "exp": int(time.time()) + TOKEN_LIFETIME_SECONDS}
    return jwt.encode(claims, key["secret"], "HS256", {"kid": key["id"]})


def start_load(
    cluster: Cluster, call_count: int = 4, prefix: str = "load", sites: Optional[list[str]] = None
) -> MediaLoad:
    token_key = cluster.read_keys()["token"][0]
    return MediaLoad(cluster.cluster_file, token_key, sites or cluster.sites, call_count, prefix)


def check_new_call(cluster: Cluster, prefix: str, sites: Optional[list[str]] = None) -> None:
    """Checks that a new call can join and deliver."""
    with start_load(cluster, 1, prefix, sites) as load:
        load.check_delivery()
