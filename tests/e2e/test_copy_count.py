"""One copy per branch, measured in bytes by proxies outside the nodes."""

import time
from typing import Callable

import listcast

from harness.local_cluster import Cluster, wait_until
from harness.udp_proxy import UdpProxy

PACKET_COUNT = 300
PAYLOAD = bytes(1100)
# Headers, feedback and probes, as a share of the payload. A second copy would add 1.
MAX_OVERHEAD = 0.4


def test_sender_uploads_one_copy_and_one_crosses_each_branch(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    relays = cluster.read_nodes("relay")
    with (
        UdpProxy(cluster, "client", relays) as home_links,
        UdpProxy(cluster, "peer", relays) as relay_links,
        listcast.Context(cluster.cluster_file) as context,
    ):
        cluster.start_all()
        sender, *receivers = clients = [
            listcast.Client(
                context, cluster.create_token("copies", f"member{index}"), site=f"site-{index % 3}"
            )
            for index in range(12)
        ]
        track_id = sender.publish_track(listcast.TrackKind.VIDEO)
        for request in [client.join() for client in clients]:
            request.wait()
        for receiver in receivers:
            receiver.read_event(listcast.Track, timeout=30)
        # Lets the members finish exchanging their in-band state and probing their paths. Also
        # outlasts the time for which a sender avoids a standby relay that has just started.
        time.sleep(4)

        initial_counts = home_links.byte_counts.copy(), relay_links.byte_counts.copy()
        for _ in range(PACKET_COUNT):
            sender.send(track_id, PAYLOAD)
            time.sleep(0.006)
        for receiver in receivers:
            wait_until(lambda: receiver.get_statistics().delivered_packet_count == PACKET_COUNT)
        home_bytes = home_links.byte_counts.copy() - initial_counts[0]
        link_bytes = relay_links.byte_counts.copy() - initial_counts[1]
        names = {relay["id"]: name for name, relay in relays.items()}
        ingress, *egresses = [names[client.get_statistics().primary_relay] for client in clients]

    stream_bytes = PACKET_COUNT * len(PAYLOAD)
    upload_bytes = sum(count for (_, end), count in home_bytes.items() if end in relays)
    assert 1 <= upload_bytes / stream_bytes <= 1 + MAX_OVERHEAD
    branches = {(ingress, egress) for egress in egresses if egress != ingress}
    assert len(branches) == 2
    for branch in branches:
        assert 1 <= link_bytes[branch] / stream_bytes <= 1 + MAX_OVERHEAD
    assert link_bytes.total() / stream_bytes <= len(branches) * (1 + MAX_OVERHEAD)
