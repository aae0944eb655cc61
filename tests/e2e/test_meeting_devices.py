"""Only the user's request turns a device on, and a failed change keeps the previous device."""

import contextlib
import time
from typing import Any, Optional

from harness.local_cluster import wait_until
from meeting_page import ChromiumPage, Meeting, MeetingPage
from test_meeting_page import SELECT_DEVICE_SCRIPT

DESCRIBE_SOURCE_SCRIPT = """
    const { track, isMuted } = room.localParticipant.trackPublications.get(values[0]) ?? {};
    if (track?.readyState !== "live") return null;
    return [track.getSettings().deviceId, isMuted, track.enabled];"""
# Returns the name of the error, and whether the track has stayed the same.
REQUEST_DEVICE_SCRIPT = """
    const [source, constraints] = values;
    const local = room.localParticipant;
    const { track } = local.trackPublications.get(source);
    const method = source === "camera" ? "setCameraEnabled" : "setMicrophoneEnabled";
    const name = await local[method](true, constraints).catch((error) => error.name);
    return [name, local.trackPublications.get(source)?.track === track];"""
ADD_MISSING_DEVICE_SCRIPT = """
    document.querySelector(values[0]).prepend(new Option("Unplugged", "missing"));"""
# How far Join lies under Leave depends on the fonts and on the lobby's fields.
ALIGN_JOIN_BUTTON_SCRIPT = """
    document.querySelector("#join").style = "position: fixed; bottom: 4px; width: 358px";"""
FIND_CENTER_SCRIPT = """
    const { x, y, width, height } = document.querySelector(values[0]).getBoundingClientRect();
    return { x: x + width / 2, y: y + height / 2 };"""


def describe_source(page: MeetingPage, source: str) -> Optional[list[Any]]:
    return page.run_script(DESCRIBE_SOURCE_SCRIPT, source)


def send_tap(page: ChromiumPage, point: dict[str, float], timestamp: float) -> None:
    for name, points in (("touchStart", [point]), ("touchEnd", [])):
        event = {"type": name, "touchPoints": points, "timestamp": timestamp}
        page.browser.execute_cdp_cmd("Input.dispatchTouchEvent", event)


def test_device_change_turns_nothing_on_and_its_failure_nothing_off(meeting: Meeting) -> None:
    # The second fake camera has only depth frames, which Chromium does not encode.
    page = ChromiumPage(extra_flags=("--use-fake-device-for-media-stream=device-count=3",))
    ann = meeting.join_call(meeting.enter_context(contextlib.closing(page)), "ann")
    for source in ("microphone", "camera"):
        wait_until(lambda: describe_source(ann, source))
        ann.wait_for_script(f"return document.querySelector('#{source}-device').length > 3")
        ann.click_button(f"#{source}")
    camera_id = ann.run_script(SELECT_DEVICE_SCRIPT, "#camera-device", 3)
    microphone_id = ann.run_script(SELECT_DEVICE_SCRIPT, "#microphone-device", 2)
    assert ann.read_text("nav [aria-pressed=true]") == ""
    wait_until(lambda: describe_source(ann, "microphone") == [microphone_id, True, False])
    assert describe_source(ann, "camera") is None

    for source, device_id in (("microphone", microphone_id), ("camera", camera_id)):
        ann.click_button(f"#{source}")
        expected = [device_id, False, True]
        wait_until(lambda: describe_source(ann, source) == expected)
        missing_device = {"deviceId": {"exact": "missing"}}
        result = ann.run_script(REQUEST_DEVICE_SCRIPT, source, missing_device)
        assert result == ["OverconstrainedError", True]
        selector = f"#{source}-device"
        ann.run_script(ADD_MISSING_DEVICE_SCRIPT, selector)
        ann.run_script(SELECT_DEVICE_SCRIPT, selector, 0)
        ann.wait_for_text(f"#notice .{source}", "not connected")
        assert ann.run_script(f"return document.querySelector('{selector}').value") == device_id
        assert describe_source(ann, source) == expected
    # Only a closed camera shows which formats it lacks.
    result = ann.run_script(REQUEST_DEVICE_SCRIPT, "camera", {"frameRate": {"min": 5000}})
    assert result[0] == "OverconstrainedError"
    assert describe_source(ann, "camera") == [camera_id, False, True]
    assert ann.read_text("nav [aria-pressed=true]") == "Mic\nCamera"
    bob = meeting.join_call(meeting.start_chromium(allows_devices=False), "bob")
    bob.wait_for_media("ann")


def test_double_tap_on_leave_does_not_join_again(meeting: Meeting) -> None:
    ann = meeting.start_chromium()
    metrics = {"width": 390, "height": 664, "deviceScaleFactor": 1, "mobile": True}
    ann.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    ann.browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    meeting.join_call(ann, "ann", script=ALIGN_JOIN_BUTTON_SCRIPT)
    point = ann.run_script(FIND_CENTER_SCRIPT, "#leave")
    # Explicit timestamps keep the interval independent of the machine's load.
    start_time = time.time()
    for delay in (0, 0.2):
        send_tap(ann, point, start_time + delay)
    ann.wait_for_script("return document.querySelector('#meeting').hidden")
    target_script = "return document.elementFromPoint(values[0].x, values[0].y).id"
    assert ann.run_script(target_script, point) == "join"
    time.sleep(1.5)
    assert ann.run_script("return room.state") == "disconnected"
    send_tap(ann, point, time.time())
    ann.wait_for_script("return room.state === 'connected'")
