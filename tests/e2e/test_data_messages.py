"""The promises of docs/data.md between all kinds of endpoint, on real processes.

tests/unit/client/data_property_test.cc has many more seeds, and the faults that last.
"""

import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import listcast
import pytest

from harness.local_cluster import wait_until
from livekit_clients import LiveKitMeeting, ScriptError

SEEDS = range(1, 1 + int(os.environ.get("LISTCAST_SEED_COUNT", 1)))
PAGES = ("ann", "bob")
MEMBERS = (*PAGES, "ned", "sam")
# Wraps the page's WebSockets. The page drops what a closed one has yet to deliver.
PAGE_SCRIPT = """
    const { get, set } = Object.getOwnPropertyDescriptor(WebSocket.prototype, "onmessage");
    const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
    Object.assign(window, { readTime: 0, readIntervalMs: 0, abortsHandover: false });
    Object.defineProperty(WebSocket.prototype, "onmessage", {
        set(handler) {
            this.handler = handler;
            this.queue ??= Promise.resolve();
            if (get.call(this)) return;
            set.call(this, (event) => (this.queue = this.queue.then(async () => {
                if (JSON.parse(event.data).type === "data")
                    await sleep(Math.max(readIntervalMs, readTime - performance.now()));
                this.handler?.(event);
            })));
        },
    });
    const sendText = WebSocket.prototype.send;
    WebSocket.prototype.send = function (text) {
        if (!abortsHandover || !JSON.parse(text).handover) return sendText.call(this, text);
        abortsHandover = false;
        this.send = () => {};
        const data = JSON.stringify({ type: "error", code: "draining", message: "", fatal: true });
        setTimeout(() => this.handler?.({ data }), 400);
    };
    window.testRoom = new room.constructor();
    Object.assign(window, { received: [], outcomes: {} });
    testRoom.on("dataReceived", ({ identity, topic }) => received.push([identity, topic]));
    testRoom.on("textReceived", (text, identity) => received.push([`${identity} text`, text]));
    await testRoom.connect(location.origin, values[0]);"""
PAGE_SEND_SCRIPT = """
    const [topic, size, recipients] = values;
    room.localParticipant.sendData(new Uint8Array(size), { topic, recipients })
        .then(({ unconfirmed }) => (outcomes[topic] = unconfirmed));"""
# The SDK receives no texts.
PAGE_TEXT_SCRIPT = """
    room.localParticipant.sendText(values[0])
        .then(({ undelivered }) => undelivered.filter((name) => name !== "sam"))
        .then((names) => (outcomes[`text ${values[0]}`] = names));"""
SETTLED_SCRIPT = """
    const { move, standby } = room.session;
    return room.state === "connected" && !move.predecessor && standby?.liveness.isEstablished;"""


class Call(LiveKitMeeting):
    """Two pages, rtc-node (ned) and the SDK (sam). A message's topic is its number."""

    def join_members(self):
        self.pages = {identity: self.start_chromium() for identity in PAGES}
        for index, (identity, page) in enumerate(self.pages.items()):
            page.open_url(self.cluster.get_gateway_url(f"site-{index}-gateway-0"))
            page.run_script(PAGE_SCRIPT, self.create_token(identity))
        self.ned = self.start_node_client()
        url = self.start_load_balancer("site-0-gateway-0", "site-0-gateway-1")
        self.ned.connect_room(url, self.create_livekit_token("ned"))
        self.events = []
        context = self.enter_context(listcast.Context(self.cluster.cluster_file))
        self.sam = listcast.Client(context, self.create_token("sam"), on_event=self.events.append)
        self.sam.join().wait()
        for page in self.pages.values():
            page.wait_for_script("return room.remoteParticipants.size === 3")
        self.ned.wait_for_script("return room.remoteParticipants.size === 3")
        # The recipients of each message, by sender.
        self.sent = {sender: [] for sender in (*MEMBERS, "ann text", "")}
        self.backend_outcomes = {}
        self.wait_until_settled()

    def wait_until_settled(self):
        for page in self.pages.values():
            page.wait_for_script(SETTLED_SCRIPT)
        self.ned.wait_for_script("return room.connectionState === 1")

    def send_message(self, sender, generator):
        topic = str(len(self.sent[sender]))
        others = [name for name in MEMBERS if name != sender]
        named = generator.sample(others, 2) if generator.random() < 0.3 else []
        size = generator.choice([1] * 9 + [16384])
        if sender == "ann text":
            named = ["bob", "ned"]
            self.pages["ann"].run_script(PAGE_TEXT_SCRIPT, topic)
        elif sender in PAGES:
            self.pages[sender].run_script(PAGE_SEND_SCRIPT, topic, size, named)
        elif sender == "ned":
            self.ned.publish_texts(["x"], topic=topic, destinationIdentities=named)
        elif sender == "sam":
            self.sam.send_data(bytes(size), topic=topic, recipients=named)
        else:
            options = ["--json", f"--topic={topic}", *(f"--to={name}" for name in named)]
            command = ("call", "send", self.name, "x", *options)
            result = self.cluster.run_command(*command, exit_code=None)
            self.backend_outcomes[topic] = json.loads(result.stdout)["unconfirmed"]
        self.sent[sender].append(named or others)

    def send_messages(self, senders, seed, is_done):
        generator = random.Random(seed)
        while not is_done.wait(0.03):
            self.send_message(generator.choice(senders), generator)

    def list_received(self, receiver):
        """Returns the sender and the topic of each message."""
        if receiver in PAGES:
            return self.pages[receiver].run_script("return received")
        if receiver == "sam":
            messages = [item for item in self.events if isinstance(item, listcast.DataMessage)]
            return [(message.sender_identity, message.topic) for message in messages]
        script = """return record.data.map(([sender, topic, text]) => topic === "lk-chat-topic" ?
            [`${sender} text`, JSON.parse(text).message] : [sender, topic])"""
        return self.ned.run_script(script)

    def list_outcomes(self):
        results = [event for event in self.events if isinstance(event, listcast.DataResult)]
        outcomes = [("sam", result.message_id, result.unconfirmed_recipients) for result in results]
        for sender, page in self.pages.items():
            outcomes += [(sender, *entry) for entry in page.run_script("return outcomes").items()]
        return outcomes

    def restart_gateway(self, name, signal_number):
        time.sleep(1)  # A record follows a change within a second.
        self.cluster.stop_node(name, signal_number)
        self.cluster.start_node(name)
        self.cluster.wait_until_ready(name)
        time.sleep(2)  # The load balancer needs two health checks.

    def apply_fault(self, fault, page):
        page.run_script("readIntervalMs = values[0] ? 30 : 0", "slow" in fault)
        gateway = page.run_script("return room.gateway")
        if "stall" in fault:
            # The messages of the other page are unconfirmed when that one moves.
            page.run_script("readTime = performance.now() + 1800")
            (other,) = set(self.pages.values()) - {page}
            gateway = other.run_script("return room.gateway")
        if "abort" in fault:
            page.run_script("abortsHandover = true")
        self.restart_gateway(gateway, signal.SIGKILL if "kill" in fault else signal.SIGTERM)
        page.run_script("readIntervalMs = 0; abortsHandover = false")
        self.wait_until_settled()


@pytest.fixture
def call(make_cluster, tmp_path, livekit_packages):
    cluster = make_cluster(site_count=2, gateways_per_site=2)
    cluster.start_all()
    with Call(cluster, tmp_path.name, livekit_packages) as meeting:
        yield meeting


@pytest.mark.parametrize("seed", SEEDS)
def test_messages_arrive_once_in_order_and_are_confirmed_despite_faults(call, seed):
    call.join_members()
    generator = random.Random(seed)
    faults = ["stall drain", "stall kill", "abort drain", "slow drain", "slow kill"]
    generator.shuffle(faults)
    is_done = threading.Event()
    with ThreadPoolExecutor() as executor:
        groups = (["ann", "ann", "ann text"], ["bob"], ["ned"], ["sam"], [""])
        tasks = [executor.submit(call.send_messages, group, seed, is_done) for group in groups]
        try:
            for fault in faults:
                print(fault, {sender: len(messages) for sender, messages in call.sent.items()})
                call.apply_fault(fault, call.pages[generator.choice(PAGES)])
        finally:
            is_done.set()
    for task in tasks:
        task.result()

    outcome_count = sum(len(call.sent[sender]) for sender in (*PAGES, "sam", "ann text"))
    wait_until(lambda: len(call.list_outcomes()) == outcome_count)
    assert [outcome for outcome in call.list_outcomes() if outcome[-1]] == []
    call.ned.publish_texts(["x"], topic="end")
    call.sam.send_data(b"x", topic="end", recipients=["ned"])
    for receiver in MEMBERS:
        wait_until(lambda: any(topic == "end" for _, topic in call.list_received(receiver)))
        received = call.list_received(receiver)
        for sender, messages in call.sent.items():
            numbers = [int(topic) for name, topic in received if name == sender and topic.isdigit()]
            expected = [number for number, names in enumerate(messages) if receiver in names]
            if sender == "":
                # The backend waits only 2 s, and an unconfirmed message may arrive at any time.
                outcomes = call.backend_outcomes
                assert len(numbers) == len(set(numbers)) and set(numbers) <= set(expected)
                numbers, expected = (
                    [number for number in each if receiver not in outcomes[str(number)]]
                    for each in (numbers, expected)
                )
                assert len(expected) > len(messages) / 2
            assert numbers == expected, f"from {sender!r} to {receiver}"


def test_send_data_fails_for_a_page_that_does_not_confirm(call):
    page = call.start_chromium()
    page.open_url(call.cluster.get_gateway_url("site-0-gateway-0"))
    page.run_script(PAGE_SCRIPT, call.create_token("ann"))
    backend = call.start_node_client()
    script = """await new serverSdk.RoomServiceClient(...values.slice(1))
        .sendData(values[0], Uint8Array.of(1), 0, { topic: "notice" })"""
    values = (call.name, call.get_url(), str(call.key["id"]), call.key["secret"])
    backend.run_script(script, *values)
    page.run_script("readTime = performance.now() + 5000")
    with pytest.raises(ScriptError, match="except ann, who may lack it"):
        backend.run_script(script, *values)
