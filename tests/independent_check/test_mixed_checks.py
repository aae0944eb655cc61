"""Each check of a recording of mixed clients must fail on a planted violation."""
import itertools

import pytest

from independent_check.mixed.checks import check_recording
from independent_check.mixed.recording import HIDDEN_MEMBER, MEMBER_SITES, VISIBLE_MEMBERS

GUEST, LIVEKIT_GUEST = "web-guest0", "lk-guest0"
FRAME_TIMES = [index * 0.9 for index in range(45)]
SITE_RELAY = {"type": "relay", "relay": "site-0-relay-0"}


def make_event(time, event_type, member="", **fields):
    return {"type": event_type, "member": member, "time": time, **fields}


def make_message(time, sequence, member="web-0", **fields):
    return make_event(time, "data", member, **{
        "sender": "sdk-0", "stated_sender": "sdk-0", "topic": "reliable", "sequence": sequence,
        "is_intact": True, **fields})


def make_webhook(identity, event_id):
    return make_event(3, "webhook", identity, event={
        "id": event_id, "type": "member.joined", "identity": identity, "member_id": 1})


def make_poll(time, *verdicts, duration=0):
    return make_event(time, "verdicts", verdicts=verdicts, start_time=time - duration)


def make_recording():
    """In rounds of 10 s, a relay, a gateway, a site and the directory's majority fail."""
    events = [
        make_event(0, "start"), make_event(40, "end"),
        make_event(2, "join", GUEST), make_event(2.1, "join_saved", GUEST),
        make_webhook(GUEST, "first"), make_event(32, "join", "sdk-guest3"),
        make_event(33, "join_failed", "sdk-guest3", error="directory_unavailable"),
        make_event(9, "state", roster={"members": [{"identity": each} for each in MEMBER_SITES]}),
        make_poll(24, {"kind": "unreachable", "hop": SITE_RELAY})]
    for index, (kind, node) in enumerate([("relay", "relay-0"), ("gateway", "gateway-0"),
                                          ("site", "relay-0"), ("majority", "directory-0")]):
        events += [make_event(10 * index, "round", kind=kind),
                   make_event(10 * index + 1, "fault", node=f"site-0-{node}", action="kill"),
                   make_event(10 * index + 6, "outage_end")]
    for sequence in (1, 2):
        events += [make_event(sequence, "data_sent", "sdk-0", sequence=sequence, topic="reliable",
                              recipients=["web-0"], is_addressed=True),
                   make_message(sequence + 0.1, sequence),
                   make_event(sequence + 0.2, "data_result", "sdk-0", sequence=sequence,
                              unconfirmed=[])]
    events += [make_event(2.2, "added", member, sender=GUEST) for member in MEMBER_SITES]
    events += [make_event(41, "recording", member, kind=kind, errors="",
                          frame_times=[*FRAME_TIMES, 40.5])
               for member in VISIBLE_MEMBERS for kind in ("audio", "video")]
    return events + [
        make_event(time, "media", member, sender=sender, kind=kind) for time, member, sender, kind
        in itertools.product(FRAME_TIMES, MEMBER_SITES, VISIBLE_MEMBERS, ("audio", "video"))]


def list_failures(events):
    checks = check_recording(sorted(events, key=lambda event: event["time"]))
    return [check.name for check in checks if check.violations]


MISSING_EVENTS = [
    ("added", "lk-0", 0, 3, "P2 change applied"),
    ("media", "lk-0", 2, 3, "P5"),
    ("media", "web-0", 12, 13, "P5"),
    ("media", "lk-0", 12, 18, "LiveKit's media resumes"),
    ("media", "web-0", 22, 25, "Media resumes in 3 s"),
    ("media", "web-0", 32, 33, "P8 the same"),
    ("join_saved", GUEST, 0, 3, "C2"),
    ("data", "web-0", 2, 3, "A reliable message arrives"),
    ("data", "web-0", 2, 3, "It arrives between members"),
    ("data_result", "sdk-0", 2, 3, "A reliable message has an outcome"),
    ("webhook", GUEST, 0, 4, "P1 a saved join"),
    ("verdicts", "", 0, 40, "C3"),
    ("recording", "lk-0", 0, 42, "A recording"),
]
ADDITIONAL_EVENTS = [
    (make_event(5, "mute_saved", "lk-0", value="camera"), "P1 the directory has"),
    (make_event(5, "update_saved", value="metadata"), "P1 the directory has"),
    (make_event(5, "revoked_token", GUEST, is_refused=False), "P1 a kicked member's token"),
    (make_event(5, "removed", "lk-0", sender="web-0"), "P2 rosters never revert"),
    (make_event(5, "kick_saved", "node-0"), "P3 no media"),
    (make_event(15, "mute_saved", "lk-0", value="microphone"), "P3 nor after a mute"),
    (make_event(5, "added", "lk-0", sender=HIDDEN_MEMBER), "A hidden member"),
    (make_event(5, "leave", LIVEKIT_GUEST), "A LiveKit client's leave"),
    (make_event(5, "media", "sdk-0", sender="lk-0", kind="audio", track="1/0", sequence=1),
     "P4"),
    (make_event(34, "join_saved", "sdk-guest3"), "P8 no join"),
    (make_webhook("sdk-guest3", "second"), "P8 no join"),
    (make_message(3, 2), "A message arrives at most once"),
    (make_message(0.5, 2), "A message arrives at most once"),
    (make_message(3, 2, member="web-1"), "A message is intact"),
    (make_message(3, 2, stated_sender="sdk-1"), "A message is intact"),
    (make_webhook("other", "first"), "Copies of a webhook's event"),
    (make_webhook(GUEST, "second"), "P1 a saved join"),
    (make_poll(5, duration=2.1), "The monitor answers"),
    (make_poll(5, {"kind": "loss", "started_at": 4, "hop": {
        "type": "relay_link", "from": "site-0-relay-0", "to": "site-1-relay-0"}}), "P7"),
    (make_event(41, "recording", "lk-0", kind="audio", errors="", frame_times=[2, 1]),
     "A recording"),
    (make_event(5, "exit", is_expected=False), "No node exits"),
    (make_event(5, "status", is_ready=False), "After a fault"),
    (make_event(5, "backup", error="no majority"), "A backup"),
]


def test_correct_recording_passes():
    assert list_failures(make_recording()) == []


@pytest.mark.parametrize("event_type, member, start, end, expected_failure", MISSING_EVENTS)
def test_missing_event_fails(event_type, member, start, end, expected_failure):
    events = [event for event in make_recording() if not start <= event["time"] < end
              or (event["type"], event["member"]) != (event_type, member)]
    assert any(name.startswith(expected_failure) for name in list_failures(events))


@pytest.mark.parametrize("event, expected_failure", ADDITIONAL_EVENTS)
def test_additional_event_fails(event, expected_failure):
    failures = list_failures([*make_recording(), event])
    assert any(name.startswith(expected_failure) for name in failures)


@pytest.mark.parametrize("return_time, expected_failures",
                         [(23, []), (29, ["P2 rosters never revert"])])
def test_member_returns_to_a_rebuilt_roster(return_time, expected_failures):
    events = [make_event(21, "fault", node=f"site-0-gateway-{index}", action="drain")
              for index in (0, 1)]
    events += [make_poll(24, {"kind": "unreachable", "hop": {
        "type": "gateway", "gateway": event["node"]}}) for event in events]
    events += [make_event(22, "removed", "lk-0", sender="web-0"),
               make_event(23, "reconnected", "lk-0"),
               make_event(return_time, "added", "lk-0", sender="web-0")]
    assert list_failures(make_recording() + events) == expected_failures


def test_every_check_has_a_planted_violation():
    prefixes = tuple(case[-1] for case in MISSING_EVENTS + ADDITIONAL_EVENTS)
    assert all(check.name.startswith(prefixes) for check in check_recording(make_recording()))
