"""Browsers behind home links with a 1,500-byte MTU, delay, loss and rate limits."""

import math
import os
import re
import struct
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness.local_cluster import BUILD_DIRECTORY, wait_until
from harness.network_namespace import NetworkNamespace
from home_call import GATEWAY, HomeCall, start_home_call
from test_browser import MAINTAIN_RESOLUTION_SCRIPT

INTERPOSER = BUILD_DIRECTORY / "lib" / "libtest_interposer.so"
MAX_CONCEALED_RATIO = 0.03
# The fake microphones send no speech, and only speech gets Opus FEC and no DTX.
REPUBLISH_AUDIO_SCRIPT = """
    const [{ mediaStreamTrack }] = room.remoteParticipants.get(values[0]).tracks.values();
    room.localParticipant.publishTrack(mediaStreamTrack);"""
# The squares need the encoder's whole bit rate.
PUBLISH_VIDEO_SCRIPT = """
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
    const context = canvas.getContext("2d", { alpha: false });
    setInterval(() => {
        for (let index = 0; index < 150; ++index) {
            context.fillStyle = `hsl(${360 * Math.random()} 60% 50%)`;
            context.fillRect(640 * Math.random(), 360 * Math.random(), 32, 18);
        }
    }, 100);
    const [track] = canvas.captureStream().getTracks();
    room.localParticipant.publishTrack(track);
    const listSenders = () => connections.flatMap((connection) => connection.getSenders());
    window.findSender = () => listSenders().find((sender) => sender.track === track);"""
SET_TOP_LAYER_SCRIPT = """
    const parameters = findSender().getParameters();
    parameters.encodings.at(-1).active = values[0];
    await findSender().setParameters(parameters);"""
LIST_LAYERS_SCRIPT = """
    const report = await findSender().getStats();
    const layers = [...report.values()].filter(({ type }) => type === "outbound-rtp");
    return layers.sort((first, second) => first.encodingIndex - second.encodingIndex);"""

READ_ESTIMATE_SCRIPT = """
    const report = [...(await findSender().getStats()).values()];
    return report.find((entry) => entry.availableOutgoingBitrate).availableOutgoingBitrate;"""


@pytest.fixture
def call(namespace: NetworkNamespace, make_cluster: Any, tmp_path: Path) -> Iterator[HomeCall]:
    with start_home_call(namespace, make_cluster, tmp_path) as started_call:
        yield started_call


def test_bit_rate_limit_outlasts_negotiations(call: HomeCall) -> None:
    ann, bob = call.join_call("ann"), call.join_call("bob")
    ann.run_script(PUBLISH_VIDEO_SCRIPT)
    limit_script = "room.localParticipant.trackPublications.get('camera').setMaxBitrate(...values)"
    ann.run_script(limit_script, 200_000)
    bob.run_script("await room.localParticipant.setMicrophoneEnabled(true)")
    ann.wait_for_media("bob", "microphone")
    bob.wait_for_media("ann", "camera")
    active_script = "return findSender().getParameters().encodings.at(-1).active"
    assert not ann.run_script(active_script)
    ann.run_script(limit_script)
    ann.wait_for_script(active_script)
    # A probe of the uplink applies the previous answer again.
    ann.run_script("await room.session.active.probeUplink(0)")
    assert ann.run_script(active_script)


def test_picture_continues_while_top_layer_is_paused(call: HomeCall) -> None:
    ann, bob = call.join_call("ann"), call.join_call("bob")
    ann.run_script(PUBLISH_VIDEO_SCRIPT)

    def wait_for_layer(index: int) -> None:
        def has_layer() -> bool:
            height = ann.run_script(LIST_LAYERS_SCRIPT)[index].get("frameHeight")
            return bob.read_statistic("ann", "camera", "frameHeight") == height

        wait_until(has_layer)
        bob.wait_for_media("ann", "camera")

    wait_until(lambda: len(ann.run_script(LIST_LAYERS_SCRIPT)) == 2)
    wait_for_layer(1)
    ann.run_script(SET_TOP_LAYER_SCRIPT, False)
    wait_for_layer(0)
    request_counts = [layer["pliCount"] for layer in ann.run_script(LIST_LAYERS_SCRIPT)]
    for _ in range(3):
        bob.wait_for_media("ann", "camera")
    assert ann.run_script(LIST_LAYERS_SCRIPT)[1]["pliCount"] == request_counts[1]
    ann.run_script(SET_TOP_LAYER_SCRIPT, True)
    wait_for_layer(1)

    # Here Chromium pauses the layer by itself.
    ann.link.uplink.bits_per_second = 300e3
    wait_for_layer(0)
    ann.link.uplink.bits_per_second = math.inf
    wait_for_layer(1)


@pytest.mark.parametrize("browser", ["chromium", "firefox"])
def test_layer_follows_the_downlink_rate(call: HomeCall, browser: str) -> None:
    ann, bob = call.join_call("ann"), call.join_call("bob", browser)
    ann.run_script(MAINTAIN_RESOLUTION_SCRIPT)
    ann.run_script(PUBLISH_VIDEO_SCRIPT)
    for bits_per_second, expected_height in ((math.inf, 360), (800e3, 180), (math.inf, 360)):
        bob.link.downlink.bits_per_second = bits_per_second
        wait_until(lambda: bob.read_statistic("ann", "camera", "frameHeight") == expected_height)
        bob.wait_for_media("ann", "camera")


def test_uplink_estimate_jumps_after_recovery(call: HomeCall) -> None:
    ann, bob = call.join_call("ann"), call.join_call("bob")
    ann.link.uplink.bits_per_second = 500e3
    ann.run_script(PUBLISH_VIDEO_SCRIPT)
    # A probe repeats a negotiation, here one with an ended section.
    bob.run_script("await room.localParticipant.setCameraEnabled(true, { width: 160, height: 90 })")
    ann.wait_for_media("bob", "camera")
    bob.run_script("await room.localParticipant.setCameraEnabled(false)")
    bob.wait_for_media("ann", "camera")
    wait_until(lambda: ann.run_script(READ_ESTIMATE_SCRIPT) < 500e3)
    samples: list[tuple[float, float]] = []
    ann.link.uplink.bits_per_second = math.inf

    def has_jumped() -> bool:
        """By itself, the estimate rises by 8% per second. After loss, a probe takes 2 s."""
        now, estimate = time.monotonic(), ann.run_script(READ_ESTIMATE_SCRIPT)
        samples.append((now, max(estimate, 500e3)))
        return any(estimate > 2 * earlier for start, earlier in samples if now - start < 3)

    wait_until(has_jumped)
    assert ann.run_script("return connections.length") == 1


def test_negotiation_does_not_restart_encoder(call: HomeCall) -> None:
    ann = call.join_call("ann")
    ann.run_script(PUBLISH_VIDEO_SCRIPT)

    def count_keyframes() -> int:
        return sum(layer["keyFramesEncoded"] for layer in ann.run_script(LIST_LAYERS_SCRIPT))

    wait_until(count_keyframes)
    bob = call.join_call("bob")
    bob.wait_for_media("ann", "camera")
    # A restart also resets this counter.
    initial_count = wait_until(lambda: count_keyframes() > 2 and count_keyframes())
    bob.run_script("await room.localParticipant.setMicrophoneEnabled(true)")
    ann.wait_for_media("bob", "microphone")
    assert count_keyframes() >= initial_count


def test_page_names_the_lossy_direction_of_each_person(call: HomeCall) -> None:
    ann, bob = call.join_call("ann"), call.join_call("bob")
    for page in (ann, bob):
        page.run_script("await room.localParticipant.setCameraEnabled(true, { height: 180 })")
    bob.wait_for_media("ann", "camera")
    ann.link.uplink.loss_ratio = bob.link.downlink.loss_ratio = 0.1
    pattern = r"bobConnection: \w+\. [\d.]+% loss when receiving\n"
    pattern += r"annConnection: \w+\. [\d.]+% loss when sending"
    wait_until(lambda: re.match(pattern, bob.read_text("#people-list li")))
    ann.wait_for_text("#people-list", "bobConnection: excellent")


@pytest.mark.parametrize("browser, codec", [("chromium", "h264"), ("firefox", "vp8")])
def test_full_size_packets_of_ffmpeg_reach_browser(
    call: HomeCall, browser: str, codec: str
) -> None:
    call.start_ffmpeg("cat", codec)
    page = call.join_call("ann", browser)
    wait_until(lambda: page.read_statistic("cat", "camera", "framesDecoded") >= 90)


@pytest.mark.parametrize("browser", ["chromium", "firefox"])
def test_audio_is_repaired_in_both_directions(call: HomeCall, browser: str) -> None:
    call.start_ffmpeg("cat")
    ann, bob = call.join_call("ann", browser), call.join_call("bob", browser)
    ann.wait_for_media("cat", "microphone")
    ann.run_script(REPUBLISH_AUDIO_SCRIPT, "cat")
    bob.wait_for_media("ann", "microphone")
    ann.link.uplink.loss_ratio = 0.1
    if browser == "firefox":
        wait_until(lambda: bob.read_statistic("ann", "microphone", "fecPacketsReceived") > 100)
    else:
        wait_until(lambda: bob.measure_concealment("ann") < MAX_CONCEALED_RATIO)
    ann.link.uplink.loss_ratio, bob.link.downlink.loss_ratio = 0, 0.1
    wait_until(lambda: bob.measure_concealment("ann") < MAX_CONCEALED_RATIO)


def test_overloaded_gateway_serves_audio_and_reports_it(call: HomeCall) -> None:
    cluster = call.cluster
    cost_file = call.directory / "send-cost"
    cost_file.write_bytes(bytes(8))
    cluster.stop_node(GATEWAY)
    environment = {"LD_PRELOAD": str(INTERPOSER), "INTERPOSER_SEND_COST_FILE": str(cost_file)}
    cluster.start_node(GATEWAY, environment=environment)
    cluster.wait_until_ready()
    call.start_ffmpeg("cat", "vp8")
    ann = call.join_call("ann")
    ann.wait_for_media("cat")

    def run_overload() -> bool:
        """Returns whether video was dropped. It is not if the limit stops it before a read."""
        with cost_file.open("r+b", buffering=0) as file:
            # The video then takes three times the gateway's time.
            os.pwrite(file.fileno(), struct.pack("q", 16_000), 0)
            wait_until(lambda: "overloaded" in cluster.run_command("status", exit_code=None).stdout)
            wait_until(lambda: ann.measure_concealment("cat") < MAX_CONCEALED_RATIO)
            metrics = cluster.fetch_text(GATEWAY, "/metrics")
            assert '{reason="socket_overflow"} 0' in metrics
            os.pwrite(file.fileno(), bytes(8), 0)
        cluster.wait_until_ready()
        ann.wait_for_media("cat")
        return re.search(r'\{reason="overload"\} [1-9]', metrics) is not None

    assert any(run_overload() for _ in range(8))
