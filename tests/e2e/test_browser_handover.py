"""A gateway's drain costs real browsers no encoded frame, and repeats none."""

from pathlib import Path
from typing import Callable

from harness.local_cluster import Cluster
from meeting_page import Meeting, MeetingPage

# Each encoded frame ends with its index among those of its kind, over all connections.
NUMBERING_ROOM_SCRIPT = """
    const source = `const transformers = [];
    const sentCounts = { audio: 0, video: 0 };
    onrtctransform = ({ transformer }) => {
        transformers.push(transformer);
        const { kind, isSender } = transformer.options;
        transformer.readable.pipeThrough(new TransformStream({
            transform(frame, controller) {
                const size = frame.data.byteLength;
                if (isSender) {
                    const bytes = new Uint8Array(size + 4);
                    bytes.set(new Uint8Array(frame.data));
                    new DataView(bytes.buffer).setUint32(size, sentCounts[kind]++);
                    frame.data = bytes.buffer;
                } else if (size >= 4) {
                    postMessage([kind, new DataView(frame.data).getUint32(size - 4)]);
                    frame.data = frame.data.slice(0, size - 4);
                }
                controller.enqueue(frame);
            },
        })).pipeTo(transformer.writable);
    };`;
    const worker = new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
    window.indexes = { audio: [], video: [] };
    worker.onmessage = ({ data: [kind, index] }) => indexes[kind].push(index);
    const addTransform = (target, kind, isSender) =>
        (target.transform = new RTCRtpScriptTransform(worker, { kind, isSender }));
    window.testRoom = new room.constructor({
        configureSender: (sender, { track }) => addTransform(sender, track.kind, true),
        configureReceiver: (receiver, { kind }) => addTransform(receiver, kind, false),
    });
    window.elements = [];
    testRoom.on("trackSubscribed", (track) => elements.push([track, track.attach()]));
    await testRoom.connect(location.origin, values[0]);
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
    for (const track of stream.getTracks()) await testRoom.localParticipant.publishTrack(track);"""
PLAYING_SCRIPT = """
    return elements.length === 2 && elements.every(([track, element]) => !element.paused &&
        element.srcObject.getTracks().every((played) => played === track.mediaStreamTrack));"""


def start_page(meeting: Meeting, identity: str) -> MeetingPage:
    page = meeting.start_chromium()
    meeting.open_lobby(page, identity)
    page.run_script(NUMBERING_ROOM_SCRIPT, meeting.create_token(identity))
    return page


def wait_for_call(pages: dict[str, MeetingPage]) -> None:
    for page, other in zip(pages.values(), reversed(pages)):
        page.wait_for_media(other)
        page.wait_for_script(PLAYING_SCRIPT)
        page.wait_for_script("return room.session.standby?.liveness.isEstablished")


def test_drain_loses_and_repeats_no_frame(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(gateways_per_site=2)
    cluster.start_all()
    with Meeting(cluster, tmp_path.name) as meeting:
        pages = {identity: start_page(meeting, identity) for identity in ("ann", "bob")}
        wait_for_call(pages)
        gateway = pages["ann"].run_script("return room.gateway")
        for page in pages.values():
            page.run_script("indexes.audio.length = indexes.video.length = 0")
            page.wait_for_script("return indexes.audio.length && indexes.video.length")
        assert cluster.stop_node(gateway) == 0
        wait_for_call(pages)
        for page in pages.values():
            assert page.run_script("return room.gateway") != gateway
            for kind, indexes in page.run_script("return indexes").items():
                # The transforms of two connections share a worker, but no order.
                assert sorted(indexes) == list(range(min(indexes), max(indexes) + 1)), kind
