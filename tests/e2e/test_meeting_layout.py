"""The meeting page enlarges tiles, remembers the user's choices, and outlasts its own gateway."""

import contextlib
import signal
from typing import Any

import pytest
from selenium.webdriver import ActionChains, Keys

from harness.local_cluster import wait_until
from meeting_page import ChromiumPage, Meeting, MeetingPage
from test_meeting_devices import describe_source
from test_meeting_page import LIST_CLIPPED_SCRIPT, SELECT_DEVICE_SCRIPT

# Returns each caption with its tile's share of the grid's area.
LIST_TILES_SCRIPT = """
    const getArea = ({ clientWidth, clientHeight }) => clientWidth * clientHeight;
    return Object.fromEntries([...document.querySelectorAll(".tile:not([hidden])")].map(
        (tile) => [tile.querySelector("bdi").textContent, getArea(tile) / getArea(grid)]));"""
HAS_AVATAR_SCRIPT = """
    const avatar = document.querySelector(`${values[0]} .avatar`);
    return avatar.offsetWidth > 0 && avatar.dataset.initials === values[1];"""
HAS_LEVEL_SCRIPT = "return document.querySelector('#microphone-level').value > 0.3"
HAS_PREVIEW_SCRIPT = "return preview.videoWidth > 0 && !preview.hidden"


def issue_tokens(meeting: Meeting) -> str:
    """Restarts the gateways as `listcast up` runs them. Returns the URL of the call."""
    cluster = meeting.cluster
    for name in cluster.read_nodes("gateway"):
        cluster.stop_node(name, signal.SIGKILL)
        cluster.start_node(name, "--issue-tokens")
    cluster.wait_until_ready()
    return f"{cluster.get_gateway_url('site-0-gateway-0')}/#call={meeting.name}"


def set_screen_size(page: ChromiumPage, width: int, height: int) -> None:
    metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 500}
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def wait_for_enlarged_tiles(page: MeetingPage, *names: str) -> None:
    def list_large_tiles() -> list[str]:
        return [name for name, share in page.run_script(LIST_TILES_SCRIPT).items() if share > 0.6]

    wait_until(lambda: list_large_tiles() == list(names))


def test_tiles_are_enlarged_named_and_marked_on_a_desktop_and_a_phone(meeting: Meeting) -> None:
    cluster, call = meeting.cluster, meeting.name
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    meeting.join_sdk_members(10)
    name = "<i>Robert</i> Roe"
    cluster.run_command("call", "update-member", call, "bob", "--name", name)
    ann.wait_for_text("#people-list", name)
    assert ann.read_text("#people-count") == "12 people"
    for width, height in ((1280, 720), (740, 360), (360, 640)):
        set_screen_size(ann, width, height)
        wait_for_enlarged_tiles(ann)
        ann.browser.find_element("css selector", ".remote .pin").click()
        wait_for_enlarged_tiles(ann, name)
        assert ann.run_script(LIST_CLIPPED_SCRIPT, ".tile, nav button:not([hidden])") == []
        ann.browser.find_element("css selector", ".enlarged .pin").click()

    bob.click_button("#screen")
    wait_for_enlarged_tiles(ann, f"Screen of {name}")
    ann.wait_for_media("bob", "screen")
    ann.browser.find_element("css selector", ".enlarged .fullscreen").click()
    ann.wait_for_script("return document.fullscreenElement?.matches('.screen')")
    bob.click_button("#screen")
    ann.wait_for_script("return !document.fullscreenElement")
    wait_for_enlarged_tiles(ann)

    assert not ann.run_script(HAS_AVATAR_SCRIPT, ".mirrored.tile", "A")
    assert ann.read_text(".mirrored .caption") == "ann (you)"
    ActionChains(ann.browser).key_down(Keys.CONTROL).send_keys("de").key_up(Keys.CONTROL).perform()
    ann.wait_for_text(".mirrored .caption", "ann (you) (muted)")
    ann.wait_for_script(HAS_AVATAR_SCRIPT, ".mirrored.tile", "A")
    cluster.run_command("call", "mute", call, "bob")
    bob.wait_for_text(".mirrored .caption", "(muted)")
    cluster.run_command("call", "send", call, "<b>Five</b> minutes left", "--topic", "notice")
    ann.wait_for_text("#notice", "<b>Five</b> minutes left")


def test_lobby_shows_the_level_and_the_preview(meeting: Meeting, page: MeetingPage) -> None:
    meeting.open_lobby(page, "ann")
    page.wait_for_script(HAS_PREVIEW_SCRIPT)
    # Firefox runs no AudioContext on a machine without a sound card.
    if isinstance(page, ChromiumPage):
        page.run_script("document.querySelector('#microphone-level').scrollIntoView()")
        page.wait_for_script(HAS_LEVEL_SCRIPT)
    page.click_button("#preview-camera")
    assert not page.run_script(HAS_PREVIEW_SCRIPT)
    page.click_button("#join")
    wait_until(lambda: describe_source(page, "microphone"))
    assert describe_source(page, "camera") is None


def test_name_and_devices_outlast_a_reload(meeting: Meeting) -> None:
    url = issue_tokens(meeting)
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    ann = meeting.start_chromium()
    ann.open_url(url)
    ann.wait_for_script("return document.querySelector('#speaker-device').length > 2")
    for source in ("microphone", "speaker"):
        ann.run_script(SELECT_DEVICE_SCRIPT, f"#{source}-device", 2)
    labels = ann.read_text("option:checked")
    ann.set_input("#identity", "Ann")
    ann.click_button("#join")
    bob.wait_for_text("#grid", "Ann")

    ann.browser.refresh()
    ann.wait_for_script("return !document.querySelector('#join').disabled")
    ann.click_button("#preview-microphone")
    ann.click_button("#preview-camera")
    wait_until(lambda: ann.read_text("option:checked") == labels)
    script = "return document.querySelector(values[0]).value"
    microphone_id, speaker_id = (
        ann.run_script(script, f"#{source}-device") for source in ("microphone", "speaker")
    )
    ann.click_button("#join")
    ann.wait_for_text("#grid", "Ann (you)")
    wait_until(lambda: describe_source(ann, "microphone") == [microphone_id, False, True])
    ann.wait_for_script("return document.querySelector('audio')?.sinkId === values[0]", speaker_id)
    ann.click_button("#show-devices")
    ann.run_script(SELECT_DEVICE_SCRIPT, "#speaker-device", 0)
    ann.wait_for_script("return document.querySelector('audio').sinkId === ''")
    ann.click_button("#test-speaker")
    assert ann.read_text("#notice") == ""


def test_camera_that_is_allowed_later_needs_no_reload(meeting: Meeting) -> None:
    page = meeting.enter_context(contextlib.closing(ChromiumPage(allows_devices=None)))

    def set_permission(setting: str) -> None:
        for name in ("camera", "microphone"):
            parameters: Any = {"permission": {"name": name}, "setting": setting}
            page.browser.execute_cdp_cmd("Browser.setPermission", parameters)

    set_permission("denied")
    meeting.open_lobby(page, "ann")
    page.wait_for_text("#notice", "The camera is unavailable")
    set_permission("granted")
    page.wait_for_script(HAS_PREVIEW_SCRIPT)
    wait_until(lambda: page.read_text("#notice") == "")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_invite_and_join_outlast_the_pages_gateway(meeting: Meeting, signal_number: int) -> None:
    ann, bob = (meeting.start_chromium(allows_devices=False) for _ in range(2))
    ann.open_url(issue_tokens(meeting))
    ann.set_input("#identity", "ann")
    ann.click_button("#join")
    ann.wait_for_text("#grid", "ann (you)")
    meeting.cluster.processes["site-0-gateway-0"].send_signal(signal_number)
    ann.wait_for_script("return room.gateway !== 'site-0-gateway-0'")
    ann.click_button("#invite")
    ann.wait_for_text("#notice .call span", "http")
    bob.open_url(ann.read_text("#notice .call span").split()[-1])
    bob.set_input("#identity", "bob")
    bob.click_button("#join")
    ann.wait_for_text("#grid", "bob")

    ann.click_button("#leave")
    script = "join.click(); return document.querySelector('#join-status').textContent"
    assert ann.run_script(script) == "Joining…"
    ann.wait_for_script("return room.state === 'connected' && room.remoteParticipants.size > 0")
    assert ann.read_text("#join-status") == ""
