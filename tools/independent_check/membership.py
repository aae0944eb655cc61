"""P1, P2 and the join rules of P8."""
import math
from collections import defaultdict
from collections.abc import Iterator

from .faults import Timeline
from .history import JOIN_KINDS, History, Incarnation, Json, Request
from .intervals import has_overlap
from .report import Check

APPLY_LIMIT_S = 2
# docs/directory.md: "unknown" after 3 s. The rest is for the lateness of the client's timer.
RESPONSE_LIMIT_S = 3.05
MIN_EXPIRY_S = 60
# An expiry that began during the silence needs three round trips of up to 340 ms to be seen.
EXPIRY_COMMIT_S = 1.02
MAX_MEMBER_COUNT = 12
DRAIN_S = 3
CONNECTIVITY_STEP_S = 0.02


def iterate_saved(history: History) -> Iterator[tuple[Incarnation, Request, Json]]:
    """A browser's filter is acknowledged by its gateway alone, so it is no saved change."""
    for incarnation in history.incarnations.values():
        is_browser = history.uses_webrtc(incarnation.participant)
        for request in incarnation.requests:
            outcome = request.find_outcome("saved")
            if outcome and not (is_browser and request.kind.startswith("source_")):
                yield incarnation, request, outcome


def infer_leave_versions(history: History, rosters: dict[int, list[Json]]) -> None:
    """A browser's leave has no version. It gets that of the first later roster without the member,
    or of the final record."""
    for incarnation, request, outcome in iterate_saved(history):
        if request.kind == "leave" and not outcome["version"] and (join := incarnation.join):
            outcome["version"] = min(
                (roster["version"] for roster in rosters[incarnation.call]
                 if roster["type"] == "final_call" or roster["version"] > join["version"]
                 and (roster["call_id"] != join["call_id"]
                      or join["member"] not in get_members(roster))), default=0) or math.inf


def get_members(roster: Json) -> dict[int, tuple[int, frozenset[int]]]:
    return {member["member"]: (member["participant"], frozenset(member["excluded_sources"]))
            for member in roster["members"]}


def has_filters(history: History, roster: Json) -> bool:
    """A browser's roster has only its own filter, and has it before it is saved."""
    return roster["type"] == "final_call" or not history.uses_webrtc(
        history.incarnations[roster["incarnation"]].participant)


def is_same_roster(history: History, *rosters: Json) -> bool:
    compares_filters = all(has_filters(history, roster) for roster in rosters)
    first, second = ((roster["call_id"], {member: entry if compares_filters else entry[0]
                                          for member, entry in get_members(roster).items()})
                     for roster in rosters)
    return first == second


def collect_rosters(history: History, check: Check) -> dict[int, list[Json]]:
    """Returns per call the first sighting of each version, and the final record."""
    first_sightings: dict[tuple[int, int], Json] = {}
    rosters: dict[int, list[Json]] = defaultdict(list)
    for roster in history.events["roster"] + history.events["final_call"]:
        is_final = roster["type"] == "final_call"
        call = roster["call"] if is_final else history.incarnations[roster["incarnation"]].call
        first = first_sightings.setdefault((call, roster["version"]), roster)
        members = get_members(roster)
        identity_count = len({participant for participant, _ in members.values()})
        check.add_case(is_same_roster(history, roster, first)
                       and len(roster["members"]) == identity_count <= MAX_MEMBER_COUNT,
                       f"call {call} version {roster['version']} at {roster['time']:.3f} s")
        if first is roster or is_final:
            rosters[call].append(roster)
    return rosters


def has_expired(timeline: Timeline, incarnation: Incarnation, rosters: list[Json]) -> bool:
    """Returns whether the member disappeared during a silence that was long enough."""
    if not (join := incarnation.join):
        return False
    time = min([incarnation.removal_time] + [
        roster["time"] for roster in rosters
        if roster["version"] > join["version"] and join["member"] not in get_members(roster)])
    silences = timeline.downtime[incarnation.participant] + [
        (fault.start, fault.end) for fault in timeline.partitions
        if incarnation.participant in fault.targets and timeline.relays <= fault.side_b]
    return any(start + MIN_EXPIRY_S <= time <= end + EXPIRY_COMMIT_S for start, end in silences)


def check_cancelled_join(history: History, incarnation: Incarnation, leave: Request, outcome: Json,
                         rosters: dict[int, list[Json]], check: Check) -> None:
    """Without a member id, the participant must be absent until it requests another join."""
    rejoin_time = min(
        (request.time for each in history.calls[incarnation.call] for request in each.requests
         if each.participant == incarnation.participant and request.kind in JOIN_KINDS
         and request.time >= leave.time), default=math.inf)
    for roster in rosters[incarnation.call]:
        if roster["version"] >= outcome["version"] and roster["time"] <= rejoin_time:
            check.add_case(
                all(each["participant"] != incarnation.participant for each in roster["members"]),
                f"{incarnation} is in version {roster['version']} after its saved leave")


def check_durability(history: History, timeline: Timeline,
                     rosters: dict[int, list[Json]]) -> Check:
    check = Check("P1 saved change persists")
    final_calls = {event["call"]: event for event in history.events["final_call"]}
    for incarnation, request, outcome in iterate_saved(history):
        if request.kind == "leave" and outcome["version"] and not incarnation.join:
            check_cancelled_join(history, incarnation, request, outcome, rosters, check)
        if request.kind in ("read", "repeat_join") or not incarnation.join:
            continue
        call_id, member = incarnation.join["call_id"], incarnation.join["member"]
        superseded_time = min(
            (later.time for later in incarnation.requests[incarnation.requests.index(request) + 1:]
             if later.kind.startswith("source_") and later.source == request.source),
            default=math.inf)
        empty = {"time": math.inf, "version": 0, "call_id": 0, "members": []}
        later_rosters = [roster for roster in rosters[incarnation.call]
                         if roster["version"] >= outcome["version"]]
        for roster in later_rosters + [final_calls.get(incarnation.call, empty)]:
            entry = next((each for each in roster["members"]
                          if (roster["call_id"], each["member"]) == (call_id, member)), None)
            if request.kind == "leave":
                is_correct = entry is None
            elif request.kind == "join":
                is_correct = (entry is not None and entry["participant"] == incarnation.participant
                              or incarnation.end < roster["time"]
                              or has_expired(timeline, incarnation, later_rosters))
            elif entry and roster["time"] <= superseded_time and has_filters(history, roster):
                is_excluded = request.source in entry["excluded_sources"]
                is_correct = is_excluded == (request.kind == "source_leave")
            else:
                continue
            check.add_case(is_correct, f"{incarnation}: {request.kind} saved at "
                           f"{outcome['time']:.3f} s as version {outcome['version']} is not in "
                           f"version {roster['version']}, seen at {roster['time']:.3f} s")
    return check


def check_acknowledgements(history: History, timeline: Timeline,
                           rosters: dict[int, list[Json]]) -> list[Check]:
    majority, order = Check("P1 acknowledgement needs a majority"), Check("P1 linearizability")
    for incarnation, request, outcome in iterate_saved(history):
        evidence = (f"{incarnation}: {request.kind} requested at {request.time:.3f} s, saved at "
                    f"{outcome['time']:.3f} s as version {outcome['version']}")
        if request.kind == "leave" and not incarnation.join and not outcome["version"]:
            continue  # It changed nothing, so it needs no majority and has no version.
        majority.add_case(any(
            timeline.reaches_majority(replica, time) for replica in timeline.replicas
            for time in timeline.get_change_times(request.time, outcome["time"])), evidence)
        newest = max((roster["version"] for roster in rosters[incarnation.call]
                      if roster["time"] < request.time), default=0)
        order.add_case(outcome["version"] >= newest, f"{evidence}, after version {newest}")
    return [majority, order]


def check_incarnations(history: History, timeline: Timeline,
                       rosters: dict[int, list[Json]]) -> list[Check]:
    regression, removal = Check("P2 roster never reverts"), Check("P1 no unrequested removal")
    for incarnation in history.incarnations.values():
        for old, new in zip(incarnation.rosters, incarnation.rosters[1:]):
            regression.add_case(new["version"] >= old["version"],
                                f"{incarnation} at {new['time']:.3f} s")
        time = incarnation.removal_time
        removal.add_case(
            time == math.inf or has_expired(timeline, incarnation, rosters[incarnation.call]),
            f"{incarnation} at {time:.3f} s")
    return [regression, removal]


def get_apply_time(incarnation: Incarnation, version: int) -> float:
    return min((roster["time"] for roster in incarnation.rosters if roster["version"] >= version),
               default=math.inf)


def measure_reachable_wait(timeline: Timeline, member: Incarnation, peers: list[Incarnation],
                           version: int, start: float, end: float) -> float:
    """Returns the longest period in which `member` reached a majority or an updated peer."""
    updated = [(peer, get_apply_time(peer, version)) for peer in peers if peer is not member]
    longest = wait = 0.0
    for step in range(int((end - start) / CONNECTIVITY_STEP_S)):
        time = start + step * CONNECTIVITY_STEP_S
        is_reachable = timeline.has_directory(member.participant, time) or any(
            apply_time <= time < peer.get_last_time()
            and timeline.has_common_relay(member.participant, peer.participant, time)
            for peer, apply_time in updated)
        wait = wait + CONNECTIVITY_STEP_S if is_reachable else 0
        longest = max(longest, wait)
    return longest


def check_propagation(history: History, timeline: Timeline) -> list[Check]:
    with_media = Check("P2 applied in 2 s, calls with media")
    without_media = Check("P2 applied in 2 s, calls without media")
    run_end = history.scenario["duration_s"] + DRAIN_S
    for requester, request, outcome in iterate_saved(history):
        if request.kind in ("read", "repeat_join"):
            continue
        peers, start = history.calls[requester.call], outcome["time"]
        members = [each for each in peers
                   if each.join and each.join["time"] <= start < each.get_last_time()]
        has_media = any(history.get_media_profile(each.participant)[stream]
                        for each in members for stream in ("audio", "video"))
        for member in members:
            if request.kind.startswith("source_") and history.uses_webrtc(member.participant):
                continue  # Its gateway applies the filter, and the history lacks that time.
            end = min(get_apply_time(member, outcome["version"]), member.get_last_time(), run_end)
            wait = end - start
            if wait > APPLY_LIMIT_S:
                wait = measure_reachable_wait(
                    timeline, member, peers, outcome["version"], start, end)
            (with_media if has_media else without_media).add_case(
                wait <= APPLY_LIMIT_S,
                f"{member} lacked version {outcome['version']} from {start:.3f} to {end:.3f} s, "
                f"{wait:.2f} s of it reachable", wait)
    return [with_media, without_media]


def check_refusals(history: History, rosters: dict[int, list[Json]]) -> Check:
    """Each member of a roster must stem from an earlier join request that was not refused."""
    check = Check("P8 refused join never applies")
    for call, incarnations in history.calls.items():
        joins = [(each.participant, request) for each in incarnations for request in each.requests
                 if request.kind in JOIN_KINDS and not request.find_outcome("refused")]
        first_times: dict[tuple[int, int, int], float] = {}
        for roster in rosters[call]:
            for member, (participant, _) in get_members(roster).items():
                first_times.setdefault((participant, roster["call_id"], member), roster["time"])
        for (participant, call_id, member), time in first_times.items():
            outcomes = [request.find_outcome("saved") for requester, request in joins
                        if requester == participant and request.time <= time]
            check.add_case(
                # A browser repeats a join whose outcome is unknown, and gets another member id.
                any(not saved or not saved["member"]
                    or history.uses_webrtc(participant) and time <= saved["time"]
                    or (saved["call_id"], saved["member"]) == (call_id, member)
                    for saved in outcomes),
                f"participant {participant} is member {member} of call {call} at {time:.3f} s")
    return check


def check_responses(history: History, timeline: Timeline) -> Check:
    check = Check("P8 join has an outcome in 3 s")
    run_end = history.scenario["duration_s"] + DRAIN_S
    for incarnation in history.incarnations.values():
        if history.uses_webrtc(incarnation.participant):
            continue  # It tries several gateways before it reports an outcome.
        for request in incarnation.requests:
            deadline = request.time + RESPONSE_LIMIT_S
            if (request.kind == "join" and deadline < min(incarnation.end, run_end) and not
                    has_overlap(timeline.downtime[incarnation.participant],
                                request.time, deadline)):
                check.add_case(bool(request.outcomes) and request.outcomes[0]["time"] <= deadline,
                               f"{incarnation} at {request.time:.3f} s")
    return check


def check_membership(history: History, timeline: Timeline) -> list[Check]:
    agreement = Check("P1 one valid roster per version")
    rosters = collect_rosters(history, agreement)
    infer_leave_versions(history, rosters)
    return [agreement, check_durability(history, timeline, rosters),
            *check_acknowledgements(history, timeline, rosters),
            *check_incarnations(history, timeline, rosters), *check_propagation(history, timeline),
            check_refusals(history, rosters), check_responses(history, timeline)]
