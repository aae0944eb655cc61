"""P6 and P7."""
import math
from collections import defaultdict

import numpy as np

from .delivery import GAP_LIMIT_S
from .faults import SLOW_RELAY_ACTIONS, Process, Timeline
from .flows import Flow
from .history import History, Json
from .intervals import Interval, has_overlap, pad_intervals
from .report import Check

Hop = tuple[str, int, str, str]

HOME_LINK_KINDS = ("uplink", "downlink")
ATTRIBUTION_LIMIT_S = 15
LOSS_THRESHOLD = 0.01
# Loss is sustained if it exceeds the threshold in each of these parts of the 15 s.
PART_COUNT = 3
# Half an audio stream. A hop with less traffic carries only keepalives.
MIN_MEDIA_PPS = 25
BLAME_MEMORY_S = 20
FLIGHT_S = 1
# Six times the video of a full call.
UNFILLED_LINK_MBPS = 100


def get_hop(hop: Json) -> Hop:
    return hop["kind"], hop["participant"], hop["from"], hop["to"]


def group_by_hop(events: list[Json]) -> dict[Hop, list[Json]]:
    groups: dict[Hop, list[Json]] = defaultdict(list)
    for event in events:
        groups[get_hop(event["hop"])].append(event)
    return groups


def has_failed_endpoint(timeline: Timeline, hop: Hop, start: float, end: float) -> bool:
    endpoints: set[Process] = {hop[1]} if hop[0] in HOME_LINK_KINDS else {hop[2], hop[3]}
    return any(has_overlap(timeline.downtime[each], start, end) for each in endpoints) or any(
        endpoints & (fault.targets | fault.side_b) and fault.start <= end and start <= fault.end
        for fault in timeline.get_faults(*SLOW_RELAY_ACTIONS, "partition"))


def get_drop_periods(history: History) -> dict[Hop, list[Interval]]:
    periods: dict[Hop, list[Interval]] = defaultdict(list)
    for sample in history.events["hop_sample"]:
        if sample["dropped_count"]:
            periods[get_hop(sample["hop"])].append((sample["from_ns"] / 1e9, sample["time"]))
    for loss in history.events["observed_loss"]:
        for lossy_hop in loss["hops"]:
            periods[get_hop(lossy_hop)].append((loss["from_ns"] / 1e9, loss["time"]))
    return periods


def get_relay_loss_periods(history: History, timeline: Timeline, flows: list[Flow],
                           drop_periods: dict[Hop, list[Interval]], relay: str) -> list[Interval]:
    """Returns when `relay` was down, was capped or starved while its drop counters rose, or was
    slow while a flow through it lost packets that no home link dropped."""
    periods = list(timeline.downtime[relay])
    caps = [(fault.start, fault.end)
            for fault in timeline.get_faults("relay_overload", "host_stall")
            if relay in fault.targets]
    periods += [(sample["from_ns"] / 1e9, sample["time"])
                for sample in history.events["discard_sample"] if sample["relay"] == relay
                and has_overlap(caps, sample["from_ns"] / 1e9, sample["time"])]
    # Starvation is recorded only for relays, whose CPUs a gateway shares.
    starvations = [(event["from_ns"] / 1e9, event["time"]) for event in history.events["starvation"]
                   if event["relay"] == relay or relay in timeline.gateways]
    periods += [period for period in starvations if any(
        event["relay"] == relay and 0 <= event["time"] - period[0] <= BLAME_MEMORY_S
        for event in history.events["discard_verdict"])]
    slow_periods = pad_intervals(
        [(fault.start, fault.end) for fault in timeline.get_faults(*SLOW_RELAY_ACTIONS)
         if relay in fault.targets], FLIGHT_S, FLIGHT_S)
    for flow in flows if slow_periods else []:
        sender, receiver = flow.sender.participant, flow.receiver.participant
        use_periods = pad_intervals(history.relay_use_periods[sender, True].get(relay, [])
                                    + history.relay_use_periods[receiver, False].get(relay, []),
                                    FLIGHT_S, FLIGHT_S)
        for send_times, delivery_times in flow.iterate_expected_packets(
                drop_periods["uplink", sender, "", ""]
                + drop_periods["downlink", receiver, "", ""]):
            periods += [(second, second + FLIGHT_S)
                        for second in np.unique(np.floor(send_times[np.isnan(delivery_times)]))
                        if has_overlap(slow_periods, second, second + FLIGHT_S)
                        and has_overlap(use_periods, second, second + FLIGHT_S)]
    return periods


def check_blame(history: History, timeline: Timeline, flows: list[Flow]) -> Check:
    """Uses P7's goal: the failure of a relay justifies a verdict on it, but not on its links."""
    check = Check("P7 blamed hop has drops")
    drop_periods = get_drop_periods(history)
    for hop, verdicts in group_by_hop(history.events["verdict"]).items():
        drops = list(drop_periods[hop])
        if hop[0] == "downlink":  # The history lacks the drops at a paused client's socket.
            drops += timeline.downtime[hop[1]]
        if hop[0] == "relay":
            drops += get_relay_loss_periods(history, timeline, flows, drop_periods, hop[2])
        times = [verdict["time"] for verdict in verdicts if verdict["is_loss"]]
        wrong = [time for time in times if not has_overlap(drops, time - BLAME_MEMORY_S, time)]
        if times:
            check.add_case(not wrong, f"{hop} in {len(wrong)} polls from {wrong[:1]} s", len(wrong))
    return check


def has_verdict(verdicts: list[Json], start: float, needs_loss: bool) -> bool:
    return any(start <= verdict["time"] <= start + ATTRIBUTION_LIMIT_S
               and (not needs_loss or verdict["is_loss"]) for verdict in verdicts)


def is_member(history: History, participant: int, start: float, end: float) -> bool:
    return any(each.participant == participant and each.join and each.join["time"] <= start
               and end <= each.get_last_time() for each in history.incarnations.values())


def has_only_nat_drops(history: History, timeline: Timeline, flows: list[Flow],
                       participant: int) -> bool:
    """A downlink's counts include the unsolicited datagrams that its NAT refuses. They are all its
    drops if no call can fill the link, and every expected packet has reached the participant."""
    link = history.get_home_link(participant)
    return (link.get("nat_filtering") == "address_and_port_dependent"
            and link["down_mbps"] >= UNFILLED_LINK_MBPS and not link["loss_percent"]
            and "participants_per_link" not in link and not timeline.get_faults("link_rate")
            and not any(np.isnan(delivery_times).any()
                        for flow in flows if flow.receiver.participant == participant
                        for _, delivery_times in flow.iterate_expected_packets([])))


def check_lossy_hops(history: History, timeline: Timeline, flows: list[Flow]) -> Check:
    """Starts from the emulator's drop counts."""
    check = Check("P6 lossy hop is named in 15 s")
    verdicts = group_by_hop(history.events["verdict"])
    capacity_verdicts = group_by_hop(history.events["capacity_verdict"])
    part_s = ATTRIBUTION_LIMIT_S / PART_COUNT
    faulted = {get_hop(hop) for fault in timeline.get_faults("link_loss")
               for hop in fault.hops}
    for hop, samples in group_by_hop(history.events["hop_sample"]).items():
        # The drops of a home link without random loss are those of its queue or policer.
        is_congested = (hop[0] in HOME_LINK_KINDS and hop not in faulted
                        and history.get_home_link(hop[1])["loss_percent"] <= 100 * LOSS_THRESHOLD)
        if is_congested and hop[0] == "downlink":
            if sum(each.participant == hop[1] for each in history.incarnations.values()) > 1:
                continue  # Its counts include datagrams to the ports of earlier incarnations.
            if has_only_nat_drops(history, timeline, flows, hop[1]):
                continue
        starts, packets, drops = (np.array([sample[key] for sample in samples])
                                  for key in ("from_ns", "packet_count", "dropped_count"))
        starts = starts / 1e9
        missed, is_exercised = [], False
        for start in starts[(drops > 0) & (starts >= 0)]:
            end = start + ATTRIBUTION_LIMIT_S
            if end > history.scenario["duration_s"] or has_failed_endpoint(
                    timeline, hop, start, end):
                continue
            if hop[0] in HOME_LINK_KINDS and not is_member(history, hop[1], start, end):
                continue
            edges = start + part_s * np.arange(PART_COUNT + 1)
            sent, lost = (np.histogram(starts, edges, weights=each)[0] for each in (packets, drops))
            if np.all((sent >= MIN_MEDIA_PPS * part_s) & (lost > sent * LOSS_THRESHOLD)):
                is_exercised = True
                if not (has_verdict(verdicts[hop], start, needs_loss=lost.sum() < sent.sum())
                        or (is_congested
                            and has_verdict(capacity_verdicts[hop], start, needs_loss=False))):
                    missed.append(f"{start:.1f} s: {lost.sum()} of {sent.sum()} dropped")
        if is_exercised:
            check.add_case(not missed, f"{hop} from {missed[:1]}", len(missed))
    return check


def check_lossy_paths(history: History, timeline: Timeline, flows: list[Flow]) -> Check:
    """Starts from the applications' loss, so it covers hops that each lose under 1%."""
    check = Check("P6 lossy path has a verdict in 15 s")
    verdicts = group_by_hop(history.events["verdict"])
    exempt = timeline.get_relay_outages(2) + [(-math.inf, 0)]
    failure_times = [fault.start for fault in timeline.faults
                     if fault.step["action"] not in ("heal", "resume")
                     and (fault.targets | fault.side_b) & timeline.media_nodes]
    for flow in flows:
        if not (flow.is_continuous or flow.has_clean_links):
            continue  # The sender may withhold this video on purpose.
        sender, receiver = flow.sender.participant, flow.receiver.participant
        ingress = history.relay_use_periods[sender, True]
        egress = history.relay_use_periods[receiver, False]
        for send_times, delivery_times in flow.iterate_expected_packets(exempt):
            lost_times = send_times[np.isnan(delivery_times)]
            for time in failure_times:  # The gap that P5 allows is not sustained loss.
                lost_times = lost_times[np.abs(lost_times - time) > GAP_LIMIT_S]
            # The first loss of each second is a candidate for the start.
            for start in lost_times[np.unique(lost_times.astype(int), return_index=True)[1]]:
                edges = np.linspace(start, start + ATTRIBUTION_LIMIT_S, PART_COUNT + 1)
                sent, lost = (np.diff(np.searchsorted(times, edges))
                              for times in (send_times, lost_times))
                if edges[-1] > send_times[-1] or not np.all(lost > sent * LOSS_THRESHOLD):
                    continue
                is_named = any(
                    has_verdict(events, start, needs_loss=lost.sum() < sent.sum())
                    for hop, events in verdicts.items()
                    if hop[:2] in (("uplink", sender), ("downlink", receiver))
                    or hop[2] in ingress or (hop[3] or hop[2]) in egress)
                check.add_case(is_named, f"{flow}: {lost.sum()} of {sent.sum()} lost from "
                               f"{start:.1f} s", lost.sum() / sent.sum())
    return check
