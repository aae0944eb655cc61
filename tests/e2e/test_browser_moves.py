"""Whichever step of a move a fault interrupts, Chromium and Firefox see and hear each other again.

web/test/move.test.ts has all pairs of faults, and the limits on the time.
"""

import contextlib
import signal
import time
from typing import Any, Iterator, NamedTuple

import pytest

from harness.local_cluster import Cluster
from meeting_page import Meeting, MeetingPage
from sound_card import SoundCard

# Longer than a handover keeps the previous connection.
STALL_SECONDS = 3
SETUP_SCRIPT = """
    const sendText = WebSocket.prototype.send;
    window.delayMessage = (type) => (window.stall = { type, texts: [] });
    window.endStall = () => {
        const { socket, texts } = stall;
        delayMessage();
        texts.forEach((text) => socket.send(text));
    };
    WebSocket.prototype.send = function (text) {
        if (JSON.parse(text).type === stall.type) stall.socket ??= this;
        if (this === stall.socket) stall.texts.push(text);
        else sendText.call(this, text);
    };
    delayMessage();

    const context = new AudioContext();
    const [tone, output] = [context.createOscillator(), context.createMediaStreamDestination()];
    // Opus would take a constant tone for noise.
    const [sweep, depth] = [context.createOscillator(), new GainNode(context, { gain: 300 })];
    sweep.frequency.value = 4;
    sweep.connect(depth).connect(tone.frequency);
    tone.connect(output);
    for (const oscillator of [tone, sweep]) oscillator.start();
    const camera = await navigator.mediaDevices.getUserMedia({ video: true });
    window.localTracks = [...output.stream.getTracks(), ...camera.getTracks()];"""
CONNECT_SCRIPT = """
    window.testRoom = new room.constructor();
    testRoom.on("trackSubscribed", (track) => {
        const element = document.body.appendChild(track.attach());
        window[`${track.kind}Element`] = element;
        element.style = "position: fixed; top: 0";
    });
    testRoom.on("trackUnsubscribed", (track) => track.detach().forEach((node) => node.remove()));
    for (const track of localTracks) testRoom.localParticipant.publishTrack(track);
    await testRoom.connect(location.origin, values[0]);"""
# Returns whether the element presents 5 frames within 2 s.
PRESENTATION_SCRIPT = """
    return new Promise((resolve) => {
        const countFrames = (count) => count === 5 ? resolve(true) :
            window.videoElement?.requestVideoFrameCallback(() => countFrames(count + 1));
        countFrames(0);
        setTimeout(resolve, 2000, false);
    });"""
SETTLED_SCRIPT = """
    const { move, standby } = room.session;
    return room.state === "connected" && !move?.predecessor && standby?.liveness.isEstablished;"""


class Member(NamedTuple):
    page: MeetingPage
    sound_card: SoundCard


class Call(NamedTuple):
    meeting: Meeting
    members: dict[str, Member]

    def run_in_pages(self, script: str, *values: Any) -> list[Any]:
        return [page.run_script(script, *values) for page, _ in self.members.values()]

    def wait_in_pages(self, script: str, *values: Any) -> list[Any]:
        return [page.wait_for_script(script, *values) for page, _ in self.members.values()]

    def wait_for_playback(self) -> None:
        """Checks the elements only after the move, when the previous connection is closed."""
        self.wait_in_pages(SETTLED_SCRIPT)
        self.wait_in_pages(PRESENTATION_SCRIPT)
        for _, sound_card in self.members.values():
            sound_card.wait_for_sound()


@pytest.fixture(scope="module")
def idle_call(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Call]:
    directory = tmp_path_factory.mktemp("moves")
    with (
        Cluster(directory / "cluster", site_count=1, gateways_per_site=3) as cluster,
        Meeting(cluster, "moves") as meeting,
        pytest.MonkeyPatch.context() as patch,
    ):
        cluster.start_all()
        call = Call(meeting, {})
        for browser in ("chromium", "firefox"):
            sound_card = SoundCard(directory / f"{browser}-sound")
            meeting.enter_context(contextlib.closing(sound_card))
            patch.setenv("PULSE_SERVER", sound_card.address)
            page = meeting.start_browser(browser, directory / browser)
            meeting.open_lobby(page, browser)
            page.run_script(SETUP_SCRIPT)
            call.members[browser] = Member(page, sound_card)
        yield call


@pytest.fixture
def call(idle_call: Call, request: pytest.FixtureRequest) -> Iterator[Call]:
    meeting = idle_call.meeting
    meeting.name = request.node.name
    meeting.cluster.start_all()
    for identity, (page, _) in idle_call.members.items():
        page.run_script(CONNECT_SCRIPT, meeting.create_token(identity))
    idle_call.wait_for_playback()
    yield idle_call
    idle_call.run_in_pages("delayMessage(); await room.disconnect()")


@pytest.mark.parametrize(
    "step, fault",
    [
        ("hand_over", "kill_new"),
        ("resume", "none"),
        ("resume", "stall"),
        ("resume", "kill_old"),
        ("resume", "kill_new"),
        ("resume", "pause_new"),
        # It follows `joined`, while both connections receive.
        ("standby", "kill_old"),
        ("standby", "kill_new"),
    ],
)
def test_fault_during_handover(call: Call, step: str, fault: str) -> None:
    cluster = call.meeting.cluster
    page = call.members["firefox"].page
    old_gateway, new_url = page.run_script("return [room.gateway, room.session.standby.url]")
    [new_gateway] = [
        name for name in cluster.read_nodes("gateway") if cluster.get_gateway_url(name) == new_url
    ]
    moving_pages = [
        page
        for page, _ in call.members.values()
        if page.run_script("delayMessage(values[0]); return room.gateway", step) == old_gateway
    ]
    cluster.processes[old_gateway].send_signal(signal.SIGTERM)
    for page in moving_pages:
        page.wait_for_script("return stall.texts.length")
    if fault.startswith("kill"):
        cluster.stop_node(old_gateway if fault == "kill_old" else new_gateway, signal.SIGKILL)
    elif fault == "stall":
        time.sleep(STALL_SECONDS)
    elif fault == "pause_new":
        cluster.processes[new_gateway].send_signal(signal.SIGSTOP)
    call.run_in_pages("endStall()")
    if fault == "pause_new":
        time.sleep(STALL_SECONDS)
        cluster.processes[new_gateway].send_signal(signal.SIGCONT)
    call.wait_in_pages("return room.gateway !== values[0]", old_gateway)
    if old_gateway in cluster.processes:
        cluster.wait_for_exit(old_gateway)
    cluster.start_all()
    call.wait_for_playback()


def test_track_keeps_its_id_although_the_record_is_older(call: Call) -> None:
    sender, receiver = call.members["chromium"].page, call.members["firefox"].page
    camera_script = """const { tracks } = room.remoteParticipants.get("chromium");
        const track = [...tracks.values()].find(({ source }) => source === "camera");"""
    sender.run_script(
        "room.session.adoptRecord = () => {}; room.localParticipant.unpublishTrack('camera')"
    )
    receiver.wait_for_script(f"{camera_script} return !track")
    sender.run_script("room.localParticipant.publishTrack(localTracks[1])")
    receiver.wait_for_script(f"{camera_script} return Boolean(window.cameraTrack = track)")
    gateway = sender.run_script("return room.gateway")
    call.meeting.cluster.stop_node(gateway, signal.SIGKILL)
    call.wait_in_pages("return room.gateway !== values[0]", gateway)
    call.wait_for_playback()
    assert receiver.run_script(f"{camera_script} return track === cameraTrack")
