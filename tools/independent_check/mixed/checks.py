"""Checks membership, moderation and media. The other modules' checks are collected here."""
import itertools
import math

from ..delivery import GAP_LIMIT_S
from ..intervals import Interval, pad_intervals, subtract_intervals
from ..history import Json
from ..report import Check
from .backend_checks import check_monitor, check_operations, check_recordings, check_webhooks
from .message_checks import check_messages
from .recording import (HIDDEN_MEMBER, MEMBER_SITES, VISIBLE_MEMBERS, Recording, get_client_kind,
                        uses_livekit)

CHANGE_LIMIT_S = 2
# docs/livekit.md: without a standby, a client needs up to 4 s to notice, and then reconnects.
RECONNECTION_S = 6
# The goal for a site, which is applied to a drain with a second fault too.
SEVERAL_NODES_LIMIT_S = 3
# The driver unmutes a livekit-client 0.5 s after the backend has.
UNMUTE_LIMIT_S = CHANGE_LIMIT_S + 0.5
KINDS_BY_SOURCE = {"microphone": "audio", "camera": "video"}


def add_delay_case(check: Check, recording: Recording, name: str, period: Interval,
                   limit_s: float) -> None:
    delay = period[1] - period[0]
    is_correct = delay <= limit_s
    check.add_case(is_correct, "" if is_correct else
                   f"{name}: {recording.describe_period(*period)}", delay)


def get_change_limit(recording: Recording, time: float, *members: str) -> float:
    is_reconnecting = uses_livekit(*members) and recording.find_round(time).affects_gateway()
    return CHANGE_LIMIT_S + RECONNECTION_S * is_reconnecting


def list_guest_events(recording: Recording, event_type: str) -> list[Json]:
    return [event for event in recording.list_events(event_type) if "guest" in event["member"]]


def is_rebuilding(recording: Recording, removal: Json) -> bool:
    """A LiveKit client whose resumption meets a second failed gateway starts a new connection, and
    empties its own roster meanwhile. The removed member has to return to it."""
    member, sender, time = removal["member"], removal["sender"], removal["time"]
    each = recording.find_round(time)
    has_returned = recording.find_time("added", member, time, sender=sender) < time + RECONNECTION_S
    return (uses_livekit(member) and sum("gateway" in fault["node"] for fault in each.faults) > 1
            and has_returned
            and bool(recording.select_period("reconnected", member, time, time + RECONNECTION_S)))


def check_changes(recording: Recording) -> list[Check]:
    applied, stable = Check("P2 change applied in 2 s"), Check("P2 rosters never revert")
    for member in MEMBER_SITES:
        for cause, effect in (("join_saved", "added"), ("leave_saved", "removed"),
                              ("kick_saved", "removed")):
            for change in list_guest_events(recording, cause):
                guest, time = change["member"], change["time"]
                if effect == "added" or recording.list_events("added", member, sender=guest):
                    add_delay_case(applied, recording, f"{cause} of {guest} at {member}",
                                   (time, recording.find_time(effect, member, sender=guest)),
                                   get_change_limit(recording, time, member))
        for change in recording.list_events("update_saved"):
            add_delay_case(
                applied, recording, f"metadata at {member}",
                (change["time"], recording.find_time("metadata", member, value=change["value"])),
                get_change_limit(recording, change["time"], member))
        values = [value for value, _ in itertools.groupby(
            event["value"] for event in recording.list_events("metadata", member))]
        stable.add_case(len(values) == len(set(values)), f"metadata at {member}: {values}")
        stable.add_case(not recording.list_events("disconnected", member),
                        f"{recording.list_events('disconnected', member)}")
        removed = [event["sender"] for event in recording.list_events("removed", member)
                   if not is_rebuilding(recording, event)]
        for sender in {*removed, *VISIBLE_MEMBERS}:
            stable.add_case(removed.count(sender) <= (sender not in MEMBER_SITES),
                            f"{member} saw {sender} leave {removed.count(sender)} times")
    return [applied, stable]


def check_livekit_leaves(recording: Recording) -> Check:
    """LiveKit's SDKs get no acknowledgement, and cannot leave through a gateway that has failed."""
    check = Check("A LiveKit client's leave takes effect in 2 s")
    for leave in list_guest_events(recording, "leave"):
        guest, time = leave["member"], leave["time"]
        each = recording.find_round(time)
        if uses_livekit(guest) and (
                time > each.outage_end or each.kind != "majority" and not each.affects_gateway()):
            add_delay_case(check, recording, guest, (time, recording.find_time(
                "removed", HIDDEN_MEMBER, sender=guest)), CHANGE_LIMIT_S)
    return check


def list_mutes(recording: Recording, member: str, kind: str, start_type: str) -> list[Interval]:
    return [(event["time"], recording.find_time("unmute", member, event["time"]))
            for event in recording.list_events(start_type, member)
            if KINDS_BY_SOURCE[event["value"]] == kind]


def check_saved_state(recording: Recording) -> list[Check]:
    saved = Check("P1 the directory has each saved change")
    for state in recording.list_events("state"):
        time, members = state["time"], {
            each["identity"]: each.get("muted", []) for each in state["roster"]["members"]}
        description = f"at {time - recording.start:.1f} s: {members}"
        for member, (source, kind) in itertools.product(MEMBER_SITES, KINDS_BY_SOURCE.items()):
            is_muted = any(start < time < end
                           for start, end in list_mutes(recording, member, kind, "mute_saved"))
            saved.add_case(member in members and (source in members[member]) == is_muted,
                           f"{source} of {member} {description}")
        for join in list_guest_events(recording, "join"):
            end = min(recording.find_time(each, join["member"])
                      for each in ("leave_saved", "kick_saved"))
            if end < time:
                saved.add_case(join["member"] not in members, f"{join['member']} {description}")
        for update in [each for each in recording.list_events("update_saved")
                       if each["time"] < time][-1:]:
            saved.add_case(state["roster"].get("metadata") == update["value"],
                           f"metadata at {time - recording.start:.1f} s")
    revoked = Check("P1 a kicked member's token stays refused")
    for attempt in recording.list_events("revoked_token"):
        revoked.add_case(attempt["is_refused"], str(attempt))
    return [saved, revoked]


def check_joins(recording: Recording) -> list[Check]:
    refused = Check("P8 no join is saved without a majority, and no refused one applies")
    admitted = Check("C2 a join with a majority is saved")
    for join in recording.list_events("join"):
        member, time = join["member"], join["time"]
        each = recording.find_round(time)
        saved_time = recording.find_time("join_saved", member)
        failures = recording.list_events("join_failed", member)
        if each.kind == "majority" and time < each.outage_end + RECONNECTION_S:
            if each.faults[-1]["time"] < time < each.outage_end:
                is_listed = any("directory_unavailable" in failure["error"] for failure in failures
                                ) and (recording.list_events("added", sender=member)
                                       or recording.list_events("webhook", member))
                refused.add_case(saved_time > each.outage_end and not is_listed, member)
        elif not (uses_livekit(member) and each.affects_gateway()) and each.kind != "restore":
            is_full = any(failure["error"] == "call_full" for failure in failures)
            admitted.add_case(saved_time < math.inf or is_full,
                              f"{failures or member}: {recording.describe_period(time, time)}")
    return [refused, admitted]


def check_silence(recording: Recording) -> list[Check]:
    left, muted = Check("P3 no media 2 s after a leave or a kick"), Check("P3 nor after a mute")
    for key, times in recording.media_times.items():
        member, sender, kind = key
        ends = (recording.list_events("leave", member) + recording.list_events("kick_saved", member)
                + recording.list_events("kick_saved", sender))
        for check, periods in ((left, [(event["time"], math.inf) for event in ends]),
                               (muted, list_mutes(recording, sender, kind, "mute_saved"))):
            for start, end in periods:
                last_time = max((time for time in times if start < time < end), default=start)
                add_delay_case(check, recording, str(key), (start, last_time), CHANGE_LIMIT_S)
    hidden = Check("A hidden member is neither listed nor heard")
    for member in VISIBLE_MEMBERS:
        hidden.add_case(not (recording.list_events("added", member, sender=HIDDEN_MEMBER)
                             or recording.list_events("added", member, sender="recorder")
                             or (member, HIDDEN_MEMBER, "audio") in recording.media_times), member)
    return [left, muted, hidden]


def check_gaps(recording: Recording) -> list[Check]:
    """Each flow's longest gap in each round is one case."""
    single, outage = Check("P5 media resumes in 1 s"), Check("P8 the same without a majority")
    several = Check("Media resumes in 3 s after several nodes fail")
    reconnected = Check("LiveKit's media resumes in 6 s after a gateway's fault")
    for member, sender, kind in itertools.product(
            MEMBER_SITES, VISIBLE_MEMBERS, KINDS_BY_SOURCE.values()):
        if member == sender or (get_client_kind(sender), kind) == ("sdk", "video"):
            continue
        mutes = pad_intervals(list_mutes(recording, sender, kind, "mute"), 0, UNMUTE_LIMIT_S)
        for each in recording.rounds:
            check = outage if each.kind in ("majority", "restore") else single
            limit_s: float = GAP_LIMIT_S
            if uses_livekit(member, sender) and each.affects_gateway():
                check, limit_s = reconnected, RECONNECTION_S
            elif each.kind in ("site", "interrupted_drain"):
                check, limit_s = several, SEVERAL_NODES_LIMIT_S
            gaps = [gap for start, end in subtract_intervals((each.start, each.end), mutes)
                    for gap in itertools.pairwise([start, *(
                        time for time in recording.media_times.get((member, sender, kind), [])
                        if start < time < end), end])]
            if gaps:
                add_delay_case(check, recording, f"{kind} from {sender} to {member}",
                               max(gaps, key=lambda gap: gap[1] - gap[0]), limit_s)
    return [single, outage, several, reconnected]


def check_sequences(recording: Recording) -> Check:
    check = Check("P4 the SDK's packets and gaps cover each sequence number once, in order")
    next_sequences: dict[tuple[str, str, str], int] = {}
    for event in sorted(recording.list_events("media") + recording.list_events("gap"),
                        key=lambda event: float(event["time"])):
        if "track" in event:
            key = event["member"], event["sender"], event["track"]
            is_next = event["sequence"] == next_sequences.get(key, 0)
            check.add_case(is_next, "" if is_next else f"{event} after {next_sequences.get(key)}")
            next_sequences[key] = event.get("next_sequence", event["sequence"] + 1)
    return check


def check_recording(events: list[Json]) -> list[Check]:
    recording = Recording(events)
    return [*check_saved_state(recording), *check_changes(recording), *check_silence(recording),
            check_livekit_leaves(recording), check_sequences(recording),
            *check_gaps(recording), *check_joins(recording),
            *check_messages(recording), *check_webhooks(recording), *check_monitor(recording),
            check_recordings(recording), *check_operations(recording)]
