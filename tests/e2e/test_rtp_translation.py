"""Whatever an encoder sends to `listcast join`, a player gets one continuous stream."""

import contextlib
import socket
import struct
import time
from pathlib import Path
from typing import Iterator

import listcast
import pytest

from harness import media
from harness.bridged_call import BridgedCall
from harness.local_cluster import TIMEOUT_SECONDS, Cluster

SITES = {"ann": "site-0", "bob": "site-1"}
SSRC = 7
VP8_KEYFRAME = b"\x10\x00"


def open_socket(stack: contextlib.ExitStack, port: int = 0) -> socket.socket:
    result = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
    result.bind(("127.0.0.1", port))
    result.settimeout(TIMEOUT_SECONDS)
    return result


class VideoStream:
    """The sockets of ann's encoder and of bob's player."""

    def __init__(self, call: BridgedCall) -> None:
        self.call = call
        self.input_port = call.get_input_ports("ann")[1]
        output_port = call.get_output_ports("ann", "bob")[1]
        self.encoder = open_socket(call)
        self.player = open_socket(call, output_port)
        self.player_rtcp = open_socket(call, output_port + 1)

    def send_frame(self, sequence: int, payload: bytes, flags: int = 0x80E0) -> None:
        header = struct.pack("!HHII", flags, sequence, sequence * 3000, SSRC)
        self.encoder.sendto(header + payload, ("127.0.0.1", self.input_port))

    def receive_packets(self, count: int) -> list[tuple[int, bytes]]:
        """Returns the sequence number and the payload of each packet."""
        packets = [self.player.recv(2048) for _ in range(count)]
        return [(int.from_bytes(packet[2:4], "big"), packet[12:]) for packet in packets]


@pytest.fixture
def stream(cluster: Cluster, tmp_path: Path) -> Iterator[VideoStream]:
    with BridgedCall(cluster, tmp_path, SITES, ["ann"]) as call:
        yield VideoStream(call)


def test_ffmpeg_decodes_every_frame_across_encoder_restart(
    cluster: Cluster, tmp_path: Path
) -> None:
    clip = tmp_path / "clip.mkv"
    media.encode_clip(clip, "vp8", 2, 0)
    with BridgedCall(cluster, tmp_path, SITES, ["ann"]) as call:
        call.start_decoders()
        for first_sequence in ("2500", "500"):
            command = media.build_send_command(clip, call.get_input_ports("ann"))
            call.run_senders([[*command[:-1], "-seq", first_sequence, command[-1]]])
        call.stop_members()
        decoded = call.read_decoded_frames()["ann", "bob"]
    expected = media.hash_clip(clip)
    assert decoded.video == 2 * expected.video
    assert len(decoded.audio) == 2 * len(expected.audio)


def test_padding_and_duplicates_are_removed(stream: VideoStream) -> None:
    stream.send_frame(1, VP8_KEYFRAME + b"a")
    stream.send_frame(2, b"\x00\x00\x03", flags=0xA060)
    stream.send_frame(1, VP8_KEYFRAME + b"a")
    stream.send_frame(3, VP8_KEYFRAME + b"b")
    assert stream.receive_packets(2) == [(1, VP8_KEYFRAME + b"a"), (2, VP8_KEYFRAME + b"b")]


def test_marked_packet_of_payload_type_72_is_carried(stream: VideoStream) -> None:
    stream.send_frame(100, VP8_KEYFRAME, flags=0x8080 | 72)
    assert stream.receive_packets(1) == [(100, VP8_KEYFRAME)]


def test_sender_report_has_identity_as_canonical_name(stream: VideoStream) -> None:
    stream.send_frame(1, VP8_KEYFRAME)
    report = struct.pack("!BBHIQIII", 0x80, 200, 6, SSRC, 12345, 3000, 1, 2)
    stream.encoder.sendto(report, ("127.0.0.1", stream.input_port + 1))
    description = struct.pack("!BBHIBB3sxxx", 0x81, 202, 3, SSRC, 1, 3, b"ann")
    assert stream.player_rtcp.recv(2048) == report + description


def test_every_h264_keyframe_gets_parameter_sets(cluster: Cluster, tmp_path: Path) -> None:
    units = [b"\x67sps", b"\x68pps", b"\x65idr"]
    with BridgedCall(cluster, tmp_path, SITES, ["ann"], "h264") as call:
        stream = VideoStream(call)
        stream.send_frame(1, b"\x18" + b"".join(b"\x00\x04" + unit for unit in units))
        stream.send_frame(2, units[2])
        assert stream.receive_packets(4)[1:] == list(enumerate(units, 2))


def wait_for_picture_loss(stream: VideoStream) -> None:
    indication = struct.pack("!BBHII", 0x81, 206, 2, ~SSRC % 2**32, SSRC)
    while indication not in stream.encoder.recv(2048):
        pass


def test_restarted_player_causes_picture_loss_indication(stream: VideoStream) -> None:
    time.sleep(1)  # The bridge notices the first player.
    stream.send_frame(1, VP8_KEYFRAME)
    stream.receive_packets(1)
    _, port = stream.player.getsockname()
    stream.player.close()
    open_socket(stream.call, port)
    wait_for_picture_loss(stream)


def test_joiner_and_player_cause_picture_loss_indications(
    cluster: Cluster, stream: VideoStream
) -> None:
    time.sleep(1)  # The bridge notices the player, which needs no request before the first frame.
    stream.send_frame(1, VP8_KEYFRAME)
    _, bridge_address = stream.player.recvfrom(2048)
    stream.player_rtcp.sendto(struct.pack("!BBHII", 0x81, 206, 2, 1, SSRC), bridge_address)
    wait_for_picture_loss(stream)
    stream.send_frame(2, VP8_KEYFRAME)
    time.sleep(3)  # A screen share without changes sends nothing.
    with listcast.Context(cluster.cluster_file) as context:
        joiner = listcast.Client(context, cluster.create_token(stream.call.name, "cat"))
        joiner.join().wait()
        wait_for_picture_loss(stream)
