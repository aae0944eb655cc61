"""Codec profiles, header extensions and offers that differ from those of Linux's Chromium."""

import json
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness import media
from harness.bridged_call import BridgedCall
from harness.local_cluster import wait_until
from harness.network_namespace import NetworkNamespace
from home_call import HomeCall, start_home_call

# Reports Constrained Baseline at level 5.2, as Safari does. setCodecPreferences accepts only
# Chromium's own capabilities.
SAFARI_LEVEL_SCRIPT = """
    const replaceId = (codecs, oldId, newId) => codecs.map((codec) => codec.sdpFmtpLine
        ? { ...codec, sdpFmtpLine: codec.sdpFmtpLine.replace(oldId, newId) } : codec);
    const { codecs } = RTCRtpReceiver.getCapabilities("video");
    const getCapabilities = RTCRtpReceiver.getCapabilities.bind(RTCRtpReceiver);
    const safariCodecs = replaceId(codecs.filter(({ sdpFmtpLine = "" }) =>
        !/id=(?!42e01f)/.test(sdpFmtpLine)), "42e01f", "42e034");
    RTCRtpReceiver.getCapabilities = (kind) =>
        kind === "video" ? { codecs: safariCodecs } : getCapabilities(kind);
    const { setCodecPreferences } = RTCRtpTransceiver.prototype;
    RTCRtpTransceiver.prototype.setCodecPreferences = function (preferences) {
        setCodecPreferences.call(this, replaceId(preferences, "42e034", "42e01f"));
    };"""
# The top edge of each frame is red, and its metadata turns it by `rotation`.
PUBLISH_ROTATED_SCRIPT = """
    window.rotation = 0;
    const canvas = new OffscreenCanvas(320, 180);
    const context = canvas.getContext("2d", { alpha: false });
    const generator = new MediaStreamTrackGenerator({ kind: "video" });
    generator.getSettings = () => ({ width: 320, height: 180 });
    const writer = generator.writable.getWriter();
    setInterval(() => {
        context.fillStyle = "blue";
        context.fillRect(0, 0, 320, 180);
        context.fillStyle = "red";
        context.fillRect(0, 0, 320, 40);
        context.fillRect(150 + 20 * Math.random(), 85, 10, 10);
        writer.write(new VideoFrame(canvas, { timestamp: 1000 * performance.now(), rotation }));
    }, 66);
    room.localParticipant.publishTrack(generator, { videoCodec: values[0] });"""
READ_ROTATION_SCRIPT = """
    const tracks = [...(room.remoteParticipants.get("ann")?.tracks.values() ?? [])];
    if (!tracks[0]?.mediaStreamTrack) return null;
    if (!window.player) {
        window.player = document.body.appendChild(document.createElement("video"));
        const srcObject = new MediaStream([tracks[0].mediaStreamTrack]);
        Object.assign(player, { autoplay: true, muted: true, srcObject });
    }
    if (player.readyState < 2) return null;
    const context = new OffscreenCanvas(16, 16).getContext("2d");
    context.drawImage(player, 0, 0, 16, 16);
    const edges = [[8, 0], [15, 8], [8, 15], [0, 8]];
    return 90 * edges.findIndex(([x, y]) => context.getImageData(x, y, 1, 1).data[0] > 180);"""
# Joins without the client library, and publishes audio in the second section.
JOIN_WITH_FIRST_SECTION_SCRIPT = """
    const [token, firstSection, bundlePolicy] = values;
    const connection = new RTCPeerConnection({ bundlePolicy });
    if (firstSection === "data") {
        connection.createDataChannel("unused");
        await connection.setLocalDescription();
    } else {
        const { codecs } = RTCRtpReceiver.getCapabilities("video");
        connection.addTransceiver("video", { direction: "recvonly" })
            .setCodecPreferences(codecs.filter(({ mimeType }) => mimeType === "video/VP9"));
    }
    const socket = new WebSocket(`ws://${location.host}/v1/signal`);
    const waitForMessage = (type) => new Promise((resolve, reject) => {
        socket.onmessage = ({ data }) => {
            const message = JSON.parse(data);
            if (message.type === type) resolve(message);
            if (message.type === "error") reject(new Error(data));
        };
    });
    await new Promise((resolve) => (socket.onopen = resolve));
    socket.send(JSON.stringify({ type: "join", token }));
    await waitForMessage("joined");
    const [track] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();
    const transceiver = connection.addTransceiver(track, { direction: "sendonly" });
    await connection.setLocalDescription();
    const { sdp } = connection.localDescription;
    const publications = [{ mid: transceiver.mid, label: "microphone" }];
    socket.send(JSON.stringify({ type: "offer", sdp, publications, subscriptions: [] }));
    await connection.setRemoteDescription(await waitForMessage("answer"));
    (window.connections ??= []).push(connection);
    return sdp.match(/^m=\\w+/gm);"""


@pytest.fixture
def call(namespace: NetworkNamespace, make_cluster: Any, tmp_path: Path) -> Iterator[HomeCall]:
    with start_home_call(namespace, make_cluster, tmp_path) as started_call:
        yield started_call


@pytest.mark.parametrize("browser, codec", [("chromium", "h264")])
def test_rotated_camera_is_upright(call: HomeCall, browser: str, codec: str) -> None:
    ann, bob = call.open_page("ann"), call.open_page("bob", browser)
    for identity, page in (("ann", ann), ("bob", bob)):
        if codec == "h264":
            page.run_script(SAFARI_LEVEL_SCRIPT)
        call.connect_page(page, identity)
    ann.run_script(PUBLISH_ROTATED_SCRIPT, codec)
    for rotation in (0, 90, 180, 270):
        ann.run_script("window.rotation = values[0]", rotation)
        wait_until(lambda: bob.run_script(READ_ROTATION_SCRIPT) == rotation)


def test_first_section_may_be_unsupported(call: HomeCall) -> None:
    page, bob = call.open_page("host"), call.join_call("bob")
    for first_section, media_line in (("data", "m=application"), ("vp9", "m=video")):
        for policy in ("max-bundle", "balanced"):
            identity = f"{first_section}-{policy}"
            token = call.cluster.create_token(call.directory.name, identity)
            lines = page.run_script(JOIN_WITH_FIRST_SECTION_SCRIPT, token, first_section, policy)
            assert lines == [media_line, "m=audio"]
            bob.wait_for_media(identity, "microphone")


def test_b_frames_cause_a_warning_at_the_bridge(call: HomeCall) -> None:
    sites = {"cat": "site-0"}
    bridge = call.enter_context(BridgedCall(call.cluster, call.directory, sites, sites, "h264"))
    source = "-re -f lavfi -i testsrc2=size=160x90:rate=30 -c:v libx264 -rc-lookahead 5 -threads 1"
    url = f"rtp://127.0.0.1:{bridge.get_input_ports('cat')[1]}"
    bridge.start_tool([*media.FFMPEG, *source.split(), "-f", "rtp", url])
    for cause in ("B-frames", "-profile:v baseline"):
        wait_until(lambda: cause in json.dumps(bridge.members["cat"].find_events("warning")))
