"""Derives from the fault steps which processes ran and which could exchange datagrams."""
import math
from collections import defaultdict
from dataclasses import dataclass

from .history import History, Json
from .intervals import Interval

# A node's name or a participant's number.
Process = str | int

SLOW_RELAY_ACTIONS = ("relay_overload", "relay_stall", "host_stall")
# A stalled host has this long to work off its backlog.
HOST_RECOVERY_S = 2


@dataclass
class Fault:
    step: Json
    start: float
    end: float
    targets: set[Process]
    side_b: set[Process]
    hops: list[Json]


class Timeline:
    def __init__(self, history: History) -> None:
        nodes = history.events["node"]
        self.relays: set[Process] = {node["name"] for node in nodes if node["role"] == "relay"}
        self.gateways: set[Process] = {node["name"] for node in nodes if node["role"] == "gateway"}
        self.media_nodes = self.relays | self.gateways
        self._browsers = set(filter(history.uses_webrtc, history.participants))
        # By node, the first node of its machine. Only machines that fail as a whole are known.
        self._machines: dict[Process, Process] = {}
        self.replicas: dict[Process, int] = {
            node["name"]: node["site"] for node in nodes if node["role"] == "directory"}
        self.majority_size = len(history.scenario["directory"]["replica_sites"]) // 2 + 1
        self._participants = list(history.participants)
        self.faults: list[Fault] = []
        # A restart of a running process is an interval of length 0.
        self.downtime: dict[Process, list[Interval]] = defaultdict(list)
        for event in history.events["fault"]:
            self._apply_step(history.scenario["faults"][event["fault"]], event)
        self.partitions = self.get_faults("partition")
        times = sorted([fault.start for fault in self.faults]
                       + [stall.end for stall in self.get_faults("host_stall")] + [math.inf])
        self._relay_failures = [
            ((start, end), self.get_failed_relays(start)) for start, end in zip(times, times[1:])
        ] + [((fault.start, fault.start), fault.targets) for fault in self.faults
             if fault.step["action"].startswith("restart")]

    def get_faults(self, *actions: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.step["action"] in actions]

    def get_change_times(self, start: float, end: float) -> list[float]:
        """Returns `start` and every later time before `end` at which connectivity can change."""
        return [start] + [fault.start for fault in self.faults if start < fault.start < end]

    def is_running(self, process: Process, time: float) -> bool:
        return not any(start <= time < end for start, end in self.downtime[process])

    def can_exchange(self, first: Process, second: Process, time: float) -> bool:
        return self.is_running(first, time) and self.is_running(second, time) and not any(
            fault.start <= time < fault.end
            and (first in fault.targets and second in fault.side_b
                 or second in fault.targets and first in fault.side_b)
            for fault in self.partitions)

    def reaches_majority(self, process: Process, time: float) -> bool:
        return self.majority_size <= len({site for replica, site in self.replicas.items()
                                          if self.can_exchange(process, replica, time)})

    def has_directory(self, participant: Process, time: float) -> bool:
        if participant in self._browsers:
            return any(self.can_exchange(participant, gateway, time)
                       and self.has_directory(gateway, time) for gateway in self.gateways)
        return self.reaches_majority(participant, time) and any(
            self.can_exchange(participant, replica, time) and self.reaches_majority(replica, time)
            for replica in self.replicas)

    def has_common_relay(self, first: int, second: int, time: float) -> bool:
        return any(self.can_exchange(first, relay, time) and self.can_exchange(second, relay, time)
                   for relay in self.relays)

    def get_failed_relays(self, time: float) -> set[Process]:
        """Includes gateways. A partition fails the one that is alone on its side, or else all."""
        nodes = self.media_nodes
        failed = {relay for relay in nodes if not self.is_running(relay, time)}
        for fault in self.get_faults("partition", *SLOW_RELAY_ACTIONS):
            if fault.start <= time < fault.end:
                sides = [fault.targets, fault.side_b]
                single = [side for side in sides if len(side) == 1 and side <= nodes]
                failed |= single[0] if single else (fault.targets | fault.side_b) & nodes
        return failed

    def get_relay_outages(self, min_relay_count: int,
                          relays: frozenset[Process] | None = None) -> list[Interval]:
        """Returns when at least `min_relay_count` of `relays`, or of all relays and gateways, had
        failed. The nodes of one machine count as one."""
        return [interval for interval, failed in self._relay_failures
                if len({self._machines.get(node, node)
                        for node in failed & (relays or self.media_nodes)}) >= min_relay_count]

    def _apply_step(self, step: Json, event: Json) -> None:
        time, action = event["time"], step["action"]
        targets, side_b = ({*event[side]["nodes"], *event[side]["participants"]}
                           for side in ("target", "side_b"))
        if step.get("target", {}).get("type") == "relay_machine":
            self._machines |= dict.fromkeys(targets, event["target"]["nodes"][0])
        if action == "heal":
            healed = next(each for each in self.faults
                          if each.step.get("id") == step["target"]["fault"])
            healed.end = min(healed.end, time)
            if healed.step["action"] in ("kill", "pause"):
                self._end_downtime(healed.targets, time)
        if action.startswith(("kill", "pause", "restart")):
            for process in targets:
                if self.is_running(process, time):
                    self.downtime[process].append((time, math.inf))
        if action.startswith(("resume", "restart")):
            self._end_downtime(targets, time)
        end = math.inf
        if action == "host_stall":
            targets, end = self.media_nodes, time + step["pause_ms"] / 1000 + HOST_RECOVERY_S
            for participant in self._participants:
                self.downtime[participant].append((time, end))
        self.faults.append(Fault(step, time, end, targets, side_b, event["hops"]))

    def _end_downtime(self, processes: set[Process], time: float) -> None:
        for process in processes:
            self.downtime[process] = [
                (start, min(end, time)) for start, end in self.downtime[process]]
