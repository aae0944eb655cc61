"""The meeting page's chat, buttons and notices follow what happens."""

import signal
from pathlib import Path

import listcast

from harness.local_cluster import wait_until
from meeting_page import Meeting, MeetingPage, start_firefox

HIDDEN_CHAT_HEIGHT_SCRIPT = """
    for (let index = 0; index < 2; ++index) await new Promise(requestAnimationFrame);
    const { scrollHeight, scrollTop, clientHeight } = document.querySelector("#messages");
    return Math.floor(scrollHeight - scrollTop - clientHeight);"""
DELAY_DEVICES_SCRIPT = """
    const captureStream = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    const permission = new Promise((resolve) => (window.allowDevices = resolve));
    navigator.mediaDevices.getUserMedia = (constraints) =>
        permission.then(() => captureStream(constraints));"""
REFUSE_SCREEN_SCRIPT = """
    navigator.mediaDevices.getDisplayMedia = async () => {
        throw new DOMException(values[0], "NotAllowedError");
    };"""
FAIL_FIRST_FETCH_SCRIPT = """
    const { fetch } = window;
    window.fetch = () => ((window.fetch = fetch), Promise.reject(new TypeError("Failed to fetch")));
"""


def send_chat_message(page: MeetingPage, text: str) -> None:
    page.set_input("#chat-text", text)
    page.run_script("document.querySelector('#chat-form').requestSubmit()")


def list_pressed_buttons(page: MeetingPage) -> list[str]:
    return page.read_text("nav [aria-pressed=true]").split()


def test_chat_follows_new_messages_unless_the_user_has_scrolled_up(meeting: Meeting) -> None:
    ann = meeting.start_chromium()
    ann.browser.set_window_size(900, 700)
    meeting.join_call(ann, "ann")
    ann.run_script(
        "await (window.bob = new room.constructor()).connect(location.origin, values[0])",
        meeting.create_token("bob"),
    )

    def receive_message(text: str) -> None:
        ann.run_script("await bob.localParticipant.sendText(values[0])", text)

    ann.click_button("#show-chat")
    for index in range(15):
        receive_message(str(index))
    ann.browser.set_window_size(900, 550)
    receive_message("after the resize")
    assert ann.run_script(HIDDEN_CHAT_HEIGHT_SCRIPT) <= 0
    ann.run_script("document.querySelector('#messages').scrollTop = 0")
    assert ann.run_script(HIDDEN_CHAT_HEIGHT_SCRIPT) > 0
    receive_message("while she reads")
    assert ann.run_script("return document.querySelector('#messages').scrollTop") == 0
    send_chat_message(ann, "her own")
    assert ann.run_script(HIDDEN_CHAT_HEIGHT_SCRIPT) <= 0

    send_chat_message(ann, "x" * 1001)
    ann.wait_for_text("#notice", "too long")
    ann.click_button("#show-chat")
    receive_message("unread")
    for button in ("#leave", "#join"):
        ann.click_button(button)
    ann.wait_for_script("return !document.querySelector('#meeting').hidden")
    assert (ann.read_text("#notice"), ann.read_text(".unread")) == ("", "")


def test_link_without_subscribe_grant_publishes_and_calls_nobody_muted(meeting: Meeting) -> None:
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    ann = meeting.start_chromium()
    url = meeting.cluster.get_gateway_url("site-0-gateway-0")
    ann.open_url(f"{url}/#token={meeting.create_token('ann', '--no-subscribe')}")
    ann.click_button("#join")
    ann.wait_for_text("#grid", "ann (you)")
    assert list_pressed_buttons(ann) == ["Mic", "Camera"]
    bob.wait_for_media("ann", "microphone")
    assert ann.read_text(".remote .caption") == "bob"
    assert "not watch or listen" in ann.read_text("#notice")


def test_buttons_and_notices_follow_the_devices(meeting: Meeting) -> None:
    meeting.open_lobby(ann := meeting.start_chromium(), "ann")
    ann.run_script(DELAY_DEVICES_SCRIPT)
    ann.click_button("#join")
    ann.wait_for_text("#grid", "ann (you)")
    assert list_pressed_buttons(ann) == ["Mic", "Camera"]
    ann.click_button("#camera")
    ann.run_script("allowDevices()")
    microphone = "room.localParticipant.trackPublications.get('microphone')"
    ann.wait_for_script(f"return Boolean({microphone})")
    assert list_pressed_buttons(ann) == ["Mic"]

    for message, has_notice in (("Permission denied by user", False), ("denied by system", True)):
        ann.run_script(REFUSE_SCREEN_SCRIPT, message)
        ann.click_button("#screen")
        assert bool(ann.read_text("#notice .screen")) == has_notice
    ann.run_script(f"{microphone}.track.dispatchEvent(new Event('ended'))")
    assert "disconnected" in ann.read_text("#notice .microphone")
    assert list_pressed_buttons(ann) == []
    assert ann.run_script("return room.localParticipant.trackPublications.size") == 0


def test_lobby_outlasts_a_failed_request_and_names_the_limit_of_a_name(meeting: Meeting) -> None:
    cluster = meeting.cluster
    cluster.stop_node("site-0-gateway-0")
    cluster.start_node("site-0-gateway-0", "--issue-tokens")
    cluster.wait_until_ready()
    page = meeting.start_chromium()
    page.browser.execute_cdp_cmd(
        "Page.addScriptToEvaluateOnNewDocument", {"source": FAIL_FIRST_FETCH_SCRIPT}
    )
    page.open_url(cluster.get_gateway_url("site-0-gateway-0"))
    page.wait_for_script("return !document.querySelector('#join').disabled")
    assert page.read_text("#notice") == ""
    name_input = page.browser.find_element("id", "identity")
    name_input.send_keys("я" * 64)
    assert "first 60 characters" in name_input.get_property("validationMessage")
    name_input.clear()
    name_input.send_keys("я" * 60)
    page.click_button("#join")
    page.wait_for_text("#grid", "я" * 60 + " (you)")


def test_page_warns_while_no_relay_works(meeting: Meeting) -> None:
    cluster = meeting.cluster
    ann = meeting.start_chromium()
    url = cluster.get_gateway_url("site-0-gateway-0")
    ann.open_url(f"{url}/#token={meeting.create_token('ann', '--no-share-address')}")
    ann.click_button("#join")
    # Another browser could move to the same gateway, and would then need no relay.
    context = meeting.enter_context(listcast.Context(cluster.cluster_file))
    bob = listcast.Client(context, meeting.create_token("bob", "--no-share-address"))
    bob.join().wait()
    ann.wait_for_text("#people-list", "bobConnection: excellent")
    relays = list(cluster.read_nodes("relay"))
    for name in relays:
        cluster.stop_node(name, signal.SIGKILL)
    ann.wait_for_text("#notice", "cannot reach the other people")
    ann.wait_for_text("#people-list", "annConnection: lost")
    cluster.start_all()
    ann.wait_for_text("#people-list", "annConnection: excellent")
    assert ann.read_text("#notice") == ""


def test_firefox_leaves_when_it_navigates_away(meeting: Meeting, tmp_path: Path) -> None:
    cluster = meeting.cluster
    clients = meeting.join_sdk_members(1)
    ann = meeting.enter_context(start_firefox(tmp_path / "profile"))

    def count_members() -> int:
        return len(cluster.run_json("call", "show", meeting.name)["members"])

    for _ in range(3):
        meeting.join_call(ann, "ann")
        ann.open_url("about:blank")
        wait_until(lambda: count_members() == len(clients))


def test_shortcut_works_with_caps_lock_and_other_layouts(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    script = """const [key, code] = values;
        dispatchEvent(new KeyboardEvent("keydown", { key, code, ctrlKey: true }))"""
    for key, code, expected_buttons in (
        ("D", "KeyD", ["Camera"]),
        ("в", "KeyD", ["Mic", "Camera"]),
        # Dvorak
        ("e", "KeyD", ["Mic"]),
        (".", "KeyE", ["Mic"]),
    ):
        ann.run_script(script, key, code)
        assert list_pressed_buttons(ann) == expected_buttons, key


def test_full_screen_has_a_way_out_and_leaving_clears_the_draft(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    ann.set_input("#chat-text", "draft")
    ann.click_button(".pin")
    button = ann.browser.find_element("css selector", ".fullscreen")
    button.click()
    ann.wait_for_script("return document.fullscreenElement !== null")
    # As when somebody starts to share a screen.
    ann.click_button(".pin")
    assert button.is_displayed()
    ann.click_button("#leave")
    ann.wait_for_script("return document.fullscreenElement === null")
    assert ann.run_script("return document.querySelector('#chat-text').value") == ""


def test_remaining_screen_is_enlarged_and_names_fit_one_line(meeting: Meeting) -> None:
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    for identity, name, shown_name in (("bob", "\u200b", "bob"), ("cat", "A\nB", "A B")):
        ann.run_script(
            """const other = (window.other = new room.constructor());
            const stream = await navigator.mediaDevices.getUserMedia({ video: true });
            other.localParticipant.publishTrack(stream.getTracks()[0], { source: "screen" });
            await other.connect(location.origin, values[0]);""",
            meeting.create_token(identity, f"--name={name}"),
        )
        ann.wait_for_text(".enlarged .caption", f"Screen of {shown_name}")
    ann.run_script("other.localParticipant.unpublishTrack('screen')")
    ann.wait_for_text(".enlarged .caption", "Screen of bob")


def test_lobby_shows_a_lost_or_denied_device_as_off(meeting: Meeting) -> None:
    count_script = "return document.querySelectorAll('#lobby [aria-pressed=true]').length"
    meeting.open_lobby(ann := meeting.start_chromium(), "ann")
    ann.wait_for_script("return !document.querySelector('#preview').hidden")
    ann.run_script(
        """const [track] = document.querySelector("#preview").srcObject.getTracks();
        track.dispatchEvent(new Event("ended"));"""
    )
    assert "disconnected" in ann.read_text("#notice .camera")
    assert ann.run_script(count_script) == 1
    ann.click_button("#preview-camera")
    ann.wait_for_script("return !document.querySelector('#preview').hidden")
    assert (ann.run_script(count_script), ann.read_text("#notice")) == (2, "")

    meeting.open_lobby(bob := meeting.start_chromium(allows_devices=False), "bob")
    bob.wait_for_text("#notice .camera", "denied")
    assert bob.run_script(count_script) == 0
