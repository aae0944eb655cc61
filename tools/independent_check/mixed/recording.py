"""The members of the call, and queries of its events."""
import math
from bisect import bisect
from collections import defaultdict
from dataclasses import dataclass
from operator import itemgetter

from ..history import Json

CLIENT_KINDS = ("sdk", "web", "lk", "node")
HIDDEN_MEMBER = "sdk-hidden"
# They stay for the whole call.
MEMBER_SITES = {"sdk-0": "site-0", "sdk-1": "site-1", "web-0": "site-0", "web-1": "site-1",
                "lk-0": "site-0", "lk-1": "site-2", "node-0": "site-0", "node-1": "site-1",
                HIDDEN_MEMBER: "site-2"}
VISIBLE_MEMBERS = [member for member in MEMBER_SITES if member != HIDDEN_MEMBER]


def get_client_kind(member: str) -> str:
    return member.partition("-")[0]


def uses_livekit(*members: str) -> bool:
    return any(get_client_kind(member) in ("lk", "node") for member in members)


@dataclass
class Round:
    kind: str
    start: float
    end: float
    faults: list[Json]
    outage_end: float

    def affects_gateway(self) -> bool:
        return any("gateway" in fault["node"] for fault in self.faults)


class Recording:
    def __init__(self, events: list[Json]) -> None:
        self._events: dict[tuple[str, str | None], list[Json]] = defaultdict(list)
        # By receiver, sender and kind of media.
        self.media_times: dict[tuple[str, str, str], list[float]] = defaultdict(list)
        for event in events:
            for member in (None, event["member"]):
                self._events[event["type"], member].append(event)
            if event["type"] == "media":
                self.media_times[event["member"], event["sender"], event["kind"]].append(
                    event["time"])
        self.start, self.end = self.find_time("start"), self.find_time("end")
        times = [event["time"] for event in self.list_events("round")] + [self.end]
        self.rounds = [
            Round(event["kind"], start, end,
                  [fault for fault in self.list_events("fault") if start <= fault["time"] < end],
                  self.find_time("outage_end", after=start))
            for event, start, end in zip(self.list_events("round"), times, times[1:])]

    def list_events(self, event_type: str, member: str | None = None, **fields: str) -> list[Json]:
        events = self._events[event_type, member]
        return [event for event in events if fields.items() <= event.items()] if fields else events

    def find_time(self, event_type: str, member: str | None = None, after: float = 0,
                  **fields: str) -> float:
        return next((event["time"] for event in self.list_events(event_type, member, **fields)
                     if event["time"] >= after), math.inf)

    def select_period(self, event_type: str, member: str | None, start: float,
                      end: float) -> list[Json]:
        events = self.list_events(event_type, member)
        first, last = (bisect(events, time, key=itemgetter("time")) for time in (start, end))
        return events[first:last]

    def find_round(self, time: float) -> Round:
        return next((each for each in reversed(self.rounds) if each.start <= time), self.rounds[0])

    def describe_period(self, start: float, end: float) -> str:
        faults = ", ".join(f"{fault['action']} {fault['node']} at {fault['time'] - self.start:.2f}"
                           for fault in self.find_round(start).faults[:5])
        interval = max((event["interval"] for event in self.select_period(
            "tick", None, start, min(end, start + 10) + 1)), default=0)
        return (f"{end - start:.2f} s from {start - self.start:.2f} s ({faults}); "
                f"a 0.2 s timer took up to {interval:.2f} s")
