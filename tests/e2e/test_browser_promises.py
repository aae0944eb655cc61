"""Browsers have the promises P2 to P5 (docs/guarantees.md), as senders and as receivers."""

import itertools
import signal
import time

import pytest

import listcast
from harness.local_cluster import wait_until
from meeting_page import Meeting, MeetingPage

MAX_CHANGE_SECONDS = 2
MAX_FAILOVER_SECONDS = 1
INDEX_SIZE = 4
# Appends an index to each audio frame. It records each frame that arrives, before the browser's
# jitter buffer can reorder it or remove a duplicate.
CONNECT_SCRIPT = """
    const source = `let sentCount = 0;
    const transformers = [];  // Chromium garbage-collects an idle transformer.
    onrtctransform = ({ transformer }) => {
        transformers.push(transformer);
        const { readable, writable, options } = transformer;
        readable.pipeThrough(new TransformStream({
            transform(frame, controller) {
                const size = frame.data.byteLength;
                if (options.isSender) {
                    const bytes = new Uint8Array(size + 4);
                    bytes.set(new Uint8Array(frame.data));
                    new DataView(bytes.buffer).setUint32(size, ++sentCount);
                    frame.data = bytes.buffer;
                } else if (size >= 4) {
                    postMessage([new DataView(frame.data).getUint32(size - 4), Date.now() / 1000]);
                    frame.data = frame.data.slice(0, -4);
                }
                controller.enqueue(frame);
            },
        })).pipeTo(writable);
    };`;
    const worker = new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
    window.arrivals = [];
    worker.onmessage = ({ data }) => arrivals.push(data);
    const addTransform = (isSender) => (endpoint) =>
        (endpoint.transform = new RTCRtpScriptTransform(worker, { isSender }));
    window.testRoom = new room.constructor({
        configureSender: addTransform(true),
        configureReceiver: addTransform(false),
    });
    testRoom.on("trackSubscribed", (track) => document.body.append(track.attach()));
    await testRoom.connect(location.origin, values[0]);
    const context = new AudioContext();
    const [tone, output] = [context.createOscillator(), context.createMediaStreamDestination()];
    // A sweep is not taken for noise, of which Opus would send only a frame every 400 ms.
    const [sweep, depth] = [context.createOscillator(), context.createGain()];
    [sweep.frequency.value, depth.gain.value] = [4, 300];
    sweep.connect(depth).connect(tone.frequency);
    tone.connect(output);
    for (const oscillator of [tone, sweep]) oscillator.start();
    await testRoom.localParticipant.publishTrack(output.stream.getTracks()[0], {
        source: "microphone",
    });"""
SUBSCRIBE_SCRIPT = "testRoom.remoteParticipants.get(values[0]).setSubscribed(values[1])"

Arrival = tuple[int, float]


class Listener:
    """An SDK member that records the frames of the browser `ann`."""

    def __init__(self, meeting: Meeting) -> None:
        self.arrivals: list[Arrival] = []
        self.ranges: list[range] = []
        self.gaps: list[listcast.Gap] = []
        context = meeting.enter_context(listcast.Context(meeting.cluster.cluster_file))
        token = meeting.create_token("listener")
        self.client = listcast.Client(context, token, site="site-2", on_event=self._handle_event)
        self.client.join().wait()

    def _handle_event(self, event: listcast.Event) -> None:
        if isinstance(event, listcast.Gap) and event.sender_identity == "ann":
            self.gaps.append(event)
            self.ranges.append(range(event.first_sequence, event.next_sequence))
        elif isinstance(event, listcast.Packet) and event.sender_identity == "ann":
            self.ranges.append(range(event.sequence, event.sequence + 1))
            is_rtcp = 192 <= event.payload[1] <= 223
            if not is_rtcp:
                index = int.from_bytes(event.payload[-INDEX_SIZE:], "big")
                self.arrivals.append((index, time.time()))


@pytest.fixture
def pages(meeting: Meeting, page: MeetingPage) -> tuple[MeetingPage, MeetingPage]:
    """`ann`, in the browser under test, and `bob` in another site. They hear each other."""
    ann, bob = page, meeting.start_chromium()
    for page, identity, site in ((ann, "ann", "site-0"), (bob, "bob", "site-1")):
        meeting.open_lobby(page, identity, site)
        page.run_script(CONNECT_SCRIPT, meeting.create_token(identity))
    for page in (ann, bob):
        wait_for_frames(page)
        page.wait_for_script("return testRoom.session.standby?.liveness.isEstablished")
    return ann, bob


def read_arrivals(page: MeetingPage) -> list[Arrival]:
    return page.run_script("return arrivals")


def wait_for_frames(page: MeetingPage) -> None:
    page.wait_for_script("return arrivals.length > values[0] + 25", len(read_arrivals(page)))


def find_next_arrival_time(arrivals: list[Arrival], start_time: float) -> float | None:
    return next((arrival for _, arrival in arrivals if arrival > start_time), None)


def kill_directory(meeting: Meeting) -> None:
    for name in meeting.cluster.read_nodes("directory"):
        meeting.cluster.stop_node(name, signal.SIGKILL)


def test_browser_applies_a_saved_change_within_two_seconds(
    meeting: Meeting, pages: tuple[MeetingPage, MeetingPage]
) -> None:
    ann, bob = pages
    listener = Listener(meeting)
    saved_time = time.time()
    assert wait_until(lambda: listener.arrivals)[0][1] < saved_time + MAX_CHANGE_SECONDS

    listener.client.leave_source("ann").wait()
    time.sleep(1)
    listener.client.join_source("ann").wait()
    saved_time = time.time()
    arrival_time = wait_until(lambda: find_next_arrival_time(listener.arrivals, saved_time))
    assert arrival_time < saved_time + MAX_CHANGE_SECONDS

    # The removed browser ignores its removal, and keeps its connection for as long as it can.
    bob.run_script("WebSocket.prototype.close = RTCPeerConnection.prototype.close = () => {}")
    meeting.cluster.run_command("call", "kick", meeting.name, "bob")
    saved_time = time.time()
    time.sleep(MAX_CHANGE_SECONDS + 1)
    for page in (ann, bob):
        assert read_arrivals(page)[-1][1] < saved_time + MAX_CHANGE_SECONDS


def test_browser_gets_nothing_from_a_sender_that_it_has_left(
    meeting: Meeting, pages: tuple[MeetingPage, MeetingPage]
) -> None:
    ann, bob = pages
    kill_directory(meeting)
    # A receiver without its track records no frames, so this counts what the gateway sends.
    count_script = """
        const report = await testRoom.session.active.media.peerConnection.getStats();
        const transport = [...report.values()].filter(({ type }) => type === "candidate-pair");
        return transport.reduce((sum, { bytesReceived }) => sum + (bytesReceived ?? 0), 0);"""

    def measure_received_bytes() -> int:
        start = ann.run_script(count_script)
        time.sleep(1)
        return ann.run_script(count_script) - start

    subscribed_bytes = measure_received_bytes()
    ann.run_script(SUBSCRIBE_SCRIPT, "bob", False)
    leave_time = time.time()
    time.sleep(MAX_CHANGE_SECONDS)
    assert measure_received_bytes() < subscribed_bytes / 2

    meeting.cluster.stop_node("site-0-gateway-0", signal.SIGKILL)
    ann.wait_for_script("return testRoom.gateway !== 'site-0-gateway-0'")
    wait_for_frames(bob)
    assert measure_received_bytes() < subscribed_bytes / 2
    assert read_arrivals(ann)[-1][1] < leave_time + MAX_CHANGE_SECONDS


def test_frames_arrive_once_and_in_order_while_relays_and_gateways_fail(
    meeting: Meeting, pages: tuple[MeetingPage, MeetingPage]
) -> None:
    ann, bob = pages
    cluster = meeting.cluster
    listener = Listener(meeting)
    wait_until(lambda: listener.arrivals)
    kill_directory(meeting)

    def list_flows() -> list[list[Arrival]]:
        return [read_arrivals(ann), read_arrivals(bob), list(listener.arrivals)]

    def count_deliveries(relay: str) -> int:
        return cluster.fetch_json(relay, "/v1/status")["counters"]["delivered_record_count"]

    start_time = time.time()
    for name in (max("site-0-relay-0", "site-0-relay-1", key=count_deliveries), "site-0-gateway-0"):
        cluster.stop_node(name, signal.SIGKILL)
        for page in (ann, bob, ann, bob):
            wait_for_frames(page)
    for flow in list_flows():
        times = [arrival for _, arrival in flow]
        gaps = [end - start for start, end in itertools.pairwise(times) if end > start_time]
        assert max(gaps) < MAX_FAILOVER_SECONDS

    # A paused gateway wakes up with old packets, after the browser has moved.
    ann.wait_for_script("return testRoom.session.standby?.liveness.isEstablished")
    gateway = ann.run_script("return testRoom.gateway")
    cluster.processes[gateway].send_signal(signal.SIGSTOP)
    ann.wait_for_script("return testRoom.gateway !== values[0]", gateway)
    cluster.processes[gateway].send_signal(signal.SIGCONT)
    for page in (ann, bob, ann, bob):
        wait_for_frames(page)
    for flow in list_flows():
        indexes = [index for index, _ in flow]
        assert [pair for pair in itertools.pairwise(indexes) if pair[0] >= pair[1]] == []
    ranges = list(listener.ranges)
    assert [each.start for each in ranges] == [0] + [each.stop for each in ranges[:-1]]
    interruptions = [gap for gap in listener.gaps if gap.reason == listcast.GapReason.INTERRUPTED]
    assert {gap.packet_count for gap in interruptions} == {None}


@pytest.mark.xfail(reason="a move needs several tasks of the page", raises=TimeoutError)
def test_busy_page_leaves_a_paused_gateway_within_one_second(
    meeting: Meeting, pages: tuple[MeetingPage, MeetingPage]
) -> None:
    ann, bob = pages
    ann.run_script("""
        const blockPage = (remainingCount) => {
            for (const endTime = performance.now() + 700; performance.now() < endTime; );
            if (remainingCount > 0) setTimeout(blockPage, 0, remainingCount - 1);
        };
        setTimeout(blockPage, 100, 8);""")
    time.sleep(0.3)
    start_time = time.time()
    gateway = meeting.cluster.processes["site-0-gateway-0"]
    gateway.send_signal(signal.SIGSTOP)
    ann.wait_for_script("return testRoom.gateway !== 'site-0-gateway-0'")
    wait_for_frames(bob)
    gateway.send_signal(signal.SIGCONT)
    times = [arrival for _, arrival in read_arrivals(bob)]
    gap = max(end - start for start, end in itertools.pairwise(times) if end > start_time)
    if gap >= MAX_FAILOVER_SECONDS:
        raise TimeoutError(f"the audio stopped for {gap:.2f} s")
