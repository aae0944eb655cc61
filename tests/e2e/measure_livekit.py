"""Measures LiveKit's SDKs beside our own client: CPU time, first audio, egress, layers and data.

With $LISTCAST_PREVIOUS_SOURCE, a built tree of release 0.5.0, test_egress also measures that.
Run as root, one test at a time: python3 -m pytest -s tests/e2e/measure_livekit.py -k cost
"""

import concurrent.futures
import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.home_link import HomeLink
from harness.local_cluster import LISTCAST, wait_until
from home_call import GATEWAY, start_home_call
from livekit_clients import LiveKitMeeting
from meeting_page import ChromiumPage

MEMBER_COUNT = 4
RUN_COUNT = 3
SECONDS_PER_RUN = 15
# Both kinds of client send one layer of 320x180, which keeps their packet rates alike.
CAPTURE_SCRIPT = """
    const stream = await navigator.mediaDevices.getUserMedia(
        { audio: true, video: { width: 320, height: 180 } });
    const [audio, video] = [stream.getAudioTracks()[0], stream.getVideoTracks()[0]];
    const participant = room.localParticipant;"""
OWN_SCRIPT = f"""const {{ Room }} = await import("./client/index.js");
    const ownRoom = window.testRoom = new Room({{ adaptiveStream: false }});
    await ownRoom.connect(...values); {CAPTURE_SCRIPT.replace("room.", "ownRoom.")}
    participant.publishTrack(audio, {{ source: "microphone" }});
    participant.publishTrack(video,
        {{ source: "camera", simulcast: false, maxBitrate: 300_000 }});"""
LIVEKIT_SCRIPT = f"""await room.connect(...values); {CAPTURE_SCRIPT}
    await participant.publishTrack(audio, {{ source: "microphone" }});
    await participant.publishTrack(video,
        {{ source: "camera", simulcast: false, videoEncoding: {{ maxBitrate: 300_000 }} }});"""


def sample_gateway(cluster):
    """Returns its CPU seconds, and the packets that it has exchanged with browsers."""
    tasks = Path(f"/proc/{cluster.processes[GATEWAY].pid}/task").glob("*/schedstat")
    seconds = sum(int(task.read_text().split()[0]) for task in tasks) / 1e9
    metrics = cluster.fetch_text(GATEWAY, "/metrics")
    counts = re.findall(r"(?m)^listcast_gateway_(?:sent|received)_packets_total\S* (\S+)", metrics)
    return seconds, sum(map(float, counts))


def test_gateway_cost(make_cluster, livekit_packages):
    """Two gateways run side by side, so that both see the same machine."""
    with contextlib.ExitStack() as stack:
        clusters = {}
        for kind in ("own", "livekit"):
            cluster = clusters[kind] = make_cluster(site_count=1, gateways_per_site=1)
            cluster.start_all()
            meeting = stack.enter_context(LiveKitMeeting(cluster, "call", livekit_packages))
            for identity in map(str, range(MEMBER_COUNT)):
                if kind == "own":
                    page = meeting.start_chromium()
                    page.open_url(cluster.get_gateway_url(GATEWAY))
                    page.run_script(OWN_SCRIPT, meeting.get_url(), meeting.create_token(identity))
                else:
                    token = meeting.create_livekit_token(identity)
                    client = meeting.start_browser_client()
                    client.run_script(LIVEKIT_SCRIPT, meeting.get_url(), token)
        time.sleep(10)
        for _ in range(RUN_COUNT):
            starts = {kind: sample_gateway(cluster) for kind, cluster in clusters.items()}
            time.sleep(SECONDS_PER_RUN)
            for kind, cluster in clusters.items():
                seconds, count = (b - a for a, b in zip(starts[kind], sample_gateway(cluster)))
                assert count > 0
                print(f"{kind}: {seconds / SECONDS_PER_RUN:.2%} of a core, {count:.0f} packets")


def test_first_audio(namespace, make_cluster, tmp_path, livekit_packages):
    """From `connect` until the first packet of a speaker, at a round trip of 80 ms."""
    with start_home_call(namespace, make_cluster, tmp_path) as home:
        meeting = home.enter_context(LiveKitMeeting(home.cluster, "call", livekit_packages))
        with home.enter_context(contextlib.closing(HomeLink(namespace, 2))).namespace.enter():
            bob = meeting.start_node_client()
        bob.connect_room(meeting.get_url(), meeting.create_livekit_token("bob"))
        bob.publish_media()
        link = home.enter_context(contextlib.closing(HomeLink(namespace, 1)))
        link.uplink.delay_seconds = link.downlink.delay_seconds = 0.04
        with link.namespace.enter(), LiveKitMeeting(home.cluster, "call", livekit_packages) as far:
            for _ in range(RUN_COUNT):
                flag = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE 10.0.0.*"
                clients = {
                    "livekit-client": far.start_browser_client((flag,)),
                    "livekit-client with two connections": far.start_browser_client(
                        (flag,), singlePeerConnection=False
                    ),
                    "rtc-node": far.start_node_client(),
                    "rtc-node 0.13": far.start_node_client("rtc-node-0"),
                }
                for name, client in clients.items():
                    client.run_script("")
                    start_time = time.time()
                    client.connect_room(far.get_url(), far.create_livekit_token("ann"))
                    times = wait_until(lambda: client.list_media_times("bob", "audio"))
                    print(f"{name}: first audio after {times[0] - start_time:.2f} s")
                    client.run_script("await room.disconnect()")


# Each member shows one video in a large tile, and the others as thumbnails.
TILES_SCRIPT = """
    window.connections = [];
    window.RTCPeerConnection = class extends RTCPeerConnection {
        constructor(...options) {
            connections.push(super(...options));
        }
    };
    const [kind, url, token, speaker] = values;
    // LiveKit's default for 720p is 1.7 Mbit/s, and that of our client 1.5.
    const videoEncoding = kind === "livekit_1500k" ? { maxBitrate: 1_500_000 } : undefined;
    const publishDefaults = { videoEncoding };
    const client = window.testRoom = kind.startsWith("livekit")
        ? new livekit.Room({ adaptiveStream: true, dynacast: true, publishDefaults })
        : new (await import("./client/index.js")).Room();
    window.tiles = {};
    window.resizeTile = (identity, width) => tiles[identity].style =
        `position: fixed; top: 0; left: 0; width: ${width}px; height: ${width * 9 / 16}px`;
    client.on("trackSubscribed", (track, ...rest) => {
        const { identity } = rest.at(-1);
        const element = document.body.appendChild(track.attach());
        if (element.tagName !== "VIDEO") return;
        tiles[identity] = element;
        resizeTile(identity, identity === speaker ? 1280 : 160);
    });
    await client.connect(url, token);
    const stream = await navigator.mediaDevices.getUserMedia(
        { audio: true, video: { width: 1280, height: 720 } });
    for (const track of stream.getTracks()) {
        const source = track.kind === "audio" ? "microphone" : "camera";
        await client.localParticipant.publishTrack(track, { source });
    }"""
# A busy machine then lowers the frame rate, which leaves the bit rates as they are.
KEEP_RESOLUTION_SCRIPT = """
    const senders = connections.flatMap((each) => each.getSenders());
    for (const sender of senders.filter(({ track }) => track?.kind === "video")) {
        const degradationPreference = "maintain-resolution";
        const setPreference = () =>
            sender.setParameters({ ...sender.getParameters(), degradationPreference });
        // The SDK may be setting parameters too.
        await setPreference().catch(setPreference).catch(setPreference);
    }"""
SUM_STATISTIC_SCRIPT = """
    const reports = await Promise.all(connections.map((each) => each.getStats()));
    return reports.flatMap((report) => [...report.values()])
        .filter(({ type, rid }) => type === values[0] && rid === (values[2] ?? undefined))
        .reduce((sum, entry) => sum + (entry[values[1]] ?? 0), 0);"""


# Of each stream that a member receives.
LIST_STREAMS_SCRIPT = """
    const reports = await Promise.all(connections.map((each) => each.getStats()));
    return Object.fromEntries(reports.flatMap((report) => [...report.values()])
        .filter(({ type }) => type === "inbound-rtp").map((entry) => [entry.ssrc, entry]));"""


def describe_streams(start_streams, end_streams, seconds):
    lines = []
    for ssrc, stream in end_streams.items():
        payload, header, packet_rate, frame_rate = (
            (stream.get(name, 0) - start_streams.get(ssrc, {}).get(name, 0)) / seconds
            for name in ("bytesReceived", "headerBytesReceived", "packetsReceived", "framesDecoded")
        )
        lines.append(
            f"  {stream.get('frameHeight', 'audio')}: payload {payload / 125:.0f}, headers and "
            f"padding {header / 125:.0f} kbit/s; {packet_rate:.0f} packets/s, {frame_rate:.0f} fps"
        )
    return "\n".join(sorted(lines))


@pytest.fixture(scope="module", params=[10, 20], ids="{}fps".format)
def camera_file(request, tmp_path_factory):
    """Its noise makes the encoders use their whole bit rates, as a real camera does."""
    file = tmp_path_factory.mktemp("camera") / "camera.y4m"
    source = f"testsrc2=size=1280x720:rate={request.param}:duration=3"
    source += ",noise=alls=6:allf=t,format=yuv420p"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, file], check=True)
    return file


@contextlib.contextmanager
def start_tiled_call(make_cluster, packages, camera_file, kind, member_count):
    """Yields the members. Each shows member 0 in the large tile, and that one shows member 1."""
    program = LISTCAST
    if kind == "previous":
        if "LISTCAST_PREVIOUS_SOURCE" not in os.environ:
            pytest.skip("LISTCAST_PREVIOUS_SOURCE is not set")
        program = Path(os.environ["LISTCAST_PREVIOUS_SOURCE"], "build/release/bin/listcast")
    cluster = make_cluster(site_count=1, gateways_per_site=1, program=program)
    if kind == "previous":
        cluster.initialize_directory = lambda: None  # That release has no `directory init`.
    cluster.start_all()
    flags = (f"--use-file-for-fake-video-capture={camera_file}", "--window-size=1400,900")
    with LiveKitMeeting(cluster, "call", packages) as meeting:
        members = []
        for identity in map(str, range(member_count)):
            if kind.startswith("livekit"):
                member = meeting.start_browser_client(flags)
                token = meeting.create_livekit_token(identity)
            else:
                member = meeting.enter_context(contextlib.closing(ChromiumPage(extra_flags=flags)))
                member.open_url(cluster.get_gateway_url(GATEWAY))
                token = meeting.create_token(identity)
            speaker = "1" if identity == "0" else "0"
            member.run_script(TILES_SCRIPT, kind, meeting.get_url(), token, speaker)
            members.append(member)
        for member in members:
            member.run_script(KEEP_RESOLUTION_SCRIPT)
        yield members


@pytest.mark.parametrize("member_count", [5, 6, 8])
@pytest.mark.parametrize("kind", ["previous", "own", "livekit", "livekit_1500k"])
def test_egress(make_cluster, livekit_packages, camera_file, kind, member_count):
    with start_tiled_call(make_cluster, livekit_packages, camera_file, kind, member_count) as call:

        def sample_call():
            return time.time(), *(
                sum(each.run_script(SUM_STATISTIC_SCRIPT, "candidate-pair", name) for each in call)
                for name in ("bytesReceived", "bytesSent")
            )

        time.sleep(20)
        start, start_streams = sample_call(), call[-1].run_script(LIST_STREAMS_SCRIPT)
        time.sleep(10)
        seconds, *byte_counts = (later - earlier for earlier, later in zip(start, sample_call()))
        egress, upload = (8 * count / seconds / member_count / 1000 for count in byte_counts)
        heights = call[-1].run_script("return Object.values(tiles).map((e) => e.videoHeight)")
        print(f"{kind}, {member_count}: egress {egress:.0f}, upload {upload:.0f} kbit/s; {heights}")
        print(describe_streams(start_streams, call[-1].run_script(LIST_STREAMS_SCRIPT), seconds))


@pytest.mark.parametrize("kind", ["own", "livekit"])
def test_layer_demand(make_cluster, livekit_packages, camera_file, kind):
    """From the resizing of the only large tile, until the top layer's last or first frame."""
    with start_tiled_call(make_cluster, livekit_packages, camera_file, kind, 2) as (sender, viewer):
        times = []
        for _ in range(RUN_COUNT):
            viewer.wait_for_script("return tiles[0]?.videoHeight === 720")
            time.sleep(2)
            start_time = frame_time = time.time()
            viewer.run_script("resizeTile(0, 160)")
            frame_count = 0
            while time.time() < start_time + 4:
                count = sender.run_script(SUM_STATISTIC_SCRIPT, "outbound-rtp", "framesSent", "f")
                if count != frame_count:
                    frame_count, frame_time = count, time.time()
            return_time = time.time()
            viewer.run_script("resizeTile(0, 1280)")
            while not viewer.run_script("return tiles[0].videoHeight === 720"):
                assert time.time() < return_time + 20
            times.append(f"{frame_time - start_time:.2f}/{time.time() - return_time:.2f}")
        print(f"{kind}: the top layer stops/returns after {', '.join(times)} s")


# Counts the tracks, and the numbered messages that arrive in order.
JOIN_SCRIPT = """
    const [url, token, trackCount] = values;
    Object.assign(globalThis, { subscribedCount: 0, messageCounts: {}, messageTime: 0 });
    const nextNumbers = {};
    room.removeAllListeners();
    room.on("trackSubscribed", () => ++subscribedCount);
    room.on("dataReceived", (payload, sender, _kind, topic) => {
        const number = new DataView(payload.buffer, payload.byteOffset).getUint32(0);
        const key = `${sender?.identity} ${topic}`;
        messageCounts[topic] ??= 0;
        if (number === (nextNumbers[key] ?? 0)) ++messageCounts[topic];
        nextNumbers[key] = number + 1;
        messageTime = Date.now() / 1000;
    });
    await room.connect(url, token, { autoSubscribe: true });
    const source = new livekit.AudioSource(48000, 1);
    for (let index = 0; index < trackCount; ++index) {
        const track = livekit.LocalAudioTrack.createAudioTrack(`track ${index}`, source);
        await room.localParticipant.publishTrack(track, new livekit.TrackPublishOptions());
    }"""
FLOOD_SCRIPT = """
    const [topic, count, size, destination_identities] = values;
    void (async () => {
        for (let number = 0; number < count; ++number) {
            const payload = new Uint8Array(size);
            new DataView(payload.buffer).setUint32(0, number);
            const options = { reliable: true, topic, destination_identities };
            await room.localParticipant.publishData(payload, options);
        }
    })();"""


def measure_flood(clients, topic, sender_count, count, size, recipients):
    """Returns the seconds until the last recipient has the last message."""
    start_time = time.time()
    for client in clients[:sender_count]:
        client.run_script(FLOOD_SCRIPT, topic, count, size, recipients)
    expected_count = sender_count * count * (len(recipients) or len(clients) - 1)
    script = "return messageCounts[values[0]] ?? 0"
    wait_until(lambda: sum(each.run_script(script, topic) for each in clients) == expected_count)
    return max(each.run_script("return messageTime") for each in clients) - start_time


@pytest.mark.parametrize("site_count", [1, 2])
def test_full_room(make_cluster, livekit_packages, site_count):
    """Twelve members with three tracks each, and four hidden ones. The first six share a site."""
    cluster = make_cluster(site_count=site_count, gateways_per_site=1)
    cluster.start_all()
    with LiveKitMeeting(cluster, "call", livekit_packages) as meeting:
        clients = [meeting.start_node_client() for _ in range(16)]

        def join_call(index):
            token = meeting.create_livekit_token(str(index), hidden=index >= 12)
            url = meeting.get_url(cluster.sites[-1 if index >= 6 else 0])
            clients[index].run_script(JOIN_SCRIPT, url, token, 3 if index < 12 else 0)

        for client in clients:
            client.run_script("")
        start_time = time.time()
        with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(join_call, range(len(clients))))
        script = "return subscribedCount"
        wait_until(lambda: [each.run_script(script) for each in clients] == [33] * 12 + [36] * 4)
        print(f"{site_count} sites: all tracks after {time.time() - start_time:.1f} s")
        floods = [(1, 1, 10, ["6"]), (1, 1, 15_000, []), (1, 2000, 10, ["6"])]
        floods += [(1, 66, 15_000, ["6"]), (1, 200, 100, []), (12, 50, 100, [])]
        for index, flood in enumerate(floods):
            seconds = measure_flood(clients, str(index), *flood)
            print(f"senders, messages, bytes, recipients {flood}: {seconds:.2f} s")

        clients.pop().process.send_signal(signal.SIGSTOP)
        seconds = measure_flood(clients, "paused", 1, 200, 100, [])
        print(f"200 messages of 100 bytes to all, of whom one is paused: {seconds:.2f} s")


def test_data_on_a_lossy_link(namespace, make_cluster, tmp_path, livekit_packages):
    """300 kB in 20 messages, from a home link with a round trip of 80 ms."""
    with start_home_call(namespace, make_cluster, tmp_path) as home:
        meeting = home.enter_context(LiveKitMeeting(home.cluster, "call", livekit_packages))
        links, clients = [], []
        for index in range(2):
            links.append(home.enter_context(contextlib.closing(HomeLink(namespace, index + 1))))
            with links[-1].namespace.enter():
                clients.append(meeting.start_node_client())
            token = meeting.create_livekit_token(str(index))
            clients[-1].run_script(JOIN_SCRIPT, meeting.get_url(), token, 0)
        links[0].uplink.delay_seconds = links[0].downlink.delay_seconds = 0.04
        for loss_ratio in (0, 0.01, 0.05):
            links[0].uplink.loss_ratio = loss_ratio
            seconds = measure_flood(clients, str(loss_ratio), 1, 20, 15_000, [])
            print(f"loss {loss_ratio:.0%}: {seconds:.2f} s")
