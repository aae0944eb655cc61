"""Codec profiles, header extensions and offers that differ from those of Linux's Chromium."""

import json
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness import media
from harness.bridged_call import BridgedCall
from harness.local_cluster import wait_until
from harness.network_namespace import NetworkNamespace
from home_call import GATEWAY, GATEWAY_HOST, HomeCall, start_home_call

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
    window.player ??= document.body.appendChild(tracks[0].attach());
    if (player.readyState < 2) return null;
    const context = new OffscreenCanvas(16, 16).getContext("2d");
    context.drawImage(player, 0, 0, 16, 16);
    const edges = [[8, 0], [15, 8], [8, 15], [0, 8]];
    return 90 * edges.findIndex(([x, y]) => context.getImageData(x, y, 1, 1).data[0] > 180);"""
# A tone on the left channel only.
PUBLISH_STEREO_SCRIPT = """
    const context = new AudioContext();
    const [oscillator, merger] = [context.createOscillator(), context.createChannelMerger(2)];
    const destination = context.createMediaStreamDestination();
    oscillator.connect(merger, 0, 0).connect(destination);
    oscillator.start();
    const [track] = destination.stream.getTracks();
    room.localParticipant.publishTrack(track, { source: "music" });"""
HAS_ONLY_LEFT_CHANNEL_SCRIPT = """
    const tracks = [...(room.remoteParticipants.get(values[0])?.tracks.values() ?? [])];
    const track = tracks.find(({ source }) => source === "music");
    if (!track?.mediaStreamTrack) return false;
    if (!window.analysers) {
        track.attach();
        const context = new AudioContext();
        const splitter = context.createChannelSplitter(2);
        window.input = context.createMediaStreamSource(new MediaStream([track.mediaStreamTrack]));
        input.connect(splitter);
        window.analysers = [0, 1].map((index) => splitter.connect(context.createAnalyser(), index));
    }
    const [left, right] = analysers.map((analyser) => {
        const samples = new Float32Array(analyser.fftSize);
        analyser.getFloatTimeDomainData(samples);
        return Math.max(...samples);
    });
    window.streak = left > 0.5 && right < 0.1 ? (window.streak ?? 0) + 1 : 0;
    return streak >= 3;"""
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


@pytest.mark.parametrize("browser, codec", [("chromium", "h264"), ("firefox", "vp8")])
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


def test_stereo_and_the_sound_of_a_screen_reach_the_other_browser(call: HomeCall) -> None:
    ann, bob = call.join_call("ann"), call.join_call("bob")
    ann.run_script(PUBLISH_STEREO_SCRIPT)
    bob.wait_for_script(HAS_ONLY_LEFT_CHANNEL_SCRIPT, "ann")

    list_script = ("return [...room.remoteParticipants.get('ann').tracks.values()]"
                   ".map(t => t.source)")
    ann.run_script("await room.localParticipant.setScreenShareEnabled(true)")
    wait_until(lambda: bob.read_statistic("ann", "screen_audio", "packetsReceived"))
    ann.run_script("await room.localParticipant.setScreenShareEnabled(false)")
    wait_until(lambda: bob.run_script(list_script) == ["music"])


@pytest.mark.parametrize("listen_host", [GATEWAY_HOST, "0.0.0.0"])
def test_client_behind_the_gateways_nat_connects(call: HomeCall, listen_host: str) -> None:
    """Nothing routes the advertised address, as with a NAT that does no hairpinning."""
    address = call.cluster.read_nodes()[GATEWAY]["media_address"]
    # The other nodes' hosts use the same port numbers, which a wildcard would cover.
    port = 7000
    keys = f'media_address = "10.9.9.9:{port}"\nmedia_listen = "{listen_host}:{port}"'
    text = call.cluster.cluster_file.read_text()
    call.cluster.cluster_file.write_text(text.replace(f'media_address = "{address}"', keys))
    call.cluster.stop_node(GATEWAY)
    call.cluster.start_node(GATEWAY)
    call.cluster.wait_until_ready(GATEWAY)
    call.start_ffmpeg("cat")
    call.join_call("ann").wait_for_media("cat", "microphone")


def test_b_frames_cause_a_warning_at_both_ends(call: HomeCall) -> None:
    page = call.open_page("ann")
    page.run_script("window.errors = []; room.on('error', ({ message }) => errors.push(message))")
    call.connect_page(page, "ann")
    sites = {"cat": "site-0"}
    bridge = call.enter_context(BridgedCall(call.cluster, call.directory, sites, sites, "h264"))
    source = "-re -f lavfi -i testsrc2=size=160x90:rate=30 -c:v libx264 -g 30 -rc-lookahead 5"
    url = f"rtp://127.0.0.1:{bridge.get_input_ports('cat')[1]}"
    bridge.start_tool([*media.FFMPEG, *source.split(), "-f", "rtp", url])
    for cause in ("B-frames", "-profile:v baseline"):
        wait_until(lambda: cause in json.dumps(bridge.members["cat"].find_events("warning")))
    wait_until(lambda: "B-frames" in page.run_script("return errors.join()"))
