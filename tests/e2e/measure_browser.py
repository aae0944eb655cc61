"""Prints the figures of docs/browser.md. They need an idle machine, so `make test` omits them.

Usage: python3 -m pytest -s tests/e2e/measure_browser.py
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.local_cluster import Cluster
from harness.network_namespace import NetworkNamespace
from home_call import GATEWAY, HomeCall
from meeting_page import Meeting, MeetingPage
from test_browser import (
    DELAY_AUDIO_SCRIPT, PUBLISH_CAMERA_SCRIPT, block_media_udp, select_layer, start_ffmpeg_member
)
from test_browser_failover import BROWSERS, drop_packets, drop_udp, start_pair
from test_browser_failover import call, cut_uplink_to_gateway  # noqa: F401

RECORD_PLAYOUT_SCRIPT = """
    const times = (globalThis.playoutTimes = { video: [], audio: [] });
    const videos = new WeakSet();
    const recordFrames = (video) => video.requestVideoFrameCallback(() => {
        if (video.videoWidth > 2) times.video.push(Date.now());  // An ended track is 2x2 pixels.
        recordFrames(video);
    });
    let audioTimestamp;
    addEventListener("submit", () => (globalThis.joinTime = Date.now()), true);
    setInterval(() => {
        const video = document.querySelector(".remote video");
        if (video && !videos.has(video)) videos.add(video), recordFrames(video);
        const [participant] = room.remoteParticipants.values();
        const track = [...(participant?.tracks.values() ?? [])].find((t) => t.kind === "audio");
        const timestamp = track?.receiver?.getSynchronizationSources()[0]?.rtpTimestamp;
        if (timestamp && timestamp !== audioTimestamp) times.audio.push(Date.now());
        audioTimestamp = timestamp;
    }, 10);"""
LONGEST_GAPS_SCRIPT = """
    return Object.fromEntries(Object.entries(playoutTimes).map(([kind, all]) => {
        const times = [...all.splice(0), Date.now()];
        return [kind, Math.max(...times.slice(1).map((time, index) => time - times[index]))];
    }));"""

RECORD_FIRST_PICTURES_SCRIPT = """
    window.pictureTimes = {};
    addEventListener("submit", () => (window.joinTime = Date.now()), true);
    setInterval(() => {
        for (const video of document.querySelectorAll(".remote video")) {
            const name = video.parentElement.querySelector("bdi").textContent;
            if (video.videoWidth > 2 && video.readyState >= 2) pictureTimes[name] ??= Date.now();
        }
    }, 10);"""
# Adds up each second for 10 s, because the counters restart when the room changes its gateway.
MEASURE_RATES_SCRIPT = """
    const measureRate = async (track) => {
        const readCount = async () => {
            const report = [...((await track.getRTCStatsReport())?.values() ?? [])];
            const stream = report.find(({ type }) => type === "inbound-rtp");
            return stream?.[track.kind === "video" ? "framesDecoded" : "packetsReceived"] ?? 0;
        };
        let [count, total] = [await readCount(), 0];
        const startTime = Date.now();
        while (Date.now() - startTime < 10_000) {
            await new Promise((resolve) => setTimeout(resolve, 1000));
            const previousCount = count;
            count = await readCount();
            // A failover resets the count, and a call without faults must have none.
            if (count < previousCount) return [track.kind, -1];
            total += count - previousCount;
        }
        return [track.kind, (1000 * total) / (Date.now() - startTime)];
    };
    const participants = [...room.remoteParticipants.values()];
    return Promise.all(participants.flatMap(({ tracks }) => [...tracks.values()].map(measureRate)));
"""
PULSE_INTERVAL_MS = 2000
# A flash and a beep together.
PUBLISH_PULSES_SCRIPT = f"""
    const canvas = Object.assign(document.createElement("canvas"), {{ width: 160, height: 90 }});
    const [picture, context] = [canvas.getContext("2d"), new AudioContext()];
    const [tone, gain] = [context.createOscillator(), context.createGain()];
    const {{ stream }} = tone.connect(gain).connect(context.createMediaStreamDestination());
    // Opus must not pause, so a quiet sweep fills the time between the beeps.
    setInterval(() => {{
        const isOn = Date.now() % {PULSE_INTERVAL_MS} < 300;
        [gain.gain.value, tone.frequency.value] = [isOn ? 1 : 0.05, 300 + (Date.now() % 400)];
        picture.fillStyle = isOn ? "white" : "black";
        picture.fillRect(0, 0, 160, 90);
    }}, 10);
    tone.start();
    for (const track of [...stream.getTracks(), ...canvas.captureStream(30).getTracks()])
        room.localParticipant.publishTrack(track);"""
# Keeps the time at which the last pulse has started.
RECORD_PULSES_SCRIPT = """
    const tracks = [...room.remoteParticipants.get("ann").tracks.values()];
    const [audio, video] = ["audio", "video"].map((kind) => tracks.find((t) => t.kind === kind));
    const [context, player] = [new AudioContext(), document.body.appendChild(video.attach())];
    const source = context.createMediaStreamSource(new MediaStream([audio.mediaStreamTrack]));
    const analyser = source.connect(new AnalyserNode(context, { fftSize: 512 }));
    const picture = document.createElement("canvas").getContext("2d");
    const [samples, wasOn] = [new Float32Array(512), {}];
    window.pulseTimes = { audio: null, video: null };
    setInterval(() => {
        analyser.getFloatTimeDomainData(samples);
        picture.drawImage(player, 0, 0);
        const isOn = {
            audio: Math.max(...samples) > 0.3,
            video: picture.getImageData(0, 0, 1, 1).data[0] > 128,
        };
        for (const kind in isOn) if (isOn[kind] && !wasOn[kind]) pulseTimes[kind] = Date.now();
        Object.assign(wasOn, isOn);
    }, 10);"""


def start_recorded_call(meeting: Meeting, ann: MeetingPage) -> list[MeetingPage]:
    pages = [meeting.start_chromium(), ann]
    for page, identity, site in zip(pages, ("bob", "ann"), ("site-1", "site-0")):
        meeting.open_lobby(page, identity, site)
        page.run_script(RECORD_PLAYOUT_SCRIPT)
        time.sleep(1)
        page.click_button("#join")
        time.sleep(2)
    pages[0].wait_for_media("ann")
    pages[1].wait_for_media("bob")
    join_time = pages[1].run_script("return joinTime")
    delays = [page.run_script("return playoutTimes.video[0]") - join_time for page in pages]
    print(f"\nms from ann's join to the first picture at bob and ann: {delays}")
    assert max(delays) < 1500
    return pages


@pytest.mark.parametrize("first_browser, browser", [BROWSERS, BROWSERS[::-1]])
def test_first_pictures_of_three_sites(
    meeting: Meeting, tmp_path: Path, first_browser: str, browser: str
):
    """`ann` joins a browser of the other kind, and ffmpeg with a keyframe every second."""
    start_ffmpeg_member(meeting, tmp_path)
    bob, ann = (meeting.start_browser(name, tmp_path / name) for name in (first_browser, browser))
    for page, identity, site in ((bob, "bob", "site-1"), (ann, "ann", "site-0")):
        meeting.open_lobby(page, identity, site)
        page.run_script(RECORD_FIRST_PICTURES_SCRIPT)
        time.sleep(2)
        page.click_button("#join")
        time.sleep(3)
    join_time = ann.run_script("return joinTime")
    delays = [
        page.wait_for_script("return pictureTimes[values[0]]", sender) - join_time
        for page, sender in ((ann, "bob"), (ann, "cat"), (bob, "ann"))
    ]
    print(f"\nms from the join in {browser} to bob's, ffmpeg's and its own picture: {delays}")
    assert max(delays) < 1500


def test_lip_sync(call: HomeCall):  # noqa: F811
    """Headless Firefox runs no AudioContext, which the recording needs."""
    ann, bob = call.join_call("ann"), call.join_call("bob")
    ann.run_script(PUBLISH_PULSES_SCRIPT)
    bob.wait_for_media("ann")
    bob.run_script(RECORD_PULSES_SCRIPT)
    for buffer_ms, duration_s in ((0, 10), (400, 40)):
        bob.run_script(DELAY_AUDIO_SCRIPT, "ann", buffer_ms)
        time.sleep(duration_s)
        times = bob.run_script("return pulseTimes")
        delays = {kind: pulse_time % PULSE_INTERVAL_MS for kind, pulse_time in times.items()}
        print(f"\nms from a pulse to its playout, with an audio buffer of {buffer_ms}: {delays}")


def find_busiest_relay(cluster: Cluster) -> str:
    def read_cpu_time(name: str) -> int:
        files = Path(f"/proc/{cluster.processes[name].pid}/task").glob("*/schedstat")
        return sum(int(file.read_text().split()[0]) for file in files)

    return max(("site-0-relay-0", "site-0-relay-1"), key=read_cpu_time)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
@pytest.mark.parametrize("node", ["gateway", "relay"])
def test_failure_gap(meeting: Meeting, page: MeetingPage, node: str, signal_number: signal.Signals):
    pages = start_recorded_call(meeting, page)
    node_name = "site-0-gateway-0" if node == "gateway" else find_busiest_relay(meeting.cluster)
    for name in meeting.cluster.read_nodes("directory"):
        meeting.cluster.stop_node(name, signal.SIGKILL)
    for each in pages:
        each.run_script(LONGEST_GAPS_SCRIPT)
    time.sleep(0.5)
    meeting.cluster.processes[node_name].send_signal(signal_number)
    time.sleep(4)
    gaps = [each.run_script(LONGEST_GAPS_SCRIPT) for each in pages]
    print(f"longest gaps in ms at bob and ann after {signal_number.name} of {node}: {gaps}")
    assert max(gap["video"] for gap in gaps) < 1000


@pytest.mark.parametrize("browser", BROWSERS)
@pytest.mark.parametrize(
    "fault", ["address", "udp", "udp-uplink", "udp-downlink", "gateway", "gateway-uplink"]
)
def test_home_link_gap(call: HomeCall, browser: str, fault: str):  # noqa: F811
    pages = ann, _ = start_pair(call, browser)
    for page in pages:
        page.run_script("document.querySelector('#meeting').hidden = false")
        page.run_script(RECORD_PLAYOUT_SCRIPT)
    time.sleep(2)
    for page in pages:
        page.run_script(LONGEST_GAPS_SCRIPT)
    time.sleep(0.5)
    if fault == "address":
        ann.link.change_address()
    if fault in ("udp", "udp-uplink"):
        drop_udp(ann, "output")
    if fault in ("udp", "udp-downlink"):
        drop_udp(ann, "input")
    if fault == "gateway-uplink":
        cut_uplink_to_gateway(ann)
    if fault == "gateway":
        call.cluster.processes[GATEWAY].send_signal(signal.SIGSTOP)
    time.sleep(6)
    gaps = [page.run_script(LONGEST_GAPS_SCRIPT) for page in pages]
    print(f"\nlongest gaps in ms at ann ({browser}) and bob after the fault {fault}: {gaps}")


@pytest.mark.parametrize("browser", BROWSERS)
def test_failovers_at_random_loss(call: HomeCall, browser: str):  # noqa: F811
    ann, _ = start_pair(call, browser)
    ann.run_script("window.count = 0; room.on('reconnecting', () => ++count)")
    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 0.1
    time.sleep(120)
    print(f"\nreconnections of {browser} in 120 s at 10% loss: {ann.run_script('return count')}")


@pytest.mark.parametrize("browser", BROWSERS)
def test_time_to_report_missing_media(call: HomeCall, browser: str):  # noqa: F811
    ann = call.open_page("ann", browser)
    for gateway in call.cluster.read_nodes("gateway").values():
        port = gateway["media_address"].split(":")[1]
        drop_packets(ann.link.namespace, "output", f"th dport {port}")
    start_time = time.monotonic()
    call.connect_page(ann, "ann")
    ann.wait_for_text("#notice", "Audio and video cannot")
    print(f"\ns from connect to the notice in {browser}: {time.monotonic() - start_time:.1f}")


def test_failure_gap_in_hidden_tab(meeting: Meeting):
    bob = meeting.join_call(meeting.start_chromium(allows_devices=False), "bob", "site-1")
    ann = meeting.start_chromium()
    meeting.join_call(ann, "ann")
    bob.wait_for_media("ann")
    bob.run_script(RECORD_PLAYOUT_SCRIPT)
    tab = ann.browser.current_window_handle
    ann.run_script("window.times = []; setInterval(() => times.push(Date.now()), 100)")
    ann.browser.switch_to.new_window("tab")
    time.sleep(15)
    bob.run_script(LONGEST_GAPS_SCRIPT)
    time.sleep(0.5)
    meeting.cluster.processes["site-0-gateway-0"].send_signal(signal.SIGSTOP)
    time.sleep(5)
    gaps = bob.run_script(LONGEST_GAPS_SCRIPT)
    ann.browser.switch_to.window(tab)
    interval = ann.run_script("return Math.max(...times.slice(1).map((t, i) => t - times[i]))")
    print(f"\nlongest gaps in ms from a hidden tab whose timers take {interval} ms: {gaps}")


def test_twelve_browsers(meeting: Meeting, tmp_path: Path):
    meeting.video_constraints = {"width": 160, "height": 90, "frameRate": 10}
    names = ["firefox"] * 2 + ["chromium"] * 10
    # The browsers inherit this niceness. A gateway that has to wait for their CPUs sheds video.
    with ThreadPoolExecutor(len(names), initializer=os.nice, initargs=[10]) as executor:
        profiles = [tmp_path / f"profile-{index}" for index in range(len(names))]
        pages = list(executor.map(meeting.start_browser, names, profiles))
        for index, page in enumerate(pages):
            meeting.join_call(page, f"member-{index}", f"site-{index % 3}")
        time.sleep(5)
        flows = sum(executor.map(lambda page: page.run_script(MEASURE_RATES_SCRIPT), pages), [])
    # Opus sends 2.5 packets per second during silence.
    for kind, name, min_rate in (("video", "frames", 5), ("audio", "audio packets", 2)):
        rates = sorted(rate for flow_kind, rate in flows if flow_kind == kind)
        median = rates[len(rates) // 2]
        print(f"\n{name}/s of {len(rates)} streams: minimum {rates[0]:.1f}, median {median:.1f}")
        assert len(rates) == 12 * 11 and rates[0] >= min_rate


def test_first_picture_over_tcp(namespace: NetworkNamespace, meeting: Meeting, page: MeetingPage):
    block_media_udp(namespace, meeting.cluster)
    pages = start_recorded_call(meeting, page)
    time.sleep(3)
    print(f"longest gaps in ms: {[each.run_script(LONGEST_GAPS_SCRIPT) for each in pages]}")


@pytest.mark.parametrize("codec", ["VP8", "H264"])
def test_layer_switches(meeting: Meeting, codec: str):
    meeting.video_constraints = {"width": 1280, "height": 720}
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    time.sleep(1)
    ann.run_script(PUBLISH_CAMERA_SCRIPT, codec.lower())
    bob = meeting.join_call(meeting.start_chromium(allows_devices=False), "bob", "site-1")
    bob.wait_for_media("ann")
    select_layer(bob, "ann", 2, 720)
    for layer in (0, 1, 2, 1, 0, 2):
        time.sleep(1)
        start_time = time.monotonic()
        select_layer(bob, "ann", layer, 180 << layer)
        print(f"\n{codec} layer {layer}: {time.monotonic() - start_time:.2f} s", end="")
    for name in ("mimeType", "framesPerSecond", "freezeCount", "packetsLost"):
        print(f"\n{name}: {bob.read_statistic('ann', 'camera', name)}", end="")
