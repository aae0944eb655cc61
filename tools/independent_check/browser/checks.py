"""P2 to P5, P8 and chat, on the events of recorder.js and the driver, sorted by time."""
import math
from collections import defaultdict

import numpy as np

from ..delivery import GAP_LIMIT_S, MIN_DELIVERY_RATIO
from ..history import Json
from ..intervals import Interval, pad_intervals, subtract_intervals
from ..report import Check

PUBLISHERS = ("ann", "bob", "cat")
MUTED_MEMBER = "dan"
# They stay for the whole call.
MEMBERS = (*PUBLISHERS, MUTED_MEMBER)
CHANGE_LIMIT_S = 2
# The receiver, the sender and the kind of media.
FlowKey = tuple[str, str, str]


class Recording:
    def __init__(self, events: list[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        self.flows: dict[FlowKey, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
            if event["type"] in ("frame", "text"):
                self.flows[event["member"], event["sender"], event.get("kind", "text")].append(
                    event)
        self.start, self.end = self.find_time("start"), self.find_time("end")

    def list_times(self, event_type: str, **fields: str) -> list[float]:
        return [event["time"] for event in self.events[event_type]
                if fields.items() <= event.items()]

    def find_time(self, event_type: str, after: float = 0, **fields: str) -> float:
        return next((time for time in self.list_times(event_type, **fields) if time >= after),
                    math.inf)

    def list_unsubscriptions(self, member: str, sender: str) -> list[Interval]:
        return [(time, self.find_time("subscribe", time, member=member, sender=sender))
                for time in self.list_times("unsubscribe", member=member, sender=sender)]

    def list_periods(self, start_type: str, end_type: str) -> list[Interval]:
        return [(time, self.find_time(end_type, time)) for time in self.list_times(start_type)]

    def has_majority(self, time: float, end_type: str = "nodes_restored") -> bool:
        """The directory nodes return between `outage_end` and `nodes_restored`."""
        return not any(start <= time < end
                       for start, end in self.list_periods("majority_lost", end_type))

    def describe_period(self, start: float, end: float) -> str:
        faults = [f"{event['signal']} {event['node']}" for event in self.events["fault"]
                  if abs(event["time"] - start) < CHANGE_LIMIT_S]
        interval = max((event["interval"] for event in self.events["tick"]
                        if start < event["time"] < end + 1), default=0)
        return (f"{end - start:.3f} s from {start - self.start:.2f} s, near {faults}; "
                f"a 0.2 s timer took up to {interval:.2f} s")


def add_delay_case(check: Check, recording: Recording, name: str, period: Interval,
                   limit_s: float = CHANGE_LIMIT_S) -> None:
    delay = period[1] - period[0]
    check.add_case(delay <= limit_s, f"{name}: {recording.describe_period(*period)}", delay)


def check_rosters(recording: Recording) -> list[Check]:
    """The time of a change is that of its acknowledgement, so a measured delay is a lower bound."""
    applied, stable = Check("P2 roster change applied in 2 s"), Check("P2 rosters never revert")
    media = Check("P2 audio follows a join or a subscription in 2 s")
    for cause, effect in (("join_saved", "added"), ("leave_saved", "removed"),
                          ("kick_saved", "removed")):
        for change in recording.events[cause]:
            guest, time = change["member"], change["time"]
            for member in () if guest in MEMBERS else MEMBERS:
                name = f"{cause} of {guest} at {member}"
                times = [recording.list_times(each, member=member, sender=guest)
                         for each in ("added", "removed")]
                stable.add_case(max(map(len, times)) <= 1, name)
                if effect == "added" or times[0]:
                    add_delay_case(applied, recording, name,
                                   (time, recording.find_time(effect, member=member, sender=guest)))
                if effect == "added" and member in PUBLISHERS:
                    add_delay_case(media, recording, name, (time, recording.find_time(
                        "frame", member=guest, sender=member, kind="audio")))
    for event in recording.events["subscribe"]:
        member, sender, time = event["member"], event["sender"], event["time"]
        add_delay_case(media, recording, f"{member} subscribes to {sender}", (
            time, recording.find_time("frame", time, member=member, sender=sender, kind="audio")))
    for member in MEMBERS:
        stable.add_case(not recording.list_times("disconnected", member=member)
                        and not any(event["sender"] == member and event["member"] in MEMBERS
                                    for event in recording.events["removed"]),
                        f"{member} was disconnected or removed")
    return [applied, media, stable]


def check_joins(recording: Recording) -> list[Check]:
    refused = Check("P8 join without a majority fails, and has no effect")
    admitted = Check("C2 join with a majority is saved")
    left = Check("Leave takes effect, also across an outage")
    for join in recording.events["join"]:
        guest, time = join["member"], join["time"]
        saved_time = recording.find_time("join_saved", member=guest)
        if recording.has_majority(time):
            admitted.add_case(saved_time < math.inf, guest)
        elif saved_time < math.inf:
            refused.add_case(recording.has_majority(saved_time, "outage_end"), f"{guest} joined")
        else:
            refused.add_case(bool(recording.list_times("join_failed", member=guest))
                             and not recording.list_times("added", sender=guest),
                             f"{guest} has no answer, or was listed")
    for leave in recording.events["leave"]:
        guest = leave["member"]
        left.add_case(bool(recording.list_times("leave_saved", member=guest)), guest)
    return [refused, admitted, left]


def check_leaves(recording: Recording) -> Check:
    check = Check("P3 no frame 2 s after a leave, an unsubscription or a removal")
    for key, frames in recording.flows.items():
        member, sender, kind = key
        periods = recording.list_unsubscriptions(member, sender) + [
            (time, math.inf) for time in recording.list_times("leave", member=member)
            + recording.list_times("kick_saved", member=member)
            + recording.list_times("kick_saved", member=sender)]
        for start, end in periods if kind != "text" else []:
            add_delay_case(check, recording, str(key), (start, max(
                (frame["time"] for frame in frames if start < frame["time"] < end), default=start)))
    return check


def check_sequences(recording: Recording) -> list[Check]:
    unique, order = Check("P4 no duplicate"), Check("P4 in order")
    origin = Check("P4 frame or text is of the stated sender")
    for key, frames in recording.flows.items():
        sequences = np.array([frame["sequence"] for frame in frames])
        _, first_indexes = np.unique(sequences, return_index=True)
        is_duplicate = ~np.isin(np.arange(len(frames)), first_indexes)
        is_late = ~is_duplicate & (sequences < np.maximum.accumulate(sequences))
        for check, is_wrong in ((unique, is_duplicate), (order, is_late)):
            times = [round(frames[index]["time"] - recording.start, 2)
                     for index in np.flatnonzero(is_wrong)]
            check.add_case(not times, f"{key}: {len(times)} of {len(frames)}, at {times[:5]} s",
                           len(times))
        origin.add_case(
            all(frame.get("expected_sender", key[1]) == key[1] for frame in frames), str(key))
    return [unique, order, origin]


def check_chat(recording: Recording) -> list[Check]:
    chat, answered = Check("Confirmed text arrived"), Check("Text has a receipt")
    receipts = {event["sequence"] for event in recording.events["receipt"]}
    for text in recording.events["text_sent"]:
        answered.add_case(text["sequence"] in receipts, str(text))
    texts = {(event["member"], event["sequence"]) for event in recording.events["text"]}
    for receipt in recording.events["receipt"]:
        for receiver in receipt["receivers"]:
            have_stayed = receiver in MEMBERS and receipt["member"] in MEMBERS
            if have_stayed or receiver not in receipt["undelivered"]:
                chat.add_case((receiver, receipt["sequence"]) in texts, f"{receipt} to {receiver}")
    return [chat, answered]


def list_flow_keys() -> list[FlowKey]:
    return [(member, sender, kind) for member in MEMBERS for sender in PUBLISHERS
            for kind in ("audio", "video") if member != sender]


def check_delivery(recording: Recording) -> Check:
    """Only an unsubscription and the failure of a gateway or a relay may cost frames."""
    check = Check("P8 99.9% of frames arrive, with or without the directory")
    faults = [(event["time"], event["time"]) for event in recording.events["fault"]
              if "directory" not in event["node"]]
    for key in list_flow_keys():
        member, sender, kind = key
        exempt = pad_intervals(faults + recording.list_unsubscriptions(member, sender),
                               GAP_LIMIT_S, CHANGE_LIMIT_S)
        periods = subtract_intervals((recording.start, recording.end), exempt)
        frames = [frame for frame in recording.events["send"]
                  if (frame["member"], frame["kind"]) == (sender, kind)
                  and any(start < frame["time"] < end for start, end in periods)]
        sequences = {frame["sequence"] for frame in recording.flows[key]}
        times = [round(frame["time"] - recording.start, 2) for frame in frames
                 if frame["sequence"] not in sequences]
        check.add_case(len(times) <= (1 - MIN_DELIVERY_RATIO) * len(frames),
                       f"{key}: {len(times)} of {len(frames)}, at {times[:5]} s", len(times))
    return check


def check_gaps(recording: Recording) -> list[Check]:
    """Each flow's longest gap in each round is one case."""
    checks = [Check("P5 delivery resumes in 1 s"), Check("P8 the same without a majority")]
    for key in list_flow_keys():
        exempt = pad_intervals(recording.list_unsubscriptions(*key[:2]), 0, CHANGE_LIMIT_S)
        for start, end in subtract_intervals((recording.start, recording.end), exempt):
            times: list[float] = [start, *(frame["time"] for frame in recording.flows[key]
                                           if start < frame["time"] < end), end]
            for round_end in recording.list_times("nodes_restored") + [recording.end]:
                gaps = [(first, second) for first, second in zip(times, times[1:])
                        if start <= first < round_end]
                if gaps:
                    gap = max(gaps, key=lambda gap: gap[1] - gap[0])
                    check = checks[0 if recording.has_majority(gap[0]) else 1]
                    add_delay_case(check, recording, str(key), gap, GAP_LIMIT_S)
                start = max(start, round_end)
    return checks


def check_recording(events: list[Json]) -> list[Check]:
    recording = Recording(events)
    return [*check_rosters(recording), check_leaves(recording), *check_sequences(recording),
            *check_gaps(recording), check_delivery(recording), *check_joins(recording),
            *check_chat(recording)]
