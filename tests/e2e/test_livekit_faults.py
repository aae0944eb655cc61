"""The promises to LiveKit's SDKs while nodes fail, checked from the clients' records."""

import contextlib
import itertools
import json
import signal
import time

import pytest

from harness.local_cluster import wait_until
from livekit_clients import LiveKitMeeting, ScriptError
from test_browser_monitoring import list_blamed_links, list_verdicts

GATEWAYS = ("site-0-gateway-0", "site-1-gateway-0")
SEND_COUNTER_SCRIPT = """
    let count = 0;
    const send = () => room.localParticipant.publishData(
        new TextEncoder().encode(String(count++)), { reliable: true, topic: values[0] });
    const timer = setInterval(() => send().catch(() => {}), 20);
    globalThis.stopCounter = () => (clearInterval(timer), count);"""
# Records the RTP timestamp of each audio frame, before the jitter buffer can sort or drop it.
RECORD_FRAMES_SCRIPT = """
    const source = `const transformers = [];  // Chromium garbage-collects an idle transformer.
    onrtctransform = ({ transformer }) => {
        transformers.push(transformer);
        const transform = (frame, output) => {
            postMessage([frame.getMetadata().synchronizationSource, frame.timestamp]);
            output.enqueue(frame);
        };
        transformer.readable.pipeThrough(new TransformStream({ transform }))
            .pipeTo(transformer.writable);
    };`;
    const worker = new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
    window.timestamps = {};
    worker.onmessage = ({ data: [ssrc, timestamp] }) => (timestamps[ssrc] ??= []).push(timestamp);
    const { addTransceiver } = RTCPeerConnection.prototype;
    RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
        const transceiver = addTransceiver.call(this, kind, options);
        if (kind === "audio") transceiver.receiver.transform = new RTCRtpScriptTransform(worker);
        return transceiver;
    };"""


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
        meeting.clients["ann"].run_script(RECORD_FRAMES_SCRIPT)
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

    for client in call.clients.values():
        assert client.list_events("participantDisconnected") == []
        assert client.list_events("trackUnpublished") == []
    check_counters(call, senders, topic, start_time)


def check_counters(call, senders, topic, start_time):
    counts = {name: call.clients[name].run_script("return stopCounter()") for name in senders}
    for sender, receiver in (flow for flow in list_flows(call) if flow[0] in senders):
        client = call.clients[receiver]
        wait_until(lambda: str(counts[sender] - 1) in client.list_texts(sender, topic))
        assert client.list_texts(sender, topic) == list(map(str, range(counts[sender])))
        times = client.list_media_times(sender, "data", start_time - 1)
        gap = max(later - earlier for earlier, later in itertools.pairwise(times))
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
    first, second = GATEWAYS
    check_gateway_fault(call, first, signal.SIGSTOP, gap_limit=4, senders=["ned"])
    check_gateway_fault(call, second, signal.SIGKILL, gap_limit=2, senders=["ned"])


def test_member_that_joins_later_gets_no_replay_of_an_old_message(call):
    """livekit-client sends its last message again after each resumption."""
    ann, joe = call.clients["ann"], call.start_node_client()
    ann.publish_texts(["old"], topic="chat")
    wait_until(lambda: call.clients["wes"].list_texts("ann", "chat"))
    joe.connect_room(call.get_url("site-2"), call.create_livekit_token("joe"))
    time.sleep(1.5)  # A record follows a change within a second.
    call.cluster.processes[GATEWAYS[0]].kill()
    wait_until(lambda: ann.list_events("reconnected"))
    ann.publish_texts(["new"], topic="chat")
    wait_until(lambda: "new" in joe.list_texts("ann", "chat"))
    assert joe.list_texts("ann", "chat") == ["new"]


def test_promises_hold_while_relays_and_directory_nodes_fail(call):
    """test_livekit_network.py has P6, and the test of a kick has P3."""
    ann, joe = call.clients["ann"], call.start_node_client()
    for client in call.clients.values():
        client.run_script(SEND_COUNTER_SCRIPT, "counter")
    directory = sorted(call.cluster.read_nodes("directory"))
    call.cluster.stop_node(directory[0], signal.SIGKILL)
    joe.connect_room(call.get_url("site-1"), call.create_livekit_token("joe"))
    join_time = time.time()
    for sender in call.clients:  # P2
        assert wait_until(lambda: joe.list_media_times(sender, "video"))[0] <= join_time + 2

    call.cluster.stop_node(directory[1], signal.SIGKILL)
    start_time = time.time()
    for site, signal_number in (("site-0", signal.SIGKILL), ("site-2", signal.SIGSTOP)):
        relays = (f"{site}-relay-0", f"{site}-relay-1")
        relay = max(relays, key=lambda name: count_deliveries(call, name))
        call.cluster.processes[relay].send_signal(signal_number)
    script = "await new livekit.Room().connect(...values, { maxRetries: 0 })"
    with pytest.raises(ScriptError, match="directory_unavailable|outcome_unknown"):  # P8
        ann.run_script(script, call.get_url(), call.create_livekit_token("eve"))
    assert max(measure_gaps(call, start_time).values()) <= 1  # P5
    assert all(client.list_events("reconnected") == [] for client in call.clients.values())

    check_counters(call, list(call.clients), "counter", start_time)
    streams = ann.run_script("return Object.values(timestamps)")
    steps = [(end - start) % 2**32 for each in streams for start, end in itertools.pairwise(each)]
    assert len(steps) > 100 and all(0 < step < 2**31 for step in steps)  # P4
    # Only one of the two nodes that return has the join.
    call.cluster.stop_node(directory[2], signal.SIGKILL)
    for name in directory[:2]:
        call.cluster.start_node(name)
    wait_until(lambda: list_members(call) == ["ann", "joe", "ned", "wes"])  # P1
    assert list_blamed_links(list_verdicts(call.cluster)) == set()  # P7


def count_deliveries(call, relay):
    return call.cluster.fetch_json(relay, "/v1/status")["counters"]["delivered_record_count"]


def list_members(call):
    """Returns nothing without a directory majority."""
    result = call.cluster.run_command("call", "show", call.name, "--json", exit_code=None)
    members = json.loads(result.stdout)["members"] if result.returncode == 0 else []
    return sorted(member["identity"] for member in members)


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
    assert list_members(call) == ["ned", "wes"]
