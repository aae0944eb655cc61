"""Checks webhooks, the monitor's verdicts, recordings and the operator's commands."""
import itertools
from collections import defaultdict

from ..attribution import BLAME_MEMORY_S
from ..history import Json
from ..report import Check
from .recording import VISIBLE_MEMBERS, Recording, get_client_kind

MONITOR_RESPONSE_LIMIT_S = 2
# Two failed polls, with their timeouts. A site's outage is longer.
UNREACHABLE_LIMIT_S = 9
# Mutes and failovers cost the rest.
MIN_RECORDED_SHARE = 0.5


def check_webhooks(recording: Recording) -> list[Check]:
    copies = Check("Copies of a webhook's event are identical")
    complete = Check("P1 a saved join, leave or kick has exactly one event")
    events: dict[str, Json] = {}
    for webhook in recording.list_events("webhook"):
        event = webhook["event"]
        copies.add_case(events.setdefault(event["id"], event) == event, str(event))
    members: dict[tuple[str, str], set[int]] = defaultdict(set)
    counts: dict[tuple[str, int, str], int] = defaultdict(int)
    for event in events.values():
        if "member_id" in event:
            members[event["identity"], event.get("reason", "joined")].add(event["member_id"])
            counts[event["identity"], event["member_id"], event["type"]] += 1
    for cause, reason, event_type in (("join_saved", "joined", "member.joined"),
                                      ("leave_saved", "left", "member.left"),
                                      ("kick_saved", "kicked", "member.left")):
        for change in recording.list_events(cause):
            member = change["member"]
            if cause == "join_saved" or recording.list_events("join_saved", member):
                # A browser that repeats a join has several member ids.
                found = [counts[member, each, event_type] for each in members[member, reason]]
                complete.add_case(set(found) == {1}, f"{cause} of {member} has {found} events")
    return [copies, complete]


def check_monitor(recording: Recording) -> list[Check]:
    answered = Check("The monitor answers in 2 s")
    named = Check("C3 a lost site's nodes are listed")
    blamed = Check("P7 only a failed hop is blamed")
    polls = recording.list_events("verdicts")
    wrong_times: dict[str, list[float]] = defaultdict(list)
    for poll in polls:
        time = poll["time"]
        answered.add_case(
            poll["verdicts"] is not None and time - poll["start_time"] <= MONITOR_RESPONSE_LIMIT_S,
            f"{time - poll['start_time']:.1f} s at {time - recording.start:.1f} s")
        faults = [fault for each in recording.rounds for fault in each.faults
                  if fault["time"] < time < each.outage_end + BLAME_MEMORY_S]
        for verdict in poll["verdicts"] or []:
            hop = verdict["hop"]
            # The links of a node that is cut off do drop packets.
            is_justified = any(fault["node"] in hop.values()
                               and (fault["action"] == "cut" or hop["type"] in ("relay", "gateway"))
                               for fault in faults)
            # On a busy machine, a node's own counters show drops without an injected fault.
            is_justified |= hop["type"] in ("relay", "gateway") and any(
                verdict.get("evidence", {}).get("drops", {}).values())
            if verdict["kind"] == "loss":
                times = wrong_times[str(hop)]
                times += [] if is_justified else [verdict["started_at"]]
    for hop, times in wrong_times.items():
        blamed.add_case(not times, "".join(
            f"{hop}: {recording.describe_period(time, time)}" for time in times[:1]))
    for each in recording.rounds:
        for fault in each.faults if each.kind == "site" else []:
            if "directory" not in fault["node"]:
                named.add_case(any(
                    verdict["hop"].get(verdict["hop"]["type"]) == fault["node"]
                    and verdict["kind"] == "unreachable" for poll in polls
                    if 0 < poll["time"] - fault["time"] <= UNREACHABLE_LIMIT_S
                    for verdict in poll["verdicts"] or []), str(fault))
    return [answered, named, blamed]


def check_recordings(recording: Recording) -> Check:
    check = Check("A recording decodes, is in order and lasts as long as the call")
    duration = recording.end - recording.start
    for member, kind in itertools.product(VISIBLE_MEMBERS, ("audio", "video")):
        if (get_client_kind(member), kind) == ("sdk", "video"):
            continue
        # A track that is published again can get another stream.
        streams = recording.list_events("recording", member, kind=kind)
        errors = [stream["errors"] or "out of order" for stream in streams
                  if stream["errors"] or stream["frame_times"] != sorted(stream["frame_times"])]
        times = sorted(time for stream in streams for time in stream["frame_times"])
        steps = [later - earlier for earlier, later in itertools.pairwise(times)]
        covered_s = sum(step for step in steps if step < 1)
        check.add_case(
            sum(steps) >= duration and covered_s >= MIN_RECORDED_SHARE * duration and not errors,
            f"{kind} of {member}: {covered_s:.0f} of {sum(steps):.0f} s, in a call of "
            f"{duration:.0f} s; {errors}")
    return check


def check_operations(recording: Recording) -> list[Check]:
    exits = Check("No node exits by itself, and a drained one exits with 0")
    ready = Check("After a fault, every node is ready and has the applied cluster file")
    backups = Check("A backup succeeds beside a failed minority")
    for event in recording.list_events("exit"):
        exits.add_case(event["is_expected"], str(event))
    for event in recording.list_events("status"):
        ready.add_case(event["is_ready"], f"at {event['time'] - recording.start:.1f} s: {event}")
    for event in recording.list_events("backup"):
        backups.add_case(not event["error"], str(event))
    return [exits, ready, backups]
