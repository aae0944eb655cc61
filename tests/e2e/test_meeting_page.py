"""The meeting page opens no device by itself, and shows what is true."""

import contextlib
import signal
import subprocess
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains, Keys

from harness.local_cluster import wait_until
from meeting_page import (
    OVERRIDE_CONSTRAINTS_SCRIPT, ChromiumPage, Meeting, MeetingPage, start_firefox
)
from test_up import run_up

RECORD_CAPTURES_SCRIPT = """
    window.captures = [];
    const captureStream = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    navigator.mediaDevices.getUserMedia = async (constraints) => {
        const stream = await captureStream(constraints);
        captures.push(...stream.getTracks());
        return stream;
    };"""
LIST_OPEN_DEVICES_SCRIPT = """
    return captures.filter(({ readyState }) => readyState === "live").map(({ kind }) => kind);"""
SELECT_DEVICE_SCRIPT = """
    const selector = document.querySelector(values[0]);
    selector.selectedIndex = values[1];
    selector.dispatchEvent(new Event("change"));
    return selector.value;"""
# As Safari does.
BLOCK_AUTOPLAY_SCRIPT = """
    const { play } = HTMLMediaElement.prototype;
    Object.defineProperty(HTMLMediaElement.prototype, "autoplay", { set() {} });
    HTMLAudioElement.prototype.play = function () {
        const error = new DOMException("", "NotAllowedError");
        return window.hasGesture ? play.call(this) : Promise.reject(error);
    };"""
# Returns the selected elements that are empty, or not wholly on the screen and in their tile.
LIST_CLIPPED_SCRIPT = """
    return [...document.querySelectorAll(values[0])].filter((element) => {
        const box = element.getBoundingClientRect();
        const limit = element.closest(".tile")?.getBoundingClientRect() ??
            new DOMRect(0, 0, innerWidth, innerHeight);
        return box.width < 16 || box.left < limit.left || box.right > limit.right ||
            box.top < limit.top || box.bottom > limit.bottom;
    }).map(({ outerHTML }) => outerHTML);"""


def list_sources(page: MeetingPage) -> list[str]:
    return page.run_script("return [...room.localParticipant.trackPublications.keys()].sort()")


def test_devices_stay_off_after_a_reload_and_a_removal(meeting: Meeting) -> None:
    ann = meeting.start_chromium()
    ann.browser.execute_cdp_cmd(
        "Page.addScriptToEvaluateOnNewDocument",
        {"source": f"if (navigator.mediaDevices) {{ {RECORD_CAPTURES_SCRIPT} }}"},
    )
    meeting.join_call(ann, "ann")
    wait_until(lambda: list_sources(ann) == ["camera", "microphone"])
    ann.click_button("#camera")
    ann.browser.refresh()
    ann.click_button("#join")
    ann.wait_for_text("#grid", "ann (you)")
    assert ann.run_script("return captures.length") == 0

    ann.click_button("#camera")
    ann.click_button("#microphone")
    wait_until(lambda: list_sources(ann) == ["camera", "microphone"])
    ann.click_button("#show-chat")
    meeting.cluster.run_command("call", "end", meeting.name)
    ann.wait_for_text("#notice", "You were removed")
    ActionChains(ann.browser).send_keys("still typing" + Keys.ENTER).perform()
    assert ann.run_script("return room.state") == "disconnected"
    assert ann.run_script(LIST_OPEN_DEVICES_SCRIPT) == []
    assert ann.read_text("select:not(#speaker-device) option:checked") == "Off\nOff"


def test_second_invitation_in_the_same_tab_replaces_the_first(meeting: Meeting) -> None:
    page = meeting.join_call(meeting.start_chromium(), "ann")
    token = meeting.cluster.create_token("other call", "Zoë")
    page.run_script("location.hash = values[0]", f"token={token}")
    wait_until(lambda: "as Zoë" in page.browser.execute_script("return document.body.innerText"))
    assert page.read_text("#lobby h1") == "Join other call"
    page.click_button("#join")
    page.wait_for_text("#grid", "Zoë (you)")
    assert page.run_script("return room.name") == "other call"


@pytest.mark.parametrize("browser", ["chromium", "firefox"])
def test_token_without_publish_grant_shows_no_camera(
    meeting: Meeting, browser: str, tmp_path: Path
) -> None:
    if browser == "firefox":
        ann: MeetingPage = meeting.enter_context(start_firefox(tmp_path / "profile"))
    else:
        ann = meeting.start_chromium()
    url = meeting.cluster.get_gateway_url("site-0-gateway-0")
    ann.open_url(f"{url}/#token={meeting.create_token('ann', '--no-publish')}")
    ann.click_button("#join")
    ann.wait_for_text("#grid", "ann (you)")
    ann.wait_for_text("#notice", "watch and listen")
    assert ann.read_text("nav button:disabled[aria-pressed=false]") == "Mic\nCamera\nShare"
    assert list_sources(ann) == []
    ann.run_script("room.refreshToken(values[0])", meeting.create_token("ann"))
    ann.click_button("#camera")
    wait_until(lambda: list_sources(ann) == ["camera"])
    ann.run_script("room.refreshToken(values[0])", meeting.create_token("ann", "--no-publish"))
    wait_until(lambda: list_sources(ann) == [])


def test_muted_member_whose_browser_dies_has_no_signal(meeting: Meeting, tmp_path: Path) -> None:
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    with start_firefox(tmp_path / "profile") as ann:
        meeting.open_lobby(ann, "ann", "site-1")
        token = meeting.create_token("ann")
        ann.run_script("await room.connect(location.origin, values[0])", token)
        bob.wait_for_script("return room.remoteParticipants.get('ann')?.quality")
        assert bob.read_text(".remote .warning") == ""
        ann.run_script("room.session.close()")  # As in a crash, nothing sends `leave`.
    bob.wait_for_text(".remote .warning", "No signal")
    assert "annConnection: lost" in bob.read_text("#people-list")


def test_device_changes_in_a_call_and_blocked_sound_can_be_started(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    bob = meeting.start_chromium(allows_devices=False)
    meeting.open_lobby(bob, "bob", "site-1")
    bob.run_script(BLOCK_AUTOPLAY_SCRIPT)
    bob.click_button("#join")
    bob.wait_for_text("#notice", "blocked the call's sound")
    bob.run_script("window.hasGesture = true")
    bob.click_button("#notice .audio button")
    bob.wait_for_script("return room.canPlayAudio && !document.querySelector('audio').paused")
    assert "sound" not in bob.read_text("#notice")

    ann.wait_for_script("return document.querySelector('#microphone-device').length > 3")
    device_id = ann.run_script(SELECT_DEVICE_SCRIPT, "#devices #microphone-device", 2)
    ann.wait_for_script(
        """const { track } = room.localParticipant.trackPublications.get("microphone");
        return track.readyState === "live" && track.getSettings().deviceId === values[0];""",
        device_id,
    )
    bob.wait_for_media("ann", "microphone")


def test_twelve_people_fit_a_phone_and_equal_names_coexist(meeting: Meeting) -> None:
    cluster = meeting.cluster
    cluster.stop_node("site-0-gateway-0")
    cluster.start_node("site-0-gateway-0", "--issue-tokens")
    cluster.wait_until_ready()
    meeting.join_sdk_members(10)
    pages = [meeting.start_chromium(allows_devices=False) for _ in range(2)]
    phone = pages[0]
    metrics = {"width": 320, "height": 568, "deviceScaleFactor": 2, "mobile": True}
    phone.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    for page in pages:
        page.open_url(cluster.get_gateway_url("site-0-gateway-0"))
        page.wait_for_text("#notice", "The camera is unavailable")
        history_length = page.run_script("return history.length")
        page.set_input("#identity", "\u202eMaximiliane Featherstonehaugh")
        page.set_input("#call", meeting.name)
        page.run_script("document.querySelector('#join').scrollIntoView()")
        assert page.run_script(LIST_CLIPPED_SCRIPT, "#notice p") == []
        page.click_button("#join")
        page.wait_for_text("#grid", "(you)")
        assert page.run_script("return history.length") == history_length
    phone.wait_for_text("#grid", "Maximiliane Featherstonehaugh (muted)")
    assert "\u202e" not in phone.read_text("#meeting")
    assert len(phone.read_text(".caption").splitlines()) == 12
    assert phone.run_script(LIST_CLIPPED_SCRIPT, ".caption > *, nav button:not([hidden])") == []


def press_keys(page: ChromiumPage, *keys: str) -> None:
    ActionChains(page.browser).send_keys(*keys).perform()


def press_button(page: ChromiumPage, button_id: str) -> None:
    """Uses only Tab and Enter."""
    for _ in range(30):
        if page.run_script("return document.activeElement.id") == button_id:
            return press_keys(page, Keys.ENTER)
        press_keys(page, Keys.TAB)
    pytest.fail(f"Tab does not reach #{button_id}")


def test_link_of_listcast_up_and_its_invitation_work_by_keyboard(tmp_path: Path) -> None:
    with run_up(tmp_path) as (_, report), contextlib.ExitStack() as stack:
        ann, bob = (stack.enter_context(contextlib.closing(ChromiumPage())) for _ in range(2))
        url = report["meeting_url"]
        for page, name in ((ann, "ann"), (bob, "bob")):
            page.open_url(url)
            page.run_script(OVERRIDE_CONSTRAINTS_SCRIPT, {"width": 320, "height": 180})
            page.wait_for_script("return document.activeElement.id === 'identity'")
            press_keys(page, name, *([Keys.TAB, "our call"] if page is ann else []), Keys.ENTER)
            page.wait_for_text("#grid", f"{name} (you)")
            press_button(page, "invite")
            page.wait_for_text("#notice .call span", "http")
            url = page.read_text("#notice .call span").split()[-1]
        bob.wait_for_media(ann.run_script("return room.localParticipant.identity"))
        press_button(ann, "microphone")
        bob.wait_for_text("#grid", "ann (muted)")
        press_button(ann, "camera")
        bob.wait_for_script("return !document.querySelector('.remote video')")
        press_button(ann, "show-chat")
        press_keys(ann, "hello", Keys.ENTER, Keys.ESCAPE)
        bob.wait_for_text("#messages", "hello")
        assert ann.run_script("return document.querySelector('#chat').hidden")
        press_button(ann, "leave")
        bob.wait_for_script("return room.remoteParticipants.size === 0")


def test_secure_page_ignores_a_gateway_without_tls(meeting: Meeting) -> None:
    cluster = meeting.cluster
    certificate, key = cluster.directory / "chain.pem", cluster.directory / "key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway".split()
    subprocess.run([*command, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    urls = {}
    for host in cluster.allocate_hosts(2):
        url = f"https://{host}:{cluster.first_port + 3000}"
        options = ("--url", url, "--first-port", cluster.first_port)
        [name] = cluster.run_json("cluster", "add-gateway", "site-0", host, *options)["added"]
        cluster.start_node(name, "--tls-certificate", certificate, "--tls-key", key)
        cluster.wait_until_ready(name)
        urls[name] = url
    cluster.reload_nodes()
    (first_name, first_url), (second_name, _) = urls.items()
    page = ChromiumPage(extra_flags=("--ignore-certificate-errors",))
    meeting.callback(page.close)
    page.open_url(first_url)
    script = "await room.connect(['http://gateway.invalid', location.origin], values[0])"
    page.run_script(script, meeting.create_token("ann"))
    page.wait_for_script("return room.session.standby?.liveness.isEstablished")
    assert sorted(page.run_script("return room.session.urls")) == sorted(urls.values())
    cluster.stop_node(first_name, signal.SIGKILL)
    script = "return room.state === 'connected' && room.gateway === values[0]"
    page.wait_for_script(script, second_name)
