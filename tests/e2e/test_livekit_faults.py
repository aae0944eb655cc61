"""The promises to LiveKit's SDKs while nodes fail, checked from the clients' records."""

import contextlib
import signal
import time

import pytest

from harness.local_cluster import wait_until
from livekit_clients import LiveKitMeeting, ScriptError

GATEWAYS = ("site-0-gateway-0", "site-1-gateway-0")
SEND_COUNTER_SCRIPT = """
    let count = 0;
    const send = () => room.localParticipant.publishData(
        new TextEncoder().encode(String(count++)), { reliable: true, topic: values[0] });
    const timer = setInterval(() => send().catch(() => {}), 20);
    globalThis.stopCounter = () => (clearInterval(timer), count);"""


@pytest.fixture
def call(request, make_cluster, tmp_path, livekit_packages):
    """livekit-client (ann) and rtc-node (ned) behind a load balancer, and wes elsewhere."""
    connection_count, package = getattr(request, "param", (1, "@livekit/rtc-node"))
    cluster = make_cluster(site_count=3, gateways_per_site=1)
    cluster.start_all()
    with LiveKitMeeting(cluster, tmp_path.name, livekit_packages) as meeting:
        url = meeting.start_load_balancer(*GATEWAYS, has_version_1=connection_count == 1)
        meeting.clients = {
            "ann": meeting.start_browser_client(singlePeerConnection=connection_count == 1),
            "ned": meeting.start_node_client(package),
            "wes": meeting.start_node_client(),
        }
        for identity, client in meeting.clients.items():
            token = meeting.create_livekit_token(identity)
            client.connect_room(meeting.get_url("site-2") if identity == "wes" else url, token)
            client.publish_media()
        wait_for_all_media(meeting)
        yield meeting


def list_flows(call):
    return [(sender, name) for sender in call.clients for name in call.clients if sender != name]


def wait_for_all_media(call):
    for sender, receiver in list_flows(call):
        call.clients[receiver].wait_for_media(sender)


def measure_gaps(call, start_time):
    """Returns the longest gap of each video. Chromium's fake microphone is mostly silent."""
    wait_for_all_media(call)
    gaps = {
        (sender, receiver): call.clients[receiver].measure_longest_gap(sender, "video", start_time)
        for sender, receiver in list_flows(call)
    }
    print({flow: round(gap, 2) for flow, gap in gaps.items()})
    return gaps


def signal_directory(call, signal_number):
    for name in call.cluster.read_nodes("directory"):
        call.cluster.processes[name].send_signal(signal_number)


def check_gateway_fault(call, gateway, signal_number, gap_limit, has_directory=True, senders=None):
    """The senders, by default all, number messages while ann and ned have to leave `gateway`."""
    senders = senders or list(call.clients)
    topic = signal_number.name
    for name in senders:
        call.clients[name].run_script(SEND_COUNTER_SCRIPT, topic)
    for client in call.clients.values():
        client.run_script("record.events.length = 0")
    time.sleep(1.5)  # A record follows a change within a second.
    if not has_directory:
        signal_directory(call, signal.SIGSTOP)
    start_time = time.time()
    call.cluster.processes[gateway].send_signal(signal_number)
    for identity in ("ann", "ned"):
        wait_until(lambda: call.clients[identity].list_events("reconnected"))
    call.cluster.processes[gateway].send_signal(signal.SIGCONT)
    assert max(measure_gaps(call, start_time).values()) <= gap_limit

    counts = {name: call.clients[name].run_script("return stopCounter()") for name in senders}
    for client in call.clients.values():
        assert client.list_events("participantDisconnected") == []
        assert client.list_events("trackUnpublished") == []
    for sender, receiver in (flow for flow in list_flows(call) if flow[0] in senders):
        client = call.clients[receiver]
        wait_until(lambda: str(counts[sender] - 1) in client.list_texts(sender, topic))
        assert client.list_texts(sender, topic) == list(map(str, range(counts[sender])))
        times = client.list_media_times(sender, "data", start_time - 1)
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        print(f"{topic}: data from {sender} to {receiver} has paused for {gap:.2f} s")


@pytest.mark.parametrize(
    "call",
    [(1, "@livekit/rtc-node"), (2, "@livekit/rtc-node")],
    indirect=True,
    ids=["one_connection", "two_connections"],
)
def test_clients_continue_at_another_gateway_and_lose_no_message(call):
    first, second = GATEWAYS
    check_gateway_fault(call, first, signal.SIGSTOP, gap_limit=4)
    check_gateway_fault(call, second, signal.SIGTERM, gap_limit=2)
    assert call.cluster.wait_for_exit(second) == 0
    call.cluster.start_node(second)
    check_gateway_fault(call, first, signal.SIGKILL, gap_limit=2, has_directory=False)


@pytest.mark.parametrize("call", [(2, "rtc-node-0")], indirect=True, ids=["rtc_node_0"])
def test_older_native_sdk_continues_at_another_gateway(call):
    """Its libwebrtc is as old as that of many phone apps, and it does not number its packets."""
    check_gateway_fault(call, GATEWAYS[0], signal.SIGKILL, gap_limit=2, senders=["ned"])


def test_relay_failures_cost_under_a_second_and_joins_are_refused_without_the_directory(call):
    signal_directory(call, signal.SIGSTOP)
    start_time = time.time()
    call.cluster.processes["site-0-relay-0"].send_signal(signal.SIGKILL)
    call.cluster.processes["site-1-relay-1"].send_signal(signal.SIGSTOP)
    script = "await new livekit.Room().connect(...values, { maxRetries: 0 })"
    with pytest.raises(ScriptError, match="directory_unavailable|outcome_unknown"):
        call.clients["ann"].run_script(script, call.get_url(), call.create_livekit_token("eve"))
    assert max(measure_gaps(call, start_time).values()) <= 1
    assert all(client.list_events("reconnected") == [] for client in call.clients.values())


def test_our_browser_client_loses_no_data_message_when_its_gateway_is_killed(meeting):
    ann = meeting.join_call(meeting.start_chromium(), "ann")
    bob = meeting.join_call(meeting.start_chromium(), "bob")
    for page in (ann, bob):
        page.wait_for_script("return room.remoteParticipants.size === 1")
    for page in (ann, bob):
        page.run_script(
            """window.numbers = [];
            room.on("dataReceived", ({ payload }) => numbers.push(payload[0]));"""
        )
    for page in (ann, bob):
        page.run_script(
            """window.receipts = Array.from({ length: 200 }, (_, index) =>
                new Promise((resolve) => setTimeout(resolve, 10 * index))
                    .then(() => room.localParticipant.sendData(Uint8Array.of(index))));"""
        )
    meeting.cluster.processes[ann.run_script("return room.gateway")].kill()
    for page in (ann, bob):
        assert page.run_script("return Promise.all(receipts)") == [{"unconfirmed": []}] * 200
    for page in (ann, bob):
        assert page.run_script("return numbers") == list(range(200))


def kill_directory_node(call):
    """Leaves a majority."""
    call.cluster.processes[min(call.cluster.read_nodes("directory"))].kill()


def test_kick_ends_media_and_revokes_only_the_old_token(call):
    ann, wes = call.clients["ann"], call.clients["wes"]
    old_token = call.create_livekit_token("ann")
    refreshed_token = ann.run_script("return room.engine.token")
    kill_directory_node(call)
    call.cluster.run_command("call", "kick", call.name, "ann")
    kick_time = time.time()
    wait_until(lambda: ann.list_events("disconnected") == [[4]])  # PARTICIPANT_REMOVED
    wait_until(lambda: wes.list_events("participantDisconnected"))
    with pytest.raises(ScriptError, match="invalid_token"):
        ann.connect_room(call.get_url(), old_token)
    with contextlib.suppress(ScriptError):
        ann.connect_room(call.get_url(), refreshed_token)
    ann.wait_for_script("return room.state === 'disconnected'")
    time.sleep(max(0, kick_time + 2.5 - time.time()))
    for sender, receiver in (("ann", wes), ("wes", ann)):
        assert receiver.list_media_times(sender, "video", kick_time + 2) == []

    ann.connect_room(call.get_url(), call.create_livekit_token("ann"))
    join_time = time.time()
    ann.wait_for_media("wes")
    assert ann.list_media_times("wes", "audio", join_time)[0] - join_time <= 2
    ann.run_script("await room.disconnect()")
    wait_until(lambda: len(wes.list_events("participantDisconnected")) == 2, timeout=2)
    members = call.cluster.run_json("call", "show", call.name)["members"]
    assert sorted(member["identity"] for member in members) == ["ned", "wes"]
