"""Unmodified browsers hold calls on the meeting page, through real gateways."""

import signal
import time
from pathlib import Path

from harness import media
from harness.bridged_call import BridgedCall
from harness.local_cluster import Cluster, wait_until
from harness.network_namespace import NetworkNamespace
from meeting_page import (
    INBOUND_STATISTICS_SCRIPT, ChromiumPage, Meeting, MeetingPage, start_firefox
)

MARKUP = "<img src=x onerror=alert(1)>"
# On a busy machine, Chromium would otherwise reduce the resolution.
MAINTAIN_RESOLUTION_SCRIPT = """
    const { addTransceiver } = RTCPeerConnection.prototype;
    RTCPeerConnection.prototype.addTransceiver = function (...options) {
        const transceiver = addTransceiver.apply(this, options);
        const parameters = transceiver.sender.getParameters();
        parameters.degradationPreference = "maintain-resolution";
        transceiver.sender.setParameters(parameters);
        return transceiver;
    };"""
PUBLISH_CAMERA_SCRIPT = """
    const [track] = (await navigator.mediaDevices.getUserMedia({ video: true })).getTracks();
    room.localParticipant.publishTrack(track, { videoCodec: values[0] });"""
DELAY_AUDIO_SCRIPT = """
    const tracks = [...room.remoteParticipants.get(values[0]).tracks.values()];
    tracks.find(({ kind }) => kind === "audio").receiver.jitterBufferTarget = values[1];"""
JITTER_BUFFER_STATISTICS = ("jitterBufferDelay", "jitterBufferEmittedCount")


def start_ffmpeg_member(meeting: Meeting, tmp_path: Path) -> BridgedCall:
    clip = tmp_path / "clip.mkv"
    media.encode_clip(clip, "vp8", 2, 0)
    call = meeting.enter_context(BridgedCall(meeting.cluster, tmp_path, {"cat": "site-2"}, ["cat"]))
    call.start_tool(media.build_send_command(clip, call.get_input_ports("cat"), is_looping=True))
    return call


def test_chromium_firefox_and_ffmpeg_see_and_hear_each_other(
    meeting: Meeting, tmp_path: Path
) -> None:
    call = start_ffmpeg_member(meeting, tmp_path)
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    firefox = meeting.enter_context(start_firefox(tmp_path / "profile"))
    bob = meeting.join_call(firefox, "bob", "site-1")
    for page, sender in ((ann, "bob"), (bob, "ann"), (ann, "cat"), (bob, "cat")):
        page.wait_for_media(sender)
    hash_files = [tmp_path / "cat" / f"{sender}.md5" for sender in ("ann", "bob")]
    for hash_file in hash_files:
        start_decoder(call, hash_file)
    wait_until(lambda: all(map(has_audio_and_motion, hash_files)))


def test_recording_continues_across_a_camera_restart_and_a_gateway_change(
    meeting: Meeting, tmp_path: Path
) -> None:
    call = meeting.enter_context(BridgedCall(meeting.cluster, tmp_path, {"cat": "site-2"}, []))
    bridge = call.members["cat"]
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    wait_until(lambda: len(bridge.find_events("output")) == 2)
    hash_file = tmp_path / "cat" / "ann.md5"
    start_decoder(call, hash_file)

    def wait_for_frames() -> None:
        frame_count = len(set(read_hashes(hash_file).video))
        wait_until(lambda: len(set(read_hashes(hash_file).video)) > frame_count + 20)

    wait_for_frames()
    ann.click_button("#camera")
    wait_until(lambda: "m=video" not in hash_file.with_suffix(".sdp").read_text())
    ann.click_button("#camera")
    wait_for_frames()
    meeting.cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
    assert bridge.wait_for_event("interruption", identity="ann")["packet_count"] is None
    wait_for_frames()
    assert len({event["port"] for event in bridge.find_events("output")}) == 2


def start_decoder(call: BridgedCall, hash_file: Path) -> None:
    hash_file.touch()
    command = media.build_decode_command(hash_file.with_suffix(".sdp"), hash_file)
    call.start_tool([*command[:-1], "-flush_packets", "1", hash_file])


def read_hashes(hash_file: Path) -> media.FrameHashes:
    return media.parse_hashes(hash_file.read_text().rpartition("\n")[0])


def has_audio_and_motion(hash_file: Path) -> bool:
    decoded = read_hashes(hash_file)
    return len(set(decoded.video)) > 10 and len(set(decoded.audio)) > 1


def is_audio_stopped(page: MeetingPage, identity: str) -> bool:
    packet_count = page.read_statistic(identity, "microphone", "packetsReceived")
    time.sleep(0.5)
    return page.read_statistic(identity, "microphone", "packetsReceived") == packet_count


def test_controls_chat_and_removal(meeting: Meeting, page: MeetingPage) -> None:
    ann = meeting.join_call(page, MARKUP)
    bob = meeting.join_call(meeting.start_chromium(), "bob", "site-1")
    bob.wait_for_media(MARKUP)
    bob.wait_for_text(".speaking", MARKUP)
    bob.wait_for_text("#people-list", "Connection: ")
    ann.set_input("#chat-text", MARKUP)
    ann.click_button("#chat-form button")
    bob.wait_for_text("#messages", 2 * MARKUP)
    assert bob.run_script("return document.images.length") == 0

    ann.click_button("#microphone")
    bob.wait_for_text("#grid", f"{MARKUP} (muted)")
    ann.click_button("#camera")
    wait_until(lambda: bob.run_script("return !document.querySelector('.remote video')"))
    # Headless Firefox has no screen.
    sources = ["microphone", "camera"] + (["screen"] if isinstance(ann, ChromiumPage) else [])
    for source in sources:
        ann.click_button(f"#{source}")
    bob.wait_for_media(MARKUP, *sources)

    bob.click_button("#people-list button")
    bob.wait_for_text("#grid", f"{MARKUP} (hidden)")
    wait_until(lambda: is_audio_stopped(bob, MARKUP))
    bob.click_button("#people-list button")
    bob.wait_for_media(MARKUP)

    meeting.cluster.run_command("call", "kick", meeting.name, MARKUP)
    ann.wait_for_text("#notice", "You were removed")
    wait_until(lambda: MARKUP not in bob.read_text("#grid"))


def test_call_survives_relay_and_gateway_failures_without_directory(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    bob = meeting.join_call(meeting.start_chromium(), "bob", "site-1")
    ann.wait_for_media("bob")
    bob.wait_for_media("ann")
    member_id = ann.run_script("return room.localParticipant.memberId")
    for name in (*meeting.cluster.read_nodes("directory"), "site-1-relay-0"):
        meeting.cluster.stop_node(name, signal.SIGKILL)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        gateway = ann.run_script("return room.gateway")
        meeting.cluster.processes[gateway].send_signal(signal_number)
        wait_until(lambda: ann.run_script("return room.gateway") != gateway)
        ann.wait_for_media("bob")
        bob.wait_for_media("ann")
    assert ann.run_script("return room.localParticipant.memberId") == member_id


def test_lip_sync_delays_the_camera_of_a_sender_that_shares_a_screen(
    meeting: Meeting, page: MeetingPage
) -> None:
    bob = meeting.join_call(page, "bob", "site-1")
    bob.wait_for_script("return room.localParticipant.trackPublications.size === 2")
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    bob.wait_for_media("ann")
    ann.click_button("#camera")
    for source in ("screen", "camera"):
        ann.click_button(f"#{source}")
        bob.wait_for_media("ann", source)
    bob.run_script(DELAY_AUDIO_SCRIPT, "ann", 1500)

    def measure_video_delay() -> float:
        start = bob.run_script(INBOUND_STATISTICS_SCRIPT, "ann", "camera")
        bob.wait_for_media("ann", "camera")
        end = bob.run_script(INBOUND_STATISTICS_SCRIPT, "ann", "camera")
        delay, count = (end[key] - start[key] for key in JITTER_BUFFER_STATISTICS)
        return delay / count

    # Browsers add at most 80 ms per second.
    wait_until(lambda: measure_video_delay() > 0.6, 60)


def block_media_udp(namespace: NetworkNamespace, cluster: Cluster) -> None:
    namespace.run_command("nft add table ip test")
    namespace.run_command("nft add chain ip test input { type filter hook input priority 0 ; }")
    for gateway in cluster.read_nodes("gateway").values():
        host, port = gateway["media_address"].split(":")
        namespace.run_command(f"nft add rule ip test input ip daddr {host} udp dport {port} drop")


def test_call_uses_tcp_when_udp_is_blocked(
    namespace: NetworkNamespace, meeting: Meeting, page: MeetingPage
) -> None:
    block_media_udp(namespace, meeting.cluster)
    ann = meeting.join_call(page, "ann")
    bob = meeting.join_call(meeting.start_chromium(), "bob", "site-1")
    for receiver, sender in ((ann, "bob"), (bob, "ann")):
        receiver.wait_for_media(sender)
        wait_until(lambda: receiver.read_statistic(sender, "camera", "protocol") == "tcp")


def select_layer(page: MeetingPage, identity: str, layer: int, expected_height: int) -> None:
    script = "room.remoteParticipants.get(values[0]).setVideoPreference({ maxLayer: values[1] })"
    page.run_script(script, identity, layer)
    wait_until(lambda: page.read_statistic(identity, "camera", "frameHeight") == expected_height)


def test_receiver_switches_simulcast_layers_of_both_codecs(meeting: Meeting) -> None:
    meeting.video_constraints = {"width": 640, "height": 360, "frameRate": 10}
    meeting.open_lobby(ann := meeting.start_chromium(), "ann")
    ann.run_script(MAINTAIN_RESOLUTION_SCRIPT)
    ann.click_button("#join")
    bob = meeting.join_call(meeting.start_chromium(allows_devices=False), "bob", "site-1")
    for codec in ("VP8", "H264"):
        if codec == "H264":
            ann.run_script(PUBLISH_CAMERA_SCRIPT, "h264")
        wait_until(lambda: bob.read_statistic("ann", "camera", "mimeType") == f"video/{codec}")
        select_layer(bob, "ann", 0, 180)
        select_layer(bob, "ann", 1, 360)


def wait_for_uploaded_layers(page: MeetingPage, expected_rids: list[str]) -> None:
    script = """
        const publication = room.localParticipant.trackPublications.get("camera");
        const readCounts = async () => new Map([...(await publication.getRTCStatsReport()).values()]
            .filter(({ type }) => type === "outbound-rtp").map((row) => [row.rid, row.framesSent]));
        const previous = await readCounts();
        await new Promise((resolve) => setTimeout(resolve, 300));
        return [...await readCounts()].filter(([rid, count]) => count > previous.get(rid))
            .map(([rid]) => rid).sort();"""
    wait_until(lambda: page.run_script(script) == expected_rids)


def test_sender_uploads_only_the_layers_that_a_visible_element_needs(meeting: Meeting) -> None:
    meeting.video_constraints = {"width": 640, "height": 360, "frameRate": 10}
    meeting.open_lobby(ann := meeting.start_chromium(), "ann")
    ann.run_script(MAINTAIN_RESOLUTION_SCRIPT)
    ann.click_button("#join")
    bob = meeting.join_call(meeting.start_chromium(allows_devices=False), "bob", "site-1")
    bob.wait_for_media("ann")
    set_style = "document.querySelector('.remote video').style.cssText = values[0]"
    for style, rids, height in (("width: 200px; height: 100px", ["h"], 180),
                                ("width: 1000px; height: 600px", ["f", "h"], 360),
                                ("display: none", [], 360),
                                ("width: 200px; height: 100px", ["h"], 180)):
        start_time = time.monotonic()
        bob.run_script(set_style, style)
        wait_for_uploaded_layers(ann, rids)
        wait_until(lambda: bob.read_statistic("ann", "camera", "frameHeight") == height)
        print(f"{style}: {time.monotonic() - start_time:.2f} s")


def test_page_explains_denied_camera_full_call_and_unreachable_service(meeting: Meeting) -> None:
    cluster = meeting.cluster
    meeting.join_sdk_members(12)
    page = meeting.start_chromium(allows_devices=False)
    meeting.open_lobby(page, "ann")
    page.wait_for_text("#notice", "The camera is unavailable: access was denied")
    page.click_button("#join")
    page.wait_for_text("#notice", "This call is full")
    cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
    page.click_button("#join")
    page.wait_for_text("#notice", "This call is full")  # Another gateway has answered.
    for name in ("site-1-gateway-0", "site-2-gateway-0"):
        cluster.stop_node(name, signal.SIGKILL)
    page.click_button("#join")
    page.wait_for_text("#notice", "The service is unreachable")
    assert "The camera is unavailable" in page.read_text("#notice")
