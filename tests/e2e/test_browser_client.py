"""What an application can do with the TypeScript client, and what other members cannot do to it."""

import itertools
import random
import signal
import time

import listcast
import pytest

from harness.local_cluster import wait_until
from meeting_page import ChromiumPage, Meeting, MeetingPage

RECORD_EVENTS_SCRIPT = """
    window.events = [];
    for (const name of ["disconnected", "error"]) room.on(name, ({ code }) => events.push(code));"""
COUNT_SUBSCRIPTIONS_SCRIPT = """
    return [...room.remoteParticipants.values()].map(({ tracks }) =>
        [...tracks.values()].filter(({ mediaStreamTrack }) => mediaStreamTrack).length);"""
# Inverts all but the bytes that the gateway reads. The worker counts the frames that it decrypts.
ENCRYPTED_ROOM_SCRIPT = """
    const source = `const transformers = [];  // Chromium garbage-collects an idle transformer.
    onrtctransform = ({ transformer }) => {
        transformers.push(transformer);
        const { readable, writable } = transformer;
        readable.pipeThrough(new TransformStream({
            transform(frame, controller) {
                const bytes = new Uint8Array(frame.data);
                const offset = !("type" in frame) ? 1 : bytes[0] & 1 ? 3 : 10;
                frame.data = bytes.map((byte, index) => (index < offset ? byte : ~byte)).buffer;
                controller.enqueue(frame);
            },
        })).pipeTo(writable);
    };`;
    const worker = new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
    const addTransform = (endpoint) => (endpoint.transform = new RTCRtpScriptTransform(worker));
    const options = { configureSender: addTransform, configureReceiver: addTransform };
    window.testRoom = new room.constructor(options);
    testRoom.on("trackSubscribed", (track) => document.body.append(track.attach()));
    await testRoom.connect(location.origin, values[0]);
    await testRoom.localParticipant.setCameraEnabled(true);
    await testRoom.localParticipant.setMicrophoneEnabled(true);"""
START_CHAT_SCRIPT = """
    const [urls, tokens] = values;
    window.rooms = tokens.map(() => new room.constructor());
    Object.assign(window, { texts: rooms.map(() => ({})), receipts: [], sentCount: 0 });
    for (const [index, member] of rooms.entries()) {
        member.on("textReceived", (text, sender) => (texts[index][sender] ??= []).push(text));
        await member.connect(urls[index % urls.length], tokens[index]);
    }
    window.timer = setInterval(() => {
        if (!sentCount && rooms.some((member) => member.remoteParticipants.size < 3)) return;
        for (const { localParticipant } of rooms) {
            localParticipant.sendText(String(sentCount)).then((receipt) => receipts.push(receipt));
        }
        ++sentCount;
    }, 100);"""
OUTBOUND_STATISTICS_SCRIPT = """
    const report = await room.localParticipant.trackPublications.get("camera").getRTCStatsReport();
    return [...(report?.values() ?? [])].filter(({ type }) => type === "outbound-rtp");"""


def test_no_other_member_can_disconnect_a_browser(meeting: Meeting, page: MeetingPage) -> None:
    ann = meeting.join_call(page, "ann")
    ann.run_script(RECORD_EVENTS_SCRIPT)
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    clients = meeting.join_sdk_members(10)
    kinds = [(listcast.TrackKind.AUDIO, "opus"), (listcast.TrackKind.VIDEO, "vp8")]
    bob.wait_for_script("return room.remoteParticipants.size === 11")
    bob.run_script(
        """window.receipts = Array.from({ length: 200 }, (_, index) =>
            room.localParticipant.sendText(String(index)));"""
    )
    end_time = time.monotonic() + 5
    for round_index in itertools.count():
        for client in clients:
            for track_id in range(16 if round_index > 0 else 0):
                client.unpublish_track(track_id)
            for index in range(16):
                kind, codec = kinds[(index // (1 + round_index % 16)) % 2]
                client.publish_track(kind, codec=codec, label=f"{round_index} {index} " + "\1" * 60)
        if time.monotonic() > end_time and round_index % 16 == 0:
            break
        time.sleep(0.1)
    wait_until(lambda: sum(ann.run_script(COUNT_SUBSCRIPTIONS_SCRIPT)) == 48)
    assert min(ann.run_script(COUNT_SUBSCRIPTIONS_SCRIPT)) == 2
    ann.wait_for_media("bob")
    ann.wait_for_text("#messages", "bob199")
    sdk_identities = [f"m{index}" for index in range(len(clients))]
    assert sorted(bob.run_script("return receipts.at(-1)")["undelivered"]) == sdk_identities
    assert ann.run_script("return events") == []
    for name in meeting.cluster.read_nodes("gateway"):
        metrics = meeting.cluster.fetch_text(name, "/metrics")
        assert "rate_limited" not in metrics and "invalid_" not in metrics.partition("{code=")[2]


def test_requests_outlast_a_directory_outage_and_their_gateway(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    meeting.join_sdk_members(1)

    def list_excluded_identities() -> list[str]:
        members = meeting.cluster.run_json("call", "show", meeting.name)["members"]
        return members[0]["filter"]["identities"]

    subscription_script = "room.remoteParticipants.get('m0').setSubscribed(values[0])"
    ann.wait_for_script("return room.remoteParticipants.has('m0')")
    ann.run_script(subscription_script, False)
    wait_until(lambda: list_excluded_identities() == ["m0"])
    token = meeting.create_token("ann", "--no-publish")
    cluster = meeting.cluster
    directories = [cluster.processes[name] for name in cluster.read_nodes("directory")]
    for process in directories:
        process.send_signal(signal.SIGSTOP)
    ann.run_script(subscription_script, True)
    ann.run_script("room.refreshToken(values[0])", token)
    time.sleep(1.5)  # The gateway's next record has the unsaved filter.
    meeting.cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
    ann.wait_for_script("return room.gateway !== 'site-0-gateway-0'")
    time.sleep(4)  # The requests' outcome is then unknown.
    for process in directories:
        process.send_signal(signal.SIGCONT)
    wait_until(lambda: list_excluded_identities() == [])
    ann.wait_for_script("return !room.localParticipant.grants.publish")


def test_sender_limits_its_bit_rate_and_changes_its_camera(meeting: Meeting) -> None:
    meeting.video_constraints = {}
    meeting.open_lobby(ann := meeting.start_chromium(), "ann")
    ann.run_script("await room.connect(location.origin, values[0])", meeting.create_token("ann"))
    ann.run_script("room.localParticipant.setMetadata('a\\ud800')")
    bob = meeting.join_call(meeting.start_chromium(allows_devices=False), "bob")
    bob.wait_for_script("return room.remoteParticipants.get('ann').metadata === 'a\\ufffd'")
    camera_script = "await room.localParticipant.setCameraEnabled(true, values[0])"
    for width, height in ((320, 180), (160, 120)):
        ann.run_script(camera_script, {"width": width, "height": height})
        wait_until(lambda: bob.read_statistic("ann", "camera", "frameHeight") == height)

    def list_layers() -> list[tuple[bool, bool]]:
        layers = sorted(ann.run_script(OUTBOUND_STATISTICS_SCRIPT), key=lambda item: item["rid"])
        return [(layer["active"], layer.get("targetBitrate", 0) > 60_000) for layer in layers]

    ann.run_script(camera_script, {"width": 640, "height": 360, "frameRate": 10})
    limit_script = "room.localParticipant.trackPublications.get('camera').setMaxBitrate(...values)"
    wait_until(lambda: len(ann.run_script(OUTBOUND_STATISTICS_SCRIPT)) == 2)
    for limit, expected_layers in (
        ([50_000], [(False, False), (True, False)]),
        ([], [(True, True), (True, True)]),
    ):
        ann.run_script(limit_script, *limit)
        wait_until(lambda: list_layers() == expected_layers)
        bob.wait_for_media("ann", "camera")


def test_encrypted_media_outlasts_a_failover_and_excludes_others(
    meeting: Meeting, page: MeetingPage
) -> None:
    ann, bob = page, meeting.start_chromium()
    for member, identity, site in ((ann, "ann", "site-0"), (bob, "bob", "site-1")):
        meeting.open_lobby(member, identity, site)
        member.run_script(ENCRYPTED_ROOM_SCRIPT, meeting.create_token(identity))
    eve = meeting.join_call(meeting.start_chromium(allows_devices=False), "eve", "site-2")
    ann.wait_for_media("bob")
    bob.wait_for_media("ann")
    meeting.cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
    ann.wait_for_script("return room.gateway !== 'site-0-gateway-0'")
    ann.wait_for_media("bob")
    bob.wait_for_media("ann")
    wait_until(lambda: eve.read_statistic("ann", "camera", "packetsReceived") > 50)
    # VP8 has no checksum, so a decoder can accept an occasional frame of random bytes.
    assert eve.read_statistic("ann", "camera", "framesDecoded") < 10


@pytest.mark.xfail(reason="Chromium collects a new transformer", raises=AssertionError)
def test_encryption_worker_needs_no_reference_to_its_transformers(meeting: Meeting) -> None:
    bob = meeting.start_chromium()
    meeting.open_lobby(bob, "bob")
    bob.run_script(ENCRYPTED_ROOM_SCRIPT, meeting.create_token("bob"))
    ann = ChromiumPage(extra_flags=("--js-flags=--expose-gc",))
    meeting.callback(ann.close)
    meeting.open_lobby(ann, "ann")
    collection = "gc({ execution: 'async' }); setInterval(() => gc({ execution: 'async' }), 20);"
    script = ENCRYPTED_ROOM_SCRIPT.replace("transformers.push(transformer);", collection)
    ann.run_script(script, meeting.create_token("ann"))
    for page, sender in ((ann, "bob"), (bob, "ann")):
        wait_until(lambda: page.read_statistic(sender, "camera", "framesDecoded") > 10, timeout=5)


def test_static_canvas_reaches_a_late_receiver(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    ann.run_script("""
        const canvas = document.createElement("canvas");
        const [track] = canvas.captureStream().getTracks();
        const publication = room.localParticipant.publishTrack(track, { source: "screen" });
        for (let isSent = false; !isSent; ) {
            canvas.getContext("2d").fillRect(0, 0, 300, 150);
            await new Promise((resolve) => setTimeout(resolve, 300));
            (await publication.getRTCStatsReport())?.forEach((e) => (isSent ||= e.framesSent > 0));
        }""")
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    wait_until(lambda: bob.read_statistic("ann", "screen", "framesDecoded"))


def test_chat_arrives_once_and_in_order_while_gateways_fail(meeting: Meeting) -> None:
    cluster = meeting.cluster
    gateways = list(cluster.read_nodes("gateway"))
    identities = ["ann", "bob", "cat", "dan"]
    meeting.open_lobby(page := meeting.start_chromium(allows_devices=False), "host")
    page.run_script(
        START_CHAT_SCRIPT,
        [cluster.get_gateway_url(name) for name in gateways],
        [meeting.create_token(identity) for identity in identities],
    )
    generator = random.Random(1)
    for _ in range(8):
        page.wait_for_script("return rooms.every(({ state }) => state === 'connected')")
        name = generator.choice(page.run_script("return rooms.map(({ gateway }) => gateway)"))
        time.sleep(generator.uniform(0, 1.5))
        cluster.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(generator.choice([0, 1]))
        if generator.random() < 0.3:
            cluster.processes[name].send_signal(signal.SIGCONT)
        else:
            cluster.stop_node(name, signal.SIGKILL)
            cluster.start_node(name)
    sent_count = page.run_script("clearInterval(timer); return sentCount")
    page.wait_for_script("return receipts.length === sentCount * rooms.length")
    assert page.run_script("return receipts.flatMap(({ undelivered }) => undelivered)") == []
    expected_texts = [str(index) for index in range(sent_count)]
    for receiver, texts in zip(identities, page.run_script("return texts")):
        assert texts == {sender: expected_texts for sender in identities if sender != receiver}
