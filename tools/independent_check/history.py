"""Reads a history (docs/history-format.md). Every time is converted to seconds."""
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from .intervals import Interval

RelayPeriods = dict[str, list[Interval]]
Json = dict[str, Any]
Array = npt.NDArray[Any]

MEDIA_MAGIC = b"LCMEDIA1"
MEDIA_RECORD = np.dtype([("time_ns", "<i8"), ("owner", "<u4"), ("argument", "<u4"),
                         ("sequence", "<u4"), ("size", "<u2"), ("track", "u1"), ("kind", "u1")])
SEND, DELIVERY, CORRUPT_DELIVERY, GAP_REPORT, UPLINK_BYTES = range(1, 6)
VIDEO_FLAG, REJECTED_FLAG = 1, 2
# The `relay` of a `relay_use` event while media is sent directly.
NO_RELAY = ""
# After a refused join, a repeated one is a new request to join.
JOIN_KINDS = ("join", "repeat_join")


@dataclass
class Request:
    time: float
    kind: str
    source: int
    outcomes: list[Json] = field(default_factory=list)

    def find_outcome(self, result: str) -> Json | None:
        return next((outcome for outcome in self.outcomes if outcome["result"] == result), None)


@dataclass
class Incarnation:
    number: int
    participant: int
    call: int
    requests: list[Request] = field(default_factory=list)
    rosters: list[Json] = field(default_factory=list)
    # The outcome of the saved join. None if a leave cancelled it, since it then has no member id.
    join: Json | None = None
    # The leave request, the kill, or the first request of the participant's next incarnation.
    end: float = math.inf
    removal_time: float = math.inf

    def get_last_time(self) -> float:
        return min(self.end, self.removal_time)

    def __str__(self) -> str:
        return f"incarnation {self.number} (participant {self.participant}, call {self.call})"


class History:
    def __init__(self, scenario: Json, directory: Path) -> None:
        self.scenario = scenario
        self.events = read_events(directory)
        self.media = read_media(directory)
        self.participants = {event["participant"]: event for event in self.events["participant"]}
        self.incarnations = {
            event["incarnation"]: Incarnation(
                event["incarnation"], event["participant"], event["call"])
            for event in self.events["incarnation"]}
        self._attach_events()
        self._set_end_times()
        self.calls: dict[int, list[Incarnation]] = defaultdict(list)
        for incarnation in self.incarnations.values():
            self.calls[incarnation.call].append(incarnation)
        # By participant and `is_uplink`, then by relay: when that relay carried its media.
        self.relay_use_periods: dict[tuple[int, bool], RelayPeriods] = defaultdict(dict)
        end_times: dict[tuple[int, bool], float] = {}
        for event in reversed(self.events["relay_use"]):
            key = event["participant"], event["is_uplink"]
            self.relay_use_periods[key].setdefault(event["relay"], []).append(
                (event["time"], end_times.get(key, math.inf)))
            end_times[key] = event["time"]
        self._add_gateway_use()

    def uses_webrtc(self, participant: int) -> bool:
        return bool(self.participants[participant].get("uses_webrtc"))

    def get_home_link(self, participant: int) -> Json:
        classes: list[Json] = self.scenario["home_links"]["classes"]
        return {"loss_percent": 0} | classes[int(self.participants[participant]["home_link_class"])]

    def get_media_profile(self, participant: int) -> Json:
        media: dict[str, Json] = self.scenario["media"]
        return media[sorted(media)[self.participants[participant]["media_profile"]]]

    def _add_gateway_use(self) -> None:
        """A gateway counts as a relay. So does each of its preferred relays, as it may use any."""
        end_times: dict[int, float] = {}
        for event in reversed(self.events["gateway_use"]):
            participant = event["participant"]
            for name in (event["gateway"], *event["relays"]) if event["gateway"] else ():
                for is_uplink in (False, True):
                    self.relay_use_periods[participant, is_uplink].setdefault(name, []).append(
                        (event["time"], end_times.get(participant, math.inf)))
            end_times[participant] = event["time"]

    def _attach_events(self) -> None:
        requests: dict[tuple[int, int], Request] = {}
        for event in self.events["request"]:
            key = event["incarnation"], event["request"]
            if key not in requests:
                requests[key] = Request(event["time"], event["kind"], event["source"])
                self.incarnations[key[0]].requests.append(requests[key])
        for event in self.events["outcome"]:
            request = requests[event["incarnation"], event["request"]]
            request.outcomes.append(event)
            incarnation = self.incarnations[event["incarnation"]]
            if (request.kind in JOIN_KINDS and event["result"] == "saved" and event["member"]
                    and not incarnation.join):
                incarnation.join = event
        for event in self.events["roster"]:
            self.incarnations[event["incarnation"]].rosters.append(event)
        for event in self.events["removal"]:
            self.incarnations[event["incarnation"]].removal_time = event["time"]

    def _set_end_times(self) -> None:
        end_times: dict[int, list[float]] = defaultdict(list)
        for event in self.events["fault"]:
            if self.scenario["faults"][event["fault"]]["action"].startswith(("kill", "restart")):
                for participant in event["target"]["participants"]:
                    end_times[participant].append(event["time"])
        started = [each for each in self.incarnations.values() if each.requests]
        for incarnation in started:
            end_times[incarnation.participant].append(incarnation.requests[0].time)
        for incarnation in started:
            start = incarnation.requests[0].time
            incarnation.end = min(
                [time for time in end_times[incarnation.participant] if time > start]
                + [request.time for request in incarnation.requests if request.kind == "leave"],
                default=math.inf)


def read_events(directory: Path) -> dict[str, list[Json]]:
    """Returns the events by type, in time order. One without a time, like final_call, is last."""
    paths = sorted(directory.rglob("*.events.jsonl"))
    if not paths:
        raise ValueError(f"{directory} contains no *.events.jsonl file")
    events: dict[str, list[Json]] = defaultdict(list)
    shared_copies = [path for path in paths if path.name == "shared.events.jsonl"][1:]
    for path in sorted(set(paths) - set(shared_copies)):
        for line in path.read_text().splitlines():
            event = json.loads(line)
            event["time"] = event.get("time_ns", math.inf) / 1e9
            events[event["type"]].append(event)
    for events_of_type in events.values():
        events_of_type.sort(key=lambda event: float(event["time"]))
    return events


def read_media(directory: Path) -> Array:
    parts = [np.empty(0, MEDIA_RECORD)]
    for path in sorted(directory.rglob("*.media")):
        with path.open("rb") as file:
            if file.read(len(MEDIA_MAGIC)) != MEDIA_MAGIC:
                raise ValueError(f"{path} does not start with {MEDIA_MAGIC!r}")
            parts.append(np.fromfile(file, MEDIA_RECORD))
    return np.concatenate(parts)


def group_records(records: Array, *fields: str) -> dict[tuple[int, ...], Array]:
    """Groups media records by the values of `fields`, keeping their order within a group."""
    if not len(records):
        return {}
    records = records[np.lexsort([records[name] for name in fields])]
    is_boundary = np.any([records[name][1:] != records[name][:-1] for name in fields], axis=0)
    return {tuple(int(group[name][0]) for name in fields): group
            for group in np.split(records, np.flatnonzero(is_boundary) + 1)}
