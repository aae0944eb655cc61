"""Unmodified ffmpeg and GStreamer as clients of `listcast join`."""

import signal
import socket
import struct
import subprocess
from pathlib import Path

import listcast
import pytest

from harness import media
from harness.bridged_call import BridgedCall
from harness.local_cluster import TIMEOUT_SECONDS, Cluster, wait_until
from harness.participant import Participant

SITES = {"ann": "site-0", "bob": "site-1", "cat": "site-2"}
CLIP_SECONDS = 2


def make_rtp_packet(size: int) -> bytes:
    return struct.pack("!BBHII", 0x80, 111, 1, 1, 1).ljust(size, b"x")


def build_pipeline(description: str) -> media.Command:
    return ["gst-launch-1.0", "--quiet", "--eos-on-shutdown", *description.split()]


@pytest.mark.parametrize("video_codec, packet_size", [("vp8", None), ("h264", None), ("h264", 600)])
def test_ffmpeg_decodes_every_frame_and_bridge_marks_keyframes(
    cluster: Cluster, tmp_path: Path, video_codec: str, packet_size: int | None
) -> None:
    clip = tmp_path / "clip.mkv"
    media.encode_clip(clip, video_codec, CLIP_SECONDS, 0)
    events: list[listcast.Event] = []
    with listcast.Context(cluster.cluster_file) as context:
        token = cluster.create_token(tmp_path.name, "observer")
        listcast.Client(context, token, site="site-1", on_event=events.append).join().wait()
        with BridgedCall(cluster, tmp_path, SITES, ["ann"], video_codec) as call:
            call.start_decoders()
            call.send_clips({"ann": clip}, packet_size)
            call.stop_members()
            decoded = call.read_decoded_frames()
    expected = media.hash_clip(clip)
    assert len(expected.video) == 30 * CLIP_SECONDS and len(expected.audio) >= 50 * CLIP_SECONDS
    assert decoded == {("ann", "bob"): expected, ("ann", "cat"): expected}
    assert not list(tmp_path.glob("*/*.sdp"))

    packets = [
        event
        for event in events
        if isinstance(event, listcast.Packet) and event.kind == listcast.TrackKind.VIDEO
        if event.payload[1] != 200  # RTCP sender report
    ]
    assert max(len(packet.payload) for packet in packets) == (packet_size or 1472)
    frame_types = {(packet.payload[4:8], packet.is_keyframe) for packet in packets}
    assert len(frame_types) == len(expected.video), "a frame has packets of both types"
    probe = ["ffprobe", "-v", "error", "-select_streams", "v", "-show_entries", "packet=flags"]
    flags = subprocess.check_output([*probe, "-of", "csv=p=0", clip], text=True).split()
    assert [packet.is_keyframe for packet in packets if packet.is_end_of_frame] == [
        flag.startswith("K") for flag in flags
    ]


def test_ffmpeg_decodes_every_frame_across_a_rejoin(cluster: Cluster, tmp_path: Path) -> None:
    clip = tmp_path / "clip.mkv"
    media.encode_clip(clip, "vp8", 1, 0)
    with BridgedCall(cluster, tmp_path, {"ann": "site-0", "bob": "site-1"}, ["ann"]) as call:
        bob = call.members["bob"]
        call.start_decoders()
        call.send_clips({"ann": clip})
        call.members["ann"].stop()
        wait_until(lambda: bob.find_events("roster")[-1]["members"] == ["bob"])
        arguments = ["--token", cluster.create_token(call.name, "ann"), "--send=vp8", "--send=opus"]
        call.members["ann"] = call.enter_context(Participant(cluster, tmp_path / "ann", *arguments))
        wait_until(lambda: len(bob.find_events("output")) == 4)
        call.send_clips({"ann": clip})
        call.stop_members()
        decoded = call.read_decoded_frames()["ann", "bob"]
    expected = media.hash_clip(clip)
    assert decoded.video == 2 * expected.video
    assert len(decoded.audio) == 2 * len(expected.audio)


def test_gstreamer_decodes_every_frame(cluster: Cluster, tmp_path: Path) -> None:
    with BridgedCall(cluster, tmp_path, SITES, ["ann"]) as call:
        receivers = []
        for _, receiver in call.flows:
            audio_port, video_port = call.get_output_ports("ann", receiver)
            source = "udpsrc address=127.0.0.1 buffer-size=4000000 caps=application/x-rtp"
            pipeline = f"""
                {source},media=audio,encoding-name=OPUS,clock-rate=48000,payload=111
                port={audio_port} ! rtpopusdepay ! opusdec ! audio/x-raw,rate=48000,channels=2
                ! filesink async=false location={tmp_path / receiver}.pcm
                {source},media=video,encoding-name=VP8,clock-rate=90000,payload=96
                port={video_port} ! rtpvp8depay ! vp8dec
                ! filesink async=false location={tmp_path / receiver}.yuv"""
            receivers.append(call.start_tool(build_pipeline(pipeline)))
        call.wait_until_listening()

        # The reference decodes the sender's own packets. The payload types are not the bridge's.
        audio_port, video_port = call.get_input_ports("ann")
        sink = "udpsink host=127.0.0.1 bind-address=127.0.0.1 async=false"
        pipeline = f"""
            audiotestsrc wave=pink-noise samplesperbuffer=960 num-buffers={50 * CLIP_SECONDS}
            ! audio/x-raw,rate=48000,channels=2 ! opusenc ! rtpopuspay pt=100 ! tee name=audio
            audio. ! queue ! {sink} port={audio_port}
            audio. ! queue ! rtpopusdepay ! opusdec ! audio/x-raw,rate=48000,channels=2
            ! filesink async=false location={tmp_path}/reference.pcm
            videotestsrc num-buffers={30 * CLIP_SECONDS}
            ! video/x-raw,width=320,height=240,framerate=30/1
            ! vp8enc deadline=1 target-bitrate=1500000 ! rtpvp8pay pt=101 picture-id-mode=15-bit
            ! tee name=video
            video. ! queue ! {sink} port={video_port}
            video. ! queue ! rtpvp8depay ! vp8dec
            ! filesink async=false location={tmp_path}/reference.yuv"""
        call.run_senders([build_pipeline(pipeline)])
        for process in receivers:
            process.send_signal(signal.SIGINT)
            assert process.wait(TIMEOUT_SECONDS) == 0
    assert (tmp_path / "reference.yuv").stat().st_size == 30 * CLIP_SECONDS * 320 * 240 * 3 // 2
    assert (tmp_path / "reference.pcm").stat().st_size >= CLIP_SECONDS * 47000 * 4
    for name in ("bob.pcm", "bob.yuv", "cat.pcm", "cat.yuv"):
        decoded = tmp_path / name
        is_exact = decoded.read_bytes() == decoded.with_stem("reference").read_bytes()
        assert is_exact, name


def test_invalid_datagrams_are_dropped_and_counted(cluster: Cluster, tmp_path: Path) -> None:
    with BridgedCall(cluster, tmp_path, SITES, ["ann"]) as call:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as tool:
            tool.bind(("127.0.0.1", call.get_output_ports("ann", "bob")[0]))
            tool.settimeout(TIMEOUT_SECONDS)
            for datagram in (b"text", make_rtp_packet(2049), make_rtp_packet(2048)):
                tool.sendto(datagram, ("127.0.0.1", call.get_input_ports("ann")[0]))
            assert tool.recv(4096) == make_rtp_packet(2048)
        summary = call.stop_members()["ann"]
    assert (summary["malformed_packet_count"], summary["oversized_packet_count"]) == (1, 1)
    warnings = [event["message"] for event in call.members["ann"].find_events("warning")]
    assert "not RTP" in warnings[0] and "2049 bytes" in warnings[1]


def test_identity_cannot_leave_sdp_directory(cluster: Cluster, tmp_path: Path) -> None:
    with BridgedCall(cluster, tmp_path, {"ann": "site-0"}, []) as call:
        with listcast.Context(cluster.cluster_file) as context:
            client = listcast.Client(context, cluster.create_token(call.name, "../b ob"))
            client.publish_track(listcast.TrackKind.VIDEO, codec="av9")
            client.publish_track(listcast.TrackKind.AUDIO, codec="opus")
            client.join().wait()
            sdp_file = Path(call.members["ann"].wait_for_event("output")["sdp_file"])
            assert list(tmp_path.rglob("*.sdp")) == [tmp_path / "ann" / "%2E.%2Fb%20ob.sdp"]
            assert "av9" in call.members["ann"].wait_for_event("warning")["message"]
        wait_until(lambda: not sdp_file.exists())


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["--token", "abc"], "token"),
        (["--send", "av9"], "av9"),
        (["--send", "opus:70000"], "70000"),
        (["--site", "mars"], "mars"),
        (["--rtp-address", "127.0.0.1:6001"], "even port"),
    ],
)
def test_invalid_option(cluster: Cluster, arguments: list[str], expected_text: str) -> None:
    if "--token" not in arguments:
        arguments = [*arguments, "--token", cluster.create_token("options", "ann")]
    assert expected_text in cluster.run_command("join", *arguments, exit_code=2).stderr


def test_wrong_signature_exits_with_code_5(cluster: Cluster) -> None:
    claims = cluster.create_token("signature", "ann").rsplit(".", 1)[0]
    signature = cluster.create_token("signature", "bob").rsplit(".", 1)[1]
    result = cluster.run_command("join", "--token", f"{claims}.{signature}", exit_code=5)
    assert "invalid_token" in result.stderr


def test_reload_reports_the_refusal_of_the_directory(cluster: Cluster, tmp_path: Path) -> None:
    token_file = tmp_path / "token"
    token = cluster.create_token("refusal", "ann")
    token_file.write_text(token)
    with Participant(cluster, tmp_path, "--token-file", token_file) as ann:
        ann.wait_for_event("joined")
        signature = cluster.create_token("refusal", "bob").rpartition(".")[2]
        token_file.write_text(f"{token.rpartition('.')[0]}.{signature}")
        ann.process.send_signal(signal.SIGUSR1)
        assert ann.wait_for_event("reload")["result"] == "invalid_token"


def test_reloads_token_file_and_exits_when_removed(cluster: Cluster, tmp_path: Path) -> None:
    token_file = tmp_path / "token"
    token_file.write_text(cluster.create_token("reload", "ann") + "\n")
    with Participant(cluster, tmp_path, "--token-file", token_file) as ann:
        ann.wait_for_event("joined")
        for identity, result in (("bob", "invalid_token"), ("ann", "ok")):
            token_file.write_text(cluster.create_token("reload", identity))
            ann.process.send_signal(signal.SIGUSR1)
            ann.wait_for_event("reload", result=result)
        cluster.run_command("call", "kick", "reload", "ann")
        assert ann.process.wait(TIMEOUT_SECONDS) == 1
