"""Browsers behind home links with a 1,500-byte MTU, delay, loss and rate limits."""

import base64
import contextlib
import math
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness import media
from harness.bridged_call import BridgedCall
from harness.home_link import HomeLink
from harness.local_cluster import Cluster, wait_until
from harness.network_namespace import NetworkNamespace
from meeting_page import INBOUND_STATISTICS_SCRIPT, ChromiumPage, MeetingPage, start_firefox

GATEWAY = "site-0-gateway-0"
GATEWAY_HOST = "10.0.0.4"
CONNECT_SCRIPT = """
    window.connections = [];
    window.RTCPeerConnection = class extends RTCPeerConnection {
        constructor(configuration) {
            super(configuration);
            connections.push(this);
        }
    };
    await room.connect(location.origin, values[0]);"""
# Firefox runs no AudioContext without an output device.
PUBLISH_AUDIO_SCRIPT = """
    const player = Object.assign(new Audio(`data:audio/wav;base64,${values[0]}`), { loop: true });
    await player.play();
    const [track] = (window.player = player).captureStream().getTracks();
    room.localParticipant.publishTrack(track);"""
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
    window.findSender = () =>
        connections.flatMap((entry) => entry.getSenders()).find((entry) => entry.track === track);"""
SET_TOP_LAYER_SCRIPT = """
    const parameters = findSender().getParameters();
    parameters.encodings.at(-1).active = values[0];
    await findSender().setParameters(parameters);"""
LIST_LAYERS_SCRIPT = """
    const report = await findSender().getStats();
    const layers = [...report.values()].filter(({ type }) => type === "outbound-rtp");
    return layers.sort((first, second) => first.encodingIndex - second.encodingIndex);"""


class HomePage(MeetingPage):
    """A page whose browser, with its WebDriver port, is behind `link`."""

    def __init__(self, page: MeetingPage, link: HomeLink) -> None:
        self._page = page
        self.link = link

    def open_url(self, url: str) -> None:
        with self.link.namespace.enter():
            self._page.open_url(url)

    def evaluate_promise(self, expression: str) -> str:
        with self.link.namespace.enter():
            return self._page.evaluate_promise(expression)

    def read_statistics(self, identity: str, source: str) -> dict[str, Any]:
        return self.run_script(INBOUND_STATISTICS_SCRIPT, identity, source)


class HomeCall(contextlib.ExitStack):
    def __init__(self, cluster: Cluster, servers: NetworkNamespace, directory: Path) -> None:
        super().__init__()
        self.cluster = cluster
        self.directory = directory
        self._servers = servers
        self._link_count = 0

    def join_call(self, identity: str, browser: str = "chromium") -> HomePage:
        self._link_count += 1
        link = self.enter_context(contextlib.closing(HomeLink(self._servers, self._link_count)))
        url = self.cluster.get_gateway_url(GATEWAY)
        with link.namespace.enter():
            if browser == "firefox":
                page = self.enter_context(start_firefox(self.directory / identity, GATEWAY_HOST))
            else:
                page = ChromiumPage(trusted_url=url)
                self.callback(link.namespace.enter()(page.close))
        home_page = HomePage(page, link)
        home_page.open_url(url)
        token = self.cluster.create_token(self.directory.name, identity)
        home_page.run_script(CONNECT_SCRIPT, token)
        return home_page


def synthesize_speech() -> str:
    """Returns a WAV file in Base64. Opus adds FEC only to speech, and sends little of a pause."""
    source = "flite=voice=slt:text=we were all away on a long journey in a yellow van and our year"
    command = [*media.FFMPEG, "-f", "lavfi", "-i", source, "-ss", "0.3", "-t", "3", "-f", "wav", "-"]
    return base64.b64encode(subprocess.check_output(command)).decode()


@pytest.fixture
def call(namespace: NetworkNamespace, make_cluster: Any, tmp_path: Path) -> Iterator[HomeCall]:
    hosts = ["10.0.0.1", "10.0.0.2", "10.0.0.3", GATEWAY_HOST]
    for host in hosts:
        namespace.run_command(f"ip address add {host} dev lo")
    cluster = make_cluster(
        site_count=1, relays_per_site=1, replica_count=1, gateways_per_site=1, host_addresses=hosts
    )
    cluster.start_all()
    with HomeCall(cluster, namespace, tmp_path) as started_call:
        yield started_call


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


@pytest.mark.parametrize("browser, codec", [("chromium", "h264"), ("firefox", "vp8")])
def test_full_size_packets_of_ffmpeg_reach_browser(
    call: HomeCall, browser: str, codec: str
) -> None:
    clip = call.directory / "clip.mkv"
    media.encode_clip(clip, codec, 2, 0)
    bridged_call = call.enter_context(
        BridgedCall(call.cluster, call.directory, {"cat": "site-0"}, ["cat"], codec)
    )
    ports = bridged_call.get_input_ports("cat")
    bridged_call.start_tool(media.build_send_command(clip, ports, 1472, is_looping=True))
    page = call.join_call("ann", browser)
    wait_until(lambda: page.read_statistic("cat", "camera", "framesDecoded") >= 90)
    assert page.read_statistic("cat", "camera", "frameHeight") == 360


@pytest.mark.parametrize("lossy_side", ["sender", "receiver"])
@pytest.mark.parametrize("browser", ["chromium", "firefox"])
def test_audio_is_repaired(call: HomeCall, browser: str, lossy_side: str) -> None:
    ann, bob = call.join_call("ann", browser), call.join_call("bob", browser)
    ann.run_script(PUBLISH_AUDIO_SCRIPT, synthesize_speech())
    bob.wait_for_media("ann", "microphone")
    (ann.link.uplink if lossy_side == "sender" else bob.link.downlink).loss_ratio = 0.1

    def is_repaired() -> bool:
        start = bob.read_statistics("ann", "microphone")
        time.sleep(5)
        end = bob.read_statistics("ann", "microphone")
        concealed_count, total_count, packet_count = (
            end[name] - start[name]
            for name in ("concealedSamples", "totalSamplesReceived", "packetsReceived")
        )
        print(concealed_count / total_count, packet_count, end)
        return packet_count > 150 and concealed_count < 0.03 * total_count

    # A busy machine also causes concealment, but no interval without repair is this good.
    wait_until(is_repaired)
