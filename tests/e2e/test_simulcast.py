"""Simulcast layers follow a receiver's downlink rate and preference, on real processes."""

import collections
import time

import listcast
from listcast import TrackKind
from shaped_downlink import ShapedDownlink

from harness.local_cluster import TIMEOUT_SECONDS, Cluster

FRAME_INTERVAL_SECONDS = 0.04
# The payloads of one frame of each layer: 150, 500 and 1,500 kbit/s.
LAYER_FRAMES = ([bytes(750)], [bytes(833)] * 3, [bytes(1071)] * 7)
KEYFRAME_SIZE_RATIO = 5
SENDER_IDENTITIES = ("ann", "bob", "eve")
# A layer counts as selected once this many frames of each sender have arrived without a gap.
STABLE_FRAME_COUNT = 25


class Sender:
    def __init__(self, context: listcast.Context, token: str) -> None:
        self._keyframe_track_ids = set(range(len(LAYER_FRAMES)))
        self.client = listcast.Client(context, token, on_event=self._handle_event)
        for layer in range(len(LAYER_FRAMES)):
            track_id = self.client.publish_track(TrackKind.VIDEO, simulcast_group=1, layer=layer)
            assert track_id == layer
        self.client.join().wait(TIMEOUT_SECONDS)

    def send_frames(self) -> None:
        for track_id, frame in enumerate(LAYER_FRAMES):
            is_keyframe = track_id in self._keyframe_track_ids
            if is_keyframe:
                self._keyframe_track_ids.remove(track_id)
            payloads = frame * (KEYFRAME_SIZE_RATIO if is_keyframe else 1)
            for count, payload in enumerate(payloads, 1):
                is_end = count == len(payloads)
                self.client.send(track_id, payload, is_keyframe=is_keyframe, is_end_of_frame=is_end)

    def _handle_event(self, event: listcast.Event) -> None:
        if isinstance(event, listcast.KeyframeRequest):
            self._keyframe_track_ids.add(event.track_id)


class Receiver:
    def __init__(self, context: listcast.Context, token: str) -> None:
        # By sender: the current layer, and its frames since the last switch or gap.
        self._layers: dict[str, int] = {}
        self._frame_counts: collections.Counter[str] = collections.Counter()
        self.interruption_count = 0
        self.client = listcast.Client(context, token, on_event=self._handle_event)
        self.client.join().wait(TIMEOUT_SECONDS)

    def get_stable_layers(self) -> list[int]:
        return [
            self._layers[identity]
            for identity in SENDER_IDENTITIES
            if self._frame_counts[identity] >= STABLE_FRAME_COUNT
        ]

    def _handle_event(self, event: listcast.Event) -> None:
        if not isinstance(event, (listcast.Packet, listcast.Gap)):
            return
        identity = event.sender_identity
        if isinstance(event, listcast.Gap) or self._layers.get(identity) != event.track_id:
            self._frame_counts[identity] = 0
            self._layers[identity] = event.track_id
            self.interruption_count += 1
        elif event.is_end_of_frame:
            self._frame_counts[identity] += 1


def send_until_stable(senders: list[Sender], receiver: Receiver, layers: list[int]) -> float:
    """Returns the seconds until the gapless delivery of `layers` began."""
    start_time = frame_time = time.monotonic()
    while (stable_layers := receiver.get_stable_layers()) != layers:
        assert frame_time < start_time + TIMEOUT_SECONDS, f"{stable_layers} instead of {layers}"
        for sender in senders:
            sender.send_frames()
        frame_time += FRAME_INTERVAL_SECONDS
        time.sleep(max(0, frame_time - time.monotonic()))
    return frame_time - start_time - STABLE_FRAME_COUNT * FRAME_INTERVAL_SECONDS


def test_layers_follow_downlink_rate_and_preference(cluster: Cluster) -> None:
    with (
        ShapedDownlink(cluster, 50e6) as downlink,
        listcast.Context(cluster.cluster_file) as context,
        listcast.Context(cluster_text=downlink.cluster_text) as shaped_context,
    ):
        unshaped = Receiver(context, cluster.create_token("layers", "unshaped"))
        shaped = Receiver(shaped_context, cluster.create_token("layers", "shaped"))
        senders = [
            Sender(context, cluster.create_token("layers", identity))
            for identity in SENDER_IDENTITIES
        ]
        for receiver in (shaped, unshaped):
            send_until_stable(senders, receiver, [2, 2, 2])
        initial_interruption_count = unshaped.interruption_count

        for bits_per_second, layer in [(2.4e6, 1), (0.8e6, 0), (2.4e6, 1), (8e6, 2)]:
            downlink.bits_per_second = bits_per_second
            seconds = send_until_stable(senders, shaped, [layer] * 3)
            print(f"{bits_per_second / 1e6} Mbps: layer {layer} after {seconds:.1f} s")

        shaped.client.set_video_preference("bob", max_layer=0)
        send_until_stable(senders, shaped, [2, 0, 2])
        assert unshaped.interruption_count == initial_interruption_count
