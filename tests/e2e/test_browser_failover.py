"""A browser's call follows its media through failures of its link, its network and its gateway.

measure_browser.py has the timing.
"""

import ipaddress
import re
import signal
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from harness.local_cluster import wait_until
from harness.network_namespace import NetworkNamespace
from home_call import GATEWAY, GATEWAY_HOST, HomeCall, HomePage, start_home_call

BROWSERS = ["chromium", "firefox"]
PUBLISH_SCRIPT = """
    await room.localParticipant.setMicrophoneEnabled(true);
    await room.localParticipant.setCameraEnabled(true, { width: 320, height: 180 });"""
# Returns the policy's actions for one letter per tick: a datagram for the active connection (A),
# the standby (S), both (B) or neither (.). In lower case, the WebSocket is silent.
POLICY_SCRIPT = """
    const { FailoverPolicy, Liveness } = await import("./client/liveness.js");
    const [policy, active, standby] = [new FailoverPolicy(), new Liveness(0), new Liveness(0)];
    active.isEstablished = standby.isEstablished = true;
    for (const [index, letter] of [...values[0]].entries()) {
        const nowMs = 100 * (index + 1);
        active.addSample(nowMs, /[ab]/i.test(letter), true);
        standby.addSample(nowMs, /[sb]/i.test(letter), false);
        if (/[A-Z]/.test(letter)) active.messageTimeMs = nowMs;
        const action = policy.selectAction(nowMs, active, standby);
        if (action !== "none") return [index, action];
    }"""


@pytest.fixture
def call(namespace: NetworkNamespace, make_cluster: Any, tmp_path: Path) -> Iterator[HomeCall]:
    with start_home_call(namespace, make_cluster, tmp_path, gateway_count=2) as started_call:
        yield started_call


def drop_every_tenth_packet(page: HomePage, protocol: str) -> None:
    for hook, interface in (("input", "iifname home"), ("output", "oifname home")):
        drop_packets(page.link.namespace, hook,
                     f"{interface} meta l4proto {protocol} numgen inc mod 10 == 0")


def start_pair(call: HomeCall, browser: str) -> tuple[HomePage, HomePage]:
    """Returns two browsers that exchange media, of which the first is `browser`."""
    ann, bob = call.join_call("ann", browser), call.join_call("bob")
    for page in (ann, bob):
        page.run_script(PUBLISH_SCRIPT)
    wait_for_call(ann, bob)
    return ann, bob


def wait_for_call(ann: HomePage, bob: HomePage) -> None:
    """Waits for media in both directions, and for the standby of `ann`."""
    ann.wait_for_media("bob")
    bob.wait_for_media("ann")
    ann.wait_for_script("return room.session.standby?.liveness.isEstablished")
    ann.wait_for_script("return room.state === 'connected'")


def drop_packets(namespace: NetworkNamespace, hook: str, match: str) -> None:
    for command in (
        "add table ip test",
        f"add chain ip test {hook} {{ type filter hook {hook} priority 0 ; }}",
        f"add rule ip test {hook} {match} drop",
    ):
        namespace.run_command(f"nft {command}")


def drop_udp(page: HomePage, hook: str) -> None:
    drop_packets(page.link.namespace, hook, "meta l4proto udp")


def wait_for_move(page: HomePage) -> None:
    """Waits until the connection that was active at `mark_connection` is no longer."""
    page.wait_for_script("return room.session.active && room.session.active !== markedConnection")


def mark_connection(page: HomePage) -> None:
    page.run_script("window.markedConnection = room.session.active")


def test_policy_moves_only_if_the_standby_answers(call: HomeCall) -> None:
    page = call.join_call("ann")
    for ticks, expected_result in (
        ("Bssss", [4, "use_standby"]),
        ("BSSSSSSSS", [8, "use_standby"]),
        ("BSSSSSSB" + "b" * 100, None),
        ("B....", [4, "replace_standby"]),
        ("B...sb", None),
        ("B" + "A" * 100, None),
    ):
        assert page.run_script(POLICY_SCRIPT, ticks) == expected_result, ticks


@pytest.mark.parametrize("browser, hook", [("chromium", "output"), ("firefox", "input")])
def test_call_follows_a_new_address_and_then_udp_that_is_blocked_one_way(
    call: HomeCall, browser: str, hook: str
) -> None:
    ann, bob = start_pair(call, browser)
    member_id = ann.run_script("return room.localParticipant.memberId")
    for change_network in (ann.link.change_address, lambda: drop_udp(ann, hook)):
        mark_connection(ann)
        change_network()
        wait_for_move(ann)
        wait_for_call(ann, bob)
    assert ann.run_script("return room.localParticipant.memberId") == member_id


def cut_uplink_to_gateway(page: HomePage) -> None:
    """Drops TCP and UDP from `page` to its active gateway."""
    name = page.run_script("return room.gateway")
    host = ipaddress.ip_address(GATEWAY_HOST) + int(name.rpartition("-")[2])
    drop_packets(page.link.namespace, "output", f"ip daddr {host}")


def test_browser_leaves_a_gateway_that_does_not_hear_it(call: HomeCall) -> None:
    """The gateway's TCP stalls, so its heartbeats end. The signaling timeout is 15 s."""
    ann, bob = start_pair(call, "chromium")
    ann.run_script("window.markedStandby = room.session.standby")
    cut_uplink_to_gateway(ann)
    start_time = time.monotonic()
    ann.wait_for_script("return room.session.active === markedStandby")
    assert time.monotonic() - start_time < 8
    bob.wait_for_media("ann")


def test_browser_without_media_leaves_a_gateway_that_does_not_hear_it(call: HomeCall) -> None:
    """It sends too few datagrams for the gateway to miss them, so only the heartbeats end."""
    ann = call.join_call("ann")
    ann.wait_for_script("return room.session.standby?.liveness.isEstablished")
    mark_connection(ann)
    cut_uplink_to_gateway(ann)
    wait_for_move(ann)
    # The last sample of the closed connection, on the page's clock, which excludes its stalls.
    assert ann.run_script("""const { mediaTimeMs, messageTimeMs } = markedConnection.liveness;
        return mediaTimeMs - messageTimeMs""") < 2900


@pytest.mark.parametrize("browser", BROWSERS)
def test_loss_and_a_stalled_websocket_cause_no_failover(call: HomeCall, browser: str) -> None:
    ann, bob = start_pair(call, browser)
    mark_connection(ann)
    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 0.1
    drop_packets(ann.link.namespace, "input", "iifname home meta l4proto tcp")
    ann.run_script("window.receipt = room.localParticipant.sendText('during the stall')")
    time.sleep(4)
    # TCP has backed off so far that one more lost segment would exceed the signaling timeout.
    ann.link.namespace.run_command("nft flush ruleset")
    drop_every_tenth_packet(ann, "udp")
    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 0
    assert ann.run_script("return receipt") == {"undelivered": []}
    assert ann.run_script("return room.session.active === markedConnection")
    drop_every_tenth_packet(ann, "tcp")
    ann.run_script("window.receipt = room.localParticipant.sendText('during the loss')")
    time.sleep(2)
    assert ann.run_script("return receipt") == {"undelivered": []}
    assert ann.run_script("return room.session.active === markedConnection")


def test_browser_leaves_a_gateway_that_reaches_nobody_else(
    call: HomeCall, namespace: NetworkNamespace
) -> None:
    call.start_ffmpeg("cat", "vp8")
    ann = call.join_call("ann")
    ann.wait_for_media("cat")

    def list_client_ports() -> list[tuple[str, str]]:
        # A browser leaves a gateway that the test machine stalls.
        name = ann.run_script("return room.gateway")
        sockets = namespace.run_command("ss --udp --listening --numeric --processes")
        pattern = rf"0\.0\.0\.0:(\d+) .*pid={call.cluster.processes[name].pid},"
        return [(name, port) for port in re.findall(pattern, sockets)]

    [(gateway, port)] = wait_until(list_client_ports)
    for field in ("sport", "dport"):
        drop_packets(namespace, "input", f"udp {field} {port}")
    ann.wait_for_script("return room.gateway !== values[0]", gateway)
    ann.wait_for_media("cat")


def test_failover_needs_no_timer_of_the_page(call: HomeCall) -> None:
    """A hidden tab's timers run once per second or minute."""
    ann = call.open_page("ann")
    ann.run_script("window.setInterval = window.setTimeout = () => 0")
    call.connect_page(ann, "ann")
    ann.wait_for_script("return room.session.standby?.liveness.isEstablished")
    call.cluster.processes[GATEWAY].send_signal(signal.SIGSTOP)
    ann.wait_for_script("return room.gateway !== values[0] && room.state === 'connected'", GATEWAY)


def test_failover_abandons_statistics_that_never_arrive(call: HomeCall) -> None:
    ann = call.join_call("ann")
    ann.wait_for_script("return room.session.standby?.liveness.isEstablished")
    ann.run_script(
        """const { active } = room.session;
        await new Promise((resolve) => {
            active.media.peerConnection.getStats = () => new Promise(() => resolve());
        });
        active.reportFailure("unreachable", "closed by the test");"""
    )
    ann.wait_for_script("return room.session.standby?.liveness.isEstablished")


@pytest.mark.parametrize("browser", BROWSERS)
def test_connection_without_media_says_so_and_recovers(call: HomeCall, browser: str) -> None:
    ann = call.open_page("ann", browser)
    for gateway in call.cluster.read_nodes("gateway").values():
        host, port = gateway["media_address"].split(":")
        drop_packets(ann.link.namespace, "output", f"ip daddr {host} th dport {port}")
    call.connect_page(ann, "ann")
    ann.wait_for_text("#notice", "Audio and video cannot reach the service")
    assert ann.run_script("return [room.state, room.localParticipant.quality.quality]") == [
        "reconnecting",
        "lost",
    ]
    ann.link.namespace.run_command("nft flush ruleset")
    ann.wait_for_script("return room.state === 'connected'")
    assert ann.read_text("#notice") == ""


@pytest.mark.parametrize("browser", BROWSERS)
def test_requests_and_chat_outlast_a_dead_link_and_gateway(call: HomeCall, browser: str) -> None:
    ann, bob = start_pair(call, browser)
    ann.run_script("room.remoteParticipants.get('bob').setSubscribed(false)")
    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 1
    bob.wait_for_text("#grid", "No signal")
    ann.wait_for_text("#notice", "Reconnecting")
    texts = [f"{index} " + "x" * 900 for index in range(20)]
    for page in (ann, bob):
        page.run_script(
            """window.texts = [];
            room.on("textReceived", (text) => texts.push(text));
            window.receipts = values[0].map((text) => room.localParticipant.sendText(text));""",
            texts,
        )
    ann.run_script(
        """room.remoteParticipants.get("bob").setSubscribed(true);
        room.localParticipant.setMuted("microphone", true);
        room.localParticipant.setMetadata("back");"""
    )
    call.cluster.stop_node(ann.run_script("return room.gateway"), signal.SIGKILL)
    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 0
    for page in (ann, bob):
        page.wait_for_script("return texts.length >= values[0]", len(texts))
        assert page.run_script("return Promise.all(receipts)") == [{"undelivered": []}] * len(texts)
        assert page.run_script("return texts") == texts
    ann.wait_for_media("bob")
    bob.wait_for_text("#grid", "ann (muted)")
    bob.wait_for_script("return room.remoteParticipants.get('ann').metadata === 'back'")
    wait_until(lambda: "No signal" not in bob.read_text("#grid"))

    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 1
    ann.wait_for_script("return room.state === 'reconnecting'")
    ann.run_script("room.disconnect().then((isSaved) => (window.isLeaveSaved = isSaved))")
    time.sleep(4)
    ann.link.uplink.loss_ratio = ann.link.downlink.loss_ratio = 0
    ann.wait_for_script("return window.isLeaveSaved")
    bob.wait_for_script("return room.remoteParticipants.size === 0")
