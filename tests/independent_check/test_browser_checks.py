"""Each check of a browser recording must fail on a planted violation."""
import itertools

import pytest

from independent_check.browser.checks import MEMBERS, PUBLISHERS, check_recording

FRAME_TIMES = [index / 10 for index in range(1, 400)]


def make_event(time, event_type, member="", **fields):
    return {"type": event_type, "member": member, "time": time, **fields}


def make_recording():
    """A relay fails at 10 s. From 20 to 25 s there is no majority, and a join fails."""
    events = [
        make_event(0, "start"), make_event(40, "end"),
        make_event(10, "fault", node="site-0-relay-0", signal="SIGKILL"),
        make_event(14, "nodes_restored"), make_event(20, "majority_lost"),
        make_event(21, "join", "guest"), make_event(24, "join_failed", "guest"),
        make_event(25, "outage_end"), make_event(26, "nodes_restored"),
        make_event(1, "text_sent", "ann", sequence=1),
        make_event(1.1, "text", "bob", sender="ann", expected_sender="ann", sequence=1),
        make_event(1.2, "receipt", "ann", sequence=1, receivers=["bob"], undelivered=[])]
    for sequence, time in enumerate(FRAME_TIMES):
        for sender, kind in itertools.product(PUBLISHERS, ("audio", "video")):
            events.append(make_event(time, "send", sender, kind=kind, sequence=sequence))
            events += [make_event(time, "frame", member, kind=kind, sequence=sequence,
                                  sender=sender, expected_sender=sender)
                       for member in MEMBERS if member != sender]
    return events


def list_failures(events):
    checks = check_recording(sorted(events, key=lambda event: event["time"]))
    return [check.name for check in checks if check.violations]


def make_frame(time, sequence, **fields):
    return make_event(time, "frame", "dan", kind="audio", sequence=sequence, sender="ann", **fields)


def test_correct_recording_passes():
    assert list_failures(make_recording()) == []


@pytest.mark.parametrize("event_type, start, end, expected_failure", [
    ("frame", 10, 11.1, "P5 delivery resumes"),
    ("frame", 21, 22.1, "P8 the same without a majority"),
    ("frame", 30, 30.1, "P8 99.9% of frames"),
    ("text", 0, 2, "Confirmed text arrived"),
    ("receipt", 0, 2, "Text has a receipt"),
    ("join_failed", 0, 40, "P8 join without a majority"),
])
def test_missing_event_fails(event_type, start, end, expected_failure):
    events = [event for event in make_recording()
              if event["type"] != event_type or not start <= event["time"] < end]
    assert list_failures(events)[0].startswith(expected_failure)


@pytest.mark.parametrize("event, expected_failure", [
    (make_event(5, "kick_saved", "ann"), "P3"),
    (make_event(5, "unsubscribe", "dan", sender="ann"), "P3"),
    (make_event(5, "join_saved", "other"), "P2 roster change"),
    (make_event(5, "removed", "ann", sender="bob"), "P2 rosters never revert"),
    (make_frame(5, 1), "P4 no duplicate"),
    (make_frame(5, -1), "P4 in order"),
    (make_frame(41, 1000, expected_sender="bob"), "P4 frame or text is of the stated sender"),
    (make_event(27, "added", "ann", sender="guest"), "P8 join without a majority"),
    (make_event(5, "join", "other"), "C2"),
    (make_event(5, "leave", "other"), "Leave takes effect"),
])
def test_additional_event_fails(event, expected_failure):
    assert list_failures([*make_recording(), event])[0].startswith(expected_failure)
