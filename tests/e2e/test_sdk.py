"""The Python package, and through it the C interface, against a running cluster."""

import asyncio
import os
import re
import subprocess
import sys
import time
from typing import Any, Callable, Iterator

import jwt
import listcast
import pytest
from listcast import ErrorCode, TrackKind

from harness.local_cluster import (
    BUILD_DIRECTORY,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    Cluster,
    wait_until,
)

MintToken = Callable[..., str]


@pytest.fixture
def context(cluster: Cluster) -> Iterator[listcast.Context]:
    with listcast.Context(cluster.cluster_file) as opened:
        yield opened


@pytest.fixture
def mint_token(cluster: Cluster, request: pytest.FixtureRequest) -> MintToken:
    """Mints tokens for the test's own call as a backend does, with a stock JWT library."""
    key = cluster.read_keys()["token"][0]

    def encode_token(
        identity: str, secret: str = key["secret"], algorithm: str = "HS256", **claims: Any
    ) -> str:
        claims = {"call": request.node.name, "sub": identity, "exp": time.time() + 600, **claims}
        claims = {name: value for name, value in claims.items() if value is not None}
        return jwt.encode(claims, secret, algorithm, headers={"kid": key["id"]})

    return encode_token


def join_call(context: listcast.Context, token: str) -> listcast.Client:
    client = listcast.Client(context, token)
    client.join().wait(TIMEOUT_SECONDS)
    return client


def read_event(client: listcast.Client, event_type: Any) -> Any:
    return client.read_event(event_type, timeout=TIMEOUT_SECONDS)


def publish_track(sender: listcast.Client, receiver: listcast.Client, kind: TrackKind) -> int:
    """Returns once `receiver` has seen the track."""
    track_id = sender.publish_track(kind)
    assert read_event(receiver, listcast.Track).track_id == track_id
    return track_id


def get_error_code(function: Callable[[], object]) -> ErrorCode:
    with pytest.raises(listcast.ListcastError) as error:
        function()
    assert str(error.value)
    return error.value.code


def test_events_carry_every_field(context: listcast.Context, mint_token: MintToken) -> None:
    ann, bob = join_call(context, mint_token("änn")), join_call(context, mint_token("bob"))
    ann_id = ann.get_member_id()
    assert read_event(bob, listcast.Roster).members == {"änn": ann_id, "bob": bob.get_member_id()}
    assert bob.get_roster().members["änn"] == ann_id
    assert (ann.identity, ann.get_state()) == ("änn", listcast.MembershipState.JOINED)

    track_id = ann.publish_track(TrackKind.VIDEO, codec="vp8", label="camera")
    track = (ann_id, track_id, TrackKind.VIDEO, "vp8", "camera", 0, 0, False)
    assert read_event(bob, listcast.Track) == (listcast.TrackEvent.PUBLISHED, *track)
    assert ann.send(track_id, b"a\0b", is_keyframe=True, is_end_of_frame=False) == 0
    assert ann.send(track_id, b"c", is_keyframe=True) == 1
    assert [read_event(bob, listcast.Packet) for _ in range(2)] == [
        (ann_id, "änn", track_id, TrackKind.VIDEO, 0, True, False, b"a\0b"),
        (ann_id, "änn", track_id, TrackKind.VIDEO, 1, True, True, b"c"),
    ]
    statistics = bob.get_statistics()
    assert statistics.delivered_payload_bytes == 4
    assert statistics.mode == listcast.TransportMode.RELAY
    assert 0 != statistics.primary_relay != statistics.remote_relay != 0

    bob.request_keyframe(ann_id, track_id)
    assert read_event(ann, listcast.KeyframeRequest).track_id == track_id
    ann.set_track_muted(track_id, True)
    assert read_event(bob, listcast.Track).is_muted
    assert get_error_code(lambda: ann.send(track_id, b"x")) == ErrorCode.TRACK_MUTED
    ann.unpublish_track(track_id)
    assert read_event(bob, listcast.Track).event == listcast.TrackEvent.UNPUBLISHED

    join_call(context, mint_token("bob"))
    assert read_event(bob, listcast.Removal).reason == listcast.RemovalReason.REPLACED


def test_data_messages_carry_every_field(context: listcast.Context, mint_token: MintToken) -> None:
    ann, bob = join_call(context, mint_token("änn")), join_call(context, mint_token("bob"))
    payload = bytes(range(256)) * 64
    message_id = bob.send_data(payload, topic="tópic", recipients=["änn", "nobody"])
    message = (bob.get_member_id(), "bob", message_id, "tópic", True, payload)
    assert read_event(ann, listcast.DataMessage) == message
    assert read_event(bob, listcast.DataResult) == (message_id, ["nobody"])
    bob.send_data(b"", is_reliable=False)
    assert read_event(ann, listcast.DataMessage)[3:] == ("", False, b"")
    assert get_error_code(lambda: bob.send_data(payload + b"x")) == ErrorCode.PAYLOAD_TOO_LARGE


def test_filtered_packets_are_reported_as_skipped(
    context: listcast.Context, mint_token: MintToken
) -> None:
    ann, bob = join_call(context, mint_token("ann")), join_call(context, mint_token("bob"))
    track_id = publish_track(ann, bob, TrackKind.AUDIO)

    def wait_until_applied(request: listcast.Request) -> None:
        request.wait(TIMEOUT_SECONDS)
        ann.read_membership().wait(TIMEOUT_SECONDS)

    wait_until_applied(bob.set_source_filter(["cat"], include=True))
    ann.send(track_id, b"excluded")
    wait_until_applied(bob.join_source("ann"))
    ann.send(track_id, b"included")
    gap = read_event(bob, listcast.Gap)
    assert gap == (ann.get_member_id(), "ann", track_id, 0, 1, listcast.GapReason.SKIPPED, 1)
    assert read_event(bob, listcast.Packet).payload == b"included"


def test_queued_packets_do_not_outlive_a_leave(
    context: listcast.Context, mint_token: MintToken
) -> None:
    ann, bob = join_call(context, mint_token("ann")), join_call(context, mint_token("bob"))
    ann.send(publish_track(ann, bob, TrackKind.AUDIO), b"queued")
    wait_until(lambda: bob.get_statistics().delivered_packet_count == 1)
    bob.leave_source("ann")
    assert read_event(bob, listcast.Gap)[3:] == (0, 1, listcast.GapReason.SKIPPED, 1)
    bob.close()
    assert get_error_code(bob.read_event) == ErrorCode.INVALID_STATE


def test_bad_tokens_are_refused(context: listcast.Context, mint_token: MintToken) -> None:
    def get_join_error(token: str) -> ErrorCode:
        return get_error_code(lambda: join_call(context, token))

    assert get_join_error(mint_token("ann", secret="x" * 32)) == ErrorCode.INVALID_TOKEN
    assert get_join_error(mint_token("ann", exp=time.time() - 600)) == ErrorCode.TOKEN_EXPIRED
    for token in (
        "not a token",
        mint_token("ann", secret="", algorithm="none"),
        mint_token("ann", exp=None),
        mint_token("ann", call=None),
        mint_token("a" * 129),
    ):
        assert get_join_error(token) in (ErrorCode.INVALID_ARGUMENT, ErrorCode.INVALID_TOKEN)
    assert list(join_call(context, mint_token("bob")).get_roster().members) == ["bob"]


def test_token_without_publish_grant_cannot_send(
    context: listcast.Context, mint_token: MintToken
) -> None:
    ann = join_call(context, mint_token("ann", publish=False))
    code = get_error_code(lambda: ann.send(ann.publish_track(TrackKind.AUDIO), b"x"))
    assert code == ErrorCode.PERMISSION_DENIED


def test_token_is_refreshed_mid_call(context: listcast.Context, mint_token: MintToken) -> None:
    expiry = time.time() + 3
    ann = join_call(context, mint_token("ann", exp=expiry))
    bob = join_call(context, mint_token("bob"))
    member_id, track_id = ann.get_member_id(), publish_track(ann, bob, TrackKind.AUDIO)
    assert get_error_code(lambda: ann.refresh_token(mint_token("eve"))) == ErrorCode.INVALID_TOKEN
    ann.refresh_token(mint_token("ann"))
    while time.time() < expiry + 1:
        sequence = ann.send(track_id, b"x")
        packet = read_event(bob, listcast.Packet)
        assert (packet.sender_id, packet.sequence) == (member_id, sequence)
        time.sleep(0.02)
    ann.leave().wait(TIMEOUT_SECONDS)
    ann.join().wait(TIMEOUT_SECONDS)


def test_payload_limit(context: listcast.Context, mint_token: MintToken) -> None:
    ann, bob = join_call(context, mint_token("ann")), join_call(context, mint_token("bob"))
    track_id = publish_track(ann, bob, TrackKind.AUDIO)
    payload = bytes(range(256)) * 8
    with pytest.raises(listcast.ListcastError, match="payload_too_large.*2049.*2048"):
        ann.send(track_id, payload + b"x")
    assert get_error_code(lambda: ann.send(track_id, b"")) == ErrorCode.INVALID_ARGUMENT
    assert get_error_code(lambda: ann.send(track_id + 256, b"x")) == ErrorCode.INVALID_ARGUMENT
    assert ann.send(track_id, payload) == 0
    assert read_event(bob, listcast.Packet).payload == payload


def test_13th_member_is_refused_until_one_leaves(
    cluster: Cluster, context: listcast.Context, mint_token: MintToken
) -> None:
    members = [join_call(context, mint_token(f"member{index}")) for index in range(12)]
    late_member = listcast.Client(context, mint_token("late"))
    assert get_error_code(late_member.join().wait) == ErrorCode.CALL_FULL
    result = cluster.run_command("join", "--token", mint_token("bridge"), exit_code=1)
    assert "call_full" in result.stderr
    members[0].leave().wait(TIMEOUT_SECONDS)
    late_member.join().wait(TIMEOUT_SECONDS)
    assert len(late_member.get_roster().members) == 12


def test_handler_can_close_its_client(context: listcast.Context, mint_token: MintToken) -> None:
    ann = join_call(context, mint_token("ann"))
    codes = []

    def close_client(event: listcast.Event) -> None:
        if isinstance(event, listcast.Track):
            codes.append(get_error_code(bob.read_membership().wait))
            codes.append(get_error_code(context.close))
            bob.close()

    bob = listcast.Client(context, mint_token("bob"), on_event=close_client)
    bob.join()
    wait_until(lambda: len(ann.get_roster().members) == 2)
    ann.publish_track(TrackKind.AUDIO)
    wait_until(lambda: len(ann.get_roster().members) == 1)
    assert codes + [get_error_code(bob.join)] == [ErrorCode.INVALID_STATE] * 3


def test_runs_in_asyncio_loop(cluster: Cluster, mint_token: MintToken) -> None:
    async def read_roster() -> listcast.Roster:
        events: asyncio.Queue[listcast.Event] = asyncio.Queue()
        cluster_text = cluster.cluster_file.read_text()
        with listcast.Context(cluster_text=cluster_text, own_thread=False) as context:
            asyncio.get_running_loop().add_reader(context, context.process_events)
            listcast.Client(context, mint_token("ann"), on_event=events.put_nowait).join()
            while not isinstance(event := await events.get(), listcast.Roster):
                pass
            asyncio.get_running_loop().remove_reader(context)
            return event

    assert list(asyncio.run(asyncio.wait_for(read_roster(), TIMEOUT_SECONDS)).members) == ["ann"]


def test_interpreter_exit_leaves_the_call(
    cluster: Cluster, context: listcast.Context, mint_token: MintToken
) -> None:
    ann = join_call(context, mint_token("ann"))
    script = "import listcast, sys; listcast.Client(listcast.Context(sys.argv[1]), sys.argv[2])"
    command = [sys.executable, "-B", "-c", f"{script}.join().wait()", cluster.cluster_file]
    subprocess.run(
        [*command, mint_token("bob")],
        cwd=SOURCE_DIRECTORY / "python",
        timeout=TIMEOUT_SECONDS,
        check=True,
    )
    ann.read_membership().wait(TIMEOUT_SECONDS)
    assert list(ann.get_roster().members) == ["ann"]


def test_closed_client_leaves_after_a_long_directory_outage(own_cluster: Cluster) -> None:
    cluster = own_cluster
    with listcast.Context(cluster.cluster_file) as context:
        ann, bob = (join_call(context, cluster.create_token("call", n)) for n in ("ann", "bob"))
        for name in cluster.read_nodes("directory"):
            cluster.stop_node(name)
        bob.close()
        time.sleep(6)
        for name in cluster.read_nodes("directory"):
            cluster.start_node(name)
        # A silent member expires much later.
        wait_until(lambda: list(ann.get_roster().members) == ["ann"], 15)


def test_closed_clients_whose_joins_reached_no_replica_release_their_sockets(
    own_cluster: Cluster,
) -> None:
    with listcast.Context(own_cluster.cluster_file) as context:
        token = own_cluster.create_token("call", "ann")
        for name in own_cluster.read_nodes("directory"):
            own_cluster.stop_node(name)
        initial_descriptor_count = len(os.listdir("/proc/self/fd"))
        for _ in range(20):
            with listcast.Client(context, token) as client:
                client.join()
        wait_until(lambda: len(os.listdir("/proc/self/fd")) <= initial_descriptor_count, 15)


INTERRUPTED_SCRIPT = """
import os, signal, sys, threading, time, listcast
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
def interrupt_later(signal_number):
    threading.Timer(0.2, os.kill, (os.getpid(), signal_number)).start()
context = listcast.Context(sys.argv[1], own_thread=sys.argv[3] == "wait")
def handle_event(event):
    interrupt_later(signal.SIGTERM if sys.argv[3] == "exit" else signal.SIGINT)
    time.sleep(600)
try:
    if sys.argv[3] == "wait":
        request = listcast.Client(context, sys.argv[2]).join()
        interrupt_later(signal.SIGINT)
        request.wait(600)
    listcast.Client(context, sys.argv[2], on_event=handle_event).join()
    while True:
        context.process_events(1)
except KeyboardInterrupt:
    sys.exit(9)
"""


@pytest.mark.parametrize("case, exit_code", [("handler", 9), ("exit", 7), ("wait", 9)])
def test_signal_interrupts_a_handler_or_a_wait(
    make_cluster: Callable[..., Cluster], case: str, exit_code: int
) -> None:
    # No node runs, so the join stays open for seconds, and is then refused.
    cluster = make_cluster()
    arguments = [cluster.cluster_file, cluster.create_token("call", "ann"), case]
    result = subprocess.run(
        [sys.executable, "-c", INTERRUPTED_SCRIPT, *arguments],
        env={**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert (result.returncode, result.stderr) == (exit_code, "")


def test_library_exports_only_its_interface() -> None:
    command = ["nm", "--dynamic", "--defined-only", "--demangle", "--just-symbols"]
    output = subprocess.check_output([*command, BUILD_DIRECTORY / "lib/liblistcast.so"], text=True)
    symbols = {line.split("@")[0] for line in output.splitlines()}
    symbols = {name for name in symbols if not re.fullmatch(r"LISTCAST_(0|CXX_\d+)", name)}
    methods = {name for name in symbols if re.match(r"listcast::(Client|Context)::", name)}
    header = (SOURCE_DIRECTORY / "include/listcast/listcast.h").read_text()
    assert methods and symbols - methods == set(re.findall(r"\b(listcast_\w+)\(", header))


def test_send_accepts_any_buffer(context: listcast.Context, mint_token: MintToken) -> None:
    client = join_call(context, mint_token("ann"))
    track_id = client.publish_track(TrackKind.AUDIO)
    client.send(track_id, bytearray(3))
    client.send(track_id, memoryview(bytes(10))[2:7])
    assert client.get_statistics().sent_payload_bytes == 8
    with pytest.raises(TypeError, match="bytes-like"):
        client.send(track_id, "text")  # type: ignore[arg-type]


FORKING_PROGRAM = """
import os, sys, listcast
context = listcast.Context(sys.argv[1])
client = listcast.Client(context, sys.argv[2])
client.join().wait()
if os.fork() == 0:
    try:
        client.leave()
    except listcast.ListcastError as error:
        print(error.code.name)
    sys.exit(0)
os.wait()
client.read_membership().wait()
print(*client.get_roster().members)
"""


def test_forked_process_leaves_its_parent_in_the_call(
    cluster: Cluster, mint_token: MintToken
) -> None:
    command = [sys.executable, "-Bc", FORKING_PROGRAM, str(cluster.cluster_file), mint_token("ann")]
    environment = {**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")}
    output = subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_SECONDS)
    assert output.split() == ["INVALID_STATE", "ann"]


def test_refused_token_refresh(context: listcast.Context, mint_token: MintToken) -> None:
    client = join_call(context, mint_token("ann"))
    request = client.request_token_refresh(mint_token("ann", secret="x" * 40))
    assert get_error_code(request.wait) == ErrorCode.INVALID_TOKEN
    client.leave().wait(TIMEOUT_SECONDS)
    client.join().wait(TIMEOUT_SECONDS)


DESCRIPTOR_LIMIT_SCRIPT = """
import resource, sys, listcast
context = listcast.Context(sys.argv[1])
client = listcast.Client(context, sys.argv[2])
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
for operation in (client.join().wait, lambda: listcast.Context(urls=sys.argv[3])):
    try:
        operation()
    except listcast.ListcastError as error:
        print(error.code.name)
"""


def test_tunnel_and_url_requests_fail_at_the_descriptor_limit(
    make_cluster: Callable[..., Cluster]
) -> None:
    # No node runs, so the client tries a tunnel.
    cluster = make_cluster(gateways_per_site=1)
    url = cluster.get_gateway_url("site-0-gateway-0")
    arguments = [cluster.cluster_file, cluster.create_token("call", "ann"), url]
    result = subprocess.run(
        [sys.executable, "-c", DESCRIPTOR_LIMIT_SCRIPT, *arguments],
        env={**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.stdout.split() == ["DIRECTORY_UNAVAILABLE", "SYSTEM_ERROR"]
    assert "cannot start the HTTP thread" in result.stderr
