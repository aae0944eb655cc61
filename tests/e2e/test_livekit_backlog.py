"""rtc-node has to change its gateway while a publishData waits for room in its 2 MiB buffer."""

import signal
import time

import pytest

from harness.local_cluster import wait_until
from known_issue import check_correct_behavior, mark_known_issue
from livekit_clients import LiveKitMeeting

GATEWAYS = ("site-0-gateway-0", "site-1-gateway-0")
MESSAGE_BYTES = 10_000
BUFFER_MESSAGE_COUNT = (2 << 20) // MESSAGE_BYTES
SEND_SCRIPT = """
    Object.assign(globalThis, { sentCount: 0, isSending: true, sendTime: 0 });
    void (async () => {
        for (; isSending; ++sentCount) {
            const payload = new TextEncoder().encode(String(sentCount).padEnd(values[0]));
            sendTime = Date.now();
            await room.localParticipant.publishData(payload, { reliable: true, topic: "load" });
        }
    })();"""
IS_BLOCKED_SCRIPT = "return sentCount >= values[0] && Date.now() - sendTime > 200"
LIST_NUMBERS_SCRIPT = "return record.data.map(([, , text]) => Number(text))"


@pytest.fixture
def call(make_cluster, tmp_path, livekit_packages):
    """The sender has a full buffer, and is behind a load balancer."""
    cluster = make_cluster(site_count=3, gateways_per_site=1)
    cluster.start_all()
    with LiveKitMeeting(cluster, tmp_path.name, livekit_packages) as meeting:
        sender, receiver = meeting.start_node_client(), meeting.start_node_client()
        url = meeting.start_load_balancer(*GATEWAYS)
        sender.connect_room(url, meeting.create_livekit_token("ned"))
        receiver.connect_room(meeting.get_url("site-2"), meeting.create_livekit_token("wes"))
        sender.wait_for_script("return room.remoteParticipants.size")
        sender.run_script(SEND_SCRIPT, MESSAGE_BYTES)
        sender.wait_for_script(IS_BLOCKED_SCRIPT, BUFFER_MESSAGE_COUNT)
        yield cluster, sender, receiver


def test_sender_with_a_full_buffer_moves_at_a_drain(call):
    cluster, sender, receiver = call
    cluster.processes[GATEWAYS[0]].send_signal(signal.SIGTERM)
    wait_until(lambda: sender.list_events("reconnected"))
    last_number = sender.run_script("return sentCount - 1")
    sender.run_script("isSending = false")
    # The backlog takes 10 s at the rate limit, so each wait covers only a part of it.
    for number in (last_number // 2, last_number):
        wait_until(lambda: max(receiver.run_script(LIST_NUMBERS_SCRIPT)) >= number)
    numbers = receiver.run_script(LIST_NUMBERS_SCRIPT)
    assert numbers == sorted(set(numbers))
    is_complete = numbers[-1] == len(numbers) - 1
    assert is_complete or sender.list_texts("", "listcast.data_failure")


@mark_known_issue("rtc-node reconnects only after a publishData that needs the failed gateway")
def test_sender_with_a_full_buffer_moves_within_6_s_of_a_kill(call):
    cluster, sender, _ = call
    # No SACK may make room in the buffer just before the WebSocket closes.
    cluster.processes[GATEWAYS[0]].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    cluster.stop_node(GATEWAYS[0], signal.SIGKILL)
    time.sleep(6)
    check_correct_behavior(sender.list_events("reconnected"))
