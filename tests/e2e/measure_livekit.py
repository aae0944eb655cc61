"""Measures what livekit-client costs a gateway beside our own client, and its time to first audio.

Run as root, one test at a time: python3 -m pytest -s tests/e2e/measure_livekit.py -k cost
"""

import contextlib
import re
import time
from pathlib import Path

from harness.home_link import HomeLink
from harness.local_cluster import wait_until
from home_call import GATEWAY, start_home_call
from livekit_clients import LiveKitMeeting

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
                browser = far.start_browser_client(extra_flags=(flag,))
                clients = {"livekit-client": browser, "rtc-node": far.start_node_client()}
                for name, client in clients.items():
                    client.run_script("")
                    start_time = time.time()
                    client.connect_room(far.get_url(), far.create_livekit_token("ann"))
                    times = wait_until(lambda: client.list_media_times("bob", "audio"))
                    print(f"{name}: first audio after {times[0] - start_time:.2f} s")
                    client.run_script("await room.disconnect()")
