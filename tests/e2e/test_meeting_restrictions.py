"""The meeting page follows mutes and grants, and their end turns on no device."""

import time

import pytest

from meeting_page import Meeting, MeetingPage

# The picker is replaced by the fake camera, and by a tone for the screen's sound.
FAKE_SCREEN_SCRIPT = """
    navigator.mediaDevices.getDisplayMedia = async () => {
        const context = new AudioContext();
        const [tone, output] = [context.createOscillator(), context.createMediaStreamDestination()];
        tone.connect(output);
        tone.start();
        const picture = await navigator.mediaDevices.getUserMedia({ video: true });
        return new MediaStream([...picture.getTracks(), ...output.stream.getTracks()]);
    };"""
UNMUTED_SOURCES_SCRIPT = """
    const tracks = [...(room.remoteParticipants.get("ann")?.tracks.values() ?? [])];
    return tracks.filter(({ isMuted }) => !isMuted).map(({ source }) => source).sort().join() ===
        values.join();"""
ALL_SOURCES = ("camera", "microphone", "screen", "screen_audio")
BUTTONS = ("#microphone", "#camera", "#screen")


@pytest.fixture
def pages(meeting: Meeting) -> tuple[MeetingPage, MeetingPage]:
    """`ann`, who sends all four sources, and `bob`."""
    ann = meeting.join_call(meeting.start_chromium(), "ann", script=FAKE_SCREEN_SCRIPT)
    bob = meeting.join_call(meeting.start_chromium(), "bob", "site-1")
    ann.click_button("#screen")
    bob.wait_for_script(UNMUTED_SOURCES_SCRIPT, *ALL_SOURCES)
    return ann, bob


def run_call_command(meeting: Meeting, command: str) -> None:
    name, *arguments = command.split()
    meeting.cluster.run_command("call", name, meeting.name, "ann", *arguments)


def test_end_of_a_restriction_turns_on_no_device(
    meeting: Meeting, pages: tuple[MeetingPage, MeetingPage]
) -> None:
    ann, bob = pages
    for start, end in (
        ("mute --sources=microphone,camera,screen", "unmute --sources=microphone,camera,screen"),
        (
            "update-member --publish-sources=screen_audio",
            f"update-member --publish-sources={','.join(ALL_SOURCES)}",
        ),
        ("update-member --hidden=true", "update-member --hidden=false"),
    ):
        run_call_command(meeting, start)
        ann.wait_for_text("#notice", "has muted your microphone, camera")
        assert ann.read_text("nav :disabled").split() == ["Mic", "Camera", "Share"]
        run_call_command(meeting, end)
        ann.wait_for_text("#notice", "You can now turn on")
        time.sleep(1)
        assert bob.run_script(UNMUTED_SOURCES_SCRIPT), start
        assert ann.read_text("nav [aria-pressed=true]") == ""
        assert ann.run_script(
            """return [...room.localParticipant.trackPublications.values()]
                .filter(({ track }) => track.readyState === "live").map(({ source }) => source)"""
        ) == ["microphone"]
        for button in BUTTONS:
            ann.click_button(button)
        bob.wait_for_script(UNMUTED_SOURCES_SCRIPT, *ALL_SOURCES)
        bob.wait_for_media("ann", "microphone", "camera", "screen")


def test_sound_of_a_screen_is_no_speech(pages: tuple[MeetingPage, MeetingPage]) -> None:
    ann, bob = pages
    ann.click_button("#microphone")
    bob.wait_for_text(".remote .caption", "ann (muted)")
    # A speaker stays listed for 1 s.
    time.sleep(2)
    assert bob.read_statistic("ann", "screen_audio", "packetsReceived") > 0
    for page in pages:
        page.wait_for_script(
            """const captions = [...document.querySelectorAll(".speaking .caption")];
            return !captions.some(({ textContent }) => textContent.startsWith("ann"))"""
        )


def test_chat_controls_and_notice_follow_the_grants(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    for flags, notice, disabled_buttons in (
        ("--publish-data=false", "speak, but not write.", ["Send"]),
        ("--publish=false --publish-data=true", "write, but not speak.",
         ["Mic", "Camera", "Share"]),
    ):
        run_call_command(meeting, f"update-member {flags}")
        ann.wait_for_text("#notice", notice)
        assert ann.read_text("#meeting button:disabled").split() == disabled_buttons
        assert ann.read_text("#notice span") == f"You may watch, listen and {notice}"
