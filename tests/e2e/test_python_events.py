"""The Python package reports every event or a gap, under queue overflow and under signals."""

import contextlib
import gc
import itertools
import os
import queue
import signal
import subprocess
import sys
import threading
import time
import weakref
from types import FrameType
from typing import Any, Callable, Iterator

import listcast
import pytest
from listcast import Gap, GapReason, Packet, TrackKind, _event_queue, _events
from listcast._handle import Handle

from harness.local_cluster import SOURCE_DIRECTORY, TIMEOUT_SECONDS, Cluster, wait_until


@pytest.fixture
def context(cluster: Cluster) -> Iterator[listcast.Context]:
    with listcast.Context(cluster.cluster_file) as opened:
        yield opened


def join_call(cluster: Cluster, context: listcast.Context, call: str, name: str) -> listcast.Client:
    client = listcast.Client(context, cluster.create_token(call, name))
    client.join().wait(TIMEOUT_SECONDS)
    return client


def test_queue_overflow_reports_a_gap_and_keeps_other_events(
    cluster: Cluster, context: listcast.Context, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_event_queue, "MAX_EVENT_COUNT", 20)
    ann, bob = (join_call(cluster, context, "overflow", name) for name in ("ann", "bob"))
    track_id = ann.publish_track(TrackKind.VIDEO)
    bob.read_event(listcast.Track, timeout=TIMEOUT_SECONDS)
    ann.publish_track(TrackKind.AUDIO, label="unread")
    for index in range(100):
        ann.send(track_id, b"x", is_keyframe=index == 0)
    wait_until(lambda: bob.get_statistics().delivered_packet_count == 100)
    # The statistics count a packet before its event is in the queue.
    wait_until(lambda: bob.dropped_event_count >= 80)

    events: list[listcast.Event] = []
    while not (events and isinstance(events[-1], Packet) and events[-1].sequence == 99):
        events.append(bob.read_event(timeout=TIMEOUT_SECONDS))
    [gap] = [event for event in events if isinstance(event, Gap)]
    assert (gap.first_sequence, gap.reason) == (0, GapReason.LOST)
    assert gap.packet_count == bob.dropped_event_count >= 80
    sequences = [event.sequence for event in events if isinstance(event, Packet)]
    assert sequences == list(range(gap.packet_count, 100))
    labels = [event.label for event in events if isinstance(event, listcast.Track)]
    assert labels == ["unread"] or bob.read_event(listcast.Track, timeout=5).label == "unread"


def test_queue_keeps_the_order_of_each_track_and_stays_bounded(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(_event_queue, "MAX_EVENT_COUNT", 4)
    requests = []
    queue = _event_queue.EventQueue()
    queue.push_event(listcast.KeyframeRequest(3))
    queue.push_event(Gap(1, "ann", 0, 0, 5, GapReason.SKIPPED, 5))
    packets = [Packet(1, "ann", 0, TrackKind.VIDEO, n, False, True, b"x") for n in range(5, 1005)]
    for packet in packets:
        queue.push_event(packet)
    events = [queue.pop_event(object, 0, lambda *track: requests.append(track)) for _ in range(6)]
    gap = Gap(1, "ann", 0, 0, 1001, GapReason.LOST, 1001)
    assert events == [listcast.KeyframeRequest(3), gap, *packets[-4:]]
    assert requests == [(1, 0)]


def read_after_overflow(events: list[listcast.Event]) -> list[listcast.Event]:
    queue = _event_queue.EventQueue()
    packet = Packet(9, "cat", 0, TrackKind.AUDIO, 0, False, True, b"x")
    for event in [*events, *[packet] * _event_queue.MAX_EVENT_COUNT]:
        queue.push_event(event)
    read_events: list[listcast.Event] = []
    with contextlib.suppress(TimeoutError):
        while True:
            read_events.append(queue.pop_event(object, 0, print))
    return [event for event in read_events if event is not packet]


def test_overflow_merges_no_gaps_across_a_rejoin() -> None:
    result = listcast.RequestResult(
        1, listcast.RequestKind.JOIN, listcast.RequestOutcome.SAVED, listcast.ErrorCode.OK,
        "", 1, 1, 2,
    )
    former_gap = Gap(1, "ann", 0, 50, 5, GapReason.LOST, 55)
    events = [former_gap, result, Gap(1, "bob", 0, 0, 2, GapReason.LOST, 2)]
    assert read_after_overflow(events) == events


def test_overflow_reports_no_sequence_jump_as_lost() -> None:
    packet = Packet(1, "ann", 0, TrackKind.AUDIO, 2**32, False, True, b"x")
    events = read_after_overflow([Gap(1, "ann", 0, 0, None, GapReason.SKIPPED, 2**32), packet])
    assert events == [Gap(1, "ann", 0, 0, None, GapReason.INTERRUPTED, 2**32 + 1)]


@pytest.mark.parametrize("method", ["push_event", "pop_event"])
def test_exception_at_any_bytecode_loses_and_repeats_no_event(
    monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    """Python 3.9 runs a signal handler between any two bytecodes."""
    monkeypatch.setattr(_event_queue, "MAX_EVENT_COUNT", 2)
    packets = [Packet(1, "ann", 0, TrackKind.AUDIO, n, False, True, b"x") for n in range(5)]

    def raise_at_index(frame: FrameType, trace_event: str, _: object) -> Any:
        frame.f_trace_opcodes = True
        is_moving = frame.f_code.co_name in ("_drop_oldest_event", "_retain_next_event")
        if trace_event == "opcode" and is_moving and next(indexes) == raising_index:
            raise KeyboardInterrupt
        return raise_at_index

    for raising_index in itertools.count():
        indexes = itertools.count()
        queue = _event_queue.EventQueue()
        for packet in packets[:-1]:
            queue.push_event(packet)
        events = []
        with contextlib.suppress(KeyboardInterrupt):
            sys.settrace(raise_at_index)
            if method == "pop_event":
                events.append(queue.pop_event(object, 0, print))
            else:
                queue.push_event(packets[-1])
        sys.settrace(None)
        if method == "pop_event":
            queue.push_event(packets[-1])
        with contextlib.suppress(TimeoutError):
            while True:
                events.append(queue.pop_event(object, 0, print))
        ranges = [range(event.first_sequence, event.next_sequence)
                  if isinstance(event, Gap) else [event.sequence] for event in events]
        assert list(itertools.chain(*ranges)) == list(range(5)), raising_index
        if next(indexes) <= raising_index:
            break
    assert raising_index > 10


SCRIPT_PROLOGUE = """
import faulthandler, signal, sys, threading, time, listcast
faulthandler.dump_traceback_later(20, exit=True)
case, cluster_file, sender_token, receiver_token = sys.argv[1:]
sender = listcast.Client(listcast.Context(cluster_file), sender_token)
sender.join().wait()
track_id = sender.publish_track(listcast.TrackKind.AUDIO)
def send_packets():
    for _ in range(1000):
        sender.send(track_id, b"x")
        time.sleep(0.001)
thread = threading.Thread(target=send_packets)
"""

INTERRUPT_SCRIPT = """
events = []
def append_event(event):
    events.append(event)
context = listcast.Context(cluster_file, own_thread=False)
handler = {"function": append_event, "builtin": events.append, "queue": None}[case]
receiver = listcast.Client(context, receiver_token, on_event=handler)
receiver.join().wait()
def interrupt(_, frame):
    if "listcast" in frame.f_globals["__name__"] or frame.f_code is append_event.__code__:
        raise KeyboardInterrupt
signal.signal(signal.SIGALRM, interrupt)
thread.start()
interrupt_count = 0
while thread.is_alive():
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.0003)
        context.process_events(0.1)
    except KeyboardInterrupt:
        interrupt_count += 1
signal.signal(signal.SIGALRM, signal.SIG_IGN)
try:
    while case == "queue":
        events.append(receiver.read_event(timeout=0))
except TimeoutError:
    pass
sequences = []
for event in events:
    if isinstance(event, listcast.Packet):
        sequences.append(event.sequence)
    elif isinstance(event, listcast.Gap):
        sequences.extend(range(event.first_sequence, event.next_sequence))
assert interrupt_count > 0 and sequences and sequences == list(range(len(sequences))), sequences
"""

# A signal handler can run at any line of the package. The trace function stands for one.
REENTRY_SCRIPT = """
def use_receiver(event):
    if isinstance(event, listcast.Packet):
        receiver.get_state()
context = listcast.Context(cluster_file)
handler = use_receiver if case == "call" else None
receiver = listcast.Client(context, receiver_token, on_event=handler)
receiver.join().wait()
thread.start()
visited_lines = set()
def trace_line(frame, *_):
    line = frame.f_code, frame.f_lineno
    if "listcast" in frame.f_globals["__name__"] and line not in visited_lines:
        visited_lines.add(line)
        time.sleep(0.01)
        receiver.leave_source("nobody")
    return trace_line

while receiver.get_statistics().delivered_packet_count == 0:
    time.sleep(0.01)
sys.settrace(trace_line)
receiver.get_state() if case == "call" else receiver.read_event(listcast.Packet)
sys.settrace(None)
thread.join()
assert visited_lines
"""


# The signal arrives while the library destroys the client, which waits for the handler.
CLOSE_SCRIPT = """
is_in_handler = threading.Event()
def send_signal(event):
    if isinstance(event, listcast.Packet):
        is_in_handler.set()
        while listcast._events.handlers.get(handler_key):
            time.sleep(0.01)
        time.sleep(0.2)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
context = listcast.Context(cluster_file)
receiver = listcast.Client(context, receiver_token, on_event=send_signal)
handler_key = max(listcast._events.handlers)
receiver.join().wait()
while not is_in_handler.wait(0.01):
    sender.send(track_id, b"x")
(receiver if case == "client" else context).close()
time.sleep(5)
sys.exit("the SystemExit of the signal handler was discarded")
"""

CLOSE_IN_HANDLER_SCRIPT = """
def stop_program(*_):
    context.close()
    sys.exit(0)
def raise_signal(event):
    if isinstance(event, listcast.Packet):
        signal.raise_signal(signal.SIGTERM)
signal.signal(signal.SIGTERM, stop_program)
context = listcast.Context(cluster_file, own_thread=False)
receiver = listcast.Client(context, receiver_token, on_event=raise_signal)
receiver.join().wait()
for _ in range(1000):
    sender.send(track_id, b"x")
    context.process_events(0.01)
sys.exit("the signal handler has not ended the program")
"""

CLOSE_IN_WAIT_SCRIPT = """
import ctypes, os
def stop_program(*_):
    context.close()
    sender.read_membership().wait()
    os._exit(len(sender.get_roster().members) - 1)
context = listcast.Context(cluster_file, own_thread=False)
listcast.Client(context, receiver_token).join().wait()
signal.signal(signal.SIGALRM, stop_program)
# Only the signal ends this wait, so no callback is running when it arrives.
listcast.context.library.listcast_process_events = ctypes.CDLL(None).pause
signal.alarm(1)
context.process_events()
"""

# The trace function stands for a signal that has arrived while the library ran.
CLOSE_AT_CALLBACK_ENTRY_SCRIPT = """
import atexit, os
def check_leave():
    sender.read_membership().wait()
    os._exit(len(sender.get_roster().members) - 1)
def stop_program(frame, *_):
    if frame.f_code.co_name == "_dispatch_event":
        context.close()
        sys.exit(0)
atexit.register(check_leave)
context = listcast.Context(cluster_file, own_thread=False)
receiver = listcast.Client(context, receiver_token)
receiver.join().wait()
sys.settrace(stop_program)
receiver.read_membership().wait()
sys.exit("the signal handler has not ended the program")
"""


def run_script(cluster: Cluster, script: str, case: str) -> None:
    tokens = [cluster.create_token(f"script-{case}", name) for name in ("ann", "bob")]
    result = subprocess.run(
        [sys.executable, "-B", "-c", SCRIPT_PROLOGUE + script, case, cluster.cluster_file, *tokens],
        env={**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "python")},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("case", ["function", "builtin", "queue"])
def test_keyboard_interrupt_loses_and_repeats_no_event(cluster: Cluster, case: str) -> None:
    run_script(cluster, INTERRUPT_SCRIPT, case)


@pytest.mark.parametrize("case", ["read", "call"])
def test_signal_handler_can_change_the_filter_at_any_line(cluster: Cluster, case: str) -> None:
    run_script(cluster, REENTRY_SCRIPT, case)


@pytest.mark.parametrize("case", ["client", "context"])
def test_close_passes_on_the_exception_of_a_signal_handler(cluster: Cluster, case: str) -> None:
    run_script(cluster, CLOSE_SCRIPT, case)


def test_signal_handler_can_close_the_context_during_an_event_handler(cluster: Cluster) -> None:
    run_script(cluster, CLOSE_IN_HANDLER_SCRIPT, "close")


def test_close_in_a_signal_handler_that_interrupts_a_wait_saves_the_leave(cluster: Cluster) -> None:
    run_script(cluster, CLOSE_IN_WAIT_SCRIPT, "wait")


def test_close_in_a_signal_handler_at_a_callbacks_entry_saves_the_leave(cluster: Cluster) -> None:
    run_script(cluster, CLOSE_AT_CALLBACK_ENTRY_SCRIPT, "entry")


@pytest.mark.parametrize("is_in_handler", [False, True])
def test_close_leaves_no_destruction_to_another_threads_call(
    is_in_handler: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_events.dispatch_state, "is_in_handler", is_in_handler)
    monkeypatch.setattr("listcast._handle._CLOSE_TIMEOUT_SECONDS", TIMEOUT_SECONDS, raising=False)
    is_calling, is_closing = threading.Event(), threading.Event()
    thread_ids: list[int] = []
    handle = Handle(
        "client", None, lambda _: thread_ids.append(threading.get_ident()), is_closing.set
    )

    def run_call(_: None) -> int:
        is_calling.set()
        is_closing.wait()
        time.sleep(0.05)
        return 0

    threading.Thread(target=handle.call, args=[run_call]).start()
    is_calling.wait()
    handle.close()
    assert thread_ids == [threading.get_ident()]


@pytest.mark.xfail(reason="the context keeps every open client", raises=AssertionError)
def test_deleting_a_client_leaves_the_call(cluster: Cluster, context: listcast.Context) -> None:
    ann, bob = (join_call(cluster, context, "delete", name) for name in ("ann", "bob"))
    reference = weakref.ref(bob)
    del bob
    gc.collect()
    assert reference() is None
    wait_until(lambda: list(ann.get_roster().members) == ["ann"])


def run_in_handler(cluster: Cluster, context: listcast.Context, function: Callable[[], Any]) -> Any:
    """Returns the result of `function`, which a client's first event calls."""
    functions = [function]
    results: queue.Queue[Any] = queue.Queue()

    def handle_event(*_: Any) -> None:
        if functions:
            results.put(functions.pop()())

    token = cluster.create_token(function.__name__, "ann")
    listcast.Client(context, token, on_event=handle_event).join()
    return results.get(timeout=2 * TIMEOUT_SECONDS)


def test_child_that_a_handler_forks_can_wait(cluster: Cluster, context: listcast.Context) -> None:
    token = cluster.create_token("child", "bob")

    def join_in_child() -> int:
        if process_id := os.fork():
            return os.waitpid(process_id, 0)[1]
        try:
            with listcast.Context(cluster.cluster_file) as child_context:
                listcast.Client(child_context, token).join().wait(TIMEOUT_SECONDS)
            os._exit(0)
        finally:
            os._exit(1)

    assert run_in_handler(cluster, context, join_in_child) == 0


def test_child_that_a_handler_forks_ends_with_sys_exit(
    cluster: Cluster, context: listcast.Context
) -> None:
    def exit_in_child() -> int:
        if not (process_id := os.fork()):
            sys.exit(0)
        time.sleep(1)
        os.kill(process_id, signal.SIGKILL)
        return os.waitpid(process_id, 0)[1]

    assert run_in_handler(cluster, context, exit_in_child) == 0


def test_child_that_a_handler_forks_can_be_terminated(
    cluster: Cluster, context: listcast.Context
) -> None:
    def terminate_forked_child() -> int:
        # `preexec_fn` selects fork instead of vfork.
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, preexec_fn=os.getpid) as child:
            child.terminate()
        return child.returncode

    assert run_in_handler(cluster, context, terminate_forked_child) == -signal.SIGTERM


@pytest.mark.xfail(reason="vfork runs no handler that resets the mask", raises=AssertionError)
def test_child_that_a_handler_starts_can_be_terminated(
    cluster: Cluster, context: listcast.Context
) -> None:
    def terminate_child() -> int:
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
            child.terminate()
        return child.returncode

    assert run_in_handler(cluster, context, terminate_child) < 0


def test_refused_source_filter_keeps_queued_packets(
    cluster: Cluster, context: listcast.Context
) -> None:
    ann, bob = (join_call(cluster, context, "refused", name) for name in ("ann", "bob"))
    track_id = ann.publish_track(TrackKind.AUDIO)
    bob.read_event(listcast.Track, timeout=TIMEOUT_SECONDS)
    for _ in range(3):
        ann.send(track_id, b"x")
    # The third is counted only after the second is queued.
    wait_until(lambda: bob.get_statistics().delivered_packet_count == 3)
    with pytest.raises(listcast.ListcastError):
        bob.set_source_filter(["ann", *map(str, range(64))]).wait()
    assert bob.read_event(Packet, timeout=0.5).payload == b"x"
    bob.set_source_filter(["cat"], include=True)
    assert bob.read_event(Gap, timeout=0.5)[3:] == (1, 1, GapReason.SKIPPED, 2)


def test_get_roster_passes_on_the_exception_of_a_signal_handler(
    cluster: Cluster, context: listcast.Context, monkeypatch: pytest.MonkeyPatch
) -> None:
    def raise_timeout(_: object) -> None:
        raise TimeoutError

    ann = join_call(cluster, context, "roster", "ann")
    monkeypatch.setattr("listcast._events.convert_roster", raise_timeout)
    with pytest.raises(TimeoutError):
        ann.get_roster()


def test_source_filter_refuses_a_single_string(cluster: Cluster, context: listcast.Context) -> None:
    ann = join_call(cluster, context, "filter", "ann")
    with pytest.raises(listcast.ListcastError, match="identities") as error:
        ann.set_source_filter("bob")
    assert error.value.code == listcast.ErrorCode.INVALID_ARGUMENT


def list_confirmed_ids(sender: listcast.Client, count: int) -> list[int]:
    results = [sender.read_event(listcast.DataResult, timeout=20) for _ in range(count)]
    return [result.message_id for result in results if not result.unconfirmed_recipients]


def test_full_queue_stops_reliable_messages_and_drops_none(
    cluster: Cluster, context: listcast.Context, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_event_queue, "MAX_EVENT_COUNT", 20)
    bob = join_call(cluster, context, "full", "bob")
    events: list[listcast.Event] = []
    ann = listcast.Client(context, cluster.create_token("full", "ann"), on_event=events.append)
    ann.join().wait(TIMEOUT_SECONDS)

    def count_results() -> int:
        return sum(isinstance(event, listcast.DataResult) for event in list(events))

    ids = [ann.send_data(b"x") for _ in range(200)]
    wait_until(lambda: count_results() >= 50)
    time.sleep(0.5)
    assert count_results() <= 60
    assert [bob.read_event(listcast.DataMessage, timeout=5).message_id for _ in ids] == ids
    wait_until(lambda: count_results() == len(ids))


@pytest.mark.parametrize("is_filter", [False, True], ids=["leave", "filter"])
def test_confirmed_messages_stay_in_the_queue(
    cluster: Cluster, context: listcast.Context, is_filter: bool
) -> None:
    bob, ann = (join_call(cluster, context, f"kept-{is_filter}", name) for name in ("bob", "ann"))
    message_id = ann.send_data(b"x")
    assert list_confirmed_ids(ann, 1) == [message_id]
    (bob.leave_source("ann") if is_filter else bob.leave()).wait(TIMEOUT_SECONDS)
    assert bob.read_event(listcast.DataMessage, timeout=0).message_id == message_id


def test_client_that_is_closed_confirms_only_what_its_handler_got(
    cluster: Cluster, context: listcast.Context
) -> None:
    received_ids: list[int] = []

    def handle_event(event: listcast.Event) -> None:
        if isinstance(event, listcast.DataMessage):
            received_ids.append(event.message_id)
            # The later messages arrive meanwhile, and `close` waits for this handler.
            time.sleep(0.3 if len(received_ids) == 2 else 0)

    with listcast.Context(cluster.cluster_file) as other_context:
        token = cluster.create_token("closed", "bob")
        bob = listcast.Client(other_context, token, on_event=handle_event)
        bob.join().wait(TIMEOUT_SECONDS)
        ann = join_call(cluster, context, "closed", "ann")
        for _ in range(60):
            ann.send_data(b"x")
        wait_until(lambda: len(received_ids) >= 2)
        bob.close()
        assert set(list_confirmed_ids(ann, 60)) <= set(received_ids)
